package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Backlogs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * Orders the waiting jobs. New anomalies always come first and resamples last. The priorities
 * between them have fixed {@link PriorityShares} of the slot time, so that a backlog of one cannot
 * starve another. A job whose sites already have a report can only add detail to it, and gets a
 * small share. Every second lease skips the {@link Backlogs} of single keys and key patterns,
 * whatever their priority.
 *
 * <p>Within a priority, the sites and endpoints that have used the least slot time come first, then
 * the pair of sites that has had the fewest replays, then the pair of endpoints that has had the
 * fewest recently, then an untested class, then a job whose key has no backlog of its own, then the
 * lowest {@link Backlogs#getRank}, then the strongest anomaly, then the job with the fewest cold
 * services, then the oldest. In a backlog, every second lease takes the class that appeared last
 * instead.
 *
 * <p>While slow replays congest the slots, untested classes of the services and endpoints with the
 * lowest {@link SlotUsage.Cost} precede all costlier jobs, and small candidates precede old ones.
 * Callers hold the state's lock.
 */
final class JobSelector {
  /** Starting this many JVMs holds a slot for longer than a new bug may wait. */
  private static final int LARGE_JOB_PROCESS_COUNT = 16;

  /** Limits the large jobs that run together, except for new anomalies. See journal/scale.md. */
  private static final int SLOTS_PER_LARGE_JOB = 4;

  /**
   * A proof makes the other jobs of its sites pointless, so they run beside it only while fewer
   * than one in this many slots is busy.
   */
  private static final int SLOTS_PER_DUPLICATE_JOB = 4;

  /** A key with more jobs than this yields to the others. */
  private static final int KEY_BACKLOG_JOB_COUNT = 32;

  /** From this many waiting jobs of one priority, a new bug would wait too long for its turn. */
  private static final int BACKLOG_JOB_COUNT = 128;

  private static final Duration BACKDATING_PER_REPLAY = Duration.ofMinutes(1);

  /** A new class of much replayed code still precedes an old backlog. */
  private static final int MAX_BACKDATED_REPLAY_COUNT = 4;

  /** An untested anomaly of much replayed sites, as at a last unit, precedes any third replay. */
  private static final int MAX_NEW_ANOMALY_REPLAY_COUNT = 2;

  /**
   * Limits the slot time that counts against a job's endpoints, and against a new anomaly's sites.
   */
  private static final long MAX_INHERITED_MILLIS = 10_000;

  /** While other jobs wait, one lease in this many goes to sites that have a report. */
  static final int LEASES_PER_REPORTED_JOB = 64;

  /** A job that has waited this long may preempt a costlier one. */
  private static final Duration PREEMPTING_WAIT = Duration.ofMinutes(1);

  private final RecentReplays recent = new RecentReplays();
  private final PriorityShares shares = new PriorityShares();
  private final SlotUsage usage;
  private final UntestedClasses untested;
  private final Map<Priority, Long> backlogLeaseCounts = new EnumMap<>(Priority.class);
  private int bypassCount;
  private boolean skipsBacklogs;

  private record RankedJob(
      Job job,
      long usedSeconds,
      long replayCount,
      long endpointReplayCount,
      int backlogRank,
      long coldServiceCount) {}

  JobSelector(UntestedClasses untested, SlotUsage usage) {
    this.usage = usage;
    this.untested = untested;
  }

  /** {@code slotCount} is the total of all workers. */
  record Request(String workerId, Set<String> warmServices, int slotCount, Instant now) {}

  void recordVerdict(
      ControllerState state, Job job, Verdict verdict, Duration duration, Instant now) {
    recent.addReplay(state, job, verdict, duration, now);
  }

  /**
   * A straggler with an anomaly precedes all but new anomalies, unless its worker proves other jobs
   * at normal speed or the slots are congested. Other ones get only idle slots.
   */
  Optional<Job> selectJob(ControllerState state, LeaseTable leases, Request request) {
    recent.expireReplays(request.now());
    boolean congested = usage.isCongested(request.now());
    Optional<Job> waiting = selectWaitingJob(state, leases, request, congested);
    return leases
        .streamStragglers(request.workerId(), request.now())
        .flatMap(id -> state.getJobs().findJob(id).stream())
        .filter(job -> job.priority().compareTo(Priority.RERUN) < 0 && !isLarge(job))
        .filter(
            job ->
                waiting.isEmpty()
                    || (job.witnessClass().isAnomalous()
                        && waiting.get().priority() != Priority.NEW_ANOMALY
                        && !congested
                        && !leases.hasFastWorker(job.id())))
        .min(Comparator.comparing(Job::priority))
        .or(() -> waiting);
  }

  /** Whether an untested class with a lower cost than {@code running} has waited too long. */
  boolean hasPreemptingJob(ControllerState state, LeaseTable leases, Job running, Instant now) {
    SlotUsage.Costs costs = usage.computeCosts();
    SlotUsage.Cost runningCost = costs.getCost(state, running);
    return state.getJobs().listJobs().stream()
        .filter(job -> job.priority().isUntested() && !recent.hasReport(state, job))
        .filter(job -> !now.isBefore(job.enqueuedAt().plus(PREEMPTING_WAIT)))
        .filter(job -> !leases.listLeasedJobIds().contains(job.id()))
        .filter(job -> !leases.isBackingOff(job.id(), now))
        .anyMatch(job -> costs.getCost(state, job).compareTo(runningCost) < 0);
  }

  private Optional<Job> selectWaitingJob(
      ControllerState state, LeaseTable leases, Request request, boolean congested) {
    Set<Long> leasedJobIds = leases.listLeasedJobIds();
    shares.chargeLeases(
        leasedJobIds.stream()
            .filter(id -> state.getJobs().findJob(id).isPresent())
            .collect(Collectors.toSet()),
        request.now());
    int slotCount = request.slotCount();
    boolean admitsLargeJob =
        leasedJobIds.stream()
                .flatMap(id -> state.getJobs().findJob(id).stream())
                .filter(JobSelector::isLarge)
                .count()
            < Math.max(1, slotCount / SLOTS_PER_LARGE_JOB);
    List<Job> available = new ArrayList<>();
    Map<RecentReplays.SitePair, Integer> runningCounts = new HashMap<>();
    Map<Long, Integer> runningCountsByEndpointPair = new HashMap<>();
    Map<Long, Integer> jobCountsByKey = new HashMap<>();
    for (Job job : state.getJobs().listJobs()) {
      jobCountsByKey.merge(job.witness().keyHash(), 1, Integer::sum);
      if (leasedJobIds.contains(job.id())) {
        runningCounts.merge(RecentReplays.SitePair.of(job), 1, Integer::sum);
        runningCountsByEndpointPair.merge(
            RecentReplays.getEndpointPairId(state, job), 1, Integer::sum);
      } else if (!leases.isBackingOff(job.id(), request.now())
          && (admitsLargeJob || !isLarge(job) || job.priority() == Priority.NEW_ANOMALY)) {
        available.add(job);
      }
    }
    if (leasedJobIds.size() * SLOTS_PER_DUPLICATE_JOB >= slotCount && slotCount > 0) {
      available.removeIf(job -> runningCounts.containsKey(RecentReplays.SitePair.of(job)));
    }
    Backlogs backlogs = new Backlogs(available.stream().map(Job::witness).toList());
    List<Job> jobs = deferBacklogs(backlogs, deferReportedJobs(state, available));
    Map<Priority, List<Job>> waiting =
        (congested ? deferCostlyJobs(state, jobs) : jobs)
            .stream().collect(Collectors.groupingBy(job -> getEffectivePriority(state, job)));
    LongUnaryOperator endpointReplayCounts =
        id -> (long) runningCountsByEndpointPair.getOrDefault(id, 0) + recent.countReplays(id);
    Priority priority = shares.selectPriority(waiting.keySet());
    List<Job> eligible = waiting.getOrDefault(priority, List.of());
    Comparator<RankedJob> order =
        Comparator.comparingLong(RankedJob::usedSeconds)
            .thenComparingLong(RankedJob::replayCount)
            .thenComparingLong(RankedJob::endpointReplayCount)
            .thenComparing(ranked -> ranked.job().priority())
            .thenComparing(
                ranked ->
                    jobCountsByKey.getOrDefault(ranked.job().witness().keyHash(), 0)
                        > KEY_BACKLOG_JOB_COUNT)
            .thenComparingInt(RankedJob::backlogRank)
            .thenComparing(ranked -> ranked.job().witness().anomaly())
            .thenComparingLong(RankedJob::coldServiceCount)
            .thenComparingLong(ranked -> congested ? ranked.job().candidate().byteCount() : 0)
            .thenComparingLong(ranked -> ranked.job().id());
    if (eligible.size() >= BACKLOG_JOB_COUNT
        && backlogLeaseCounts.merge(priority, 1L, Long::sum) % 2 == 1) {
      order = Comparator.comparing(this::computeAppearanceTime).reversed().thenComparing(order);
    }
    Optional<Job> selected =
        eligible.stream()
            .map(
                job ->
                    new RankedJob(
                        job,
                        countUsedSeconds(state, job),
                        runningCounts.getOrDefault(RecentReplays.SitePair.of(job), 0)
                            + countReplays(state, job),
                        endpointReplayCounts.applyAsLong(
                            RecentReplays.getEndpointPairId(state, job)),
                        backlogs.getRank(job.witness()),
                        job.services().stream()
                            .filter(service -> !request.warmServices().contains(service))
                            .count()))
            .min(order)
            .map(RankedJob::job);
    selected.ifPresent(job -> shares.recordLease(job.id(), priority, request.now()));
    return selected;
  }

  /** Returns the recent slot time of the sites of {@code job}, plus that of its endpoints. */
  private long countUsedSeconds(ControllerState state, Job job) {
    long siteMillis = recent.getSlotMillis(RecentReplays.SitePair.of(job));
    long endpointMillis = recent.getSlotMillis(RecentReplays.getEndpointPairId(state, job));
    return TimeUnit.MILLISECONDS.toSeconds(
        (job.priority() == Priority.NEW_ANOMALY
                ? Math.min(siteMillis, MAX_INHERITED_MILLIS)
                : siteMillis)
            + Math.min(endpointMillis, MAX_INHERITED_MILLIS));
  }

  /**
   * Returns the time of the class's first offer, backdated for each replay of its endpoints, or for
   * each second that they took. Within one burst, the newest class is then one of endpoints that
   * have had no replay.
   */
  private Instant computeAppearanceTime(RankedJob ranked) {
    return untested
        .getFirstOfferTime(ranked.job().witness())
        .minus(
            BACKDATING_PER_REPLAY.multipliedBy(
                Math.min(
                    MAX_BACKDATED_REPLAY_COUNT,
                    Math.max(
                        ranked.usedSeconds(),
                        ranked.replayCount() + ranked.endpointReplayCount()))));
  }

  /** Alternates between all {@code jobs} and those outside {@code backlogs}, if both kinds wait. */
  private List<Job> deferBacklogs(Backlogs backlogs, List<Job> jobs) {
    List<Job> others =
        jobs.stream().filter(job -> !backlogs.containsWitness(job.witness())).toList();
    if (others.size() == jobs.size()
        || others.stream().allMatch(job -> job.priority() == Priority.RESAMPLE)) {
      return jobs;
    }
    skipsBacklogs = !skipsBacklogs;
    return skipsBacklogs ? others : jobs;
  }

  /** Removes the {@code jobs} that cost more than the cheapest untested class. */
  private List<Job> deferCostlyJobs(ControllerState state, List<Job> jobs) {
    SlotUsage.Costs costs = usage.computeCosts();
    return jobs.stream()
        .filter(job -> job.priority().isUntested())
        .map(job -> costs.getCost(state, job))
        .min(Comparator.naturalOrder())
        .map(
            minCost ->
                jobs.stream()
                    .filter(job -> costs.getCost(state, job).compareTo(minCost) <= 0)
                    .toList())
        .orElse(jobs);
  }

  /** Returns either the {@code jobs} whose sites have a report, or the others. */
  private List<Job> deferReportedJobs(ControllerState state, List<Job> jobs) {
    List<Job> reported = new ArrayList<>();
    List<Job> others = new ArrayList<>();
    for (Job job : jobs) {
      (job.priority() != Priority.RERUN && recent.hasReport(state, job) ? reported : others)
          .add(job);
    }
    if (reported.isEmpty()
        || (others.stream().anyMatch(job -> job.priority() != Priority.RESAMPLE)
            && ++bypassCount < LEASES_PER_REPORTED_JOB)) {
      return others;
    }
    bypassCount = 0;
    return reported;
  }

  /** An anomaly is not new if only its key pattern is, or its sites have just shown another. */
  private Priority getEffectivePriority(ControllerState state, Job job) {
    SignatureHistory history = state.getSignatures().findHistory(job.groupId()).orElse(null);
    if (history == null) {
      return job.priority();
    }
    if (job.priority() == Priority.RESAMPLE && history.needsAnotherWitness(job.witness())) {
      return Priority.NEW_CLASS;
    }
    if (job.priority() == Priority.REPEATED_ANOMALY && history.isReported(state.getReports())) {
      return Priority.RESAMPLE;
    }
    return job.priority() == Priority.NEW_ANOMALY
            && (recent.hasEquivalentReplay(job) || recent.hasAnomalyReplay(job))
        ? Priority.REPEATED_ANOMALY
        : job.priority();
  }

  private long countReplays(ControllerState state, Job job) {
    long count =
        Math.max(
            recent.countReplays(RecentReplays.SitePair.of(job)),
            state
                .getSignatures()
                .findHistory(job.groupId())
                .map(SignatureHistory::countReplayedClasses)
                .orElse(0L));
    return job.priority() == Priority.NEW_ANOMALY
        ? Math.min(count, MAX_NEW_ANOMALY_REPLAY_COUNT)
        : count;
  }

  private static boolean isLarge(Job job) {
    return job.processCount() >= LARGE_JOB_PROCESS_COUNT;
  }
}
