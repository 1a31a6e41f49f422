package io.raceproof.replay.oracle;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Recognizes one named harm. */
interface HarmRule {
  /** Returns a harmful or undecided judgment, or nothing if the rule does not apply. */
  Optional<Judgment> evaluate(Comparison comparison);

  /** Returns the first harmful judgment, or else the first of any kind. */
  static Optional<Judgment> selectMostSevere(Stream<Optional<Judgment>> judgments) {
    List<Judgment> present = judgments.flatMap(Optional::stream).toList();
    return present.stream()
        .filter(Judgment.Harmful.class::isInstance)
        .findFirst()
        .or(() -> present.stream().findFirst());
  }
}
