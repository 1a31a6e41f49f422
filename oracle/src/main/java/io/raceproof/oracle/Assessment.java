package io.raceproof.oracle;

import io.raceproof.protocol.finding.Severity;

/** How much a harm matters, and the sentence that says why. */
public record Assessment(Severity severity, String consequence) {
  static final Assessment LOW =
      new Assessment(
          Severity.LOW,
          "The stored data stays wrong. No known code decides an effect or an acceptance by it.");

  static Assessment ofHigh(String consequence) {
    return new Assessment(Severity.HIGH, consequence);
  }
}
