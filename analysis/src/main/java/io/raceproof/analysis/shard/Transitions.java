package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Learns in which direction one site's writes usually move a value. Requests that arrive in reverse
 * without overlapping show only as a move in the other direction. Not thread-safe.
 */
final class Transitions {
  private static final int MAX_PAIR_COUNT = 64;

  /**
   * By pair of digests: the moves toward the greater digest minus the opposite moves, in access
   * order.
   */
  private final Map<Long, Long> digestBalances = new LinkedHashMap<>(16, 0.75f, true);

  private long numberBalance;

  /**
   * Records how the later side replaced the earlier side's value, and returns whether that is a
   * reversal.
   */
  boolean recordTransition(Conflict conflict) {
    AccessRecord earlier = conflict.earlier().access();
    AccessRecord later = conflict.later().access();
    ValueSummary from = earlier.after();
    ValueSummary to = later.after();
    if (!earlier.type().isWrite()
        || later.type() != AccessType.WRITE
        || earlier.fieldHash() != later.fieldHash()
        || from.kind() != to.kind()
        || from.equals(to)) {
      return false;
    }
    if (from.number() != to.number()) {
      // A decrease is usual only where writers compute it from their own read, as for stock.
      boolean decrease = to.number() < from.number();
      boolean reversal =
          decrease ? numberBalance > 0 || conflict.later().basis() == null : numberBalance < 0;
      numberBalance += decrease ? -1 : 1;
      return reversal;
    }
    long direction = from.digest() < to.digest() ? 1 : -1;
    long pairId = Hashing.mixBits(from.digest()) + Hashing.mixBits(to.digest());
    long previousBalance = digestBalances.merge(pairId, direction, Long::sum) - direction;
    if (digestBalances.size() > MAX_PAIR_COUNT) {
      digestBalances.remove(digestBalances.keySet().iterator().next());
    }
    return previousBalance * direction < 0;
  }
}
