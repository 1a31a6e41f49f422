package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.controller.state.StoredProof;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.MissingEvents;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofPreview;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConflictSummary;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands jobs to sandbox workers. A new leader learns of running jobs from their renewals; until
 * then it may lease one a second time, and the first verdict wins. See
 * journal/replay-scheduling.md.
 */
final class LeaseService implements ReplayQueue {
  /** Applies to a worker that has stopped sending node reports too. */
  private static final Duration DOWN_WORKER_TIMEOUT = Duration.ofSeconds(4);

  private final StateAccess access;
  private final NodeService nodes;
  private final CoverageTracker coverage;
  private final LeaseTable leases = new LeaseTable();
  private final SlotUsage usage = new SlotUsage();
  private final JobSelector selector;
  private final DrainRate drainRate;
  private final SpeculativeJobs speculations;
  private final WithdrawalPolicy withdrawals;
  private final Supplier<Configuration> configuration;

  /** By job id, the {@link ReplayJob#reportedProofs} of its running leases. */
  private final Map<Long, Set<Long>> sentProofs = new HashMap<>();

  /** Computed at most once per maintenance, because that reads the whole roster. */
  private @Nullable Map<String, Duration> downtimes;

  /** The result of a lease, whose blobs must be read without the state's lock. */
  private interface PendingJob {
    @Nullable ReplayJob readJob() throws IOException;
  }

  /** {@code report} is null unless {@code job} is a rerun. */
  private record LeasedJob(
      Job job,
      @Nullable StoredBundle report,
      Map<String, String> deployedDigests,
      List<DeployedBuild> pinnedBuilds,
      List<Long> reportedProofs,
      Map<Long, Integer> sharedLengthLimits,
      List<String> acceptedOutcomeIds,
      Map<String, Duration> downtimes,
      boolean acceptsAnomalies,
      List<LaterCalls> laterCalls) {
    static LeasedJob of(
        ControllerState state, Job job, FindingPolicy policy, Map<String, Duration> downtimes) {
      return new LeasedJob(
          job,
          state
              .getReports()
              .findReport(job.groupId())
              .map(report -> StoredBundle.forRerun(policy.describeReport(report), report))
              .orElse(null),
          isRepetition(state, job) ? state.getRoster().getDeployedDigests() : Map.of(),
          listPinnedBuilds(state, job),
          listReportedProofs(state, job),
          getSharedLengthLimits(state, job),
          policy.listAcceptedOutcomeIds(),
          downtimes,
          state.hasFormat(4),
          state.getLaterCalls().getResults(job.witness()));
    }

    ReplayJob readJob(StateAccess access) throws IOException {
      return toReplayJob(
          Bytes.wrap(access.readBlob(job.candidate())),
          report == null ? null : report.readBundle(access));
    }

    ReplayJob toReplayJob(Bytes candidate, @Nullable Bundle bundle) {
      return new ReplayJob(
          job.id(),
          candidate,
          bundle,
          deployedDigests,
          pinnedBuilds,
          reportedProofs,
          sharedLengthLimits,
          acceptedOutcomeIds,
          downtimes,
          acceptsAnomalies,
          laterCalls);
    }
  }

  LeaseService(
      StateAccess access,
      NodeService nodes,
      CoverageTracker coverage,
      UntestedClasses untested,
      DrainRate drainRate,
      SpeculativeJobs speculations,
      Supplier<Configuration> configuration) {
    this.configuration = configuration;
    this.drainRate = drainRate;
    this.speculations = speculations;
    withdrawals = new WithdrawalPolicy(access, configuration);
    this.access = access;
    this.nodes = nodes;
    this.coverage = coverage;
    AtomicLong lastJobId = new AtomicLong();
    access.runLocked(state -> lastJobId.set(state.getJobs().getLastJobId()));
    this.selector = new JobSelector(untested, usage, leases, lastJobId.get());
  }

  @Override
  public @Nullable ReplayJob leaseJob(String workerId, Set<String> warmServices)
      throws IOException {
    int slotCount = nodes.countSlots();
    // On a busy CPU, each wait for the lock takes longer than the work under it.
    return access
        .<PendingJob>callLocked(
            state -> {
              Optional<ReplayJob> speculative = leaseSpeculativeJob(state, workerId);
              if (speculative.isPresent()) {
                return speculative::get;
              }
              Instant now = access.getTime();
              Job job =
                  selector
                      .selectJob(
                          state, new JobSelector.Request(workerId, warmServices, slotCount, now))
                      .orElse(null);
              if (job == null) {
                return () -> null;
              }
              extendLease(state, job, workerId, getFingerprints(workerId), now);
              LeasedJob lease = describeLease(state, job, now);
              addSentProofs(job, lease.reportedProofs());
              return () -> lease.readJob(access);
            })
        .readJob();
  }

  @Override
  public MissingEvents getMissingEvents(long fromMicros, long throughMicros) throws IOException {
    return access.callLocked(
        state -> EventLosses.getMissingEvents(state, coverage, fromMicros, throughMicros));
  }

  private LeasedJob describeLease(ControllerState state, Job job, Instant now) {
    return LeasedJob.of(
        state, job, FindingPolicy.of(state, configuration.get(), now), getDowntimes(state, now));
  }

  private void addSentProofs(Job job, List<Long> proofHashes) {
    sentProofs.computeIfAbsent(job.id(), unused -> new HashSet<>()).addAll(proofHashes);
  }

  private Optional<ReplayJob> leaseSpeculativeJob(ControllerState state, String workerId) {
    Instant now = access.getTime();
    matchSpeculations(state);
    return speculations
        .findJob(job -> selector.maySpeculate(state, job, now))
        .map(
            job -> {
              LeasedJob lease = describeLease(state, job, now);
              Bytes candidate =
                  speculations.leaseJob(
                      job,
                      new SpeculativeJobs.Lease(
                          workerId, getFingerprints(workerId), lease.reportedProofs()));
              return lease.toReplayJob(candidate, null);
            });
  }

  private void matchSpeculations(ControllerState state) {
    Instant now = access.getTime();
    speculations.matchQueuedJobs(
        state,
        (job, lease) -> {
          extendLease(state, job, lease.workerId(), lease.buildFingerprints(), now);
          addSentProofs(job, lease.reportedProofs());
          selector.recordTransfer(job, now);
        },
        now);
  }

  /** Returns empty if {@code leasedId} is that of a speculation that no queued job matches. */
  private Optional<Long> findQueuedJobId(ControllerState state, long leasedId) {
    if (!ReplayJob.isSpeculativeId(leasedId)) {
      return Optional.of(leasedId);
    }
    matchSpeculations(state);
    return speculations.findQueuedJobId(state, leasedId);
  }

  /** As {@link #findQueuedJobId}, and throws while the candidate may still change. */
  private Optional<Long> findFinalJobId(long leasedId) throws IOException {
    return access.callLocked(
        state -> {
          Optional<Long> jobId = findQueuedJobId(state, leasedId);
          speculations.requireFinalCandidate(leasedId);
          return jobId;
        });
  }

  @Override
  public LeaseStatus renewLease(String workerId, long jobId) throws IOException {
    return access.callLocked(
        state -> {
          Optional<Long> queuedId = findQueuedJobId(state, jobId);
          Job job = queuedId.flatMap(state.getJobs()::findJob).orElse(null);
          if (job == null) {
            return speculations.isCancelled(jobId)
                    || queuedId.filter(id -> leases.listLosers(id).contains(workerId)).isPresent()
                ? LeaseStatus.PREEMPTED
                : LeaseStatus.RENEWED;
          }
          Instant now = access.getTime();
          SlotUsage.LeaseId lease =
              extendLease(state, job, workerId, getFingerprints(workerId), now);
          if (usage.isPreemptible(job, now) && selector.hasPreemptingJob(state, job, now)) {
            usage.recordPreemption(state, job, lease, now);
          } else if (selector.tryPreemptForAnomaly(state, job, lease, now)) {
            usage.markPreempted(state, job, lease, now);
          }
          return usage.isPreempted(lease) ? LeaseStatus.PREEMPTED : LeaseStatus.RENEWED;
        });
  }

  @Override
  public void yieldJob(String workerId, long jobId) {
    access.runLocked(
        state ->
            findQueuedJobId(state, jobId)
                .flatMap(state.getJobs()::findJob)
                .ifPresent(job -> selector.recordYield(state, job, access.getTime())));
  }

  private Map<String, Duration> getDowntimes(ControllerState state, Instant now) {
    if (downtimes == null) {
      downtimes = state.getRoster().getDowntimes(now);
    }
    return downtimes;
  }

  private SlotUsage.LeaseId extendLease(
      ControllerState state,
      Job job,
      String workerId,
      Map<String, Long> fingerprints,
      Instant now) {
    boolean running = leases.isLeased(job.id());
    leases.extendLease(job, workerId, fingerprints, now);
    if (!running) {
      selector.recordStart(state, job, now);
    }
    SlotUsage.LeaseId lease = findLeaseId(job, workerId).orElseThrow();
    usage.recordRun(state, job, lease, now);
    return lease;
  }

  private Optional<SlotUsage.LeaseId> findLeaseId(Job job, String workerId) {
    return leases
        .findLease(job.id(), workerId)
        .map(lease -> new SlotUsage.LeaseId(job.id(), workerId, lease.startedAt()));
  }

  private void recordVerdict(ControllerState state, Job job, String workerId, Verdict verdict) {
    Instant now = access.getTime();
    Instant startedAt = findLeaseId(job, workerId).map(SlotUsage.LeaseId::startedAt).orElse(now);
    drainRate.recordVerdict(now);
    leases.recordWinner(job.id(), workerId, now);
    selector.recordVerdict(state, job, verdict, Duration.between(startedAt, now), now);
    findLeaseId(job, workerId)
        .ifPresent(
            lease ->
                usage.recordVerdict(state, job, lease, verdict instanceof Verdict.Reproduced, now));
  }

  @Override
  public void previewProof(String workerId, long leasedId, Proof proof, Candidate candidate)
      throws IOException {
    Long jobId = findFinalJobId(leasedId).orElse(null);
    if (jobId == null || !access.callLocked(state -> state.hasFormat(4))) {
      return;
    }
    access.runLocked(state -> selector.recordPreview(jobId));
    Map<String, Long> fingerprints =
        access.callLocked(state -> new TreeMap<>(getJobFingerprints(workerId, jobId)));
    fingerprints.keySet().retainAll(proof.listServices());
    access.commitCommand(
        new StateCommand.PreviewReport(
            jobId,
            ProofPreview.of(proof),
            access.storeBlob(CompressedJson.encodeValue(candidate)),
            access.storeBlob(CompressedJson.encodeValue(proof)),
            fingerprints,
            access.getTime()));
  }

  @Override
  public void completeJob(String workerId, long leasedId, Verdict verdict, ReplayInputs inputs)
      throws IOException {
    Long jobId = findFinalJobId(leasedId).orElse(null);
    if (jobId == null) {
      return;
    }
    if (verdict instanceof Verdict.Reproduced confirmed
        && access.callLocked(state -> repeatsClosedReport(state, jobId, confirmed))) {
      // The lease expires, and the next replay makes a complete proof.
      return;
    }
    Optional<Job> completed = access.callLocked(state -> state.getJobs().findJob(jobId));
    commitVerdict(workerId, jobId, verdict, inputs);
    completed.ifPresent(
        job ->
            access.runLocked(
                state -> {
                  leases.releaseJob(job);
                  selector.recordRelease(state, job, access.getTime());
                }));
  }

  private void commitVerdict(String workerId, long jobId, Verdict verdict, ReplayInputs inputs)
      throws IOException {
    Map<String, Long> fingerprints =
        access.callLocked(
            state -> {
              Set<String> services =
                  new HashSet<>(
                      state.getJobs().findJob(jobId).map(Job::services).orElse(List.of()));
              services.addAll(inputs.buildDigests().keySet());
              services.addAll(inputs.startedServices());
              state
                  .getJobs()
                  .findJob(jobId)
                  .ifPresent(job -> recordVerdict(state, job, workerId, verdict));
              if (verdict instanceof Verdict.Reproduced confirmed) {
                services.addAll(confirmed.proof().listServices());
                leases
                    .findLease(jobId, workerId)
                    .ifPresent(lease -> leases.recordProof(workerId, lease, access.getTime()));
              }
              Map<String, Long> relevant = new TreeMap<>(getJobFingerprints(workerId, jobId));
              // Only the worker knows which builds ran. Its reports cover services outside the
              // recording.
              relevant.putAll(inputs.buildFingerprints());
              // An unknown build differs from the first fingerprint that the workers agree on.
              inputs.startedServices().forEach(service -> relevant.putIfAbsent(service, 0L));
              relevant.keySet().retainAll(services);
              return relevant;
            });
    if (verdict instanceof Verdict.Reproduced confirmed) {
      LinesMigration.migrateReports(access, confirmed.proof());
      Candidate minimized = confirmed.minimizedCandidate();
      BlobId candidate =
          minimized == null ? null : access.storeBlob(CompressedJson.encodeValue(minimized));
      BlobId stored = access.storeBlob(CompressedJson.encodeValue(confirmed.proof()));
      access.commitCommand(
          new StateCommand.ConfirmJob(
              jobId,
              StoredProof.of(stored, candidate, confirmed.proof()),
              fingerprints,
              inputs,
              readRerunConflict(jobId),
              access.getTime()));
    } else {
      access.commitInBatch(
          new StateCommand.CompleteJob(
              jobId,
              withdrawals.restrictVerdict(jobId, verdict, inputs),
              fingerprints,
              inputs,
              access.getTime()));
    }
  }

  /** See {@link StateCommand.ConfirmJob#rerunConflict}. */
  private @Nullable ConflictSummary readRerunConflict(long jobId) throws IOException {
    Optional<BlobId> candidate =
        access.callLocked(
            state ->
                state
                    .getJobs()
                    .findJob(jobId)
                    .flatMap(job -> state.getReports().findReport(job.groupId()))
                    .filter(Report::isRevisable)
                    .map(report -> report.getProof().candidate()));
    return candidate.isEmpty()
        ? null
        : ConflictSummary.of(StoredBundle.readValue(access, candidate.get(), Candidate.class));
  }

  /** Whether the worker abridged its proof for a report that has since been closed or deleted. */
  private boolean repeatsClosedReport(
      ControllerState state, long jobId, Verdict.Reproduced confirmed) {
    long hash = confirmed.proof().hashFinding();
    return confirmed.minimizedCandidate() == null
        && sentProofs.getOrDefault(jobId, Set.of()).contains(hash)
        && state
            .getJobs()
            .findJob(jobId)
            .filter(
                job ->
                    job.priority() != Priority.RERUN
                        && !listReportedProofs(state, job).contains(hash))
            .isPresent();
  }

  /** Whether the candidate has had a replay, whose builds a deployment may have replaced since. */
  private static boolean isRepetition(ControllerState state, Job job) {
    return state.getSignatures().isRetry(job) || state.getReports().isRecheck(job);
  }

  private static List<DeployedBuild> listPinnedBuilds(ControllerState state, Job job) {
    if (isRepetition(state, job)) {
      return state.getRoster().listDeployedBuilds();
    }
    return state.getReports().findReport(job.groupId()).stream()
        .flatMap(report -> report.getPins().live().stream())
        .toList();
  }

  private static List<Long> listReportedProofs(ControllerState state, Job job) {
    return streamRelatedReports(state, job)
        .flatMap(report -> report.listRedundantProofs().stream())
        .toList();
  }

  private static Map<Long, Integer> getSharedLengthLimits(ControllerState state, Job job) {
    Map<Long, Integer> limits = new HashMap<>();
    streamRelatedReports(state, job)
        .forEach(
            report ->
                report
                    .findReplaceableProof()
                    .ifPresent(hash -> limits.put(hash, report.getSharedLengthLimit())));
    return limits;
  }

  private static Stream<Report> streamRelatedReports(ControllerState state, Job job) {
    return state.getReports().listReports().stream()
        .filter(report -> !Collections.disjoint(report.getProof().services(), job.services()));
  }

  void runMaintenance() {
    access.runLocked(
        state -> {
          Instant now = access.getTime();
          matchSpeculations(state);
          speculations.removeExpired(
              id -> state.getJobs().findJob(id).isEmpty() && leases.listLosers(id).isEmpty(), now);
          List<Job> released =
              leases.expireLeases(
                  state.getJobs(), (workerId, lease) -> isExpired(workerId, lease, now), now);
          sentProofs.keySet().retainAll(leases.listLeasedJobIds());
          usage.expireRuns(state, now);
          released.forEach(job -> selector.recordRelease(state, job, now));
          selector.runMaintenance(state, now);
          downtimes = null;
        });
  }

  private boolean isExpired(String workerId, LeaseTable.Lease lease, Instant now) {
    Duration timeout =
        nodes.findLiveReport(workerId).isPresent() ? LeaseTable.LEASE_TIMEOUT : DOWN_WORKER_TIMEOUT;
    return lease.renewedAt().plus(timeout).isBefore(now);
  }

  /** Returns the findings whose replays keep losing their workers. The caller holds the lock. */
  List<String> listFailingFindingIds(ControllerState state) {
    return leases
        .streamFailingJobIds()
        .flatMap(id -> state.getJobs().findJob(id).stream())
        .map(Job::groupId)
        .distinct()
        .toList();
  }

  /** The caller holds the state's lock. */
  boolean isLeased(Job job) {
    return leases.isLeased(job.id());
  }

  /** The caller holds the state's lock. */
  int countRunningJobs(ControllerState state) {
    return (int)
        leases.listLeasedJobIds().stream()
            .filter(id -> state.getJobs().findJob(id).isPresent())
            .count();
  }

  private Map<String, Long> getJobFingerprints(String workerId, long jobId) {
    return leases
        .findLease(jobId, workerId)
        .map(LeaseTable.Lease::buildFingerprints)
        .filter(known -> !known.isEmpty())
        .orElseGet(() -> getFingerprints(workerId));
  }

  private Map<String, Long> getFingerprints(String workerId) {
    return nodes
        .findLiveReport(workerId)
        .map(NodeReport::sandbox)
        .map(NodeReport.Sandbox::buildFingerprints)
        .orElse(Map.of());
  }
}
