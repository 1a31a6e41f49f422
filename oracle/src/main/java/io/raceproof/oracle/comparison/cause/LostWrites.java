package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Acceptance;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.DependencyGraph;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.Refusal;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds an acknowledged write that is gone because of a stale read. */
public record LostWrites(Comparison comparison) {
  /** Streams at most three violations for each key that differs. */
  public Stream<Violation> streamViolations() {
    return Stream.<Function<List<Cell>, Optional<Violation>>>of(
            this::findIgnoredActor, this::findDiscardedWrite, this::findOmittedCleanup)
        .flatMap(
            search ->
                comparison.groupDifferences().stream()
                    .flatMap(cells -> search.apply(cells).stream()));
  }

  /**
   * A key that two actors write ends as if one accepted actor had never run, and as after no
   * reference.
   */
  private Optional<Violation> findIgnoredActor(List<Cell> cells) {
    Observation suspect = comparison.getSuspect();
    DependencyGraph graph = comparison.getGraph();
    Cell any = cells.get(0);
    if (comparison
                .streamSerialRuns()
                .flatMap(run -> run.streamAccesses(any))
                .filter(access -> access.getType() != AccessType.READ)
                .map(StepAccess::getActor)
                .distinct()
                .count()
            < 2
        || suspect.streamAccesses(any).map(StepAccess::getKey).distinct().count() > 1
        || holdsOnlyPath(cells)) {
      return Optional.empty();
    }
    for (int victim : comparison.listActors()) {
      List<Cell> lost =
          comparison.findEvidence(cell -> cells.contains(cell) && endsAsWithout(victim, cell));
      // If both actors finish one item of a pool, the next item is still there for a later request.
      boolean deferred =
          lost.stream()
                  .allMatch(
                      cell ->
                          suspect.getValue(cell) != null
                              && suspect.agreesOn(cell, comparison.getSeed()))
              && suspect.listDifferences(comparison.getSoloRun(victim)).isEmpty()
              && comparison
                  .streamFullRuns()
                  .allMatch(
                      run ->
                          run.getBehavior(victim)
                              .answer()
                              .equals(suspect.getBehavior(victim).answer()));
      if (lost.isEmpty() || deferred || comparison.getAcceptance(victim) != Acceptance.ACCEPTED) {

        continue;
      }
      List<Edge> edges = graph.findAntiDependencies(lost);
      List<StepAccess> attempts =
          suspect
              .streamAccesses(any)
              .filter(access -> access.getType() != AccessType.READ)
              .toList();
      Optional<StepAccess> own =
          attempts.stream()
              .filter(access -> access.getActor() == victim)
              .reduce((earlier, later) -> later);
      Optional<StepAccess> overwrite =
          own.flatMap(
                  write ->
                      attempts.stream()
                          .filter(
                              later ->
                                  later.index() > write.index()
                                      && later.isWrite()
                                      && !later.isAddition()
                                      && overlapsStep(later, write, attempts))
                          .findFirst())
              // An invalidation that first searches for its keys sends no command if the fill is
              // late.
              .or(
                  () ->
                      own.isEmpty()
                              && comparison
                                  .streamFullRuns()
                                  .flatMap(run -> run.streamWrites(any))
                                  .filter(write -> write.getActor() == victim)
                                  .allMatch(write -> write.getType() == AccessType.DELETE)
                          ? attempts.stream()
                              .filter(fill -> fill.getType() == AccessType.WRITE)
                              .findFirst()
                          : Optional.empty());
      String ending = Phrases.describeEnding(comparison, lost);
      if (overwrite.isPresent()
          && edges.stream().anyMatch(edge -> edge.getActor() == overwrite.get().getActor())) {
        List<Edge> ordered =
            edges.stream().sorted(Comparator.comparing(edge -> edge.getActor() == victim)).toList();
        boolean fill =
            !ordered.get(0).source().getKey().equals(any.getKey())
                && (comparison.getSoloRun(victim).streamEntries(any).findAny().isEmpty()
                    || suspect.getBehavior(overwrite.get().getActor()).hasSafeMethod());
        return Optional.of(
            new Violation(
                fill ? Violation.Kind.STALE_FILL : Violation.Kind.OVERWRITTEN_UPDATE,
                lost,
                ordered,
                Phrases.describeStaleRead(ordered)
                    + (fill
                        ? " and then stores the old value"
                        : " and then overwrites a newer value")
                    + ", so "
                    + ending));
      }
      // A write may return what the actor then copies, as a statement that returns its row does.
      Optional<Edge> copied =
          overwrite
              .filter(unused -> edges.isEmpty())
              .flatMap(
                  late ->
                      suspect
                          .streamAccesses(late.getActor())
                          .filter(
                              source ->
                                  source.isWrite()
                                      && !source.isAddition()
                                      && !source.getKey().equals(late.getKey()))
                          .flatMap(
                              source ->
                                  suspect
                                      .streamAccesses(victim)
                                      .filter(
                                          write ->
                                              write.isWrite()
                                                  && write.getKey().equals(source.getKey())
                                                  && write.index() > source.index())
                                      .map(write -> new Edge(source, write, late.index())))
                          .findFirst());
      if (copied.isPresent()
          && comparison.areAllUnaware()
          && lost.stream().anyMatch(cell -> !comparison.findEvidence(cell::equals).isEmpty())) {
        return Optional.of(
            new Violation(
                Violation.Kind.DUAL_WRITE,
                lost,
                List.of(copied.get()),
                "Two requests write "
                    + copied.get().source().getKey().key()
                    + " and "
                    + any.getKey().key()
                    + " in opposite orders, so "
                    + ending));
      }
      boolean dropped =
          own.filter(StepAccess::isWrite).isEmpty()
              && comparison.getSoloRun(victim).isWrittenBy(any, victim)
              && attempts.stream().anyMatch(StepAccess::isWrite);
      if (dropped
          && edges.stream()
              .anyMatch(edge -> edge.getActor() == victim && graph.isStale(edge.source()))) {
        List<Edge> ordered =
            edges.stream().sorted(Comparator.comparing(edge -> edge.getActor() != victim)).toList();
        Violation violation =
            new Violation(
                Violation.Kind.DROPPED_UPDATE,
                lost,
                ordered,
                Phrases.describeStaleRead(ordered)
                    + " and reports success although its own change is not applied, so "
                    + ending);
        return Optional.of(violation);
      }
    }
    return Optional.empty();
  }

  /** One statement may set a column and increment another, in either order. */
  private static boolean overlapsStep(
      StepAccess later, StepAccess write, List<StepAccess> attempts) {
    return attempts.stream()
        .anyMatch(part -> part.index() == write.index() && later.overlaps(part));
  }

  /**
   * One actor moves a key's content elsewhere and clears it, and another's write in between arrives
   * nowhere.
   */
  private Optional<Violation> findDiscardedWrite(List<Cell> cells) {
    Observation suspect = comparison.getSuspect();
    for (Edge edge : comparison.getGraph().findAntiDependencies(cells)) {
      int actor = edge.getActor();
      boolean cleared =
          edge.interruptsSpan()
              && suspect
                  .streamWrites(cells.get(0))
                  .anyMatch(write -> write.index() == edge.endIndex() && !write.isAddition())
              && suspect.isWrittenBy(cells.get(0), edge.target().getActor())
              && storesValue(edge.target().getActor(), cells.get(0).getKey())
              && cells.stream()
                  .allMatch(
                      cell ->
                          suspect
                                  .findNumber(cell)
                                  .filter(number -> number.signum() == 0)
                                  .isPresent()
                              || "".equals(suspect.getValue(cell)));
      List<Cell> lost =
          !cleared
              ? List.of()
              : comparison.findEvidence(
                  cell ->
                      cells.contains(cell)
                          || ((!cell.isState()
                                  || comparison.getSoloRun(actor).isWrittenBy(cell, actor)
                                  || comparison
                                      .streamFullRuns()
                                      .anyMatch(run -> run.isWrittenBy(cell, actor)))
                              && !suspect.isWrittenBy(cell, edge.target().getActor())
                              && endsAsWithout(edge.target().getActor(), cell)));
      if (!lost.isEmpty()
          && comparison.getAcceptance(edge.target().getActor()) == Acceptance.ACCEPTED
          && !suspect.getBehavior(edge.target().getActor()).hasSafeMethod()) {
        return Optional.of(
            new Violation(
                Violation.Kind.OVERWRITTEN_UPDATE,
                lost,
                List.of(edge),
                Phrases.describeStaleRead(List.of(edge))
                    + " and then clears it, so that write arrives nowhere: "
                    + Phrases.describeEnding(comparison, lost)));
      }
    }
    return Optional.empty();
  }

  /**
   * An actor replaces a value that it has not seen, and so does not remove what belongs to that
   * value, such as its index entry.
   */
  private Optional<Violation> findOmittedCleanup(List<Cell> cells) {
    for (Edge edge : comparison.getGraph().findAntiDependencies(cells)) {
      int victim = edge.target().getActor();
      boolean replaced =
          edge.interruptsSpan()
              && comparison
                  .getSuspect()
                  .streamWrites(cells.get(0))
                  .anyMatch(
                      write ->
                          write.index() == edge.endIndex()
                              && !write.isAddition()
                              && write.overlaps(edge.target()));
      Predicate<Cell> orphaned =
          cell ->
              comparison.getSuspect().agreesOn(cell, comparison.getSoloRun(victim))
                  && comparison.getSoloRun(edge.getActor()).agreesOn(cell, comparison.getSeed())
                  && comparison
                      .streamFullRuns()
                      .anyMatch(
                          serial ->
                              serial.agreesOn(cell, comparison.getSeed())
                                  && serial.isWrittenBy(cell, victim)
                                  && serial
                                      .streamWrites(cell)
                                      .anyMatch(
                                          removal ->
                                              removal.getActor() == edge.getActor()
                                                  && removal.getType() != AccessType.APPEND));
      List<Cell> evidence =
          replaced && comparison.areAllUnaware()
              ? comparison.findEvidence(orphaned.or(cells::contains))
              : List.of();
      List<Cell> orphans = evidence.stream().filter(cell -> !cells.contains(cell)).toList();
      if (!orphans.isEmpty()) {
        return Optional.of(
            new Violation(
                Violation.Kind.OVERWRITTEN_UPDATE,
                evidence,
                List.of(edge),
                Phrases.describeStaleRead(List.of(edge))
                    + " and then overwrites a newer value, so "
                    + Phrases.describeEnding(comparison, orphans)));
      }
    }
    return Optional.empty();
  }

  /**
   * Whether the key notes that an actor was accepted or refused, and so holds nothing of any one
   * actor.
   */
  private boolean holdsOnlyPath(List<Cell> cells) {
    return comparison
            .getSuspect()
            .streamAccesses(cells.get(0))
            .noneMatch(access -> access.getType().isRead())
        && cells.stream()
            .allMatch(cell -> comparison.getSoloRun(0).agreesOn(cell, comparison.getSoloRun(1)))
        && !Refusal.listEscaped(comparison).isEmpty();
  }

  /** A removal cannot be discarded by a later one. */
  private boolean storesValue(int actor, Resource key) {
    Observation alone = comparison.getSoloRun(actor);
    return alone.listDifferences(comparison.getSeed()).stream()
        .anyMatch(cell -> cell.getKey().equals(key) && alone.getValue(cell) != null);
  }

  /**
   * Whether {@code cell} ends as after a longest serial order without {@code victim}. A shorter one
   * proves nothing, since a job that runs alone may find no work and leave the seed.
   */
  private boolean endsAsWithout(int victim, Cell cell) {
    List<List<Integer>> orders =
        comparison.getTrial().serialOrders().stream()
            .filter(order -> !order.contains(victim))
            .toList();
    return orders.stream()
        .filter(order -> orders.stream().noneMatch(other -> other.size() > order.size()))
        .anyMatch(order -> comparison.getSerialRun(order).agreesOn(cell, comparison.getSuspect()));
  }
}
