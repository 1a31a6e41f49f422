package io.raceproof.benchmarks.sandbox;

import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A replay queue whose jobs all wait from the start. Job ids index the bundles cyclically.
 * Thread-safe.
 */
final class BurstQueue implements ReplayQueue {
  private final Queue<ReplayJob> waitingJobs = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<Verdict>> verdicts = new ArrayList<>();

  BurstQueue(List<Bundle> bundles, int jobCount) {
    for (int jobId = 0; jobId < jobCount; jobId++) {
      waitingJobs.add(
          new ReplayJob(
              jobId,
              PackedCandidate.of(bundles.get(jobId % bundles.size()).candidate()).compressed(),
              null));
      verdicts.add(new CompletableFuture<>());
    }
  }

  List<Verdict> awaitVerdicts() {
    return verdicts.stream().map(CompletableFuture::join).toList();
  }

  @Override
  public @Nullable ReplayJob leaseJob(String workerId, Set<String> warmServices) {
    return waitingJobs.poll();
  }

  @Override
  public LeaseStatus renewLease(String workerId, long jobId) {
    return LeaseStatus.RENEWED;
  }

  @Override
  public void completeJob(String workerId, long jobId, Verdict verdict, ReplayInputs inputs) {
    verdicts.get((int) jobId).complete(verdict);
  }
}
