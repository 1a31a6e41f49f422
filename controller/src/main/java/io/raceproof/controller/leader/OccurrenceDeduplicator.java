package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.WitnessOffer;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Accepts each offered occurrence count at most once. A resent count is dropped if a former leader
 * may have added it, or if its id may have been evicted. Not thread-safe.
 */
public final class OccurrenceDeduplicator {
  private static final int MAX_ID_COUNT = 1 << 16;

  private final Map<Long, Instant> receiveTimesById = new LinkedHashMap<>();
  private Instant completeSince;

  public OccurrenceDeduplicator(Instant termStartAt) {
    completeSince = termStartAt;
  }

  public long countNewOccurrences(WitnessOffer offer, Instant now) {
    if (offer.occurrenceCount() <= 0
        || now.minusMillis(offer.countAgeMillis()).isBefore(completeSince)
        || (offer.countId() != 0 && receiveTimesById.putIfAbsent(offer.countId(), now) != null)) {
      return 0;
    }
    if (receiveTimesById.size() > MAX_ID_COUNT) {
      Iterator<Instant> oldest = receiveTimesById.values().iterator();
      completeSince = oldest.next();
      oldest.remove();
    }
    return offer.occurrenceCount();
  }
}
