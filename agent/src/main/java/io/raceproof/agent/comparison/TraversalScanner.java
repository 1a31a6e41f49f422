package io.raceproof.agent.comparison;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Tells {@link SharedCollections} of each map or set in a field that a method may traverse: it
 * loads the field, and then iterates, copies or passes on a collection before any access by key.
 * Code that traverses a map can find work in it, unlike code that uses it as a cache or a table of
 * locks. Changes no instruction. Used once.
 */
final class TraversalScanner extends MethodVisitor {
  private static final Pattern KEYED_METHOD =
      Pattern.compile(
          "get|getOrDefault|contains\\w*|put|putIfAbsent|compute\\w*|merge|replace|remove|add|size|isEmpty|clear");
  private static final Pattern TRAVERSING_METHOD =
      Pattern.compile(
          "\\w*[kK]eySet|keys|values|entrySet|entries|elements|asMap|\\w*[iI]terator|\\w*[sS]tream|toArray"
              + "|forEach\\w*|removeIf|(poll|first|last|head|tail|sub)\\w*");
  private static final Pattern COLLECTION_PARAMETER =
      Pattern.compile("\\([^)]*(Map|Multimap|Set|Collection|Iterable);");

  /** The last map or set that the method has loaded and not yet used. */
  private @Nullable String loadedFieldName;

  TraversalScanner(MethodVisitor output) {
    super(Opcodes.ASM9, output);
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if ((opcode == Opcodes.GETFIELD || opcode == Opcodes.GETSTATIC)
        && CollectionRewriter.KEYED_TYPE.matcher(descriptor).matches()) {
      loadedFieldName = CollectionRewriter.formatFieldName(owner, name);
    }
    super.visitFieldInsn(opcode, owner, name, descriptor);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    boolean keyedOwner = CollectionRewriter.KEYED_TYPE.matcher("L" + owner + ";").matches();
    if (keyedOwner && KEYED_METHOD.matcher(name).matches()) {
      loadedFieldName = null;
    } else if ((keyedOwner && TRAVERSING_METHOD.matcher(name).matches())
        || COLLECTION_PARAMETER.matcher(descriptor).lookingAt()) {
      markTraversal();
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
  }

  /** A method that does not use what it has loaded returns or stores it. */
  @Override
  public void visitEnd() {
    markTraversal();
    super.visitEnd();
  }

  private void markTraversal() {
    if (loadedFieldName != null) {
      SharedCollections.markTraversed(loadedFieldName);
      loadedFieldName = null;
    }
  }
}
