package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.protocol.finding.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the job of each lease from the {@link JobIndex}. New anomalies come first. The next tiers
 * have fixed {@link TierShares}, and the last ones get the slots that remain. A share of the leases
 * goes to the oldest job, so that none starves. See journal/replay-queue.md.
 *
 * <p>Within a tier, the best {@link JobRank} comes first, or a job of a service that the worker has
 * running if its sites have had no more replays. In a long tier, every second lease takes the class
 * that appeared last instead. Likely harmless jobs go by their services first. Callers hold the
 * state's lock.
 */
final class JobSelector {
  /** While other jobs wait, one lease in this many goes to sites that have a report. */
  static final int LEASES_PER_REPORTED_JOB = 64;

  /** While other jobs but no new anomalies wait, one lease in this many goes to a resample. */
  static final int LEASES_PER_RESAMPLE = 20;

  /** One lease in this many goes to the oldest job, once it has waited {@link #OVERDUE_WAIT}. */
  static final int LEASES_PER_OVERDUE_JOB = 16;

  static final Duration OVERDUE_WAIT = Duration.ofMinutes(4);

  /** One lease of a tier in this many ignores warm services, so that they cannot hold a worker. */
  private static final int LEASES_PER_UNPLACED_JOB = 8;

  /**
   * The same for likely harmless jobs. A process start costs as much as seven of their replays, so
   * a worker drains the jobs of its running services first. It is odd, so that the best and the
   * newest job take turns. See journal/harmless-backlog.md.
   */
  static final int LEASES_PER_UNPLACED_HARMLESS_JOB = 31;

  /** Duplicates run only while fewer than one in this many slots is busy. */
  private static final int SLOTS_PER_DUPLICATE_JOB = 4;

  /** Background jobs leave one in this many slots free, so that a new bug need not wait for one. */
  private static final int SLOTS_PER_RESERVED_SLOT = 4;

  /**
   * A likely proof starts several JVMs at once, so background jobs leave it the cores of this many
   * further slots.
   */
  private static final int SLOTS_PER_NEW_ANOMALY = 4;

  /** Background jobs may always use one in this many slots, and at least one. */
  private static final int SLOTS_PER_GUARANTEED_SLOT = 16;

  /** From this many waiting jobs of one tier, a new bug would wait too long for its turn. */
  private static final int LONG_TIER_JOB_COUNT = 128;

  /** A job that has waited this long may preempt a costlier one. */
  private static final Duration PREEMPTING_WAIT = Duration.ofMinutes(1);

  private static final int MAX_PREEMPTING_CANDIDATE_COUNT = 64;

  private final RecentReplays recent = new RecentReplays();
  private final TierShares shares = new TierShares();
  private final IdleWorkers idleWorkers = new IdleWorkers();
  private final Map<JobTier, Long> leaseCountsByTier = new EnumMap<>(JobTier.class);
  private final SlotUsage usage;
  private final LeaseTable leases;
  private final JobIndex index;
  private final AnomalyPreemption preemption;
  private int leasesSinceReportedJob;
  private int leasesSinceResample;
  private int leasesSinceOverdueJob;

  JobSelector(UntestedClasses untested, SlotUsage usage, LeaseTable leases, long lastJobId) {
    this.usage = usage;
    this.leases = leases;
    preemption = new AnomalyPreemption(leases, usage);
    index = new JobIndex(new JobRanker(recent, usage, leases, untested), lastJobId);
  }

  /** {@code slotCount} is the total of all workers, or 0 if none has reported yet. */
  record Request(String workerId, Set<String> warmServices, int slotCount, Instant now) {}

  /**
   * A straggler with an anomaly precedes all but new anomalies, unless its worker proves other jobs
   * at normal speed or the slots are congested. Other ones get only idle slots. Under congestion, a
   * slot that a backlog must leave free is not idle.
   */
  Optional<Job> selectJob(ControllerState state, Request request) {
    index.addNewJobs(state, request.now());
    Optional<JobRank> waiting = selectWaitingJob(state, request);
    Optional<Job> straggler =
        waiting
                .map(rank -> rank.tier() == JobTier.NEW_ANOMALY || usage.isCongested())
                .orElseGet(
                    () -> usage.isCongested() && index.countJobs(JobTier.LIKELY_HARMLESS) > 0)
            ? Optional.empty()
            : selectStraggler(state, request, /* idle= */ waiting.isEmpty());
    if (straggler.isPresent()) {
      return straggler;
    }
    if (waiting.isEmpty()
        || idleWorkers.hasWarmerWorker(waiting.get(), request.warmServices(), request.now())) {
      idleWorkers.recordIdlePoll(request.warmServices(), request.now());
      return Optional.empty();
    }
    JobRank selected = waiting.get();
    shares.recordLease(selected.job().id(), selected.tier(), request.now());
    if (selected.tier() == JobTier.NEW_ANOMALY) {
      preemption.recordLease();
    }
    leaseCountsByTier.merge(selected.tier(), 1L, Long::sum);
    leasesSinceOverdueJob = (leasesSinceOverdueJob + 1) % LEASES_PER_OVERDUE_JOB;
    leasesSinceReportedJob =
        selected.tier() == JobTier.REPORTED || index.countJobs(JobTier.REPORTED) == 0
            ? 0
            : leasesSinceReportedJob + 1;
    leasesSinceResample =
        selected.tier() == JobTier.RESAMPLE || index.countJobs(JobTier.RESAMPLE) == 0
            ? 0
            : leasesSinceResample + 1;
    return Optional.of(selected.job());
  }

  /** Whether {@code job}, which is not queued yet, would get the next slot if it were. */
  boolean maySpeculate(ControllerState state, Job job, Instant now) {
    index.addNewJobs(state, now);
    return index.countJobs(JobTier.NEW_ANOMALY) == 0
        && !usage.isCongested()
        && !leases.hasRunningSites(job)
        && !recent.hasAnomalyReplay(job);
  }

  /** Follows the transfer of a speculative job's lease to the queued {@code job}. */
  void recordTransfer(Job job, Instant now) {
    shares.recordLease(job.id(), JobTier.NEW_ANOMALY, now);
  }

  /** Follows the first lease of {@code job}. */
  void recordStart(ControllerState state, Job job, Instant now) {
    recent.recordStart(state, job);
    index.updateSites(state, job, now);
  }

  void recordVerdict(
      ControllerState state, Job job, Verdict verdict, Duration duration, Instant now) {

    recent.recordVerdict(state, job, verdict, duration, now);
  }

  /** A minimization delays no report, so other jobs need not leave it their cores. */
  void recordPreview(long jobId) {
    shares.recordProofEnd(jobId);
  }

  void recordYield(ControllerState state, Job job, Instant now) {
    leases.markYielded(job.id());
    shares.recordProofEnd(job.id());
    index.updateSites(state, job, now);
  }

  /** Follows the end of the job's last lease, or of its backoff. */
  void recordRelease(ControllerState state, Job job, Instant now) {
    recent.recordRelease(state, job);
    shares.releaseJob(job.id(), now);
    index.updateSites(state, job, now);
  }

  void runMaintenance(ControllerState state, Instant now) {
    recent.expireReplays(now);
    shares.chargeLeases(now);
    idleWorkers.expirePolls(now);
    index.addNewJobs(state, now);
    index.addEarlierJobs(state, now);
    index.sweepRanks(state, now);
  }

  /** Returns whether {@code lease} must give its slot to a new anomaly. */
  boolean tryPreemptForAnomaly(
      ControllerState state, Job running, SlotUsage.LeaseId lease, Instant now) {
    return preemption.isPreemptible(running, lease, now)
        && preemption.tryTakeSlot(
            index.listFirstJobs(JobTier.NEW_ANOMALY, MAX_PREEMPTING_CANDIDATE_COUNT).stream()
                .filter(job -> state.getJobs().findJob(job.id()).isPresent())
                .toList(),
            now);
  }

  /** Whether an untested class with a lower cost than {@code running} has waited too long. */
  boolean hasPreemptingJob(ControllerState state, Job running, Instant now) {
    SlotUsage.Cost runningCost = getCost(state, running);
    return Stream.of(JobTier.NEW_ANOMALY, JobTier.NEW_CLASS, JobTier.REPEATED_ANOMALY, JobTier.SLOW)
        .flatMap(tier -> index.listFirstJobs(tier, MAX_PREEMPTING_CANDIDATE_COUNT).stream())
        .filter(job -> job.priority().isUntested() && state.getJobs().findJob(job.id()).isPresent())
        .filter(job -> !now.isBefore(job.enqueuedAt().plus(PREEMPTING_WAIT)))
        .anyMatch(job -> mayPreempt(job, getCost(state, job), runningCost));
  }

  /**
   * A job of slow endpoints would be slow too, and only an anomaly is worth a slow service's slot.
   */
  private static boolean mayPreempt(Job job, SlotUsage.Cost cost, SlotUsage.Cost runningCost) {
    return cost.compareTo(runningCost) < 0
        && cost.endpointMinutes() == 0
        && (cost.serviceMinutes() == 0 || job.witnessClass().isAnomalous());
  }

  private SlotUsage.Cost getCost(ControllerState state, Job job) {
    return usage.getCost(job, RecentReplays.getEndpointPairId(state, job));
  }

  private Optional<Job> selectStraggler(ControllerState state, Request request, boolean idle) {
    return leases
        .streamStragglers(request.workerId())
        .filter(job -> job.priority().compareTo(Priority.RERUN) < 0)
        .filter(
            job ->
                idle
                    || (job.witnessClass().isAnomalous()
                        && !job.hints().likelyHarmless()
                        && !leases.hasFastWorker(job.id())))
        .filter(job -> state.getJobs().findJob(job.id()).isPresent())
        .min(Comparator.comparing(Job::priority));
  }

  private Optional<JobRank> selectWaitingJob(ControllerState state, Request request) {
    Instant now = request.now();
    if (leasesSinceOverdueJob == LEASES_PER_OVERDUE_JOB - 1) {
      Optional<JobRank> overdue =
          index
              .findOldest(state, now)
              .filter(rank -> !now.isBefore(rank.job().enqueuedAt().plus(OVERDUE_WAIT)));
      if (overdue.isPresent()) {
        return overdue;
      }
    }
    Set<JobTier> tiers = listEligibleTiers(request.slotCount());
    while (!tiers.isEmpty()) {
      JobTier tier = selectTier(tiers);
      Optional<JobRank> selected = selectFromTier(state, tier, request);
      if (selected.isPresent()) {
        return selected;
      }
      tiers.remove(tier);
    }
    // Such a replay is short, so it may use a reserved slot.
    return shares.countNewAnomalyLeases() == 0
        ? index.findBestOfServices(state, JobTier.LIKELY_HARMLESS, request.warmServices(), now)
        : Optional.empty();
  }

  private Set<JobTier> listEligibleTiers(int slotCount) {
    Set<JobTier> tiers = EnumSet.complementOf(EnumSet.of(JobTier.UNAVAILABLE));
    tiers.removeIf(tier -> index.countJobs(tier) == 0);
    if (slotCount > 0 && leases.countLeasedJobs() * SLOTS_PER_DUPLICATE_JOB >= slotCount) {
      tiers.remove(JobTier.DUPLICATE);
    }
    int reservedCount = slotCount / SLOTS_PER_RESERVED_SLOT;
    int backgroundLimit =
        Math.max(
            Math.max(1, slotCount / SLOTS_PER_GUARANTEED_SLOT),
            slotCount - reservedCount - SLOTS_PER_NEW_ANOMALY * shares.countNewAnomalyLeases());
    if (reservedCount > 0 && shares.countBackgroundLeases() >= backgroundLimit) {
      tiers.removeIf(JobTier::isBackground);
    }
    return tiers;
  }

  private JobTier selectTier(Set<JobTier> tiers) {
    if (tiers.contains(JobTier.REPORTED) && leasesSinceReportedJob >= LEASES_PER_REPORTED_JOB - 1) {
      return JobTier.REPORTED;
    }
    JobTier first = tiers.iterator().next();
    if (first != JobTier.NEW_ANOMALY
        && tiers.contains(JobTier.RESAMPLE)
        && leasesSinceResample >= LEASES_PER_RESAMPLE - 1) {
      return JobTier.RESAMPLE;
    }
    if (first == JobTier.LIKELY_HARMLESS && tiers.contains(JobTier.SLOW)) {
      return JobTier.SLOW;
    }
    return TierShares.isShared(first) ? shares.selectTier(tiers) : first;
  }

  private Optional<JobRank> selectFromTier(ControllerState state, JobTier tier, Request request) {
    Instant now = request.now();
    long leaseCount = leaseCountsByTier.getOrDefault(tier, 0L);
    if (tier == JobTier.LIKELY_HARMLESS
        && leaseCount % LEASES_PER_UNPLACED_HARMLESS_JOB != LEASES_PER_UNPLACED_HARMLESS_JOB - 1) {
      Optional<JobRank> warm = index.findBestOfServices(state, tier, request.warmServices(), now);
      if (warm.isPresent()) {
        return warm;
      }
    }
    if (index.countJobs(tier) >= LONG_TIER_JOB_COUNT
        && tier != JobTier.SLOW
        && leaseCount % 2 == 0) {
      return index.findNewest(state, tier, now);
    }
    Optional<JobRank> best = index.findBest(state, tier, now);
    if (best.isEmpty()
        || tier == JobTier.SLOW
        || tier == JobTier.LIKELY_HARMLESS
        || request.warmServices().contains(best.get().getService())
        || leaseCount % LEASES_PER_UNPLACED_JOB == LEASES_PER_UNPLACED_JOB - 1) {
      return best;
    }
    return index
        .findBestOfServices(state, tier, request.warmServices(), now)
        .filter(warm -> warm.replayCount() <= best.get().replayCount())
        .or(() -> best);
  }
}
