package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.controller.state.StoredProof;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands jobs to sandbox workers. A new leader learns of running jobs from their renewals; until
 * then it may lease one a second time, and the first verdict wins. See
 * journal/replay-scheduling.md.
 */
final class LeaseService implements ReplayQueue {
  static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds the damage of a job that kills its worker. */
  static final int MAX_EXPIRIES = 5;

  private final StateAccess access;
  private final NodeService nodes;
  private final Map<Long, Lease> leases = new HashMap<>();
  private final Map<Long, Integer> expiryCounts = new HashMap<>();
  private final JobSelector selector;

  /** {@code buildFingerprints} are the worker's at the start of the job. */
  private record Lease(Instant expiresAt, Map<String, Long> buildFingerprints) {}

  /** {@code report} is null unless {@code job} is a rerun. */
  private record LeasedJob(Job job, @Nullable StoredBundle report) {
    static LeasedJob of(ControllerState state, Job job) {
      return new LeasedJob(
          job,
          state
              .getReports()
              .findReport(job.groupId())
              .map(report -> new StoredBundle(report.toFinding(), report.getProof()))
              .orElse(null));
    }

    ReplayJob readJob(StateAccess access) throws IOException {
      return new ReplayJob(
          job.id(),
          Bytes.wrap(access.readBlob(job.candidate())),
          report == null ? null : report.readBundle(access));
    }
  }

  LeaseService(StateAccess access, NodeService nodes, JobSelector selector) {
    this.access = access;
    this.nodes = nodes;
    this.selector = selector;
  }

  @Override
  public @Nullable ReplayJob leaseJob(String workerId, Set<String> warmServices)
      throws IOException {
    int slotCount = nodes.countSlots();
    Optional<LeasedJob> leased =
        access.callLocked(
            state -> {
              Job job =
                  selector.selectJob(state, leases.keySet(), warmServices, slotCount).orElse(null);
              if (job == null) {
                return Optional.empty();
              }
              leases.put(
                  job.id(),
                  new Lease(access.getTime().plus(LEASE_TIMEOUT), getFingerprints(workerId)));
              return Optional.of(LeasedJob.of(state, job));
            });
    return leased.isPresent() ? leased.get().readJob(access) : null;
  }

  @Override
  public void renewLease(String workerId, long jobId) {
    access.runLocked(
        state -> {
          if (state.getJobs().findJob(jobId).isPresent()) {
            leases.put(
                jobId,
                new Lease(
                    access.getTime().plus(LEASE_TIMEOUT), getJobFingerprints(workerId, jobId)));
          }
        });
  }

  @Override
  public void completeJob(String workerId, long jobId, Verdict verdict) throws IOException {
    Map<String, Long> fingerprints =
        access.callLocked(
            state -> {
              Set<String> services =
                  new HashSet<>(
                      state.getJobs().findJob(jobId).map(Job::services).orElse(List.of()));
              if (verdict instanceof Verdict.Confirmed confirmed) {
                services.addAll(confirmed.proof().listServices());
              }
              Map<String, Long> relevant = new TreeMap<>(getJobFingerprints(workerId, jobId));
              relevant.keySet().retainAll(services);
              return relevant;
            });
    if (verdict instanceof Verdict.Confirmed confirmed) {
      Candidate minimized = confirmed.minimizedCandidate();
      BlobId candidate =
          minimized == null ? null : access.storeBlob(CompressedJson.encodeValue(minimized));
      BlobId stored = access.storeBlob(CompressedJson.encodeValue(confirmed.proof()));
      access.commitCommand(
          new StateCommand.ConfirmJob(
              jobId,
              StoredProof.of(stored, candidate, confirmed.proof()),
              fingerprints,
              access.getTime()));
    } else {
      access.commitCommand(
          new StateCommand.CompleteJob(jobId, verdict, fingerprints, access.getTime()));
    }
  }

  void expireLeases() throws IOException {
    Instant now = access.getTime();
    List<Long> abandonedJobIds =
        access.callLocked(
            state -> {
              leases.keySet().removeIf(jobId -> state.getJobs().findJob(jobId).isEmpty());
              expiryCounts.keySet().removeIf(jobId -> state.getJobs().findJob(jobId).isEmpty());
              List<Long> expired =
                  leases.entrySet().stream()
                      .filter(entry -> entry.getValue().expiresAt().isBefore(now))
                      .map(Map.Entry::getKey)
                      .toList();
              for (long jobId : expired) {
                leases.remove(jobId);
                expiryCounts.merge(jobId, 1, Integer::sum);
              }
              return expired.stream()
                  .filter(jobId -> expiryCounts.getOrDefault(jobId, 0) >= MAX_EXPIRIES)
                  .toList();
            });
    for (long jobId : abandonedJobIds) {
      Verdict verdict =
          new Verdict.Inconclusive(
              "the replay's lease expired " + MAX_EXPIRIES + " times without a verdict",
              "see the sandbox workers' logs");
      access.commitCommand(new StateCommand.CompleteJob(jobId, verdict, Map.of(), now));
    }
  }

  /** The caller holds the state's lock. */
  boolean isLeased(Job job) {
    return leases.containsKey(job.id());
  }

  private Map<String, Long> getJobFingerprints(String workerId, long jobId) {
    Lease lease = leases.get(jobId);
    return lease == null || lease.buildFingerprints().isEmpty()
        ? getFingerprints(workerId)
        : lease.buildFingerprints();
  }

  private Map<String, Long> getFingerprints(String workerId) {
    return nodes
        .findLiveReport(workerId)
        .map(NodeReport::sandbox)
        .map(NodeReport.Sandbox::buildFingerprints)
        .orElse(Map.of());
  }
}
