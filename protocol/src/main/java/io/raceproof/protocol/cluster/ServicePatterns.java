package io.raceproof.protocol.cluster;

import java.util.Set;

/** Key patterns that {@code service} has accessed, which the silence of its emitters affects. */
public record ServicePatterns(String service, Set<Long> patternIds) {
  /**
   * A service with this many patterns has keys whose ids were not recognized, and may access any.
   */
  public static final int MAX_PATTERN_COUNT = 256;

  /**
   * Matches no key. It distinguishes a service that has worked without a store from one that has
   * not worked yet.
   */
  public static final long STATELESS_PATTERN_ID = 1;

  /** Whether the silence of a service with {@code patternIds} affects all patterns. */
  public static boolean mayAccessAny(Set<Long> patternIds) {
    return patternIds.isEmpty() || patternIds.size() >= MAX_PATTERN_COUNT;
  }
}
