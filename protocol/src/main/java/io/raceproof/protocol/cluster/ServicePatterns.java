package io.raceproof.protocol.cluster;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.DestinationIds;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Key patterns that {@code service} has accessed, which the silence of its emitters affects, and
 * the {@link DestinationIds} that it has consumed or called.
 */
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
    return patternIds.size() >= MAX_PATTERN_COUNT
        || patternIds.stream().allMatch(DestinationIds::isDestination);
  }

  /**
   * Returns the id that stands for all patterns of {@code service} in a defect. A pattern that one
   * instance has just accessed for the first time reaches the others' owners only through the
   * roster.
   */
  public static long hashService(String service) {
    return Hashing.mixBits(Hashing.hashText(service));
  }

  public ServicePatterns selectDestinations() {
    return new ServicePatterns(
        service,
        patternIds.stream()
            .filter(id -> DestinationIds.isDestination(id) && !DestinationIds.isCallee(id))
            .collect(Collectors.toSet()));
  }
}
