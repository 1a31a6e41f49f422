package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Verdict;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The controller's interface for sandbox workers. Calls block and may be retried. */
public interface ReplayQueue {
  /**
   * Leases the next job, or returns null if none is waiting. A lease that is not renewed within 10
   * s returns to the queue.
   *
   * @param warmServices the services that the worker has running, whose jobs it prefers
   */
  @Nullable ReplayJob leaseJob(String workerId, Set<String> warmServices) throws IOException;

  void renewLease(String workerId, long jobId) throws IOException;

  void completeJob(String workerId, long jobId, Verdict verdict, ReplayInputs inputs)
      throws IOException;
}
