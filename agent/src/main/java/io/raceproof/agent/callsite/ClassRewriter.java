package io.raceproof.agent.callsite;

import io.raceproof.protocol.codec.Hashing;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Applies {@link CallRewriter} to one class. A method reference has no call to rewrite, so it is
 * pointed at an added static method that makes the call. Used once.
 */
final class ClassRewriter extends ClassVisitor {
  private final Replacements replacements;
  private final String owner;
  private final boolean isInterface;
  private final Map<Handle, Handle> targetsByAdapter = new LinkedHashMap<>();

  private ClassRewriter(ClassReader reader, ClassWriter writer, Replacements replacements) {
    super(Opcodes.ASM9, writer);
    this.replacements = replacements;
    owner = reader.getClassName();
    isInterface = (reader.getAccess() & Opcodes.ACC_INTERFACE) != 0;
  }

  static byte[] rewriteClass(ClassReader reader, Replacements replacements) {
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(new ClassRewriter(reader, writer, replacements), 0);
    return writer.toByteArray();
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    // The number in lambda$handle$3 changes when another lambda is added.
    String stableName =
        name.startsWith("lambda$") ? name.substring(0, name.lastIndexOf('$')) : name;
    int callerHash = (int) Hashing.hashText(owner.replace('/', '.') + "." + stableName);
    MethodVisitor output = super.visitMethod(access, name, descriptor, signature, exceptions);
    return new MethodVisitor(api, new CallRewriter(output, replacements, callerHash)) {
      @Override
      public void visitInvokeDynamicInsn(
          String method, String factoryDescriptor, Handle bootstrap, Object... arguments) {
        Object[] rewritten = arguments;
        // Serializable lambdas use altMetafactory, and must keep their target.
        if (bootstrap.getName().equals("metafactory")
            && arguments.length == 3
            && arguments[1] instanceof Handle target
            && CallRewriter.isRewritten(target, replacements)) {
          rewritten = arguments.clone();
          rewritten[1] = addAdapter(target, Type.getArgumentTypes(factoryDescriptor));
        }
        super.visitInvokeDynamicInsn(method, factoryDescriptor, bootstrap, rewritten);
      }
    };
  }

  @Override
  public void visitEnd() {
    targetsByAdapter.forEach(this::writeAdapter);
    super.visitEnd();
  }

  /** A bound reference links only if the parameter has exactly the captured receiver's type. */
  private Handle addAdapter(Handle target, Type[] captured) {
    String descriptor = target.getDesc();
    Type targetOwner = Type.getObjectType(target.getOwner());
    if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      descriptor = Type.getMethodDescriptor(targetOwner);
    } else if (target.getTag() != Opcodes.H_INVOKESTATIC) {
      descriptor =
          "(" + (captured.length > 0 ? captured[0] : targetOwner) + descriptor.substring(1);
    }
    String name = "raceproof$reference$" + targetsByAdapter.size();
    Handle adapter = new Handle(Opcodes.H_INVOKESTATIC, owner, name, descriptor, isInterface);
    targetsByAdapter.put(adapter, target);
    return adapter;
  }

  private void writeAdapter(Handle adapter, Handle target) {
    int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
    MethodVisitor code =
        new CallRewriter(
            super.visitMethod(access, adapter.getName(), adapter.getDesc(), null, null),
            replacements,
            0);
    code.visitCode();
    if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      code.visitTypeInsn(Opcodes.NEW, target.getOwner());
      code.visitInsn(Opcodes.DUP);
    }
    int slotCount = 0;
    for (Type parameter : Type.getArgumentTypes(adapter.getDesc())) {
      code.visitVarInsn(parameter.getOpcode(Opcodes.ILOAD), slotCount);
      slotCount += parameter.getSize();
    }
    int opcode =
        switch (target.getTag()) {
          case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
          case Opcodes.H_NEWINVOKESPECIAL -> Opcodes.INVOKESPECIAL;
          default -> target.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
        };
    code.visitMethodInsn(
        opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    code.visitInsn(Type.getReturnType(adapter.getDesc()).getOpcode(Opcodes.IRETURN));
    code.visitMaxs(slotCount + 2, slotCount);
    code.visitEnd();
  }
}
