package io.raceproof.controller.leader;

import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** When one leader first saw each class. It forgets the oldest. Callers hold the state's lock. */
final class FirstOfferTimes {
  private static final int MAX_CLASS_COUNT = 100_000;

  private final Map<ClassKey, Instant> times = new LinkedHashMap<>();

  /** Returns the time since the first offer of the witness's class. */
  Duration recordOffer(Witness witness, Instant now) {
    Instant firstOfferedAt = times.computeIfAbsent(ClassKey.of(witness), unused -> now);
    if (times.size() > MAX_CLASS_COUNT) {
      times.remove(times.keySet().iterator().next());
    }
    return Duration.between(firstOfferedAt, now);
  }

  /** Returns {@link Instant#EPOCH} for a class that only an earlier leader has seen. */
  Instant getTime(Witness witness) {
    return times.getOrDefault(ClassKey.of(witness), Instant.EPOCH);
  }
}
