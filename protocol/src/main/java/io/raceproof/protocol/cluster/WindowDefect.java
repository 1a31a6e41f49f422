package io.raceproof.protocol.cluster;

import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A time range, inclusive at both ends, in which an emitter's accesses are missing or late.
 *
 * @param endMicros {@link Long#MAX_VALUE} if the range is open
 * @param ids pattern ids or key hashes, according to {@code scope}
 * @param permanent false if a batch that arrives before the window's deadline removes the defect
 * @param otherEmitterIds emitters with the same defect besides the one that {@code evidence} names
 * @param keepsCalls whether the emitters have declared that no call to a third party is missing
 */
public record WindowDefect(
    MissingEvidence evidence,
    long startMicros,
    long endMicros,
    Scope scope,
    Set<Long> ids,
    boolean permanent,
    Set<Long> otherEmitterIds,
    boolean keepsCalls) {
  public WindowDefect(
      MissingEvidence evidence,
      long startMicros,
      long endMicros,
      Scope scope,
      Set<Long> ids,
      boolean permanent,
      Set<Long> otherEmitterIds) {
    this(
        evidence,
        startMicros,
        endMicros,
        scope,
        ids,
        permanent,
        otherEmitterIds,
        /* keepsCalls= */ false);
  }

  public WindowDefect(
      MissingEvidence evidence,
      long startMicros,
      long endMicros,
      Scope scope,
      Set<Long> ids,
      boolean permanent) {
    this(evidence, startMicros, endMicros, scope, ids, permanent, Set.of());
  }

  /** The resources that a defect affects. */
  public enum Scope {
    ALL,
    PATTERNS,
    KEYS
  }

  public boolean overlapsRange(long fromMicros, long throughMicros) {
    return startMicros <= throughMicros && endMicros >= fromMicros;
  }

  public boolean affectsResource(long patternId, long keyHash) {
    return switch (scope) {
      case ALL -> true;
      case PATTERNS ->
          patternId == Signature.ANY_PATTERN ? !ids.isEmpty() : ids.contains(patternId);
      case KEYS -> ids.contains(keyHash);
    };
  }

  public boolean affectsAnyPattern() {
    return scope == Scope.ALL || (scope == Scope.PATTERNS && !ids.isEmpty());
  }

  public boolean affectsEmitter(long emitterId) {
    return evidence.emitterId() == emitterId || otherEmitterIds.contains(emitterId);
  }

  public Stream<Long> streamEmitterIds() {
    return Stream.concat(Stream.of(evidence.emitterId()), otherEmitterIds.stream());
  }
}
