package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Probes;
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
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.StoreState;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides whether a write that only a double win allows reaches a response or a reader. */
record SurplusWrites(DoubleWins win) {
  private static final int MAX_SOURCE_COUNT = 3;

  Optional<Violation> findViolation() {
    Comparison comparison = win.comparison();
    List<Cell> candidates =
        comparison.findEvidence(
            cell ->
                comparison.getInputs().belongsToEntity(cell)
                    && comparison.getSuspect().isWritten(cell));
    Map<Cell, String> consequences = new LinkedHashMap<>();
    for (Observation serial : comparison.listFullRuns()) {
      Optional<Map.Entry<Cell, String>> found =
          comparison.listDifferences(serial).stream()
              .filter(candidates::contains)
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
    boolean answered = win.isAnswered();
    if (isReturned(cell, actor, serial)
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
    return Optional.empty();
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
        || carriesAmount(cell, actor);
  }

  /**
   * Whether the answer holds the record's generated id or the sum, and the answer in {@code serial}
   * does not.
   */
  private boolean isReturned(Cell cell, int actor, Observation serial) {
    Comparison comparison = win.comparison();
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
            && win.isAnswered()
            && suspect
                .getBehavior(actor)
                .listAnswerDifferences(comparison.getSoloBehavior(actor))
                .stream()
                .anyMatch(name -> Objects.equals(answer.get(name), suspect.getValue(cell))));
  }

  /** Requests that differ only in what leaves no trace are one intent that arrives twice. */
  private boolean haveSeparateIntents() {
    Comparison comparison = win.comparison();
    return win.areCompeting()
        && !comparison.getSoloRun(0).listDifferences(comparison.getSoloRun(1)).isEmpty()
        && !comparison.getSuspect().repeatsIdempotencyKey();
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
      win.comparison()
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
  private boolean carriesAmount(Cell cell, int actor) {
    Comparison comparison = win.comparison();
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
