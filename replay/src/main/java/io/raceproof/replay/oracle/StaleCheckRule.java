package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.finding.Harm;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Two unaware actors each acted on a check that the other's write invalidated, and the outcome is
 * that of no serial order: some cell has a value that no order gives it, or each actor keeps
 * something that it only gets by going first.
 */
final class StaleCheckRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    return HarmRule.selectMostSevere(
        StaleRead.listAll(comparison.suspect()).stream()
            .filter(stale -> stale.read().mayBeCheck())
            .map(
                stale ->
                    Contender.find(comparison, stale.getReader(), stale.getWriter())
                        .flatMap(
                            reader ->
                                Contender.find(comparison, stale.getWriter(), stale.getReader())
                                    .flatMap(
                                        writer ->
                                            judgePair(comparison, stale.read(), reader, writer)))));
  }

  private static Optional<Judgment> judgePair(
      Comparison comparison, StepAccess check, Contender first, Contender second) {
    if (!first.decidesDifferently() && !second.decidesDifferently()) {
      return Optional.empty();
    }
    Transition transition = new Transition(comparison, first, second);
    Optional<Cell> wrongCell =
        comparison.listNovelCells().stream()
            .filter(
                cell -> !transition.isIncidental(cell) && !transition.notesContention(cell, check))
            .findFirst()
            .or(() -> findOmittedStep(comparison, first, second));
    if (wrongCell.isPresent()) {
      return Optional.of(
          diagnoseHarm(
              comparison,
              List.of(wrongCell.get()),
              Phrases.describeEnding(
                  wrongCell.get(), comparison.suspect(), comparison.listSerialRuns())));
    }
    if (!first.hasGain()
        || !second.hasGain()
        || (first.gains().isEmpty() && second.gains().isEmpty())) {
      return Optional.empty();
    }
    if (comparison.matchesReference() && !(first.promisedSuccess() && second.promisedSuccess())) {
      return Optional.empty();
    }
    List<Cell> gains =
        Stream.concat(first.gains().stream().limit(1), second.gains().stream().limit(1))
            .distinct()
            .toList();
    String outcome =
        "both succeeded, which no serial order allows: "
            + gains.stream()
                .map(cell -> Phrases.describeEnding(cell, comparison.suspect(), List.of()))
                .collect(Collectors.joining(" and "));
    return Optional.of(
        transition.areGainsExclusive()
            ? diagnoseHarm(comparison, gains, outcome)
            : new Judgment.Undecided(
                "Two requests made the same change and "
                    + outcome
                    + "; that may only record who made it",
                Remedies.declareResource(comparison.roles().unmaskKey(gains.get(0).getKey()))));
  }

  /**
   * Finds the result of a step that whichever actor finishes last must add, such as shipping once
   * both parts are done, and that neither took.
   */
  private static Optional<Cell> findOmittedStep(
      Comparison comparison, Contender first, Contender second) {
    MaskedRun suspect = comparison.suspect();
    boolean distinctParts =
        comparison
            .streamBusinessDifferences(first.baseline(), second.baseline())
            .findAny()
            .isPresent();
    if (!first.onlyAddsActions() || !second.onlyAddsActions() || !distinctParts) {
      return Optional.empty();
    }
    return suspect
        .cells()
        .streamDifferences(first.after().cells())
        .filter(
            cell ->
                !cell.isEffect()
                    || second
                        .after()
                        .cells()
                        .streamDifferences(suspect.cells())
                        .anyMatch(other -> other.getKey().equals(cell.getKey())))
        .filter(
            cell ->
                cell.isEffect()
                    || Stream.of(first, second)
                        .allMatch(
                            contender ->
                                contender
                                    .after()
                                    .streamWrites(cell)
                                    .anyMatch(contender::isAddedAction)))
        .filter(
            cell ->
                !comparison.roles().isDeclared(cell.getKey(), ResourceDeclaration.Kind.BOOKKEEPING))
        .findFirst();
  }

  private static Judgment diagnoseHarm(
      Comparison comparison, List<Cell> harmedCells, String outcome) {
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameChecks();
    harmedCells.forEach(diagnosis::markHarmedCell);
    return diagnosis.build(
        Harm.STALE_CHECK,
        "Concurrent requests acted on a stale check of "
            + diagnosis.getContestedKey()
            + ", so "
            + outcome);
  }
}
