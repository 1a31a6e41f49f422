package io.raceproof.controller.leader;

import io.raceproof.controller.leader.Representatives.Novelty;
import io.raceproof.controller.leader.Reservations.Quota;
import io.raceproof.controller.state.ClassHistory;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.JobTable;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Decides which offers are assembled, and when the others are repeated. See
 * journal/replay-scheduling.md. Callers hold the state's lock.
 */
final class OfferPolicy {
  private static final int MAX_JOBS_PER_SIGNATURE = 16;

  /** How long after its first offer a class has precedence over the backlog. */
  private static final Duration RECENT_PERIOD = Duration.ofSeconds(15);

  /** The limits on assemblies and repeated offers may grow once for each this many collectors. */
  private static final int COLLECTORS_PER_LIMIT = 4;

  /** Bounds the leader's time for offers. */
  private static final int MAX_SCALE = 8;

  /** Limits repeated offers to 2,000 per second, for any number of classes. */
  private static final Duration RETRY_SPACING = Duration.ofNanos(500_000);

  /** Limits the repeated offers of waiting samples to 1,000 per second. */
  private static final Duration SAMPLE_SPACING = Duration.ofMillis(1);

  /** An expiring sample is assembled if the sandboxes will reach it within this time. */
  static final Duration MAX_SAMPLE_WAIT = Duration.ofMinutes(5);

  /**
   * With this many deferred classes, some sample would always retain the logs for minutes, and each
   * change of the map would replay that much.
   */
  static final int MAX_RETAINED_SAMPLE_BACKLOG = 256;

  private static final long SAMPLE_MILLIS = 10_000;
  private static final long DEFERRED_MILLIS = 1000;
  private static final long COUNTED_MILLIS = 2000;
  private static final long RESAMPLE_MILLIS = 5000;
  private static final long MAX_BACKOFF_MILLIS = 30_000;
  private static final OfferDecision ACCEPTED = new OfferDecision(true, 100);

  /** Gives each repeated offer its own time in a schedule that all collectors share. */
  private static final class RetrySchedule {
    private Instant lastRetryAt = Instant.EPOCH;

    long takeDelayMillis(long minDelayMillis, Duration spacing, Instant now) {
      lastRetryAt = (lastRetryAt.isAfter(now) ? lastRetryAt : now).plus(spacing);
      return Math.max(minDelayMillis, Duration.between(now, lastRetryAt).toMillis());
    }
  }

  private final Reservations reservations;
  private final UntestedClasses untested;
  private final DrainRate drainRate;
  private final SuppressionFilter suppressions;
  private final Representatives representatives = new Representatives();
  private final RetrySchedule retries = new RetrySchedule();
  private final RetrySchedule anomalyRetries = new RetrySchedule();
  private final RetrySchedule sampledAnomalyRetries = new RetrySchedule();
  private final RetrySchedule sampleRetries = new RetrySchedule();
  private Duration retrySpacing = RETRY_SPACING;
  private Duration sampleSpacing = SAMPLE_SPACING;

  OfferPolicy(
      Reservations reservations,
      UntestedClasses untested,
      DrainRate drainRate,
      SuppressionFilter suppressions) {
    this.suppressions = suppressions;
    this.reservations = reservations;
    this.untested = untested;
    this.drainRate = drainRate;
  }

  void scaleLimits(int collectorCount, OfferSpacing spacing) {
    int scale = Math.min(MAX_SCALE, 1 + (collectorCount - 1) / COLLECTORS_PER_LIMIT);
    reservations.getScale().setMaxFactor(scale);
    retrySpacing = spacing.getSpacing(RETRY_SPACING.dividedBy(scale));
    sampleSpacing = spacing.getSpacing(SAMPLE_SPACING);
  }

  OfferDecision decideOffer(
      ControllerState state, WitnessOffer offer, QueueCapacity capacity, Instant now) {
    Witness witness = offer.witness();
    untested.clearDeferred(witness);
    if (state.getDeletions().precedesDeletion(witness)) {
      return deferOffer(witness, DEFERRED_MILLIS, now).markObsolete();
    }
    SignatureHistory history = state.getSignatures().getHistory(witness.signature());
    boolean reported = history.isReported(state.getReports());
    if ((reported && !offer.complete())
        || (!state.hasFormat(3) && history.isProven(witness, state.getReports()))) {
      return deferOffer(witness, COUNTED_MILLIS, now);
    }
    Optional<Witness> holder = reservations.findHolder(offer, now);
    if (holder.isPresent()) {
      if (holder.get().equals(witness)) {
        return ACCEPTED;
      }
      // The holder's collector may fail, and this witness may then be the only one.
      OfferDecision deferral = deferOffer(witness, DEFERRED_MILLIS, now);
      return history.getClassHistory(witness).isUntested() ? deferral.markUntested() : deferral;
    }
    if (isWaitingSample(state, history, witness, capacity, now)) {
      return tryReserveExpiringSample(offer, capacity, now) ? ACCEPTED : deferSample(witness, now);
    }
    if (offer.complete()) {
      OfferDecision decision = decideReplay(state, history, reported, offer, capacity, now);
      if (decision.accepted()) {
        representatives.addWitness(state, witness, now);
      }
      return decision;
    }
    if (state.getSignatures().findHistory(history.getId()).isEmpty()
        || (state.hasFormat(3) && history.isUnknownClass(witness))) {
      return reservations.tryReserve(offer, Quota.NEW_INCOMPLETE, now)
          ? ACCEPTED
          : markDeferred(
              witness, deferOffer(witness, DEFERRED_MILLIS, now), /* retained= */ true, now);
    }
    return history.shouldShowIncomplete(witness, now)
            && reservations.tryReserve(offer, Quota.REPEATED_INCOMPLETE, now)
        ? ACCEPTED
        : deferOffer(witness, DEFERRED_MILLIS, now);
  }

  /** Whether similar classes precede this untested one, and the queue is too long for it. */
  private boolean isWaitingSample(
      ControllerState state,
      SignatureHistory history,
      Witness witness,
      QueueCapacity capacity,
      Instant now) {
    int reservationCount = reservations.getCount();
    if (capacity.canAdmitSample(Novelty.COMBINATION, reservationCount)) {
      return false;
    }
    ClassHistory classHistory = history.getClassHistory(witness);
    return classHistory.isUntested()
        && state.getJobs().countClassJobs(history.getId(), classHistory.witnessClass()) == 0
        && !capacity.canAdmitSample(
            representatives.findNovelty(state, witness, now), reservationCount);
  }

  private boolean tryReserveExpiringSample(
      WitnessOffer offer, QueueCapacity capacity, Instant now) {
    return offer.complete()
        && Job.isExpiring(offer.witness(), now)
        && capacity.canAdmitExpiringSample(
            drainRate.predictVerdictCount(MAX_SAMPLE_WAIT, now), reservations.getCount())
        && reservations.tryReserve(offer, Quota.SAMPLE, now);
  }

  /**
   * The decision retains no log, so the class is counted as shed unless it recurs or the queue
   * shrinks within the log's retention. Samples have their own schedule, and delay no other offer.
   */
  private OfferDecision deferSample(Witness witness, Instant now) {
    long delayMillis = takeSampleDelayMillis(now);
    untested.markDropped(witness, now.plusMillis(delayMillis));
    return new OfferDecision(false, delayMillis);
  }

  private long takeSampleDelayMillis(Instant now) {
    return sampleRetries.takeDelayMillis(SAMPLE_MILLIS, sampleSpacing, now);
  }

  private OfferDecision decideReplay(
      ControllerState state,
      SignatureHistory history,
      boolean reported,
      WitnessOffer offer,
      QueueCapacity capacity,
      Instant now) {
    Witness witness = offer.witness();
    JobTable jobs = state.getJobs();
    ClassHistory classHistory = history.getClassHistory(witness);
    long classJobCount = jobs.countClassJobs(history.getId(), classHistory.witnessClass());
    if (classJobCount > 0 || classHistory.replayCount() > 0) {
      // An earlier leader may have accepted it.
      representatives.addWitness(state, witness, now);
    }
    if (classJobCount > 0
        && witness.sampleGroups() != null
        && !capacity.canAdmitSample(Novelty.COMBINATION, reservations.getCount())) {
      return new OfferDecision(false, takeSampleDelayMillis(now));
    }
    if (classJobCount >= classHistory.getMaxQueuedCount()) {
      // The queued witness may decide nothing, and the others will have expired by then.
      boolean needsSpare =
          classJobCount == 1
              && classHistory.isUntested()
              && !reported
              && Job.isExpiring(witness, now);
      return needsSpare
              && capacity.canAdmitSpare()
              && reservations.tryReserve(offer, Quota.SPARE_REPLAY, now)
          ? ACCEPTED
          : deferOffer(witness, DEFERRED_MILLIS, now);
    }
    if (suppressions.needsKey(state, witness, now)
        && capacity.canAdmit(Priority.RESAMPLE, /* recent= */ false, reservations.getCount())
        && reservations.tryReserve(offer, Quota.OTHER_REPLAY, now)) {
      suppressions.recordLookup(witness, now);
      return ACCEPTED;
    }
    boolean idle = jobs.listJobs().size() + reservations.getCount() < capacity.slotCount();
    if (history.getDueMillis(witness, state.getReports(), idle) > now.toEpochMilli()) {
      // The sandboxes may be idle by the earlier of the two due times.
      long idleDelayMillis =
          history.getDueMillis(witness, state.getReports(), /* idle= */ true) - now.toEpochMilli();
      long delayMillis =
          idleDelayMillis > 0 ? Math.min(idleDelayMillis, MAX_BACKOFF_MILLIS) : RESAMPLE_MILLIS;
      // Offers also carry a report's occurrence counts.
      return deferOffer(
          witness, reported ? Math.min(delayMillis, COUNTED_MILLIS) : delayMillis, now);
    }
    Priority priority =
        history.getPriority(
            witness,
            classJobCount > 0,
            reported && !history.mayCompleteProof(witness, state.getReports()));
    // A class of a new build is untested too, although it has the priority of a resample.
    boolean first = classHistory.isUntested() && classJobCount == 0;
    boolean recent = first && untested.recordOffer(witness, now).compareTo(RECENT_PERIOD) < 0;
    boolean admitted =
        (first && Job.isExpiring(witness, now))
            || (capacity.canAdmit(priority, recent, reservations.getCount())
                && jobs.listGroupJobs(history.getId()).stream()
                        .filter(job -> job.priority() == priority)
                        .count()
                    < MAX_JOBS_PER_SIGNATURE);
    boolean represented = first && representatives.findNovelty(state, witness, now) != Novelty.CODE;
    Quota quota = Quota.OTHER_REPLAY;
    if (represented) {
      quota = Quota.SAMPLE;
    } else if (first && priority == Priority.NEW_ANOMALY) {
      quota = recent ? Quota.RECENT_ANOMALY : Quota.DEFERRED_ANOMALY;
      quota = witness.sampleGroups() == null ? quota : Quota.SAMPLED_ANOMALY;
    }
    if (admitted && reservations.tryReserve(offer, quota, now)) {
      return ACCEPTED;
    }
    if (represented && untested.getDeferredCount() >= MAX_RETAINED_SAMPLE_BACKLOG) {
      return deferSample(witness, now);
    }
    if (priority == Priority.RESAMPLE
        && !classHistory.isUntested()
        && !reported
        && capacity.canAdmitResample()
        && reservations.tryReserve(offer, Quota.RESAMPLE, now)) {
      return ACCEPTED;
    }
    OfferDecision decision =
        switch (quota) {
          case RECENT_ANOMALY -> new OfferDecision(false, DEFERRED_MILLIS);
          case SAMPLED_ANOMALY ->
              new OfferDecision(
                  false, sampledAnomalyRetries.takeDelayMillis(DEFERRED_MILLIS, retrySpacing, now));
          default ->
              deferOffer(witness, first || admitted ? DEFERRED_MILLIS : RESAMPLE_MILLIS, now);
        };
    return first ? markDeferred(witness, decision, /* retained= */ admitted, now) : decision;
  }

  private OfferDecision markDeferred(
      Witness witness, OfferDecision decision, boolean retained, Instant now) {
    untested.markDeferred(witness, now.plusMillis(decision.retryAfterMillis()));
    return new OfferDecision(false, decision.retryAfterMillis(), retained).markUntested();
  }

  /** The shared schedule is minutes long behind a large fleet's harmless classes. */
  private OfferDecision deferOffer(Witness witness, long minDelayMillis, Instant now) {
    RetrySchedule schedule =
        witness.anomaly() != Anomaly.NONE && witness.sampleGroups() == null
            ? anomalyRetries
            : retries;
    return new OfferDecision(false, schedule.takeDelayMillis(minDelayMillis, retrySpacing, now));
  }
}
