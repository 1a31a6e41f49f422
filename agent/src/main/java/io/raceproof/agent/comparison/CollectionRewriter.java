package io.raceproof.agent.comparison;

import java.util.regex.Pattern;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Passes a method's assignments of lists and queues to fields, and its additions to them, to {@link
 * SharedCollections}. Used once.
 */
final class CollectionRewriter extends MethodVisitor {
  private static final String LOG = Type.getInternalName(SharedCollections.class);
  private static final int ADDED_STACK_SLOTS = 2;
  private static final Pattern COLLECTION_TYPE =
      Pattern.compile("Ljava/util/[\\w/]*(Collection|List|Queue|Deque|Vector|Stack);");
  private static final Pattern APPENDING_METHOD =
      Pattern.compile("(add|offer)(First|Last|All)?|push");

  private static final Pattern ONE_OBJECT = Pattern.compile("\\(L[^;]+;\\)");

  CollectionRewriter(MethodVisitor output) {
    super(Opcodes.ASM9, output);
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if ((opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC)
        && COLLECTION_TYPE.matcher(descriptor).matches()) {
      super.visitInsn(Opcodes.DUP);
      super.visitLdcInsn(owner.substring(owner.lastIndexOf('/') + 1) + "." + name);
      invokeLog(
          opcode == Opcodes.PUTFIELD ? "recordField" : "recordStaticField",
          "(Ljava/lang/Object;Ljava/lang/String;)V");
    }
    super.visitFieldInsn(opcode, owner, name, descriptor);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    if (opcode != Opcodes.INVOKESTATIC
        && APPENDING_METHOD.matcher(name).matches()
        && ONE_OBJECT.matcher(descriptor).lookingAt()) {
      super.visitInsn(Opcodes.DUP2);
      invokeLog("recordAppend", "(Ljava/lang/Object;Ljava/lang/Object;)V");
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
  }

  @Override
  public void visitMaxs(int maxStack, int maxLocals) {
    super.visitMaxs(maxStack + ADDED_STACK_SLOTS, maxLocals);
  }

  private void invokeLog(String method, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, LOG, method, descriptor, false);
  }
}
