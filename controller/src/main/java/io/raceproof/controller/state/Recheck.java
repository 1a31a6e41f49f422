package io.raceproof.controller.state;

import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.Witness;

/**
 * The candidate of a proven occurrence, kept until {@code max_staleness} after its witness.
 * Production may repair or offset the harm until then, and a second replay of the candidate sees
 * that.
 *
 * @param readers those that the first replay consulted
 * @param queued whether the second replay has been queued
 * @param failureCount the second replays that were inconclusive; 0 before format 5
 */
public record Recheck(Job job, ConsultedReaders readers, boolean queued, int failureCount) {
  public boolean hasWitness(Witness witness) {
    return job.witness().equals(witness);
  }

  Recheck withQueued(boolean replacement) {
    return new Recheck(job, readers, replacement, failureCount);
  }

  Recheck withFailure() {
    return new Recheck(job, readers, /* queued= */ false, failureCount + 1);
  }
}
