package io.raceproof.protocol.finding;

import io.raceproof.protocol.codec.Hashing;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;

/**
 * A harm and its cause.
 *
 * @param summary the harm in one sentence
 * @param resources the affected keys, contested key first
 * @param rootCauses one key for each unprotected code section at fault, free of line numbers,
 *     instances and concrete keys. Proofs that share a key belong to one finding
 */
public record Diagnosis(
    Harm harm, Severity severity, String summary, List<String> resources, List<String> rootCauses) {
  /** Release 0.1.0 stored no {@code severity}. */
  public Diagnosis {
    severity = Objects.requireNonNullElse(severity, Severity.HIGH);
  }

  /**
   * Returns a hash that is equal for two proofs if the second adds nothing to the first's report.
   */
  public long hashProof(List<String> endpoints, Evidence evidence) {
    return Hashing.hashText(
        List.of(harm, severity, new TreeSet<>(rootCauses), endpoints, evidence).toString());
  }
}
