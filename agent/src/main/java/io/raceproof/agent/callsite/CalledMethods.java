package io.raceproof.agent.callsite;

import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/**
 * The signatures of the methods outside {@code java.*} that one class calls, from its constant
 * pool. A signature is a hash of a name and a descriptor. It omits the owner, which may be any
 * supertype or subtype of the class whose method runs. Immutable.
 */
final class CalledMethods {

  private final int[] signatures;

  CalledMethods(ClassReader reader) {
    int[] found = new int[reader.getItemCount()];
    int count = 0;
    for (MethodReference method : MethodReference.readAll(reader)) {
      if (!isJdkOwner(method.owner())) {
        found[count++] = hashSignature(method.name(), method.descriptor());
      }
    }
    signatures = Arrays.copyOf(found, count);
  }

  static int hashSignature(String name, String descriptor) {
    return 31 * name.hashCode() + descriptor.hashCode();
  }

  static boolean isJdkOwner(String internalName) {
    return internalName.startsWith("java/");
  }

  boolean containsAny(Set<Integer> candidates) {
    for (int signature : signatures) {
      if (candidates.contains(signature)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CalledMethods called && Arrays.equals(signatures, called.signatures);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signatures);
  }
}
