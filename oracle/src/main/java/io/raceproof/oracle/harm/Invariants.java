package io.raceproof.oracle.harm;

import dev.cel.runtime.CelEvaluationException;
import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.DependencyGraph;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds a declared invariant that fails after the suspect run, and holds after every serial order
 * or, if it is monotonic, after one.
 */
public record Invariants(Comparison comparison, InvariantEvaluator evaluator) {
  public Optional<Violation> findViolation() {
    return streamEntries(comparison.getSuspect())
        .flatMap(entry -> judgeEntry(entry).stream())
        .findFirst();
  }

  private Optional<Violation> judgeEntry(StoreState.Entry entry) {
    Observation suspect = comparison.getSuspect();
    Invariant invariant = evaluator.invariant();
    List<Cell> cells =
        comparison
            .streamFullRuns()
            .flatMap(run -> suspect.listDifferences(run).stream())
            .distinct()
            .filter(cell -> cell.isState() && invariant.keys().matches(cell.getKey().key()))
            .toList();
    DependencyGraph graph = comparison.getGraph();
    try {
      if (holdsAfter(suspect, entry)) {
        return Optional.empty();
      }
      int satisfiedCount = 0;
      for (Observation run : comparison.listFullRuns()) {
        boolean satisfied = true;
        for (StoreState.Entry other :
            streamEntries(run)
                .filter(each -> run.maskKey(each.key()).equals(suspect.maskKey(entry.key())))
                .toList()) {
          satisfied &= holdsAfter(run, other);
        }
        satisfiedCount += satisfied ? 1 : 0;
      }
      if (satisfiedCount < (evaluator.usesPrevious() ? 1 : comparison.listFullRuns().size())) {
        return Optional.empty();
      }
    } catch (CelEvaluationException e) {
      return Optional.of(
          new Violation(
                  Violation.Kind.BROKEN_INVARIANT,
                  cells,
                  List.of(),
                  "Invariant " + invariant.name() + " covers " + entry.key().key())
              .withDoubt(
                  "cannot be evaluated on it: " + e.getMessage(),
                  "correct the invariant's expression or keys"));
    }
    List<Edge> edges = evaluator.usesPrevious() ? List.of() : graph.findAntiDependencies(cells);
    return Optional.of(
        new Violation(
                evaluator.usesPrevious()
                    ? Violation.Kind.REVERSED_WRITES
                    : Violation.Kind.BROKEN_INVARIANT,
                cells,
                edges.isEmpty() ? graph.findWriteDependencies(cells) : edges,
                entry.key().key()
                    + " ends as "
                    + DisplayText.describeValue(entry.value())
                    + ", which violates invariant "
                    + invariant.name())
            .withConsequence("The declared invariant " + invariant.expression() + " fails."));
  }

  /** {@code previous} is the value that the key's first writer leaves when it runs alone. */
  private boolean holdsAfter(Observation run, StoreState.Entry entry)
      throws CelEvaluationException {
    List<Integer> writers =
        run.streamAccesses()
            .filter(
                access ->
                    access.isWrite()
                        && access.getActor() >= 0
                        && access.getKey().equals(entry.key()))
            .map(StepAccess::getActor)
            .distinct()
            .toList();
    Optional<StoredValue> previous =
        !evaluator.usesPrevious()
            ? Optional.of(entry.value())
            : writers.isEmpty()
                ? Optional.empty()
                : comparison
                    .getSerialRun(writers.subList(0, Math.min(1, writers.size() - 1)))
                    .getFinalState()
                    .findValue(entry.key());
    return previous.isEmpty()
        || evaluator.holdsFor(
            entry, previous.get(), streamEntries(run).map(StoreState.Entry::value).toList());
  }

  private Stream<StoreState.Entry> streamEntries(Observation run) {
    return run.getFinalState().entries().stream()
        .filter(entry -> evaluator.invariant().keys().matches(entry.key().key()));
  }
}
