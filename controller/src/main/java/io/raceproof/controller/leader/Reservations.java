package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The accepted offers whose candidates have not arrived. One collector at a time assembles a class,
 * and each {@link Quota} bounds the trace lookups and Raft writes of one kind of offer. Callers
 * hold the state's lock.
 */
final class Reservations {
  /** An assembly that takes longer is waiting for a window, or its collector has failed. */
  private static final Duration EXCLUSIVE_PERIOD = Duration.ofSeconds(5);

  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /**
   * A limit on the reservations of one {@link #EXCLUSIVE_PERIOD}, before its {@link QuotaScale}.
   */
  enum Quota {
    /** Untested stale checks that appeared recently. A backlog cannot use this quota. */
    RECENT_ANOMALY(128),
    /** Such classes, once they are no longer recent. */
    DEFERRED_ANOMALY(128),
    /**
     * Untested anomalies that may be cache fills or blind writes, of code without a representative.
     * A large fleet has thousands.
     */
    SAMPLED_ANOMALY(128),
    OTHER_REPLAY(64),
    /** A second witness of an untested class that is in the queue. */
    SPARE_REPLAY(16),
    /** An untested class whose code has a representative. New code has the quota above. */
    SAMPLE(64),
    /** A class with a verdict, while the queue is long. */
    RESAMPLE(8),
    /** Incomplete witnesses of classes that no finding shows. */
    NEW_INCOMPLETE(64),
    /**
     * Counts finished assemblies too, because overload makes every signature incomplete again and
     * again.
     */
    REPEATED_INCOMPLETE(128);

    private final int limit;

    Quota(int limit) {
      this.limit = limit;
    }
  }

  private record Key(Signature signature, long classId, Anomaly anomaly, boolean complete) {
    static Key of(WitnessOffer offer) {
      Witness witness = offer.witness();
      return new Key(witness.signature(), witness.classId(), witness.anomaly(), offer.complete());
    }
  }

  private record Reservation(Witness witness, Instant acceptedAt) {
    boolean isOlderThan(Duration age, Instant now) {
      return !now.isBefore(acceptedAt.plus(age));
    }
  }

  private final Map<Key, Reservation> reservations = new HashMap<>();
  private final Map<Quota, QuotaUsage> usageByQuota = new EnumMap<>(Quota.class);
  private final QuotaScale scale = new QuotaScale();

  QuotaScale getScale() {
    return scale;
  }

  /** Returns the witness that has the exclusive reservation of the offer's class. */
  Optional<Witness> findHolder(WitnessOffer offer, Instant now) {
    return Optional.ofNullable(reservations.get(Key.of(offer)))
        .filter(reservation -> !reservation.isOlderThan(EXCLUSIVE_PERIOD, now))
        .map(Reservation::witness);
  }

  /** Returns false if {@code quota} is exhausted. */
  boolean tryReserve(WitnessOffer offer, Quota quota, Instant now) {
    if (!getUsage(quota).canAdd(offer.witness(), (int) (quota.limit * scale.getFactor()))) {
      scale.recordExhaustion(now);
      return false;
    }
    getUsage(quota).addWitness(offer.witness(), now);
    reservations.put(Key.of(offer), new Reservation(offer.witness(), now));
    return true;
  }

  boolean containsWitness(Witness witness) {
    return reservations.values().stream()
        .map(Reservation::witness)
        .anyMatch(matchAccesses(witness));
  }

  /** Assembly can find that a complete offer's traces are partial, so keys do not match. */
  private static Predicate<Witness> matchAccesses(Witness witness) {
    return reserved ->
        reserved.first().equals(witness.first()) && reserved.second().equals(witness.second());
  }

  void releaseWitness(Witness witness) {
    Predicate<Witness> matches = matchAccesses(witness);
    reservations.values().removeIf(reservation -> matches.test(reservation.witness()));
    for (Quota quota : EnumSet.complementOf(EnumSet.of(Quota.REPEATED_INCOMPLETE))) {
      getUsage(quota).removeWitnesses(matches);
    }
  }

  void removeExpired(Instant now) {
    reservations.values().removeIf(reservation -> reservation.isOlderThan(TIMEOUT, now));
    usageByQuota
        .values()
        .forEach(usage -> usage.removeAcceptedThrough(now.minus(EXCLUSIVE_PERIOD)));
  }

  int getCount() {
    return reservations.size();
  }

  Set<Signature> listSignatures() {
    return reservations.keySet().stream().map(Key::signature).collect(Collectors.toSet());
  }

  private QuotaUsage getUsage(Quota quota) {
    return usageByQuota.computeIfAbsent(quota, unused -> new QuotaUsage());
  }
}
