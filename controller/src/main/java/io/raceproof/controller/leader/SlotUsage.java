package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The slot time of recent leases, and the services and endpoints whose slow replays used it. It
 * only orders and preempts jobs, so a new leader starts without it. Callers hold the state's lock.
 */
final class SlotUsage {
  /** How long a lease runs, and no other starts, before its job's first preemption. */
  static final Duration PREEMPTION_DELAY = Duration.ofSeconds(90);

  /** The timeout of one step, so a replay that hangs is slow. */
  private static final Duration SLOW_REPLAY_DURATION = Duration.ofSeconds(30);

  private static final Duration SHORT_PERIOD = Duration.ofMinutes(1);
  private static final Duration RETENTION = Duration.ofMinutes(5);

  /** The whole minutes of slow replays, summed over a job's services and for its endpoint pair. */
  record Cost(long serviceMinutes, long endpointMinutes) implements Comparable<Cost> {
    static final Cost ZERO = new Cost(0, 0);

    @Override
    public int compareTo(Cost other) {
      return serviceMinutes == other.serviceMinutes
          ? Long.compare(endpointMinutes, other.endpointMinutes)
          : Long.compare(serviceMinutes, other.serviceMinutes);
    }
  }

  record LeaseId(long jobId, String workerId, Instant startedAt) {}

  private static final class Run {
    final Job job;
    final long endpointPairId;
    final Instant startedAt;
    Instant endedAt;
    boolean proven;
    boolean preempted;

    Run(Job job, long endpointPairId, Instant startedAt) {
      this.job = job;
      this.endpointPairId = endpointPairId;
      this.startedAt = startedAt;
      this.endedAt = startedAt;
    }

    Duration getDuration() {
      return Duration.between(startedAt, endedAt);
    }

    /** A proof takes many times as long as a refutation. */
    boolean isSlow() {
      return getDuration().compareTo(proven ? PREEMPTION_DELAY : SLOW_REPLAY_DURATION) >= 0;
    }
  }

  /** The leases that have no verdict, or had a slow one. */
  private final Map<LeaseId, Run> runs = new HashMap<>();

  /** The slot time of the other leases, by the epoch second of their verdicts. */
  private final NavigableMap<Long, Long> fastMillisBySecond = new TreeMap<>();

  private final Map<String, Duration> slowTimesByService = new HashMap<>();
  private final Map<Long, Duration> slowTimesByEndpointPair = new HashMap<>();
  private final Map<Long, Integer> preemptionCounts = new HashMap<>();

  /** When a lease last started or was preempted. */
  private Instant lastSwitchAt = Instant.EPOCH;

  /** Whether no replay has beaten {@link #PREEMPTION_DELAY} since the last preemption. */
  private boolean awaitsFastVerdict;

  private boolean congested;

  /** Records that {@code lease} holds its slot at {@code now}. */
  void recordRun(ControllerState state, Job job, LeaseId lease, Instant now) {
    extendRun(state, job, lease, now);
  }

  void recordVerdict(ControllerState state, Job job, LeaseId lease, boolean proven, Instant now) {
    Run run = extendRun(state, job, lease, now);
    run.proven = proven;
    awaitsFastVerdict &= run.getDuration().compareTo(PREEMPTION_DELAY) >= 0;
    if (run.isSlow()) {
      updateCosts(now);
    } else {
      runs.remove(lease);
      fastMillisBySecond.merge(now.getEpochSecond(), run.getDuration().toMillis(), Long::sum);
    }
  }

  /** Also updates the congestion and the costs. */
  void expireRuns(ControllerState state, Instant now) {
    Instant cutoff = now.minus(RETENTION);
    runs.values().removeIf(run -> run.endedAt.isBefore(cutoff));
    fastMillisBySecond.headMap(cutoff.getEpochSecond()).clear();
    preemptionCounts.keySet().removeIf(id -> state.getJobs().findJob(id).isEmpty());
    updateCosts(now);
  }

  /** Whether slow replays used over half of the slot time of the last minute or five minutes. */
  boolean isCongested() {
    return congested;
  }

  Cost getCost(Job job, long endpointPairId) {
    return new Cost(
        job.services().stream()
            .mapToLong(
                service -> slowTimesByService.getOrDefault(service, Duration.ZERO).toMinutes())
            .sum(),
        slowTimesByEndpointPair.getOrDefault(endpointPairId, Duration.ZERO).toMinutes());
  }

  /**
   * Whether every slot has been held for so long that {@code job} may lose its own. The delay
   * doubles with each preemption of the job, so that it ends, and while all replays are slow.
   */
  boolean isPreemptible(Job job, Instant now) {
    int doublingCount = Math.max(countPreemptions(job), awaitsFastVerdict ? 1 : 0);
    return !now.isBefore(lastSwitchAt.plus(PREEMPTION_DELAY.multipliedBy(1L << doublingCount)));
  }

  boolean isPreempted(LeaseId lease) {
    Run run = runs.get(lease);
    return run != null && run.preempted;
  }

  int countPreemptions(Job job) {
    return preemptionCounts.getOrDefault(job.id(), 0);
  }

  void markPreempted(ControllerState state, Job job, LeaseId lease, Instant now) {
    extendRun(state, job, lease, now).preempted = true;
    preemptionCounts.merge(job.id(), 1, Integer::sum);
  }

  /** Marks {@code lease} as preempted for its slowness, which delays the next such preemption. */
  void recordPreemption(ControllerState state, Job job, LeaseId lease, Instant now) {
    markPreempted(state, job, lease, now);
    lastSwitchAt = now;
    awaitsFastVerdict = true;
  }

  private Run extendRun(ControllerState state, Job job, LeaseId lease, Instant now) {
    lastSwitchAt = Collections.max(List.of(lastSwitchAt, lease.startedAt));
    Run run =
        runs.computeIfAbsent(
            lease, id -> new Run(job, RecentReplays.getEndpointPairId(state, job), id.startedAt));
    run.endedAt = now;
    return run;
  }

  private void updateCosts(Instant now) {
    congested =
        Stream.of(SHORT_PERIOD, RETENTION)
            .map(now::minus)
            .anyMatch(cutoff -> sumMillis(cutoff, Run::isSlow) > sumFastMillis(cutoff));
    slowTimesByService.clear();
    slowTimesByEndpointPair.clear();
    for (Run run : runs.values()) {
      if (run.isSlow()) {
        run.job
            .services()
            .forEach(
                service -> slowTimesByService.merge(service, run.getDuration(), Duration::plus));
        slowTimesByEndpointPair.merge(run.endpointPairId, run.getDuration(), Duration::plus);
      }
    }
  }

  private long sumFastMillis(Instant cutoff) {
    return sumMillis(cutoff, run -> !run.isSlow())
        + fastMillisBySecond.tailMap(cutoff.getEpochSecond(), false).values().stream()
            .mapToLong(Long::longValue)
            .sum();
  }

  private long sumMillis(Instant cutoff, Predicate<Run> filter) {
    return runs.values().stream()
        .filter(run -> run.endedAt.isAfter(cutoff) && filter.test(run))
        .mapToLong(
            run ->
                run.endedAt.toEpochMilli()
                    - Math.max(cutoff.toEpochMilli(), run.startedAt.toEpochMilli()))
        .sum();
  }
}
