package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Classifies a value that an actor stores and returns like another, although theirs differ in a
 * serial order, by what later requests get.
 */
record SharedValues(Comparison comparison) {
  private static final int LATER_REQUEST_COUNT = 6;

  /** The field {@code name} of the answer of {@code actor}, which is another in {@code serial}. */
  private record SharedValue(Observation serial, int actor, String name, String value) {}

  /** Whether no later request gets the value. */
  boolean holdsExclusiveValue(Cell cell) {
    return listSharedValues(cell).stream()
        .anyMatch(
            shared ->
                IntStream.rangeClosed(1, LATER_REQUEST_COUNT)
                    .allMatch(
                        count ->
                            findLaterValue(shared, count, Duration.ZERO)
                                .filter(later -> !later.equals(shared.value))
                                .isPresent()));
  }

  /** Whether the value recurs, and each later request gets another than its predecessor. */
  boolean holdsRotatingValue(Cell cell) {
    return listSharedValues(cell).stream().anyMatch(this::isRotating);
  }

  private boolean isRotating(SharedValue shared) {
    List<String> values = new ArrayList<>();
    for (int count = 1; count <= LATER_REQUEST_COUNT; count++) {
      Optional<String> value = findLaterValue(shared, count, Duration.ofSeconds(1));
      if (value.isEmpty() || (count > 1 && value.get().equals(values.get(count - 2)))) {
        return false;
      }
      values.add(value.get());
    }
    return values.contains(shared.value);
  }

  private List<SharedValue> listSharedValues(Cell cell) {
    Observation suspect = comparison.getSuspect();
    List<SharedValue> values = new ArrayList<>();
    for (int actor : comparison.listActors()) {
      for (Observation serial : comparison.listFullRuns()) {
        int other = (actor + 1) % comparison.listActors().size();
        Behavior actual = suspect.getBehavior(actor);
        for (String name : actual.listAnswerDifferences(serial.getBehavior(actor))) {
          String value = actual.answer().getOrDefault(name, "");
          Set<String> words = Tokens.collectWords(value);
          words.removeAll(
              Tokens.collectWords(serial.getBehavior(actor).answer().getOrDefault(name, "")));
          if (!words.isEmpty()
              && !actual.hasSafeMethod()
              && !new DerivedWrites(comparison).omitsWork(serial, actor)
              && (cell.element() != null
                  || comparison.getSoloRun(other).agreesOn(cell, comparison.getSeed()))
              && value.equals(suspect.getBehavior(other).answer().get(name))
              && suspect.isWrittenBy(cell, actor)
              && !suspect.agreesOn(cell, serial)
              && suspect.collectWords(cell).containsAll(words)) {
            values.add(new SharedValue(serial, actor, name, value));
          }
        }
      }
    }
    return values;
  }

  /**
   * Returns what the last of {@code count} further clients gets, whose clocks are {@code spacing}
   * apart; empty if their run fails.
   */
  private Optional<String> findLaterValue(SharedValue shared, int count, Duration spacing) {
    Event root = shared.serial.getBehavior(shared.actor).findRoot().orElseThrow();
    Set<String> ownWords = comparison.getInputs().collectOwnWords(shared.actor);
    Experiment experiment = shared.serial.toExperiment();
    for (int offset : IntStream.rangeClosed(1, count).toArray()) {
      experiment =
          experiment.withProbe(
              new Probe(
                  root.position().traceId(),
                  Inputs.listIds(root).stream()
                      .distinct()
                      .filter(id -> Tokens.streamWords(id).anyMatch(ownWords::contains))
                      .collect(Collectors.toMap(id -> id, id -> Inputs.alterId(id, offset))),
                  spacing.multipliedBy(offset)));
    }
    return comparison
        .getObserver()
        .observeRaw(experiment)
        .map(later -> later.getBehavior(0).answer().getOrDefault(shared.name, ""));
  }
}
