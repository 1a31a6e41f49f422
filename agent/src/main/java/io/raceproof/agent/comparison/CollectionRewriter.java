package io.raceproof.agent.comparison;

import java.util.regex.Pattern;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Passes a method's assignments of collections and maps to fields, and its additions to them, to
 * {@link SharedCollections}. Used once.
 */
final class CollectionRewriter extends MethodVisitor {
  /** Matches the descriptors of the types that a map or set may have, also those of libraries. */
  static final Pattern KEYED_TYPE =
      Pattern.compile("L[\\w/$]*(Map|Multimap|Set|Multiset|Hashtable|KeySetView|Collection);");

  private static final String LOG = Type.getInternalName(SharedCollections.class);
  private static final int ADDED_STACK_SLOTS = 2;
  private static final Pattern COLLECTION_TYPE =
      Pattern.compile("Ljava/util/[\\w/]*(List|Queue|Deque|Vector|Stack);");
  private static final Pattern APPENDING_METHOD =
      Pattern.compile(
          "(add|offer)(First|Last|All)?|push|put(All|IfAbsent)?|compute(IfAbsent)?|merge");

  private static final Pattern OBJECT_PARAMETERS = Pattern.compile("\\((L[^;]+;){1,3}\\)");

  CollectionRewriter(MethodVisitor output) {
    super(Opcodes.ASM9, output);
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if ((opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC)
        && (COLLECTION_TYPE.matcher(descriptor).matches()
            || KEYED_TYPE.matcher(descriptor).matches())) {
      super.visitInsn(Opcodes.DUP);
      super.visitLdcInsn(formatFieldName(owner, name));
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
        && OBJECT_PARAMETERS.matcher(descriptor).lookingAt()) {
      copyReceiverAndArgument(Type.getArgumentTypes(descriptor).length);
      invokeLog("recordAppend", "(Ljava/lang/Object;Ljava/lang/Object;)V");
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
  }

  @Override
  public void visitMaxs(int maxStack, int maxLocals) {
    super.visitMaxs(maxStack + ADDED_STACK_SLOTS, maxLocals);
  }

  static String formatFieldName(String owner, String name) {
    return owner.substring(owner.lastIndexOf('/') + 1) + "." + name;
  }

  /** Pushes the receiver of the next call, and its argument if it has only one or else null. */
  private void copyReceiverAndArgument(int argumentCount) {
    if (argumentCount == 1) {
      super.visitInsn(Opcodes.DUP2);
      return;
    }
    // The last two arguments move below the rest, which is then copied back below them.
    super.visitInsn(argumentCount == 2 ? Opcodes.DUP2_X1 : Opcodes.DUP2_X2);
    super.visitInsn(Opcodes.POP2);
    if (argumentCount == 2) {
      super.visitInsn(Opcodes.DUP_X2);
    } else {
      super.visitInsn(Opcodes.DUP2_X2);
      super.visitInsn(Opcodes.POP);
    }
    super.visitInsn(Opcodes.ACONST_NULL);
  }

  private void invokeLog(String method, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, LOG, method, descriptor, false);
  }
}
