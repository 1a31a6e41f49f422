package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.SignatureHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Computes a job's {@link JobRank} in constant time. A count that many jobs share is capped or
 * enters as a logarithm, so that it rarely moves them all. Callers hold the state's lock.
 */
record JobRanker(
    RecentReplays recent, SlotUsage usage, LeaseTable leases, UntestedClasses untested) {
  private static final Duration BACKDATING_PER_REPLAY = Duration.ofMinutes(1);

  /** A new class of much replayed code still precedes an old backlog. */
  private static final int MAX_BACKDATED_REPLAY_COUNT = 4;

  /** An untested anomaly of much replayed sites, as at a last unit, precedes any third replay. */
  private static final int MAX_NEW_ANOMALY_REPLAY_COUNT = 2;

  /**
   * Limits the slot time that counts against a job's endpoints, and against a new anomaly's sites.
   */
  private static final long MAX_INHERITED_MILLIS = 10_000;

  private static final int MAX_FAMILIAR_COUNT = 31;

  /**
   * After this many refutations of the same methods, their anomaly in another service is not new.
   */
  private static final int HARMLESS_CODE_DISMISSAL_COUNT = 3;

  JobRank computeRank(ControllerState state, Job job, Instant now) {
    SignatureHistory history = state.getSignatures().findHistory(job.groupId()).orElse(null);
    long endpointPairId = history == null ? 0 : history.getEndpointPairId();
    JobTier baseTier = history == null ? JobTier.RERUN : selectTier(state, history, job);
    SlotUsage.Cost cost =
        usage.isCongested() ? usage.getCost(job, endpointPairId) : SlotUsage.Cost.ZERO;
    JobTier tier = baseTier;
    if (leases.isLeased(job.id()) || leases.isBackingOff(job.id(), now)) {
      tier = JobTier.UNAVAILABLE;
    } else if (leases.hasRunningSites(job)) {
      tier = JobTier.DUPLICATE;
    } else if (!cost.equals(SlotUsage.Cost.ZERO) && !baseTier.isBackground()) {
      tier = JobTier.SLOW;
    }
    if (state.getReports().isPreviewJob(job)) {
      // Its report is listed, and has no bundle until this job has run.
      return JobRank.createFirst(job, tier == JobTier.SLOW ? baseTier : tier);
    }
    long siteMillis = recent.getSitePairMillis(job);
    long replayCount =
        Math.max(
            recent.countSitePairReplays(job), history == null ? 0 : history.countReplayedClasses());
    if (job.priority() == Priority.NEW_ANOMALY) {
      siteMillis = Math.min(siteMillis, MAX_INHERITED_MILLIS);
      replayCount = Math.min(replayCount, MAX_NEW_ANOMALY_REPLAY_COUNT);
    }
    long usedSeconds =
        TimeUnit.MILLISECONDS.toSeconds(
            siteMillis + Math.min(recent.getEndpointMillis(endpointPairId), MAX_INHERITED_MILLIS));
    long endpointReplayCount = recent.countEndpointReplays(endpointPairId);
    long backdatedCount =
        Math.min(
            MAX_BACKDATED_REPLAY_COUNT, Math.max(usedSeconds, replayCount + endpointReplayCount));
    return new JobRank(
        tier,
        cost,
        baseTier,
        usedSeconds,
        replayCount,
        job.priority(),
        countDoublings(endpointReplayCount)
            + countDoublings(recent.countPatternReplays(job))
            + countDoublings(recent.countSiteReplays(job))
            + countDoublings(recent.countCodeDismissals(job)),
        job.witness().anomaly(),
        usage.isCongested() ? job.candidate().byteCount() : 0,
        job.id(),
        job,
        untested.getFirstOfferTime(job.witness()).toEpochMilli()
            - BACKDATING_PER_REPLAY.toMillis() * backdatedCount);
  }

  private JobTier selectTier(ControllerState state, SignatureHistory history, Job job) {
    if (state.getReports().isPreviewJob(job)) {
      return JobTier.NEW_ANOMALY;
    }
    if (isRecheck(state, history, job)) {
      return JobTier.RERUN;
    }
    if (recent.hasReport(state, job)) {
      return JobTier.REPORTED;
    }
    if (state.getSignatures().isRetry(job)) {
      return JobTier.RERUN;
    }
    JobTier tier = selectTierByPriority(state, history, job);
    if (tier == JobTier.RESAMPLE) {
      return history.mayCompleteProof(job.witness(), state.getReports())
          ? JobTier.REPEATED_ANOMALY
          : tier;
    }
    if (job.hints().likelyHarmless() && !recent.hasProvenCode(job)) {
      return JobTier.LIKELY_HARMLESS;
    }
    return recent.isInBacklog(job) ? JobTier.BACKLOG : tier;
  }

  /** Whether {@code job} is the second replay of a report, which may withdraw it. */
  private static boolean isRecheck(ControllerState state, SignatureHistory history, Job job) {
    return history
        .findReport(state.getReports())
        .flatMap(Report::findRecheck)
        .filter(recheck -> recheck.queued() && recheck.job().witness().equals(job.witness()))
        .isPresent();
  }

  private JobTier selectTierByPriority(ControllerState state, SignatureHistory history, Job job) {
    return switch (job.priority()) {
      case NEW_ANOMALY ->
          recent.hasEquivalentReplay(job)
                  || recent.hasAnomalyReplay(job)
                  || recent.hasProvenEndpoints(state, job)
                  || recent.countCodeDismissals(job) >= HARMLESS_CODE_DISMISSAL_COUNT
              ? JobTier.REPEATED_ANOMALY
              : JobTier.NEW_ANOMALY;
      case NEW_CLASS -> JobTier.NEW_CLASS;
      case REPEATED_ANOMALY ->
          history.isReported(state.getReports()) ? JobTier.RESAMPLE : JobTier.REPEATED_ANOMALY;
      case RERUN -> JobTier.RERUN;
      case RESAMPLE ->
          history.needsAnotherWitness(job.witness()) ? JobTier.NEW_CLASS : JobTier.RESAMPLE;
    };
  }

  private static int countDoublings(long count) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.min(count, MAX_FAMILIAR_COUNT));
  }
}
