package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.witness.Candidate;
import org.jspecify.annotations.Nullable;

/**
 * A candidate leased to one sandbox worker.
 *
 * @param bundle if not null, the job reruns this bundle on the catalog's current builds
 */
public record ReplayJob(long jobId, Candidate candidate, @Nullable Bundle bundle) {
  public ReplayJob(long jobId, Candidate candidate) {
    this(jobId, candidate, null);
  }
}
