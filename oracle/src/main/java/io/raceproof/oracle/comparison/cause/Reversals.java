package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the harm when operations take effect against their issue order, which is the comparison's
 * first reference.
 */
public record Reversals(Comparison comparison, int earlier, int later) {
  public Optional<Violation> findViolation() {
    Observation suspect = comparison.getSuspect();
    List<Edge> edges =
        suspect
            .streamAccesses(earlier)
            .filter(StepAccess::isWrite)
            .flatMap(
                write ->
                    suspect
                        .streamAccesses(later)
                        .filter(
                            early ->
                                early.index() < write.index()
                                    && early.overlaps(write)
                                    && !(early.isAddition() && write.isAddition()))
                        .map(early -> new Edge(early, write, early.index())))
            .sorted(
                Comparator.comparing(
                        (Edge edge) ->
                            !comparison.haveSamePattern(
                                edge.source().getKey(), comparison.getTrial().contested()))
                    .thenComparingInt(edge -> -edge.source().index()))
            .toList();
    return Stream.concat(
            edges.stream().map(this::findOverwrite), edges.stream().map(this::findPrematureRead))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<Violation> findOverwrite(Edge edge) {
    if (edge.source().getType() == AccessType.READ || edge.target().isAddition()) {
      return Optional.empty();
    }
    Observation suspect = comparison.getSuspect();
    List<Cell> cells =
        comparison.findEvidence(
            cell ->
                cell.resource().overlaps(edge.target().getResource())
                    && cell.resource().overlaps(edge.source().getResource())
                    && comparison.getInputs().belongsToEntity(cell)
                    && suspect.agreesOn(cell, comparison.getSoloRun(earlier)));
    // A handler that merges both messages into a value only notes, beside it, which came last.
    boolean merged =
        suspect
            .streamCells()
            .anyMatch(
                cell ->
                    cell.getKey().equals(edge.target().getKey())
                        && cell.element() == null
                        && suspect.agreesOn(cell, getReference())
                        && Stream.of(comparison.getSoloRun(earlier), comparison.getSoloRun(later))
                            .noneMatch(solo -> solo.agreesOn(cell, suspect))
                        && !comparison
                            .getSoloRun(earlier)
                            .agreesOn(cell, comparison.getSoloRun(later)));
    if (cells.isEmpty()) {
      return Optional.empty();
    }
    // A value that the earlier actor does not write when alone was computed from the newer one.
    boolean replaced =
        !merged
            && cells.stream()
                .allMatch(cell -> comparison.getSoloRun(earlier).isWrittenBy(cell, earlier));
    String write =
        " write to "
            + edge.target().getKey().key()
            + " by "
            + Phrases.describeSite(edge.target().getSite());
    Cell cell = Phrases.selectCell(comparison, cells);
    return Optional.of(
        replaced
            ? new Violation(
                Violation.Kind.REVERSED_WRITES,
                cells,
                List.of(edge),
                "An older"
                    + write
                    + " replaces a newer one, so "
                    + Phrases.describeEnding(comparison, cells))
            : new Violation(
                Violation.Kind.REORDERED_WRITES,
                cells,
                List.of(edge),
                "A"
                    + write
                    + " runs after one that was issued later, so "
                    + Phrases.describeActualValue(comparison, cell)
                    + "; in issue order, "
                    + Phrases.describeValue(comparison, cell, getReference())));
  }

  private Optional<Violation> findPrematureRead(Edge edge) {
    Observation suspect = comparison.getSuspect();
    Observation reference = getReference();
    Behavior actual = suspect.getBehavior(later);
    // If the earlier actor is affected too, the two merely exchanged winner and loser.
    boolean exchanged =
        !collectWork(suspect).equals(collectWork(reference))
            || comparison.listDifferences(reference).stream()
                .anyMatch(
                    cell ->
                        isProducedBy(reference, cell, earlier)
                            && !isProducedBy(reference, cell, later));
    boolean retried =
        suspect
            .streamAccesses(later)
            .anyMatch(
                again ->
                    again.index() > edge.target().index()
                        && again.getType().isRead()
                        && again.overlaps(edge.source()));
    if (!edge.source().getType().isRead() || exchanged || retried || actual.hasSafeMethod()) {
      return Optional.empty();
    }
    List<Cell> cells =
        comparison.findEvidence(
            cell ->
                isProducedBy(reference, cell, later)
                    && (cell.kind() == Cell.Kind.EFFECT
                        || (comparison.getInputs().belongsToEntity(cell)
                            && (!suspect.isWrittenBy(cell, later)
                                || (!suspect.isWrittenBy(cell, earlier)
                                    && new Probes(comparison)
                                        .findObserver(cell, reference, Duration.ZERO)
                                        .isPresent())))));
    if (cells.isEmpty()) {
      return Optional.empty();
    }
    Violation violation =
        new Violation(
            Violation.Kind.PREMATURE_READ,
            cells,
            List.of(edge),
            Phrases.describeSite(edge.source().getSite())
                + " reads "
                + edge.source().getKey().key()
                + " before the write by "
                + Phrases.describeSite(edge.target().getSite())
                + " that was issued first, so "
                + Phrases.describeEnding(comparison, cells));
    return Optional.of(violation);
  }

  /** A branch that runs late makes the same writes, although after its request's response. */
  private Set<Behavior.Action> collectWork(Observation run) {
    return run.getBehavior(earlier).actions().stream()
        .map(
            action ->
                new Behavior.Action(
                    action.frames(), action.table(), action.inserts(), /* detached= */ false))
        .collect(Collectors.toSet());
  }

  private static boolean isProducedBy(Observation run, Cell cell, int actor) {
    return cell.isState()
        ? run.isWrittenBy(cell, actor)
        : OutsideCall.selectAccepted(run.getCalls()).stream()
            .anyMatch(call -> call.getActor() == actor && run.getCell(call).equals(cell));
  }

  private Observation getReference() {
    return comparison.listReferences().get(0);
  }
}
