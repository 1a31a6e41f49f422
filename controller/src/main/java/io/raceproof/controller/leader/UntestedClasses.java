package io.raceproof.controller.leader;

import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What one leader remembers of the classes that were offered without a verdict: when each appeared,
 * which is all that distinguishes a new bug from a backlog, and which ones wait on collectors.
 * Callers hold the state's lock.
 */
final class UntestedClasses {
  private static final int MAX_CLASS_COUNT = 100_000;

  /** How late a collector's next offer may be before the class counts as shed. */
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(20);

  private record Key(Signature signature, long classId, Anomaly anomaly) {
    static Key of(Witness witness) {
      return new Key(witness.signature(), witness.classId(), witness.anomaly());
    }
  }

  private final Map<Key, Instant> firstOfferTimes = new LinkedHashMap<>();
  private final Map<Key, Instant> retryTimes = new HashMap<>();
  private long shedCount;

  /** Returns the time since the first offer of the witness's class. */
  Duration recordOffer(Witness witness, Instant now) {
    Instant firstOfferedAt = firstOfferTimes.computeIfAbsent(Key.of(witness), unused -> now);
    if (firstOfferTimes.size() > MAX_CLASS_COUNT) {
      firstOfferTimes.remove(firstOfferTimes.keySet().iterator().next());
    }
    return Duration.between(firstOfferedAt, now);
  }

  /** Returns {@link Instant#EPOCH} for a class that only an earlier leader has seen. */
  Instant getFirstOfferTime(Witness witness) {
    return firstOfferTimes.getOrDefault(Key.of(witness), Instant.EPOCH);
  }

  void markDeferred(Witness witness, Instant retryAt) {
    retryTimes.put(Key.of(witness), retryAt);
  }

  void clearDeferred(Witness witness) {
    retryTimes.remove(Key.of(witness));
  }

  /**
   * Counts the deferred classes that no collector has offered again, because their witnesses
   * expired.
   */
  void shedExpired(Instant now) {
    int previousCount = retryTimes.size();
    Instant cutoff = now.minus(OFFER_TIMEOUT);
    retryTimes.values().removeIf(cutoff::isAfter);
    shedCount += previousCount - retryTimes.size();
  }

  int getDeferredCount() {
    return retryTimes.size();
  }

  long getShedCount() {
    return shedCount;
  }
}
