package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The controller's interface for sandbox workers. Calls block and may be retried. */
public interface ReplayQueue {
  enum LeaseStatus {
    RENEWED,
    /** The worker must end the replay without a verdict, because another job needs its slot. */
    PREEMPTED
  }

  /**
   * Leases the next job, or returns null if none is waiting. A lease that is not renewed within 10
   * s returns to the queue.
   *
   * @param warmServices the services that the worker has running, whose jobs it prefers
   */
  @Nullable ReplayJob leaseJob(String workerId, Set<String> warmServices) throws IOException;

  /** A controller of an earlier release returns null, which means renewed. */
  @Nullable LeaseStatus renewLease(String workerId, long jobId) throws IOException;

  /**
   * Lists the report of a running job before its proof is minimized. The job's verdict completes
   * it. Until then {@code proof} and its {@code candidate} serve only for reruns, and do not leave
   * the cluster. A queue may ignore the call.
   */
  default void previewProof(String workerId, long jobId, Proof proof, Candidate candidate)
      throws IOException {}

  /**
   * Tells that production's order gave the running job no proof, and that a long search follows.
   * Other anomalies of its sites then need not wait for it. A queue may ignore the call, and a
   * controller of an earlier release refuses it.
   */
  default void yieldJob(String workerId, long jobId) throws IOException {}

  /**
   * Returns the services that lack events between the two times. A controller of an earlier release
   * refuses the call.
   */
  default MissingEvents getMissingEvents(long fromMicros, long throughMicros) throws IOException {
    return MissingEvents.NONE;
  }

  void completeJob(String workerId, long jobId, Verdict verdict, ReplayInputs inputs)
      throws IOException;
}
