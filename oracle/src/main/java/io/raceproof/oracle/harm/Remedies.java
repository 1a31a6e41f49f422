package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.protocol.event.KeyPattern;

/** The declarations that decide an undecided run. */
public final class Remedies {
  private Remedies() {}

  public static String declareCell(Comparison comparison, Cell cell) {
    String name = cell.getKey().key();
    return cell.isState()
        ? "resources: [{keys: \"%s\", kind: business}] (or kind: bookkeeping)"
            .formatted(
                comparison.getInputs().inferPattern(name).replace(KeyPattern.PLACEHOLDER, "*"))
        : "dependencies: [{match: \"%s *%s\", kind: effect, repeatable: true}] (or kind: query)"
            .formatted(
                name.substring(0, name.indexOf(' ')),
                comparison
                    .getInputs()
                    .inferPattern(name.substring(name.indexOf('/')))
                    .replace(KeyPattern.PLACEHOLDER, "*"));
  }

  /** For a difference that no declaration can turn into a proof. */
  public static String declareHarmless(Comparison comparison, Cell cell) {
    return "make the requests' steps atomic or, if the difference is harmless, add resources: [{keys: \"%s\", kind: bookkeeping}]"
        .formatted(comparison.getInputs().inferPattern(cell.getKey().key()).replace(KeyPattern.PLACEHOLDER, "*"));
  }

  public static String declareInvariant(Comparison comparison) {
    return "invariants: [{name: NAME, keys: \"%s\", expression: CONDITION}]"
        .formatted(
            comparison
                .getInputs()
                .inferPattern(comparison.getTrial().contested().key())
                .replace(KeyPattern.PLACEHOLDER, "*"));
  }
}
