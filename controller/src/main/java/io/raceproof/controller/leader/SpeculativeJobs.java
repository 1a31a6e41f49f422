package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replays that start while their collectors still wait for a delivery. None is in the state,
 * and none has an effect until a job with the same candidate, byte for byte, is queued. Its worker
 * then holds that job's lease. See journal/speculative-replays.md.
 *
 * <p>A speculative job's id is negative and derived from its candidate, so that a new leader finds
 * the queued job too. Callers hold the state's lock.
 */
final class SpeculativeJobs {
  /** A collector waits for 5 s. After this time its candidate is taken to be lost or incomplete. */
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  private static final int MAX_PENDING_COUNT = 32;

  /** Outlasts a worker's renewal interval. */
  private static final Duration CANCELLATION_RETENTION = Duration.ofMinutes(1);

  /** What a worker knew when it began a speculative job. */
  record Lease(String workerId, Map<String, Long> buildFingerprints, List<Long> reportedProofs) {}

  /** {@code lease} is null until a worker has the job. */
  private record Speculation(Job job, Bytes candidate, @Nullable Lease lease) {}

  /** By speculative id, those whose final candidates have not arrived, oldest first. */
  private final Map<Long, Speculation> pending = new LinkedHashMap<>();

  private final Map<Long, Long> jobIdsBySpeculativeId = new HashMap<>();
  private final Map<Long, Instant> cancellationTimes = new HashMap<>();

  /** Ignores a candidate that is no new anomaly. {@code blob} is the address of its bytes. */
  void addCandidate(ControllerState state, PackedCandidate candidate, BlobId blob, Instant now) {
    Witness witness = candidate.witness();
    SignatureHistory history = state.getSignatures().getHistory(witness.signature());
    long id = deriveId(blob);
    if (!state.hasFormat(5)
        || pending.size() >= MAX_PENDING_COUNT
        || jobIdsBySpeculativeId.containsKey(id)
        || cancellationTimes.containsKey(id)
        || !candidate.missingEvidence().isEmpty()
        || candidate.conflict().hints().likelyHarmless()
        || history.isReported(state.getReports())
        || history.getPriority(witness, /* classQueued= */ false, /* reported= */ false)
            != Priority.NEW_ANOMALY) {
      return;
    }
    Job job =
        new Job(
            id,
            history.getId(),
            Priority.NEW_ANOMALY,
            witness,
            blob,
            history.getClassHistory(witness).witnessClass(),
            candidate.conflict().services(),
            candidate.conflict().processCount(),
            now,
            /* contestedKey= */ null,
            candidate.conflict().hints(),
            /* untested= */ true);
    pending.putIfAbsent(id, new Speculation(job, candidate.compressed(), null));
  }

  /** Returns the oldest unleased job that {@code filter} accepts and whose sites have no other. */
  Optional<Job> findJob(Predicate<Job> filter) {
    return pending.values().stream()
        .filter(speculation -> speculation.lease == null)
        .map(Speculation::job)
        .filter(job -> !hasLeasedSites(job))
        .filter(filter)
        .findFirst();
  }

  private boolean hasLeasedSites(Job job) {
    return pending.values().stream()
        .filter(speculation -> speculation.lease != null)
        .map(speculation -> RecentReplays.SitePair.of(speculation.job))
        .anyMatch(RecentReplays.SitePair.of(job)::equals);
  }

  /** Leases a result of {@link #findJob}, and returns its candidate. */
  Bytes leaseJob(Job job, Lease lease) {
    Bytes candidate = Optional.ofNullable(pending.get(job.id())).orElseThrow().candidate;
    pending.put(job.id(), new Speculation(job, Bytes.EMPTY, lease));
    return candidate;
  }

  /**
   * Passes to {@code leaseTransfer} each newly queued job that a worker already runs, and cancels
   * the speculations whose final candidates differ or are overdue.
   */
  void matchQueuedJobs(ControllerState state, BiConsumer<Job, Lease> leaseTransfer, Instant now) {
    for (Iterator<Speculation> iterator = pending.values().iterator(); iterator.hasNext(); ) {
      Speculation speculation = iterator.next();
      Job speculative = speculation.job;
      Job queued =
          state.getJobs().listGroupJobs(speculative.groupId()).stream()
              .filter(job -> job.witness().equals(speculative.witness()))
              .findFirst()
              .orElse(null);
      if (queued == null && now.isBefore(speculative.enqueuedAt().plus(TIMEOUT))) {
        continue;
      }
      iterator.remove();
      if (speculation.lease == null) {
        continue;
      }
      if (queued != null && isSameReplay(state, queued, speculative.id())) {
        jobIdsBySpeculativeId.put(speculative.id(), queued.id());
        leaseTransfer.accept(queued, speculation.lease);
      } else {
        cancellationTimes.put(speculative.id(), now);
      }
    }
  }

  /** {@code hasEnded} tests the id of a queued job. */
  void removeExpired(Predicate<Long> hasEnded, Instant now) {
    jobIdsBySpeculativeId.values().removeIf(hasEnded);
    cancellationTimes.values().removeIf(now.minus(CANCELLATION_RETENTION)::isAfter);
  }

  boolean isCancelled(long speculativeId) {
    return cancellationTimes.containsKey(speculativeId);
  }

  /** Throws while the result of {@code speculativeId} must wait, so that its worker repeats it. */
  void requireFinalCandidate(long speculativeId) throws IOException {
    if (pending.containsKey(speculativeId)) {
      throw new IOException("the candidate of job " + speculativeId + " is not final yet");
    }
  }

  /** Returns the id of the queued job that {@code speculativeId} stands for, if there is one. */
  Optional<Long> findQueuedJobId(ControllerState state, long speculativeId) {
    if (pending.containsKey(speculativeId) || isCancelled(speculativeId)) {
      return Optional.empty();
    }
    // Only an earlier leader's speculation, or one whose job has ended, needs the scan.
    return Optional.ofNullable(
        jobIdsBySpeculativeId.computeIfAbsent(
            speculativeId,
            id ->
                state.getJobs().listJobs().stream()
                    .filter(job -> isSameReplay(state, job, id))
                    .map(Job::id)
                    .findFirst()
                    .orElse(null)));
  }

  /** A rerun or a retry has a stored candidate too, but runs it on other builds. */
  private static boolean isSameReplay(ControllerState state, Job job, long speculativeId) {
    return deriveId(job.candidate()) == speculativeId
        && job.priority() != Priority.RERUN
        && !state.getSignatures().isRetry(job);
  }

  private static long deriveId(BlobId candidate) {
    return Long.parseUnsignedLong(candidate.sha256(), 0, 16, 16) | Long.MIN_VALUE;
  }
}
