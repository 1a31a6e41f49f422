package io.raceproof.protocol.finding;

import io.raceproof.protocol.json.Json;
import java.util.List;
import java.util.Objects;

/**
 * What may leave the cluster of a proof that is not minimized yet: its kind, its code, and the keys
 * that minimization keeps. It has no recorded value.
 *
 * @param linesHash see {@link Proof#hashLines}
 */
public record ProofPreview(
    Diagnosis diagnosis,
    Evidence evidence,
    List<String> services,
    List<String> endpoints,
    long linesHash,
    Assessment assessment) {

  /** {@code proof} must be witnessed, because the reason why it is not may quote the recording. */
  public static ProofPreview of(Proof proof) {
    Diagnosis diagnosis = proof.diagnosis();
    Assessment assessment = Objects.requireNonNull(proof.assessment());
    if (!assessment.isWitnessed()) {
      throw new IllegalArgumentException("proof must be witnessed");
    }
    String summary =
        "%s on %s in %s"
            .formatted(
                Json.formatEnum(diagnosis.harm()).replace('_', ' '),
                String.join(", ", diagnosis.resources()),
                String.join(" and ", proof.listEndpoints()));
    return new ProofPreview(
        new Diagnosis(
            diagnosis.harm(),
            diagnosis.severity(),
            summary,
            diagnosis.resources(),
            diagnosis.rootCauses()),
        proof.evidence(),
        proof.listServices(),
        proof.listEndpoints(),
        proof.hashLines(),
        new Assessment(
            assessment.proofs(),
            /* unwitnessedReason= */ null,
            assessment.score(),
            assessment.likely(),
            assessment.outcomeKey(),
            summary));
  }

  public ProofPreview withAssessment(Assessment replacement) {
    return new ProofPreview(diagnosis, evidence, services, endpoints, linesHash, replacement);
  }
}
