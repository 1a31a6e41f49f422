package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Decisions;
import io.raceproof.oracle.consequence.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.StoreState;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether a write that only a double win allows reaches a response or a reader. */
record SurplusWrites(DoubleWins win) {
  /** A batch job repeats one write for many entities. */
  private static final int MAX_CELLS_PER_KIND = 3;

  Optional<Violation> findViolation() {
    Comparison comparison = win.comparison();
    List<Cell> candidates =
        comparison.findEvidence(
            cell ->
                comparison.getInputs().belongsToEntity(cell)
                    && comparison.getSuspect().isWritten(cell));
    Map<Cell, String> consequences = new LinkedHashMap<>();
    for (Observation serial : comparison.listFullRuns()) {
      Map<String, Integer> kindCounts = new HashMap<>();
      Optional<Map.Entry<Cell, String>> found =
          comparison.listDifferences(serial).stream()
              .filter(
                  cell ->
                      candidates.contains(cell)
                          && kindCounts.merge(comparison.describeKind(cell), 1, Integer::sum)
                              <= MAX_CELLS_PER_KIND)
              // A returned id needs no probe.
              .sorted(
                  Comparator.comparing(
                      cell ->
                          cell.element() == null
                              || !new Results(comparison)
                                  .returnsId(comparison.getSuspect(), cell, 0)))
              .flatMap(
                  cell -> findConsequence(cell, serial).map(text -> Map.entry(cell, text)).stream())
              .findFirst();
      if (found.isEmpty()) {
        return Optional.empty();
      }
      consequences.put(found.get().getKey(), found.get().getValue());
    }
    return Optional.of(comparison.findEvidence(consequences::containsKey))
        .filter(cells -> !cells.isEmpty())
        .map(
            cells ->
                win.createViolation(
                    cells,
                    Phrases.describeEnding(comparison, cells),
                    consequences.values().iterator().next()));
  }

  /** Describes why it matters that {@code cell} differs from its value in {@code serial}. */
  private Optional<String> findConsequence(Cell cell, Observation serial) {
    Comparison comparison = win.comparison();
    Optional<Refusal> refusal =
        win.refusals().stream().filter(each -> each.serial().equals(serial)).findFirst();
    // In an order that refuses nobody, the last actor takes the other's work into account.
    int actor = serial.getRun().actorOrder().get(serial.getRun().actorOrder().size() - 1);
    if (!refusal
        .map(each -> each.prevents(cell))
        .orElseGet(
            () ->
                comparison.getSuspect().isWrittenBy(cell, actor)
                    && comparison.getSuspect().agreesOn(cell, comparison.getSoloRun(actor)))) {
      return Optional.empty();
    }
    if (mayBeRevision(cell)) {
      return new Decisions(comparison).findDecisionByNumber(List.of(cell), true);
    }
    boolean answered = win.isAnswered();
    if (new Results(comparison).isReturned(cell, actor, serial, answered)
        && (answered
            || (!win.checksExpiringKey()
                && comparison.streamEntries(cell).noneMatch(StoreState.Entry::expiring)))) {
      return Optional.of("The surplus write is reported to a client.");
    }
    boolean told = answered || refusal.filter(Refusal::isDetached).isPresent();
    if (told
        && haveSeparateIntents()
        && !Collections.disjoint(
            comparison.getInputs().collectIds(cell.resource()),
            comparison.getInputs().collectOwnWords(actor))) {
      return Optional.of("Each request keeps what only one of them may get.");
    }
    if (new Probes(comparison).hasProbe(cell)
        && (refusal.isEmpty() || isResult(cell, refusal.get(), told))) {
      Optional<Site> observer = new Probes(comparison).findObserver(cell, serial);
      if (observer.isPresent()) {
        return Optional.of(Phrases.describeSite(observer.get()) + " returns the wrong value.");
      }
    }
    // A count of repeated messages is true, even if the sender's retry limit depends on it.
    return refusal
        .filter(
            each ->
                !comparison.isReadOnly(actor)
                    && comparison
                        .streamActors()
                        .noneMatch(
                            other ->
                                comparison
                                    .getSoloRun(other)
                                    .agreesOn(cell, comparison.getSuspect())))
        .flatMap(
            each ->
                new Decisions(comparison)
                    .findDecisionByNumber(List.of(cell), !each.omitsMessage(cell)));
  }

  /**
   * Whether {@code cell} is a result of the work. A log or a count of attempts only records that
   * the work ran twice, which is true.
   */
  private boolean isResult(Cell cell, Refusal refusal, boolean told) {
    Comparison comparison = win.comparison();
    Observation suspect = comparison.getSuspect();
    int actor = refusal.actor();
    long agreeingSoloCount =
        comparison
            .streamActors()
            .filter(each -> comparison.getSoloRun(each).agreesOn(cell, suspect))
            .count();
    if (comparison.isReadOnly(actor)
        || agreeingSoloCount
            > (cell.element() == null && win.listCheckedCells().contains(cell) ? 0 : 1)) {
      return false;
    }
    boolean ownRecord = cell.element() != null || agreeingSoloCount == 1;
    boolean exclusive =
        haveSeparateIntents() || (told && win.refusals().size() < comparison.listFullRuns().size());
    return ((told
                || (ownRecord && cell.element() == null && refusal.serial().getValue(cell) != null))
            && (ownRecord
                ? exclusive
                : !refusal.omitsMessage(cell)
                    && !comparison.getObserver().dependsOnClock(suspect.getSubject(), cell)))
        || new Results(comparison).carriesAmount(cell, actor);
  }

  /**
   * Whether one intent that arrives twice adds one, twice, to another field of the record that it
   * checks. A revision truly counts both writes, so showing it is no harm.
   */
  private boolean mayBeRevision(Cell cell) {
    Comparison comparison = win.comparison();
    return comparison.getSoloRun(0).listDifferences(comparison.getSoloRun(1)).isEmpty()
        && cell.element() == null
        && !cell.resource().field().isEmpty()
        && win.listCheckedCells().stream().noneMatch(cell::hasSameLocation)
        && win.listCheckedCells().stream()
            .allMatch(checked -> checked.getKey().equals(cell.getKey()))
        && comparison
            .getSoloRun(0)
            .findNumber(cell)
            .flatMap(after -> comparison.getSeed().findNumber(cell).map(after::subtract))
            .filter(step -> step.compareTo(BigDecimal.ONE) == 0)
            .isPresent();
  }

  /** Requests that differ only in what leaves no trace are one intent that arrives twice. */
  boolean haveSeparateIntents() {
    Comparison comparison = win.comparison();
    return win.areCompeting()
        && !comparison.getSoloRun(0).listDifferences(comparison.getSoloRun(1)).isEmpty()
        && !comparison.getSuspect().repeatsIdempotencyKey();
  }
}
