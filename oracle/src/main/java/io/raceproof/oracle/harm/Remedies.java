package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.KeyPattern;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The declarations that decide an undecided run. */
public final class Remedies {
  private Remedies() {}

  public static String declareCell(Comparison comparison, Cell cell) {
    String name = cell.getKey().key();
    return cell.isState()
        ? listDecidingGlobs(comparison, cell).stream()
            .map("{keys: \"%s\", kind: business}"::formatted)
            .collect(Collectors.joining(", ", "resources: [", "] (or kind: bookkeeping)"))
        : "dependencies: [{match: \"%s *%s\", kind: effect, repeatable: true}] (or kind: query)"
            .formatted(
                name.substring(0, name.indexOf(' ')),
                comparison
                    .getInputs()
                    .inferPattern(name.substring(name.indexOf('/')))
                    .replace(KeyPattern.PLACEHOLDER, "*"));
  }

  /**
   * A run that agrees with one reference in {@code cell} differs from it in another key, which must
   * be declared too.
   */
  private static Set<String> listDecidingGlobs(Comparison comparison, Cell cell) {
    Set<String> globs = new LinkedHashSet<>(List.of(inferGlob(comparison, cell.getKey().key())));
    for (Observation reference : comparison.listReferences()) {
      List<String> differing =
          comparison.listDifferences(reference).stream()
              .filter(Cell::isState)
              .map(other -> inferGlob(comparison, other.getKey().key()))
              .toList();
      if (Collections.disjoint(differing, globs)) {
        differing.stream().limit(1).forEach(globs::add);
      }
    }
    return globs;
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
