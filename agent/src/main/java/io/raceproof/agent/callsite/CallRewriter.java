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

  private final Replacements replacements;
  private final int callerHash;

  CallRewriter(MethodVisitor output, Replacements replacements, int callerHash) {
    super(Opcodes.ASM9, output);
    this.replacements = replacements;
    this.callerHash = callerHash;
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    if (owner.equals("java/util/Date") && name.equals("<init>") && descriptor.equals("()V")) {
      invokeReplacement("currentTimeMillis", new Replacement(TIME_CALLS, "(I)J", true));
      super.visitMethodInsn(opcode, owner, name, "(J)V", false);
    } else if (opcode == Opcodes.INVOKESTATIC
        && name.equals("now")
        && owner.startsWith("java/time/")) {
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
              : replacements.findForCall(owner, name, descriptor, opcode == Opcodes.INVOKESTATIC);
      if (replacement == null) {
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
      } else {
        invokeReplacement(name, replacement);
      }
    }
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    Object[] rewritten = arguments;
    // Serializable lambdas use altMetafactory, and must keep their target.
    if (bootstrap.getName().equals("metafactory")
        && arguments.length == 3
        && arguments[1] instanceof Handle target) {
      Replacement replacement = replacements.findForReference(target, descriptor);
      if (replacement != null) {
        rewritten = arguments.clone();
        rewritten[1] =
            new Handle(
                Opcodes.H_INVOKESTATIC,
                replacement.holder(),
                target.getName(),
                replacement.descriptor(),
                false);
      }
    }
    super.visitInvokeDynamicInsn(name, descriptor, bootstrap, rewritten);
  }

  @Override
  public void visitMaxs(int maxStack, int maxLocals) {
    super.visitMaxs(maxStack + ADDED_STACK_SLOTS, maxLocals);
  }

  private void invokeReplacement(String name, Replacement replacement) {
    if (replacement.takesCaller()) {
      super.visitLdcInsn(callerHash);
    }
    super.visitMethodInsn(
        Opcodes.INVOKESTATIC, replacement.holder(), name, replacement.descriptor(), false);
  }
}
