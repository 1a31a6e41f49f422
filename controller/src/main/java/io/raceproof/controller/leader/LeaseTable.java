package io.raceproof.controller.leader;

import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.JobTable;
import io.raceproof.controller.state.Priority;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Which workers run which jobs. A job that runs unusually long gets a backup lease on another
 * worker, and one whose leases keep expiring is retried with backoff. Callers hold the state's
 * lock.
 */
final class LeaseTable {
  static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);
  static final Duration MIN_BACKUP_DELAY = Duration.ofSeconds(8);

  /** A report's validation starts every process of its traces, so a deep job is long anywhere. */
  static final Duration BACKUP_DELAY_PER_PROCESS = Duration.ofSeconds(4);

  /** Leaves a deep job's backup half of the deadline for a report. */
  static final Duration MAX_PROCESS_BACKUP_DELAY = Duration.ofSeconds(150);

  private static final int PROOF_SAMPLE_COUNT = 32;
  private static final Duration LOSER_RETENTION = Duration.ofMinutes(1);
  private static final int IMMEDIATE_RETRY_COUNT = 2;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(5);
  private static final int MAX_RETRY_DOUBLING_COUNT = 10;

  /** {@code buildFingerprints} are the worker's at the start of the job. */
  record Lease(Instant startedAt, Instant renewedAt, Map<String, Long> buildFingerprints) {}

  private record LeasedJob(Job job, Map<String, Lease> leasesByWorker) {}

  private record Expiries(int count, Instant retryAt) {}

  private final Map<Long, LeasedJob> leasedJobs = new LinkedHashMap<>();
  private final Map<RecentReplays.SitePair, List<Job>> runningJobsBySites = new HashMap<>();
  private final Set<Long> yieldedJobIds = new HashSet<>();
  private final Map<Long, Expiries> expiries = new HashMap<>();
  private final Map<Long, Job> backingOffJobs = new HashMap<>();
  private final Deque<Duration> proofDurations = new ArrayDeque<>();

  /** By worker id, the end of its last proof that was no straggler. */
  private final Map<String, Instant> fastProofTimes = new HashMap<>();

  private record Losers(Set<String> workerIds, Instant endedAt) {}

  /** By the id of a job that has just ended, the other workers that still run it. */
  private final Map<Long, Losers> losersByJobId = new HashMap<>();

  /** As of the last {@link #expireLeases}. */
  private List<LeasedJob> stragglers = List.of();

  boolean isLeased(long jobId) {
    return leasedJobs.containsKey(jobId);
  }

  /** May count a job that has just ended. */
  int countLeasedJobs() {
    return leasedJobs.size();
  }

  Set<Long> listLeasedJobIds() {
    return leasedJobs.keySet();
  }

  /**
   * Whether a running job has the sites of {@code job}, and an anomaly at least as strong. One with
   * a weaker anomaly may end in a proof that production did not witness, which makes no report. One
   * that has yielded may be a near miss, so it does not count for an untested anomaly.
   */
  boolean hasRunningSites(Job job) {
    return runningJobsBySites.getOrDefault(RecentReplays.SitePair.of(job), List.of()).stream()
        .filter(
            running ->
                job.priority() != Priority.NEW_ANOMALY || !yieldedJobIds.contains(running.id()))
        .anyMatch(running -> running.witness().anomaly().compareTo(job.witness().anomaly()) <= 0);
  }

  void markYielded(long jobId) {
    if (isLeased(jobId)) {
      yieldedJobIds.add(jobId);
    }
  }

  Optional<Lease> findLease(long jobId, String workerId) {
    return Optional.ofNullable(leasedJobs.get(jobId))
        .map(leased -> leased.leasesByWorker.get(workerId));
  }

  /** Whether another worker began the job before {@code startedAt}, and still runs it. */
  boolean hasEarlierLease(long jobId, Instant startedAt) {
    LeasedJob leased = leasedJobs.get(jobId);
    return leased != null
        && leased.leasesByWorker.values().stream()
            .anyMatch(lease -> lease.startedAt().isBefore(startedAt));
  }

  /** Starts or renews a lease. */
  void extendLease(Job job, String workerId, Map<String, Long> fingerprints, Instant now) {
    if (!isLeased(job.id())) {
      runningJobsBySites
          .computeIfAbsent(RecentReplays.SitePair.of(job), sites -> new ArrayList<>())
          .add(job);
    }
    leasedJobs
        .computeIfAbsent(job.id(), unused -> new LeasedJob(job, new HashMap<>()))
        .leasesByWorker
        .merge(
            workerId,
            new Lease(now, now, fingerprints),
            (first, renewal) ->
                new Lease(
                    first.startedAt(),
                    now,
                    first.buildFingerprints().isEmpty()
                        ? fingerprints
                        : first.buildFingerprints()));
  }

  /** Ends all leases of {@code job}. */
  void releaseJob(Job job) {
    LeasedJob leased = leasedJobs.remove(job.id());
    if (leased != null) {
      yieldedJobIds.remove(job.id());
      runningJobsBySites.computeIfPresent(
          RecentReplays.SitePair.of(job),
          (sites, jobs) -> {
            jobs.remove(leased.job);
            return jobs.isEmpty() ? null : jobs;
          });
    }
  }

  /** Notes that the verdict of {@code workerId} makes the other replays of the job pointless. */
  void recordWinner(long jobId, String workerId, Instant now) {
    LeasedJob leased = leasedJobs.get(jobId);
    Set<String> others = new HashSet<>(leased == null ? Set.of() : leased.leasesByWorker.keySet());
    others.remove(workerId);
    if (!others.isEmpty()) {
      losersByJobId.putIfAbsent(jobId, new Losers(others, now));
    }
  }

  /** Returns the workers that still ran the job when another's verdict arrived. */
  Set<String> listLosers(long jobId) {
    Losers losers = losersByJobId.get(jobId);
    return losers == null ? Set.of() : losers.workerIds;
  }

  void recordProof(String workerId, Lease lease, Instant now) {
    if (lease.startedAt().plus(getBackupDelay()).isAfter(now)) {
      fastProofTimes.put(workerId, now);
    }
    proofDurations.add(Duration.between(lease.startedAt(), now));
    if (proofDurations.size() > PROOF_SAMPLE_COUNT) {
      proofDurations.remove();
    }
  }

  /**
   * Whether the job's worker has recently completed a proof in the usual time, so that the job
   * itself is long.
   */
  boolean hasFastWorker(long jobId) {
    LeasedJob leased = leasedJobs.get(jobId);
    return leased != null
        && leased.leasesByWorker.keySet().stream().anyMatch(fastProofTimes::containsKey);
  }

  private Duration getBackupDelay() {
    Duration median =
        proofDurations.stream()
            .sorted()
            .skip(proofDurations.size() / 2)
            .findFirst()
            .orElse(Duration.ZERO);
    return Collections.max(List.of(MIN_BACKUP_DELAY, median.multipliedBy(2)));
  }

  /** Returns the jobs that one other worker has run for twice as long as the median proof took. */
  Stream<Job> streamStragglers(String workerId) {
    return stragglers.stream()
        .filter(
            leased ->
                leased.leasesByWorker.size() == 1 && !leased.leasesByWorker.containsKey(workerId))
        .map(LeasedJob::job);
  }

  /** Whether the job must wait, because it may be what kills its workers. */
  boolean isBackingOff(long jobId, Instant now) {
    Expiries known = expiries.get(jobId);
    return known != null && now.isBefore(known.retryAt());
  }

  Stream<Long> streamFailingJobIds() {
    return expiries.entrySet().stream()
        .filter(entry -> entry.getValue().count() > IMMEDIATE_RETRY_COUNT)
        .map(Map.Entry::getKey);
  }

  /**
   * Removes the leases of finished jobs, and those that {@code isExpired} selects by worker id.
   * Returns the jobs whose last lease or whose backoff has ended.
   */
  List<Job> expireLeases(JobTable jobs, BiPredicate<String, Lease> isExpired, Instant now) {
    Instant cutoff = now.minus(getBackupDelay());
    fastProofTimes.values().removeIf(cutoff::isAfter);
    losersByJobId.values().removeIf(losers -> losers.endedAt.plus(LOSER_RETENTION).isBefore(now));
    expiries.keySet().removeIf(jobId -> jobs.findJob(jobId).isEmpty());
    List<Job> released = new ArrayList<>();
    for (LeasedJob leased : List.copyOf(leasedJobs.values())) {
      Job job = leased.job;
      leased
          .leasesByWorker
          .entrySet()
          .removeIf(entry -> isExpired.test(entry.getKey(), entry.getValue()));
      if (jobs.findJob(job.id()).isEmpty() || leased.leasesByWorker.isEmpty()) {
        releaseJob(job);
        released.add(job);
      }
      if (leased.leasesByWorker.isEmpty()) {
        expiries.compute(
            job.id(), (id, known) -> createExpiries(known == null ? 1 : known.count() + 1, now));
        backingOffJobs.put(job.id(), job);
      }
    }
    for (Job job : List.copyOf(backingOffJobs.values())) {
      if (!isBackingOff(job.id(), now)) {
        backingOffJobs.remove(job.id());
        released.add(job);
      }
    }
    stragglers =
        leasedJobs.values().stream()
            .filter(leased -> hasStartedBefore(leased, cutoff))
            .filter(leased -> hasStartedBefore(leased, now.minus(computeMinDuration(leased.job))))
            .toList();
    return released;
  }

  private static boolean hasStartedBefore(LeasedJob leased, Instant cutoff) {
    return leased.leasesByWorker.values().stream()
        .allMatch(lease -> lease.startedAt().isBefore(cutoff));
  }

  private static Duration computeMinDuration(Job job) {
    return Collections.min(
        List.of(
            BACKUP_DELAY_PER_PROCESS.multipliedBy(job.processCount()), MAX_PROCESS_BACKUP_DELAY));
  }

  private static Expiries createExpiries(int count, Instant now) {
    int doublingCount = Math.min(MAX_RETRY_DOUBLING_COUNT, count - IMMEDIATE_RETRY_COUNT - 1);
    return new Expiries(
        count,
        doublingCount < 0 ? now : now.plus(FIRST_RETRY_DELAY.multipliedBy(1L << doublingCount)));
  }
}
