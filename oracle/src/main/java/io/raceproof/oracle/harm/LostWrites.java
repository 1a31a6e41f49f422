package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Acceptance;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.DependencyGraph;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds an acknowledged write that is gone, and copies that end in disagreement. */
public record LostWrites(Comparison comparison) {
  public Optional<Violation> findViolation() {
    Collection<List<Cell>> keys =
        comparison.listDifferences().stream()
            .filter(Cell::isState)
            .collect(Collectors.groupingBy(Cell::getKey, LinkedHashMap::new, Collectors.toList()))
            .values();
    return Stream.<Function<List<Cell>, Optional<Violation>>>of(
            this::findLostUpdate,
            this::findDiscardedWrite,
            this::findOmittedCleanup,
            this::findInterleavedWrites,
            this::findDivergedCopy)
        .flatMap(search -> keys.stream().flatMap(cells -> search.apply(cells).stream()))
        .findFirst()
        .or(this::findForeignReadBack);
  }

  /**
   * A key that two actors write ends as if one accepted actor had never run, and as after no
   * reference.
   */
  private Optional<Violation> findLostUpdate(List<Cell> cells) {
    Cell cell = cells.get(0);
    return findIgnoredActor(cells)
        .map(
            violation ->
                mayBeMeasurement(cell)
                    ? violation.withDoubt(
                        "it belongs to no entity and may be a measurement",
                        Remedies.declareCell(comparison, cell))
                    : violation);
  }

  private boolean mayBeMeasurement(Cell cell) {
    Observation suspect = comparison.getSuspect();
    return !comparison.getInputs().belongsToEntity(cell)
        && suspect.findNumber(cell).isPresent()
        && (comparison.getObserver().dependsOnClock(suspect.getSubject(), cell)
            || (suspect.streamAccesses(cell).noneMatch(access -> access.getType().isRead())
                && comparison.getLaboratory().findReaders(cell.getKey()).isEmpty()));
  }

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
        || any.getKey().key().contains(Tokens.NOISE)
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
                                  && later.overlaps(write))
                      .findFirst());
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
      boolean dropped =
          own.filter(StepAccess::isWrite).isEmpty()
              && comparison.getSoloRun(victim).isWrittenBy(any, victim)
              && attempts.stream().anyMatch(StepAccess::isWrite);
      if (dropped
          && edges.stream().anyMatch(edge -> edge.getActor() == victim && graph.isStale(edge))) {
        List<Edge> ordered =
            edges.stream().sorted(Comparator.comparing(edge -> edge.getActor() != victim)).toList();
        return Optional.of(
            new Violation(
                Violation.Kind.DROPPED_UPDATE,
                lost,
                ordered,
                Phrases.describeStaleRead(ordered)
                    + " and reports success although its own change is not applied, so "
                    + ending));
      }
    }
    return Optional.empty();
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
                                  && serial.isWrittenBy(cell, edge.getActor()));
      List<Cell> evidence =
          replaced && areAllAccepted()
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

  /** Two actors each replace a key in several commands, and it ends as a mixture. */
  private Optional<Violation> findInterleavedWrites(List<Cell> cells) {
    List<Cell> mixed = comparison.findEvidence(cells::contains);
    boolean replaced =
        comparison
                .streamActors()
                .filter(
                    actor ->
                        comparison
                            .streamFullRuns()
                            .flatMap(run -> run.streamAccesses(actor))
                            .anyMatch(
                                access ->
                                    access.getType() == AccessType.DELETE
                                        && comparison.haveSamePattern(
                                            access.getKey(),
                                            comparison.findConcreteKey(cells.get(0)))))
                .count()
            > 1;
    boolean lastWriterWins =
        comparison.getTrial().listFullOrders().stream()
            .allMatch(
                order ->
                    mixed.stream()
                        .allMatch(
                            cell ->
                                comparison
                                    .getSerialRun(order)
                                    .agreesOn(
                                        cell, comparison.getSoloRun(order.get(order.size() - 1)))));
    if (mixed.isEmpty()
        || !replaced
        || !lastWriterWins
        || mixed.stream().allMatch(cell -> comparison.getSuspect().getValue(cell) == null)
        || !areAllAccepted()) {
      return Optional.empty();
    }
    return Optional.of(
        new Violation(
            Violation.Kind.INTERLEAVED_WRITES,
            mixed,
            comparison.getGraph().findWriteDependencies(mixed),
            "Two requests replace "
                + cells.get(0).getKey().key()
                + " in several commands and their writes mix, so "
                + Phrases.describeEnding(comparison, mixed)));
  }

  /**
   * Copies are written from one input under keys that vary with the same id. Here each keeps
   * another actor's value.
   */
  private Optional<Violation> findDivergedCopy(List<Cell> cells) {
    for (Cell cell : cells) {
      for (Cell copy : comparison.listDifferences()) {
        if (copy.isState()
            && !copy.getKey().equals(cell.getKey())
            && areAllAccepted()
            && !comparison.findEvidence(List.of(cell, copy)::contains).isEmpty()
            && areCopies(cell, copy)) {
          List<Cell> pair = List.of(cell, copy);
          return Optional.of(
              new Violation(
                  Violation.Kind.DUAL_WRITE,
                  pair,
                  comparison.getGraph().findWriteDependencies(pair),
                  "Two requests write "
                      + Phrases.describeCell(cell)
                      + " and its copy "
                      + Phrases.describeCell(copy)
                      + " in opposite orders, so they end as "
                      + comparison.getSuspect().getValue(cell)
                      + " and "
                      + comparison.getSuspect().getValue(copy)));
        }
      }
    }
    return Optional.empty();
  }

  private boolean areCopies(Cell cell, Cell copy) {
    List<Observation> solos = comparison.streamActors().map(comparison::getSoloRun).toList();
    return solos.stream()
            .allMatch(
                solo ->
                    solo.streamWrites(cell).anyMatch(write -> !write.isAddition())
                        && solo.streamWrites(copy).anyMatch(write -> !write.isAddition())
                        && ((solo.getValue(cell) == null && solo.getValue(copy) == null)
                            || solo.collectWords(cell).stream()
                                .anyMatch(
                                    word ->
                                        solo.collectWords(copy).contains(word)
                                            && !solos.stream()
                                                .allMatch(
                                                    other ->
                                                        other.collectWords(cell).contains(word)))))
        && varyTogether(cell, copy);
  }

  /**
   * Alters each value of one request in turn: the keys must both move or both stay, and move at
   * least once.
   */
  private boolean varyTogether(Cell cell, Cell copy) {
    Set<String> ids = comparison.getInputs().collectIds(cell.resource());
    Set<String> copyIds = comparison.getInputs().collectIds(copy.resource());
    if (!ids.isEmpty() && ids.equals(copyIds)) {
      return ids.stream()
          .allMatch(id -> comparison.getInputs().collectArgumentNames(id).size() < 2);
    }
    Optional<Event> root = comparison.getSoloBehavior(0).findRoot();
    List<List<Boolean>> movements =
        root.stream()
            .flatMap(
                entry ->
                    Inputs.listIds(entry).stream()
                        .limit(4)
                        .map(
                            id ->
                                new Probe(
                                    entry.position().traceId(), Map.of(id, Inputs.alterId(id, 1)))))
            .flatMap(
                probe ->
                    comparison
                        .getObserver()
                        .observeRaw(Experiment.of(Subject.SEED).withProbe(probe))
                        .stream())
            .filter(
                run ->
                    run.getBehavior(0).actions().size()
                        == comparison.getSoloBehavior(0).actions().size())
            .map(
                run ->
                    Stream.of(cell, copy)
                        .map(
                            each ->
                                run.streamWrites(each)
                                    .noneMatch(
                                        write -> write.getResource().overlaps(each.resource())))
                        .toList())
            .toList();
    return movements.contains(List.of(true, true))
        && movements.stream().allMatch(moved -> moved.get(0).equals(moved.get(1)));
  }

  /**
   * An actor reads back a key that it has just written, gets another actor's value, and stores
   * that.
   */
  private Optional<Violation> findForeignReadBack() {
    Observation suspect = comparison.getSuspect();
    for (StepAccess read :
        suspect
            .streamAccesses()
            .filter(access -> access.getType().isRead() && access.getActor() >= 0)
            .toList()) {
      List<StepAccess> writes =
          suspect
              .streamAccesses()
              .filter(
                  write -> write.isWrite() && write.index() < read.index() && write.overlaps(read))
              .toList();
      Optional<StepAccess> own =
          writes.stream()
              .filter(write -> write.getActor() == read.getActor() && !write.isAddition())
              .reduce((earlier, later) -> later);
      Optional<StepAccess> foreign =
          own.flatMap(
              write ->
                  writes.stream()
                      .filter(later -> later.index() > write.index() && !later.isAddition())
                      .findFirst());
      if (foreign.isEmpty() || !areAllAccepted()) {
        continue;
      }
      List<Cell> cells =
          comparison.findEvidence(
              cell ->
                  comparison.getInputs().belongsToEntity(cell)
                      && !cell.getKey().equals(read.getKey())
                      && suspect
                          .streamWrites(cell)
                          .anyMatch(
                              write ->
                                  write.getActor() == read.getActor()
                                      && write.index() >= read.index()
                                      && !write.isAddition()));
      if (!cells.isEmpty()) {
        return Optional.of(
            new Violation(
                Violation.Kind.INTERLEAVED_WRITES,
                cells,
                List.of(new Edge(own.orElseThrow(), foreign.get(), read.index())),
                Phrases.describeSite(read.getSite())
                    + " reads back "
                    + read.getKey().key()
                    + " after another request has replaced it, so "
                    + Phrases.describeEnding(comparison, cells)));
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

  private boolean endsAsWithout(int victim, Cell cell) {
    return comparison
        .streamSerialRuns()
        .anyMatch(run -> !run.hasActor(victim) && run.agreesOn(cell, comparison.getSuspect()));
  }

  private boolean areAllAccepted() {
    return comparison
        .streamActors()
        .allMatch(
            actor ->
                comparison.getAcceptance(actor) == Acceptance.ACCEPTED
                    && !comparison.reactsToContention(actor));
  }
}
