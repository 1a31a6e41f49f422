package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.KeyPattern;

/** The declarations that decide an undecided run. */
public final class Remedies {
  private Remedies() {}

  public static String declareCell(Comparison comparison, Cell cell) {
    String name = cell.getKey().key();
    return cell.isState()
        ? "resources: [{keys: \"%s\", kind: business}] (or kind: bookkeeping)"
            .formatted(inferGlob(comparison, name))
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
        .formatted(inferGlob(comparison, cell.getKey().key()));
  }

  public static String declareInvariant(Comparison comparison) {
    return "invariants: [{name: NAME, keys: \"%s\", expression: CONDITION}]"
        .formatted(inferGlob(comparison, comparison.getTrial().contested().key()));
  }

  /** A request may hold every word of a key, and a glob without any would declare all keys. */
  private static String inferGlob(Comparison comparison, String key) {
    String glob = comparison.getInputs().inferPattern(key).replace(KeyPattern.PLACEHOLDER, "*");
    return glob.chars().anyMatch(Character::isLetter)
        ? glob
        : KeyPattern.inferGlob(key.replace(Tokens.NOISE, "0"));
  }
}
