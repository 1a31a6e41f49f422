package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.Inputs;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the harms that need no stale read: the actors' writes alone interleave. */
public record WriteCycles(Comparison comparison) {
  public Optional<Violation> findViolation() {
    return comparison
        .searchKeys(this::findInterleavedWrites)
        .or(() -> comparison.searchKeys(this::findDivergedCopy))
        .or(this::findForeignReadBack);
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
        || !comparison.areAllUnaware()) {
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
    if (!comparison.areAllUnaware()) {
      return Optional.empty();
    }
    List<Cell> differences = comparison.listDifferences();
    for (Cell cell : cells) {
      for (Cell copy : differences) {
        if (copy.isState()
            && !copy.getKey().equals(cell.getKey())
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
    if (!ids.isEmpty()
        && ids.equals(copyIds)
        && comparison
            .getInputs()
            .collectArguments(cell.resource())
            .equals(comparison.getInputs().collectArguments(copy.resource()))) {
      return ids.stream()
          .allMatch(id -> comparison.getInputs().collectArgumentNames(id).size() < 2);
    }
    // Only a key shows that a word of the request is an id.
    List<String> wordIds =
        comparison.getInputs().collectArgumentWords(0).stream()
            .filter(word -> ids.contains(word) || copyIds.contains(word))
            .filter(word -> Inputs.collectVariableWords(word).isEmpty())
            .sorted()
            .toList();
    Optional<Event> root = comparison.getSoloBehavior(0).findRoot();
    List<List<Boolean>> movements =
        root.stream()
            .flatMap(
                entry ->
                    Stream.concat(Inputs.listIds(entry).stream().limit(4), wordIds.stream())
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
                run -> collectWriteSites(run).equals(collectWriteSites(comparison.getSoloRun(0))))
            .map(
                run ->
                    Stream.of(cell, copy)
                        .map(
                            each ->
                                run.streamAccesses(each)
                                    .noneMatch(
                                        write ->
                                            write.getType() != AccessType.READ
                                                && write.getResource().overlaps(each.resource())))
                        .toList())
            .toList();
    return movements.contains(List.of(true, true))
        && movements.stream().allMatch(moved -> moved.get(0).equals(moved.get(1)));
  }

  /** An update of another entity's row finds none in the sandbox, and counts all the same. */
  private static Set<List<CodeFrame>> collectWriteSites(Observation run) {
    return run.streamAccesses(0)
        .filter(access -> access.getType() != AccessType.READ)
        .map(StepAccess::getFrames)
        .collect(Collectors.toSet());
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
      // Two atomic updates each build on what they find, so the second reads nothing back.
      boolean updatesTwice =
          read.getType() == AccessType.UPDATE
              && own.filter(write -> write.getType() == AccessType.UPDATE).isPresent();
      if (foreign.isEmpty() || updatesTwice || !comparison.areAllUnaware()) {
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
}
