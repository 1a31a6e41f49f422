package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.consequence.Decisions;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.StoreState;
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

  /**
   * Finds a reader that sorts by the value, and then by fields that tell its records apart. It
   * expects equal values, as of a logical clock or a list position.
   */
  Optional<Site> findTieBreaker(Cell cell) {
    Resource key = comparison.findConcreteKey(cell);
    return listSharedValues(cell).stream()
        .flatMap(
            shared ->
                comparison.getLaboratory().findReaders(key).stream()
                    .flatMap(reader -> reader.trace().events().stream())
                    .filter(query -> breaksTie(query, key, shared.value)))
        .map(Event::site)
        .findFirst()
        .filter(site -> new Decisions(comparison).findChangedDecision(List.of(cell)).isEmpty());
  }

  private boolean breaksTie(Event query, Resource key, String value) {
    if (query.accesses().stream()
        .noneMatch(access -> comparison.haveSamePattern(access.resource().withoutField(), key))) {
      return false;
    }
    List<String> fields = comparison.getLaboratory().listSortFields(query);
    List<List<String>> sortKeys =
        comparison.getSuspect().getFinalState().entries().stream()
            .filter(entry -> comparison.haveSamePattern(entry.key(), key))
            .map(entry -> fields.stream().map(field -> getSortValue(entry, field)).toList())
            .toList();
    return IntStream.range(0, fields.size() - 1)
        .mapToObj(
            index ->
                sortKeys.stream()
                    .filter(sortKey -> sortKey.get(index).equals(value))
                    .map(sortKey -> sortKey.subList(index + 1, fields.size()))
                    .toList())
        .anyMatch(tied -> tied.size() > 1 && Set.copyOf(tied).size() == tied.size());
  }

  private static String getSortValue(StoreState.Entry entry, String field) {
    return Leaf.listAll(entry.value()).stream()
        .filter(leaf -> leaf.field().equals(field))
        .map(Leaf::value)
        .collect(Collectors.joining(" "));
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
