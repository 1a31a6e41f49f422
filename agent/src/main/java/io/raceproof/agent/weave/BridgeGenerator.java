package io.raceproof.agent.weave;

import io.raceproof.agent.weave.AdviceMethod.Binding;
import io.raceproof.agent.weave.AdviceMethod.Role;
import io.raceproof.agent.weave.AdviceMethod.Source;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Generates the class through which woven code calls one hook's advice. Its signatures are erased,
 * so defining it inside a transformer loads no library class. Each method has this form:
 *
 * <pre>
 * try { if (BridgeSupport.isEnabled(bridge, id)) return SomeAdvice.method((T) argument, ...); }
 * catch (Throwable failure) { BridgeSupport.handleFailure(failure, bridge, id); }
 * return the unchanged argument or result;
 * </pre>
 */
final class BridgeGenerator {
  private static final String SUPPORT = Type.getInternalName(BridgeSupport.class);

  private BridgeGenerator() {}

  static byte[] generateBridge(String bridgeName, int hookId, List<AdviceMethod> methods) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC;
    writer.visit(Opcodes.V17, access, bridgeName, null, "java/lang/Object", null);
    MethodVisitor code = writer.visitMethod(Opcodes.ACC_STATIC, "<clinit>", "()V", null, null);
    invokeSupport(code, bridgeName, hookId, "injectHelpers", "(Ljava/lang/Class;I)V");
    code.visitInsn(Opcodes.RETURN);
    code.visitMaxs(0, 0);
    for (AdviceMethod advice : methods) {
      generateMethod(
          writer.visitMethod(
              access | Opcodes.ACC_STATIC,
              advice.getBridgeName(),
              advice.getBridgeDescriptor(),
              null,
              null),
          bridgeName,
          hookId,
          advice);
    }
    return writer.toByteArray();
  }

  static void pushZero(MethodVisitor code, Type type) {
    switch (type.getSort()) {
      case Type.VOID -> {}
      case Type.LONG -> code.visitInsn(Opcodes.LCONST_0);
      case Type.FLOAT -> code.visitInsn(Opcodes.FCONST_0);
      case Type.DOUBLE -> code.visitInsn(Opcodes.DCONST_0);
      case Type.ARRAY, Type.OBJECT -> code.visitInsn(Opcodes.ACONST_NULL);
      default -> code.visitInsn(Opcodes.ICONST_0);
    }
  }

  private static void generateMethod(
      MethodVisitor code, String bridgeName, int hookId, AdviceMethod advice) {
    Label start = new Label();
    Label handler = new Label();
    Label fallback = new Label();
    Type returnType = advice.getReturnType();
    code.visitTryCatchBlock(start, handler, handler, null);
    code.visitLabel(start);
    invokeSupport(code, bridgeName, hookId, "isEnabled", "(Ljava/lang/Class;I)Z");
    code.visitJumpInsn(Opcodes.IFEQ, fallback);
    int slot = 0;
    int unchangedSlot = -1;
    for (Binding binding : advice.bindings) {
      Type type = binding.type();
      code.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
      if (type.getSort() >= Type.ARRAY) {
        code.visitTypeInsn(Opcodes.CHECKCAST, type.getInternalName());
      }
      if (binding.source() == Source.RETURN
          || advice.role == Role.AT_CALL
          || (advice.role == Role.REPLACE_ARGUMENT
              && binding.argumentIndex() == advice.replacedArgument)) {
        unchangedSlot = slot;
      }
      slot += type.getSize();
    }
    code.visitMethodInsn(Opcodes.INVOKESTATIC, advice.owner, advice.name, advice.descriptor, false);
    code.visitInsn(returnType.getOpcode(Opcodes.IRETURN));
    code.visitLabel(handler);
    code.visitFrame(Opcodes.F_SAME1, 0, null, 1, new Object[] {"java/lang/Throwable"});
    invokeSupport(
        code, bridgeName, hookId, "handleFailure", "(Ljava/lang/Throwable;Ljava/lang/Class;I)V");
    code.visitLabel(fallback);
    code.visitFrame(Opcodes.F_SAME, 0, null, 0, null);
    if (unchangedSlot >= 0 && returnType.getSort() != Type.VOID) {
      code.visitVarInsn(returnType.getOpcode(Opcodes.ILOAD), unchangedSlot);
    } else {
      pushZero(code, returnType);
    }
    code.visitInsn(returnType.getOpcode(Opcodes.IRETURN));
    code.visitMaxs(0, 0);
  }

  private static void invokeSupport(
      MethodVisitor code, String bridgeName, int hookId, String name, String descriptor) {
    code.visitLdcInsn(Type.getObjectType(bridgeName));
    code.visitLdcInsn(hookId);
    code.visitMethodInsn(Opcodes.INVOKESTATIC, SUPPORT, name, descriptor, false);
  }
}
