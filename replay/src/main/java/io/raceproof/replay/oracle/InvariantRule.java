package io.raceproof.replay.oracle;

import dev.cel.runtime.CelEvaluationException;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A declared invariant fails after the suspect run and holds after every serial run or, if it is
 * monotonic, after some serial run.
 */
record InvariantRule(InvariantEvaluator evaluator) implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    return HarmRule.selectMostSevere(
        comparison.suspect().finalState().entries().stream()
            .filter(entry -> evaluator.invariant().keys().matches(entry.key().key()))
            .map(entry -> judgeKey(comparison, entry)));
  }

  private Optional<Judgment> judgeKey(Comparison comparison, StoreState.Entry entry) {
    Invariant invariant = evaluator.invariant();
    try {
      if (holdsAfter(comparison, comparison.suspect(), entry)) {
        return Optional.empty();
      }
      int satisfiedCount = 0;
      for (MaskedRun run : comparison.listSerialRuns()) {
        satisfiedCount += holdsForCounterparts(comparison, run, entry.key()) ? 1 : 0;
      }
      if (satisfiedCount < (evaluator.usesPrevious() ? 1 : comparison.listSerialRuns().size())) {
        return Optional.empty();
      }
    } catch (CelEvaluationException e) {
      return Optional.of(
          new Judgment.Undecided(
              "Invariant "
                  + invariant.name()
                  + " cannot be evaluated on "
                  + entry.key().key()
                  + ": "
                  + e.getMessage(),
              "correct the invariant's expression or keys"));
    }
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameChecks();
    streamWrites(comparison.suspect(), entry.key())
        .reduce((earlier, later) -> later)
        .ifPresent(diagnosis::markHarmfulWrite);
    return Optional.of(
        diagnosis.build(
            evaluator.usesPrevious() ? Harm.ORDER_VIOLATION : Harm.INVARIANT_VIOLATION,
            entry.key().key()
                + " ends as "
                + DisplayText.describeValue(entry.value())
                + ", which violates invariant "
                + invariant.name()
                + " ("
                + invariant.expression()
                + ")"));
  }

  /**
   * Checks the keys of {@code run} that equal the suspect run's {@code key} once generated ids are
   * masked.
   */
  private boolean holdsForCounterparts(Comparison comparison, MaskedRun run, Resource key)
      throws CelEvaluationException {
    Resource maskedKey = comparison.suspect().mask().maskResource(key);
    for (StoreState.Entry entry : run.finalState().entries()) {
      if ((entry.key().equals(key) || run.mask().maskResource(entry.key()).equals(maskedKey))
          && !holdsAfter(comparison, run, entry)) {
        return false;
      }
    }
    return true;
  }

  /** {@code previous} is the value that the key's first writer leaves when it runs alone. */
  private boolean holdsAfter(Comparison comparison, MaskedRun run, StoreState.Entry entry)
      throws CelEvaluationException {
    if (!evaluator.usesPrevious()) {
      return evaluator.holdsFor(entry.key().key(), entry.value(), entry.value());
    }
    List<Integer> writers =
        streamWrites(run, entry.key()).map(StepAccess::getActor).distinct().toList();
    Optional<StoredValue> previous =
        comparison
            .findRun(writers.size() > 1 ? writers.subList(0, 1) : List.of())
            .flatMap(before -> before.finalState().findValue(entry.key()));
    return writers.isEmpty()
        || previous.isEmpty()
        || evaluator.holdsFor(entry.key().key(), entry.value(), previous.get());
  }

  private static Stream<StepAccess> streamWrites(MaskedRun run, Resource key) {
    return run.streamAccesses()
        .filter(access -> access.isWrite() && access.getResource().overlaps(key));
  }
}
