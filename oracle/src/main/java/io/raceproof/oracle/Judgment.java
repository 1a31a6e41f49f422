package io.raceproof.oracle;

import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Explanation;

/** The oracle's answer for one suspect run. */
public sealed interface Judgment {
  record Harmful(Diagnosis diagnosis, Explanation explanation, Certificate certificate)
      implements Judgment {}

  /** The outcome is that of a reference. */
  record Harmless() implements Judgment {}

  /** The outcome matches no reference, but the difference has no lasting consequence. */
  record Benign(String reason) implements Judgment {}

  /** {@code remedy} is the declaration or action that would decide the run. */
  record Undecided(String reason, String remedy) implements Judgment {}
}
