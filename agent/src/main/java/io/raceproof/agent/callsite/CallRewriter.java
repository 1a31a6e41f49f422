package io.raceproof.agent.callsite;

import io.raceproof.agent.callsite.Replacements.Replacement;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Redirects one method's calls to their {@link Replacements}. It changes no stack map frame. */
final class CallRewriter extends MethodVisitor {
  private static final String TIME_CALLS = Type.getInternalName(TimeCalls.class);
  private static final int ADDED_STACK_SLOTS = 2;

  private final CallResolver resolver;
  private final int callerHash;

  CallRewriter(MethodVisitor output, CallResolver resolver, int callerHash) {
    super(Opcodes.ASM9, output);
    this.resolver = resolver;
    this.callerHash = callerHash;
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    if (isCurrentDate(owner, name, descriptor)) {
      invokeReplacement("currentTimeMillis", new Replacement(TIME_CALLS, "(I)J", true));
      super.visitMethodInsn(opcode, owner, name, "(J)V", false);
    } else if (opcode == Opcodes.INVOKESTATIC && isNow(owner, name)) {
      int parametersEnd = descriptor.indexOf(')');
      invokeReplacement(
          "fixClock",
          new Replacement(
              TIME_CALLS, descriptor.substring(0, parametersEnd) + "I)Ljava/time/Clock;", true));
      super.visitMethodInsn(
          opcode, owner, name, "(Ljava/time/Clock;" + descriptor.substring(parametersEnd), false);
    } else {
      Replacement replacement =
          opcode == Opcodes.INVOKESPECIAL
              ? null
              : resolver.findForCall(owner, name, descriptor, opcode == Opcodes.INVOKESTATIC);
      if (replacement == null) {
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
      } else {
        invokeReplacement(name, replacement);
        // An override may narrow the result's type.
        Type resultType = Type.getReturnType(descriptor);
        if (!resultType.equals(Type.getReturnType(replacement.descriptor()))) {
          super.visitTypeInsn(Opcodes.CHECKCAST, resultType.getInternalName());
        }
      }
    }
  }

  @Override
  public void visitMaxs(int maxStack, int maxLocals) {
    super.visitMaxs(maxStack + ADDED_STACK_SLOTS, maxLocals);
  }

  /** Whether a call of the method that {@code target} references is rewritten. */
  static boolean isRewritten(Handle target, CallResolver resolver) {
    String owner = target.getOwner();
    String name = target.getName();
    boolean isStatic = target.getTag() == Opcodes.H_INVOKESTATIC;
    return isCurrentDate(owner, name, target.getDesc())
        || (isStatic && isNow(owner, name))
        || (target.getTag() != Opcodes.H_INVOKESPECIAL
            && resolver.findForCall(owner, name, target.getDesc(), isStatic) != null);
  }

  private static boolean isCurrentDate(String owner, String name, String descriptor) {
    return owner.equals("java/util/Date") && name.equals("<init>") && descriptor.equals("()V");
  }

  private static boolean isNow(String owner, String name) {
    return name.equals("now") && owner.startsWith("java/time/");
  }

  private void invokeReplacement(String name, Replacement replacement) {
    if (replacement.takesCaller()) {
      super.visitLdcInsn(callerHash);
    }
    super.visitMethodInsn(
        Opcodes.INVOKESTATIC, replacement.holder(), name, replacement.descriptor(), false);
  }
}
