package io.raceproof.collector.candidate;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.Windows;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The recent witnesses of one signature, class and anomaly. An open or incomplete witness never
 * delays a complete one. Confined to the candidates' thread.
 */
final class WitnessQueue {
  /** One witness per window, for longer than the default window deadline. */
  private static final int MAX_WITNESS_COUNT = 20;

  private static final int MAX_RETRY_COUNT = 4;

  /**
   * How long the controller may defer a class whose witnesses were already old when they were
   * found.
   */
  private static final long MIN_OFFER_MICROS = 60_000_000;

  /** Well below the delay after which the controller counts a deferred class as shed. */
  private static final long OVERDUE_MICROS = 5_000_000;

  private static final long MAX_DEFERRAL_MICROS =
      TimeUnit.MICROSECONDS.convert(OfferDecision.MAX_DEFERRAL);

  private final List<Witness> witnesses = new ArrayList<>();

  /** The keys of the last accepted witnesses, oldest first. Other keys are offered before them. */
  private final Set<Long> acceptedKeyHashes = new LinkedHashSet<>();

  /**
   * Witnesses of incomplete candidates whose evidence may still arrive, with the monotonic time of
   * their next attempt.
   */
  private final Map<Witness, Long> retries = new LinkedHashMap<>();

  /** The last offered witness, if the controller deferred it without a verdict on its class. */
  private @Nullable Witness untestedWitness;

  /** Whether that offer was complete, so that no older witness needs the log. */
  private boolean untestedComplete;

  /**
   * When {@code untestedWitness} was first deferred or, before any offer, when the class appeared.
   * It excludes the controller's outages.
   */
  private long deferredMicros;

  private long nextOfferMicros;
  private long nextIncompleteOfferMicros;
  private long firstOfferMicros = Long.MAX_VALUE;

  WitnessQueue(long monotonicMicros) {
    deferredMicros = monotonicMicros;
  }

  void addWitness(Witness witness) {
    int lastIndex = witnesses.size() - 1;
    if (lastIndex > 0
        && witnesses.get(lastIndex).keyHash() == witness.keyHash()
        && Windows.getStart(witnesses.get(lastIndex).endMicros())
            == Windows.getStart(witness.endMicros())) {
      witnesses.remove(lastIndex);
    } else if (witnesses.size() == MAX_WITNESS_COUNT) {
      witnesses.remove(findRemovableIndex());
    }
    witnesses.add(witness);
  }

  /**
   * The oldest witnesses are decided first and the newest are retained longest, so this is one near
   * the middle, preferably of a key that has another.
   */
  private int findRemovableIndex() {
    return IntStream.range(MAX_WITNESS_COUNT / 2, MAX_WITNESS_COUNT)
        .filter(
            index ->
                witnesses.stream()
                        .filter(other -> other.keyHash() == witnesses.get(index).keyHash())
                        .count()
                    > 1)
        .findFirst()
        .orElse(MAX_WITNESS_COUNT / 2);
  }

  /** Removes witnesses from the middle, except the deferred one, until {@code maxCount} remain. */
  void trimWitnesses(int maxCount) {
    while (witnesses.size() > maxCount) {
      int index = witnesses.size() / 2;
      witnesses.remove(witnesses.get(index).equals(untestedWitness) ? index - 1 : index);
    }
  }

  int getWitnessCount() {
    return witnesses.size() + retries.size();
  }

  /** The queue must not be empty. */
  Witness getNewestWitness() {
    return witnesses.isEmpty()
        ? retries.keySet().iterator().next()
        : witnesses.get(witnesses.size() - 1);
  }

  long getNextOfferMicros() {
    return nextOfferMicros;
  }

  boolean isDue(long monotonicMicros) {
    return monotonicMicros >= nextOfferMicros;
  }

  /**
   * Whether the controller has not decided on these witnesses, so that the log must retain them.
   */
  boolean isPinned() {
    return firstOfferMicros == Long.MAX_VALUE;
  }

  /** A class that the controller has retained is pinned too, but also untested. */
  boolean isUnoffered() {
    return isPinned() && untestedWitness == null;
  }

  /** Whether the class may have no complete candidate yet. */
  boolean isUndecided() {
    return isPinned() || untestedWitness != null || !retries.isEmpty();
  }

  /** Whether {@code offer} would give this collector's first complete candidate of an anomaly. */
  boolean isExpedited(WitnessOffer offer) {
    return offer.complete()
        && offer.witness().anomaly() != Anomaly.NONE
        && acceptedKeyHashes.isEmpty();
  }

  /** Whether the controller has deferred this untested class and still lacks its next offer. */
  boolean isOverdue(long monotonicMicros) {
    return untestedWitness != null
        && !isEmpty()
        && monotonicMicros - Math.max(nextOfferMicros, nextIncompleteOfferMicros) > OVERDUE_MICROS;
  }

  /** Whether the first offer is recent or still to come. */
  boolean isRecentlyOffered(long monotonicMicros) {
    return monotonicMicros - firstOfferMicros <= MIN_OFFER_MICROS;
  }

  /** Excludes an outage of the controller from the time for which it may defer the class. */
  void addOutage(long startMicros, long endMicros) {
    deferredMicros += endMicros - startMicros;
    if (!isPinned() && isRecentlyOffered(startMicros)) {
      firstOfferMicros += endMicros - startMicros;
    }
  }

  boolean isEmpty() {
    return witnesses.isEmpty() && retries.isEmpty();
  }

  /** Returns the time from which the log must retain a horizon, or {@link Long#MAX_VALUE}. */
  long getPinnedMicros(long horizonMicros, long monotonicMicros) {
    if (standsForDroppedClasses()) {
      return Long.MAX_VALUE;
    }
    long startMicros = getUntestedStartMicros();
    if (isRecentlyOffered(monotonicMicros)) {
      startMicros =
          Math.min(
              startMicros, untestedComplete ? getEarliestRetryMicros() : getEarliestStartMicros());
    }
    // A deferred witness needs only its own traces, not a horizon of related ones.
    return isPinned() || startMicros == Long.MAX_VALUE ? startMicros : startMicros + horizonMicros;
  }

  /**
   * Stops retaining a deferred witness from before {@code micros}, if it has waited for too long or
   * {@code logHalfFull}. Returns whether it did.
   */
  boolean expireDeferral(long micros, boolean logHalfFull, long monotonicMicros) {
    if (getUntestedStartMicros() >= micros
        || (!logHalfFull && monotonicMicros - deferredMicros <= MAX_DEFERRAL_MICROS)) {
      return false;
    }
    untestedWitness = null;
    untestedComplete = false;
    firstOfferMicros = monotonicMicros - MIN_OFFER_MICROS - 1;
    return true;
  }

  /**
   * Removes the witnesses before {@code micros} of a class that still has no offer, if it has
   * waited for too long. That is sooner if {@code logHalfFull}. Returns its last witness if none
   * remains.
   */
  @Nullable Witness expireFirstOffer(long micros, boolean logHalfFull, long monotonicMicros) {
    if (!isUnoffered()
        || witnesses.isEmpty()
        || standsForDroppedClasses()
        || monotonicMicros - deferredMicros
            <= (logHalfFull ? MIN_OFFER_MICROS : MAX_DEFERRAL_MICROS)) {
      return null;
    }
    Witness newest = getNewestWitness();
    witnesses.removeIf(witness -> witness.startMicros() < micros);
    return isEmpty() ? newest : null;
  }

  private boolean standsForDroppedClasses() {
    return !witnesses.isEmpty() && DroppedClasses.isIncompleteWitness(witnesses.get(0));
  }

  /** A backlog of first offers can delay an untested class's next offer past the retention. */
  private long getUntestedStartMicros() {
    return untestedWitness != null && !witnesses.isEmpty()
        ? untestedWitness.startMicros()
        : Long.MAX_VALUE;
  }

  long getEarliestStartMicros() {
    long earliestMicros = getEarliestRetryMicros();
    for (Witness witness : witnesses) {
      earliestMicros = Math.min(earliestMicros, witness.startMicros());
    }
    return earliestMicros;
  }

  private long getEarliestRetryMicros() {
    long earliestMicros = Long.MAX_VALUE;
    for (Witness witness : retries.keySet()) {
      earliestMicros = Math.min(earliestMicros, witness.startMicros());
    }
    return earliestMicros;
  }

  /**
   * Returns an offer of the newest complete witness, preferring a key that was not accepted
   * recently, or else of an incomplete one, or null.
   */
  @Nullable WitnessOffer findOffer(WitnessJudge judge, long monotonicMicros) {
    WitnessOffer incompleteOffer = null;
    Witness onAcceptedKey = null;
    for (int index = witnesses.size() - 1; index >= 0; index--) {
      Witness witness = witnesses.get(index);
      Completeness.State state = judge.judgeWitness(witness).state();
      if (state == Completeness.State.COMPLETE) {
        if (!acceptedKeyHashes.contains(witness.keyHash())) {
          return new WitnessOffer(witness, true, 0);
        }
        onAcceptedKey = Objects.requireNonNullElse(onAcceptedKey, witness);
      }
      if (state == Completeness.State.INCOMPLETE && monotonicMicros >= nextIncompleteOfferMicros) {
        incompleteOffer = new WitnessOffer(witness, false, 0);
      }
    }
    if (onAcceptedKey != null) {
      return new WitnessOffer(onAcceptedKey, true, 0);
    }
    for (Map.Entry<Witness, Long> retry : retries.entrySet()) {
      if (monotonicMicros >= retry.getValue()
          && judge.judgeWitness(retry.getKey()).state() == Completeness.State.COMPLETE) {
        return new WitnessOffer(retry.getKey(), true, 0);
      }
    }
    return incompleteOffer;
  }

  /**
   * A rebuilt shard finds its old witnesses again, so a new queue dates its first offer by the
   * controller's, unless the offer has an access that {@code arrivedLate}.
   */
  void applyDecision(
      WitnessOffer offer, OfferDecision decision, boolean arrivedLate, long monotonicMicros) {
    long ageMicros =
        isPinned() && !arrivedLate ? TimeUnit.MILLISECONDS.toMicros(decision.classAgeMillis()) : 0;
    // A witness that is retried already has its finding.
    boolean retained = decision.retained() && !retries.containsKey(offer.witness());
    firstOfferMicros =
        retained ? Long.MAX_VALUE : Math.min(firstOfferMicros, monotonicMicros - ageMicros);
    if (!offer.witness().equals(untestedWitness)) {
      deferredMicros = monotonicMicros;
    }
    untestedWitness = decision.untested() || retained ? offer.witness() : null;
    untestedComplete = untestedWitness != null && offer.complete();
    long retryMicros =
        monotonicMicros
            + TimeUnit.MILLISECONDS.toMicros(
                Math.min(decision.retryAfterMillis(), TimeUnit.DAYS.toMillis(1)));
    if (offer.complete()) {
      nextOfferMicros = retryMicros;
    } else {
      nextIncompleteOfferMicros = retryMicros;
    }
    if (decision.obsolete()) {
      Predicate<Witness> obsolete = witness -> witness.endMicros() <= offer.witness().endMicros();
      witnesses.removeIf(obsolete);
      retries.keySet().removeIf(obsolete);
    } else if (decision.accepted()) {
      witnesses.remove(offer.witness());
      retries.remove(offer.witness());
      if (offer.complete()
          && acceptedKeyHashes.add(offer.witness().keyHash())
          && acceptedKeyHashes.size() > MAX_WITNESS_COUNT) {
        acceptedKeyHashes.remove(acceptedKeyHashes.iterator().next());
      }
    }
  }

  /** Offers {@code witness} again from {@code monotonicMicros}, once its windows are complete. */
  void addRetry(Witness witness, long monotonicMicros) {
    if (retries.size() == MAX_RETRY_COUNT) {
      retries.remove(retries.keySet().iterator().next());
    }
    retries.put(witness, monotonicMicros);
    if (witnesses.isEmpty()) {
      // The queue may be new, and a retry alone must not pin the log without a limit.
      firstOfferMicros = Math.min(firstOfferMicros, monotonicMicros);
    }
  }

  /** Replaces the backoff of all retries. */
  void rescheduleRetries(long monotonicMicros) {
    if (!retries.isEmpty()) {
      retries.replaceAll((witness, formerMicros) -> monotonicMicros);
      retryBy(monotonicMicros);
    }
  }

  /** Shortens the backoff of an offer whose candidate turned out to be incomplete. */
  void retryBy(long monotonicMicros) {
    nextOfferMicros = Math.min(nextOfferMicros, monotonicMicros);
  }

  /**
   * Removes the witnesses that a replay found at the oldest edge of the logs, where retention has
   * left holes.
   */
  void removeRetentionArtifacts(WitnessJudge judge, Predicate<Witness> isAtEdge) {
    witnesses.removeIf(
        witness ->
            isAtEdge.test(witness)
                && judge.judgeWitness(witness).missingEvidence().stream()
                    .map(MissingEvidence::cause)
                    .filter(cause -> cause != MissingEvidence.Cause.EVICTED)
                    .distinct()
                    .toList()
                    .equals(List.of(MissingEvidence.Cause.MISSING_BATCH)));
  }

  void removeWitnessesBefore(long micros, long monotonicMicros) {
    if (!isRecentlyOffered(monotonicMicros)) {
      retries.keySet().removeIf(witness -> witness.startMicros() < micros);
    }
    if (untestedComplete || !isRecentlyOffered(monotonicMicros)) {
      witnesses.removeIf(
          witness -> witness.startMicros() < Math.min(micros, getUntestedStartMicros()));
    }
  }
}
