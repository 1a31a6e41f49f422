package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.run.Perturbation;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tests whether a cell is a result of a request: its client gets its id, or it carries an amount.
 */
record Results(Comparison comparison) {
  private static final int MAX_SOURCE_COUNT = 3;

  /**
   * Whether the answer holds the record's generated id or the sum, and the answer in {@code serial}
   * does not.
   */
  boolean isReturned(Cell cell, int actor, Observation serial, boolean refusalAnswered) {

    Observer observer = comparison.getObserver();
    Observation suspect = comparison.getSuspect();
    Map<String, String> answer =
        observer.observeRaw(suspect.getSubject()).getBehavior(actor).answer();
    Observation rawSerial = observer.observeRaw(serial.getSubject());
    Set<String> ids = collectGeneratedIds(suspect, cell);
    ids.retainAll(
        Tokens.collectWords(
            suspect
                .streamWrites(cell)
                .filter(write -> write.getActor() == actor)
                .map(
                    write ->
                        write.getKey().key()
                            + " "
                            + write.getEvent().operation().request().toUtf8())));
    Set<String> serialIds = collectGeneratedIds(serial, cell);
    Predicate<String> namesRecord =
        name -> {
          String serialValue = rawSerial.getBehavior(actor).answer().getOrDefault(name, "");
          return Tokens.streamWords(answer.getOrDefault(name, "")).anyMatch(ids::contains)
              && (serialValue.equals(serial.getBehavior(actor).answer().getOrDefault(name, ""))
                  || Tokens.streamWords(serialValue).anyMatch(serialIds::contains));
        };
    return answer.keySet().stream().anyMatch(namesRecord)
        || (cell.element() == null
            && refusalAnswered
            && suspect
                .getBehavior(actor)
                .listAnswerDifferences(comparison.getSoloBehavior(actor))
                .stream()
                .anyMatch(name -> Objects.equals(answer.get(name), suspect.getValue(cell))));
  }

  /** Whether the answer of {@code actor} holds the record's generated id in {@code run}. */
  boolean returnsId(Observation run, Cell cell, int actor) {
    return !Collections.disjoint(
        collectGeneratedIds(run, cell),
        Tokens.collectWords(
            comparison
                .getObserver()
                .observeRaw(run.getSubject())
                .getBehavior(actor)
                .answer()
                .values()
                .stream()));
  }

  private Set<String> collectGeneratedIds(Observation run, Cell cell) {
    Set<String> ids =
        Tokens.collectWords(
            run.streamEntries(cell)
                .flatMap(
                    entry ->
                        Stream.concat(
                            Stream.of(entry.key().key()),
                            Leaf.listAll(entry.value()).stream().map(Leaf::field))));
    // An element has no name, so its id is any generated value in it that does not follow the
    // clock.
    Function<Observation, Set<String>> elementWords =
        source ->
            Tokens.collectWords(
                source
                    .streamEntries(cell)
                    .flatMap(entry -> Leaf.listAll(entry.value()).stream())
                    .filter(Leaf::element)
                    .map(Leaf::value));
    if (cell.element() != null
        && cell.element().contains(Tokens.NOISE)
        && !elementWords.apply(run).isEmpty()) {
      comparison
          .getObserver()
          .observeRaw(run.toExperiment().withPerturbation(Perturbation.CLOCKS))
          .ifPresent(
              later ->
                  elementWords.apply(run).stream()
                      .filter(elementWords.apply(later)::contains)
                      .forEach(ids::add));
    }
    run.streamCells()
        .filter(other -> other.getKey().equals(cell.getKey()))
        .forEach(other -> ids.removeAll(run.collectWords(other)));
    ids.removeAll(Tokens.collectWords(cell.getKey().key()));
    return ids;
  }

  /** Whether the cell changes with a number in the request or in the stores that is no id. */
  boolean carriesAmount(Cell cell, int actor) {

    Observation seed = comparison.getSeed();
    Observation alone = comparison.getSoloRun(actor);
    Set<String> keyWords =
        Tokens.collectWords(
            alone
                .streamAccesses()
                .map(access -> access.getKey().key() + " " + access.getResource().field()));
    Set<String> words =
        cell.element() != null
            ? alone.collectWords(cell)
            : Tokens.collectWords(
                alone
                    .findNumber(cell)
                    .flatMap(after -> seed.findNumber(cell).map(after::subtract))
                    .map(BigDecimal::toPlainString)
                    .stream());
    Function<String, Optional<String>> alteration =
        text ->
            Tokens.parseNumber(text)
                .filter(
                    number ->
                        !keyWords.contains(text)
                            && words.contains(number.abs().toBigInteger().toString()))
                .map(number -> number.add(BigDecimal.ONE).toPlainString());
    Stream<Experiment> byRequest =
        alone.getBehavior(actor).findRoot().stream()
            .flatMap(
                root ->
                    Messages.listArguments(root).stream()
                        .flatMap(
                            leaf ->
                                alteration
                                    .apply(leaf.value())
                                    .map(
                                        text ->
                                            Experiment.of(Subject.SEED)
                                                .withProbe(
                                                    new Probe(
                                                        root.position().traceId(),
                                                        Map.of(leaf.value(), text))))
                                    .stream()));
    Stream<Experiment> byStore =
        seed.streamCells()
            .filter(source -> alone.agreesOn(source, seed))
            .flatMap(
                source ->
                    alteration
                        .apply(Objects.toString(seed.getValue(source), ""))
                        .flatMap(text -> CellEditor.writeCell(seed, source, text))
                        .stream())
            .map(edit -> alone.toExperiment().withSeedEdits(List.of(edit)));
    return Stream.concat(byRequest, byStore)
        .limit(MAX_SOURCE_COUNT)
        .flatMap(experiment -> comparison.getObserver().observeMasked(experiment).stream())
        .anyMatch(altered -> altered.isWritten(cell) && !altered.agreesOn(cell, alone));
  }
}
