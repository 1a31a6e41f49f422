package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import java.util.Set;

/**
 * Names the pattern of a queue, topic or route that a service consumes. A batch lists such ids
 * among those of its messages, and the roster among the service's key patterns. Their low 40 bits
 * tell them from both. A collision of the other 24 only makes a candidate wait.
 *
 * <p>256 of these ids instead name the third parties that a service calls.
 */
public final class DestinationIds {
  /** The limit for one service. */
  public static final int MAX_COUNT = 64;

  /** The limit on one service's third parties. A service that has reached it may call any. */
  public static final int MAX_CALLEE_COUNT = 16;

  private static final long CALLEE_PREFIX = 0xff_ff00;
  private static final int MARKER_BIT_COUNT = 40;
  private static final long MARKER = 0xde_5717_a710L;

  private DestinationIds() {}

  /** {@code destination} is the key of the access that a publish to it has. */
  public static long hashDestination(String destination) {
    return fromHash(Hashing.hashBytes(Bytes.ofUtf8(KeyPattern.inferPattern(destination)).unwrap()));
  }

  /**
   * {@code nameHash} is of the bytes of a name without ids, as a Redis message's ordering key is.
   */
  public static long fromHash(long nameHash) {
    return (nameHash << MARKER_BIT_COUNT) | MARKER;
  }

  public static boolean isDestination(long id) {
    return (id & ((1L << MARKER_BIT_COUNT) - 1)) == MARKER;
  }

  /** {@code calleeId} is a {@link LinkIds#hashTarget}. */
  public static long fromCallee(long calleeId) {
    return fromHash(CALLEE_PREFIX | (Hashing.mixBits(calleeId) & 0xff));
  }

  public static boolean isCallee(long id) {
    return isDestination(id) && ((id >>> MARKER_BIT_COUNT) & CALLEE_PREFIX) == CALLEE_PREFIX;
  }

  /**
   * Whether a service with {@code knownIds} is below the limit for ids of the kind of {@code id}.
   */
  public static boolean isBelowLimit(Set<Long> knownIds, long id) {
    return knownIds.stream()
            .filter(known -> isDestination(known) && isCallee(known) == isCallee(id))
            .count()
        < (isCallee(id) ? MAX_CALLEE_COUNT : MAX_COUNT);
  }
}
