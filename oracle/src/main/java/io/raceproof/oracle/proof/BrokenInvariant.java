package io.raceproof.oracle.proof;

import dev.cel.runtime.CelEvaluationException;
import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.DependencyGraph;
import io.raceproof.oracle.comparison.cause.Attribution;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.probe.Continuation;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A declared expression holds after every serial order or, if it is monotonic, after one. It fails
 * after the suspect run, also once due jobs have run.
 */
public record BrokenInvariant(Comparison comparison, InvariantEvaluator evaluator) {
  /** Throws if the expression cannot be evaluated on a matching key. */
  public Optional<Violation> findViolation() throws CelEvaluationException {
    if (findPlaceholder().isPresent()) {
      return Optional.empty();
    }
    for (StoreState.Entry entry : listEntries(comparison.getSuspect())) {
      if (!holdsAfter(comparison.getSuspect(), entry)
          && holdsSerially(entry)
          && !isRestoredByJob()) {
        return Optional.of(createViolation(entry));
      }
    }
    return Optional.empty();
  }

  /**
   * Finds an invented value that the expression names, in a key where the race changes a value that
   * it names. Neither result of the expression then holds for production.
   */
  public Optional<Resource> findPlaceholder() {
    Set<String> names = Set.copyOf(List.of(evaluator.invariant().expression().split("\\W+")));
    List<Cell> changed =
        listCells().stream().filter(cell -> names.contains(cell.resource().field())).toList();
    return comparison.getTrial().placeholders().stream()
        .filter(placeholder -> names.contains(placeholder.field()))
        .filter(
            placeholder ->
                changed.stream().anyMatch(cell -> cell.getKey().equals(placeholder.withoutField())))
        .filter(
            unused ->
                comparison
                    .streamFullRuns()
                    .noneMatch(
                        serial ->
                            changed.stream()
                                .allMatch(cell -> serial.agreesOn(cell, comparison.getSuspect()))))
        .min(Comparator.comparing(Resource::key).thenComparing(Resource::field));
  }

  public ProvenHarm createProof(Violation violation) {
    return ProvenHarm.ofHigh(
        ProofKind.INVARIANT,
        new Attribution(comparison, violation).nameCell(violation.cells().get(0)),
        List.of(),
        "The declared invariant " + evaluator.invariant().expression() + " fails.");
  }

  private boolean holdsSerially(StoreState.Entry entry) throws CelEvaluationException {
    int satisfiedCount = 0;
    for (Observation run : comparison.listFullRuns()) {
      boolean satisfied = true;
      for (StoreState.Entry other : listEntries(run)) {
        satisfied &=
            !run.maskKey(other.key()).equals(comparison.getSuspect().maskKey(entry.key()))
                || holdsAfter(run, other);
      }
      satisfiedCount += satisfied ? 1 : 0;
    }
    return satisfiedCount >= (evaluator.usesPrevious() ? 1 : comparison.listFullRuns().size());
  }

  private boolean isRestoredByJob() throws CelEvaluationException {
    for (Continuation job : new Probes(comparison).streamDueJobs(listCells()).toList()) {
      boolean restored = true;
      for (StoreState.Entry entry : listEntries(job.afterSuspect())) {
        restored &= holdsFor(entry, comparison.getSuspect(), job.afterSuspect());
      }
      if (restored) {
        return true;
      }
    }
    return false;
  }

  private List<Cell> listCells() {
    return comparison
        .streamFullRuns()
        .flatMap(run -> comparison.getSuspect().listDifferences(run).stream())
        .distinct()
        .filter(cell -> cell.isState() && evaluator.invariant().keys().matches(cell.getKey().key()))
        .toList();
  }

  private Violation createViolation(StoreState.Entry entry) {
    List<Cell> cells = listCells();
    DependencyGraph graph = comparison.getGraph();
    return new Violation(
        evaluator.usesPrevious() ? Violation.Kind.REVERSED_WRITES : Violation.Kind.BROKEN_INVARIANT,
        cells,
        cells.isEmpty()
            ? List.of()
            : evaluator.usesPrevious()
                ? graph.findWriteDependencies(cells)
                : graph.findEdges(cells, List.of()),
        entry.key().key()
            + " ends as "
            + DisplayText.describeValue(entry.value())
            + ", which violates invariant "
            + evaluator.invariant().name());
  }

  private boolean holdsAfter(Observation run, StoreState.Entry entry)
      throws CelEvaluationException {
    return holdsFor(entry, run, run);
  }

  /**
   * Tests {@code entry} of the final state of {@code last}. {@code previous} is the value that the
   * key's first writer in {@code run} leaves alone.
   */
  private boolean holdsFor(StoreState.Entry entry, Observation run, Observation last)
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
            entry,
            previous.get(),
            listEntries(last).stream().map(StoreState.Entry::value).toList());
  }

  private List<StoreState.Entry> listEntries(Observation run) {
    return run.getFinalState().entries().stream()
        .filter(entry -> evaluator.invariant().keys().matches(entry.key().key()))
        .toList();
  }
}
