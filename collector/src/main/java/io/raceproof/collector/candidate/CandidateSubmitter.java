package io.raceproof.collector.candidate;

import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Submits candidates until the controller has stored or rejected them. After a failure it pauses
 * with backoff, and then tries one candidate at a time. Confined to the candidates' thread.
 */
final class CandidateSubmitter {
  /** A submission mostly waits for the controllers' disks. */
  private static final int WORKER_COUNT = 4;

  private static final long MIN_BACKOFF_MICROS = 500_000;
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** Submissions start in the order of their {@code rank}. */
  record Submission(
      Candidate candidate, long rank, Runnable onStored, Consumer<Exception> onRejected) {}

  private final Platform platform;
  private final List<Worker> idleWorkers = new ArrayList<>();
  private final Queue<Submission> submissions =
      new PriorityQueue<>(Comparator.comparingLong(Submission::rank));
  private int failureCount;
  private boolean paused;

  CandidateSubmitter(Platform platform) {
    this.platform = platform;
    for (int index = 0; index < WORKER_COUNT; index++) {
      idleWorkers.add(platform.createWorker("submit"));
    }
  }

  void addSubmission(Submission submission) {
    submissions.add(submission);
    startSubmissions();
  }

  /**
   * Sends a speculative candidate once, and returns true, if that leaves a worker for the final
   * ones. Its loss only delays the replay.
   */
  boolean trySpeculate(Candidate candidate) {
    if (isFailing() || idleWorkers.size() < 2) {
      return false;
    }
    Worker worker = idleWorkers.remove(idleWorkers.size() - 1);
    worker.submitTask(
        () -> {
          platform.sink().submitSpeculativeCandidate(PackedCandidate.of(candidate));
          return candidate;
        },
        unused -> releaseWorker(worker),
        failure -> releaseWorker(worker));
    return true;
  }

  /** Whether the last submission that has ended will be repeated. */
  boolean isFailing() {
    return failureCount > 0;
  }

  private void startSubmissions() {
    while (!paused
        && !submissions.isEmpty()
        && idleWorkers.size() > (isFailing() ? WORKER_COUNT - 1 : 0)) {
      Submission submission = submissions.remove();
      Worker worker = idleWorkers.remove(idleWorkers.size() - 1);
      worker.submitTask(
          () -> sendCandidate(submission.candidate()),
          unused -> {
            failureCount = 0;
            submission.onStored().run();
            releaseWorker(worker);
          },
          failure -> {
            if (failure instanceof IOException) {
              repeatSubmission(submission);
            } else {
              submission.onRejected().accept(failure);
            }
            releaseWorker(worker);
          });
    }
  }

  private PackedCandidate sendCandidate(Candidate candidate) throws IOException {
    PackedCandidate packed = PackedCandidate.of(candidate);
    platform.sink().submitCandidate(packed);
    Timeline.logStage(
        Timeline.Stage.QUEUED,
        packed.witness(),
        packed.missingEvidence().isEmpty(),
        packed.conflict().resources().stream().findFirst().orElse(""));
    return packed;
  }

  private void releaseWorker(Worker worker) {
    idleWorkers.add(worker);
    startSubmissions();
  }

  /**
   * The failed candidate returns after the pause, so that one that always fails blocks no other.
   */
  private void repeatSubmission(Submission submission) {
    long backoffMicros = MIN_BACKOFF_MICROS << Math.min(MAX_BACKOFF_EXPONENT, failureCount);
    // A hash keeps the jitter reproducible in a simulation.
    long jitter =
        Hashing.combineHashes(submission.rank(), platform.scheduler().getMonotonicMicros());
    long delayMicros = backoffMicros / 2 + Math.floorMod(jitter, backoffMicros / 2);
    if (!paused) {
      paused = true;
      failureCount++;
      platform
          .scheduler()
          .scheduleTask(
              delayMicros,
              () -> {
                paused = false;
                startSubmissions();
              });
    }
    platform.scheduler().scheduleTask(backoffMicros, () -> addSubmission(submission));
  }
}
