package io.raceproof.agent.callsite;

import io.raceproof.agent.callsite.Replacements.Replacement;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Finds the {@link Replacements} of one class's calls, including those whose receiver is declared
 * as a {@link QueueSubtype}. Not thread-safe.
 */
final class CallResolver {
  private final Replacements replacements;
  private final @Nullable ClassLoader loader;
  private final String callerName;
  private final Map<String, Optional<QueueSubtype>> subtypes = new HashMap<>();

  /** A null {@code loader} leaves the calls on subtypes unchanged. */
  CallResolver(Replacements replacements, @Nullable ClassLoader loader, String callerName) {
    this.callerName = callerName;
    this.replacements = replacements;
    this.loader = loader;
  }

  /**
   * Returns the resolver for the body of one method. A queue's operation that delegates to another
   * one, as a bridge does, must not hand the element over twice.
   */
  CallResolver narrowToMethod(String owner, String name, String descriptor, boolean isBridge) {
    return isBridge || findForSubtype(owner, name, descriptor) != null
        ? new CallResolver(replacements, null, callerName)
        : this;
  }

  boolean followsSuperCall(String owner, String name, String descriptor) {
    return loader != null
        && !owner.equals(callerName)
        && findForCall(owner, name, descriptor, false) != null;
  }

  boolean mayReplace(MethodReference method) {
    return replacements.mayReplace(method.owner(), method.name())
        || findForSubtype(method.owner(), method.name(), method.descriptor()) != null;
  }

  @Nullable Replacement findForCall(
      String owner, String name, String descriptor, boolean isStatic) {
    Replacement replacement = replacements.findForCall(owner, name, descriptor, isStatic);
    if (replacement != null || isStatic) {
      return replacement;
    }
    replacement = findForSubtype(owner, name, descriptor);
    return replacement != null && canCastResult(replacement, descriptor) ? replacement : null;
  }

  /** The original call never resolves its result's class, but a cast does. */
  private boolean canCastResult(Replacement replacement, String descriptor) {
    Type resultType = Type.getReturnType(descriptor);
    Type classType = resultType.getSort() == Type.ARRAY ? resultType.getElementType() : resultType;
    return resultType.equals(Type.getReturnType(replacement.descriptor()))
        || classType.getSort() != Type.OBJECT
        || (loader != null
            && ClassAccess.isAccessible(loader, callerName, classType.getInternalName()));
  }

  private @Nullable Replacement findForSubtype(String owner, String name, String descriptor) {
    if (loader == null || owner.startsWith("java/") || !replacements.isQueueOperation(name)) {
      return null;
    }
    if (!subtypes.containsKey(owner)) {
      subtypes.put(owner, Optional.ofNullable(QueueSubtype.readType(loader, owner)));
    }
    QueueSubtype subtype = subtypes.getOrDefault(owner, Optional.empty()).orElse(null);
    return subtype == null ? null : replacements.findForSubtype(subtype, name, descriptor);
  }
}
