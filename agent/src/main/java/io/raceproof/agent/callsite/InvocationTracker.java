package io.raceproof.agent.callsite;

import io.raceproof.agent.context.Invocation;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.LocalVariablesSorter;

/**
 * Makes one method, whose frames must be expanded, maintain its {@link Invocation}:
 *
 * <pre>
 * Invocation invocation = Invocation.enterMethod(methodId);
 * try { ... invocation.beginCall(line); call(); ... } finally { invocation.exitMethod(); }
 * </pre>
 */
final class InvocationTracker extends LocalVariablesSorter {
  private static final Type INVOCATION = Type.getType(Invocation.class);

  private final long methodId;
  private final Label bodyStart = new Label();
  private int invocationSlot;
  private int line;

  InvocationTracker(int access, String descriptor, MethodVisitor output, long methodId) {
    super(Opcodes.ASM9, access, descriptor, output);
    this.methodId = methodId;
  }

  @Override
  public void visitCode() {
    super.visitCode();
    invocationSlot = newLocal(INVOCATION);
    mv.visitLdcInsn(methodId);
    mv.visitMethodInsn(
        Opcodes.INVOKESTATIC,
        INVOCATION.getInternalName(),
        "enterMethod",
        Type.getMethodDescriptor(INVOCATION, Type.LONG_TYPE),
        false);
    mv.visitVarInsn(Opcodes.ASTORE, invocationSlot);
    mv.visitLabel(bodyStart);
  }

  @Override
  public void visitLineNumber(int sourceLine, Label start) {
    line = sourceLine;
    super.visitLineNumber(sourceLine, start);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    mv.visitVarInsn(Opcodes.ALOAD, invocationSlot);
    mv.visitLdcInsn(line);
    mv.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL, INVOCATION.getInternalName(), "beginCall", "(I)V", false);
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
  }

  @Override
  public void visitInsn(int opcode) {
    if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
      generateExit();
    }
    super.visitInsn(opcode);
  }

  /** The handler is last in the exception table, so that the method's own handlers come first. */
  @Override
  public void visitMaxs(int maxStack, int maxLocals) {
    Label handler = new Label();
    mv.visitTryCatchBlock(bodyStart, handler, handler, null);
    mv.visitLabel(handler);
    visitFrame(Opcodes.F_NEW, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"});
    generateExit();
    mv.visitInsn(Opcodes.ATHROW);
    super.visitMaxs(maxStack + 2, maxLocals);
  }

  private void generateExit() {
    mv.visitVarInsn(Opcodes.ALOAD, invocationSlot);
    mv.visitMethodInsn(
        Opcodes.INVOKEVIRTUAL, INVOCATION.getInternalName(), "exitMethod", "()V", false);
  }
}
