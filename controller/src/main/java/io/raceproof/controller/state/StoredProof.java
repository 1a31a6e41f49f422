package io.raceproof.controller.state;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Proof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A proof's blob, and the part of the proof that the state needs.
 *
 * @param minimizedCandidate replaces the job's candidate, unless it is null
 * @param linesHash see {@link Proof#hashLines}. Null in log entries from before reported signatures
 *     were sampled
 * @param assessment null before format 4
 */
public record StoredProof(
    BlobId id,
    @Nullable BlobId minimizedCandidate,
    Diagnosis diagnosis,
    Evidence evidence,
    List<String> services,
    List<String> endpoints,
    @Nullable Long linesHash,
    @Nullable Assessment assessment) {
  public static StoredProof of(BlobId id, @Nullable BlobId minimizedCandidate, Proof proof) {
    return new StoredProof(
        id,
        minimizedCandidate,
        proof.diagnosis(),
        proof.evidence(),
        proof.listServices(),
        proof.listEndpoints(),
        proof.hashLines(),
        proof.assessment());
  }

  /** See {@link Report#isRevisable}. */
  boolean isRevisable() {
    return Report.isRevisable(diagnosis, assessment);
  }

  StoredProof withAssessment(@Nullable Assessment replacement) {
    return new StoredProof(
        id, minimizedCandidate, diagnosis, evidence, services, endpoints, linesHash, replacement);
  }

  StoredProof withoutLinesHash() {
    return new StoredProof(
        id, minimizedCandidate, diagnosis, evidence, services, endpoints, null, assessment);
  }

  /** Gives a version 1 command the effect that a version 1 snapshot shows. */
  StoredProof withoutEndpoints() {
    return new StoredProof(
        id, minimizedCandidate, diagnosis, evidence, services, List.of(), null, null);
  }
}
