package io.raceproof.agent.callsite;

import java.util.Set;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Adds {@link SuperQueueCalls} to one method. It changes no stack map frame. */
final class SuperCallRewriter extends MethodVisitor {
  private static final String HOLDER = Type.getInternalName(SuperQueueCalls.class);
  private static final String OBJECT = "Ljava/lang/Object;";
  private static final String QUEUE = "Ljava/util/Queue;";
  private static final Set<String> INSERTIONS =
      Set.of("add(" + OBJECT + ")Z", "offer(" + OBJECT + ")Z", "put(" + OBJECT + ")V");
  private static final Set<String> REMOVALS =
      Set.of("take()" + OBJECT, "poll()" + OBJECT, "remove()" + OBJECT);
  private static final int ADDED_STACK_SLOTS = 3;

  private final CallResolver resolver;
  private boolean rewritten;

  SuperCallRewriter(MethodVisitor output, CallResolver resolver) {
    super(Opcodes.ASM9, output);
    this.resolver = resolver;
  }

  private static boolean isQueueCall(String name, String descriptor) {
    return INSERTIONS.contains(name + descriptor) || REMOVALS.contains(name + descriptor);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    if (opcode != Opcodes.INVOKESPECIAL
        || !isQueueCall(name, descriptor)
        || !resolver.followsSuperCall(owner, name, descriptor)) {
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
      return;
    }
    rewritten = true;
    if (INSERTIONS.contains(name + descriptor)) {
      visitInsn(Opcodes.DUP2);
      invokeHolder("beginInsertion", "(" + QUEUE + OBJECT + ")" + OBJECT);
      visitInsn(Opcodes.DUP_X2);
      visitInsn(Opcodes.POP);
      visitInsn(Opcodes.DUP2); // table, queue, element, queue, element
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
      invokeHolder(
          "endInsertion",
          "(" + OBJECT + QUEUE + OBJECT + (descriptor.endsWith("Z") ? "Z)Z" : ")V"));
    } else {
      visitInsn(Opcodes.DUP);
      invokeHolder("beginRemoval", "(" + QUEUE + ")V");
      visitInsn(Opcodes.DUP);
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
      invokeHolder("endRemoval", "(" + QUEUE + OBJECT + ")" + OBJECT);
    }
  }

  @Override
  public void visitMaxs(int maxStack, int maxLocals) {
    super.visitMaxs(maxStack + (rewritten ? ADDED_STACK_SLOTS : 0), maxLocals);
  }

  private void invokeHolder(String name, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, HOLDER, name, descriptor, false);
  }
}
