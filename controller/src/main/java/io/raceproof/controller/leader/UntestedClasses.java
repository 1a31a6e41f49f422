package io.raceproof.controller.leader;

import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * What one leader remembers of the classes that were offered without a verdict: when each appeared,
 * which is all that distinguishes a new bug from a backlog, and which ones wait on collectors.
 * Callers hold the state's lock.
 */
final class UntestedClasses {
  /** How late a collector's next offer may be before the class counts as shed. */
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(20);

  private final FirstOfferTimes firstOfferTimes = new FirstOfferTimes();
  private final Map<ClassKey, Instant> retryTimes = new HashMap<>();
  private long shedCount;

  /** Returns the time since the first offer of the witness's class. */
  Duration recordOffer(Witness witness, Instant now) {
    return firstOfferTimes.recordOffer(witness, now);
  }

  /** Returns {@link Instant#EPOCH} for a class that only an earlier leader has seen. */
  Instant getFirstOfferTime(Witness witness) {
    return firstOfferTimes.getTime(witness);
  }

  void markDeferred(Witness witness, Instant retryAt) {
    retryTimes.put(ClassKey.of(witness), retryAt);
  }

  void clearDeferred(Witness witness) {
    retryTimes.remove(ClassKey.of(witness));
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
