package io.raceproof.oracle.consequence;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.RunStep;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the actors' own requests, and the fleet's readers of a cell, on the final states of a
 * comparison's runs.
 */
public record Probes(Comparison comparison) {
  private static final int MAX_READER_COUNT = 12;
  private static final BigDecimal LARGE_STEP = BigDecimal.valueOf(1_000_000);

  /**
   * A probe for one key.
   *
   * @param own whether it repeats an actor's request
   * @param period as in {@link Reader#period()}
   */
  record BoundProbe(Probe probe, Event root, boolean own, @Nullable Duration period) {
    boolean isJob() {
      return root.operation().protocol() == Protocol.JOB;
    }
  }

  /**
   * Streams all probes that access the key of {@code cell}, the actors' own first. A reader runs
   * only when the stream reaches it.
   */
  Stream<BoundProbe> streamProbes(Cell cell) {
    return streamProbes(cell, reader -> true);
  }

  Stream<BoundProbe> streamProbes(Cell cell, Predicate<Reader> readerFilter) {
    return Stream.concat(
        listOwnProbes(cell).stream(),
        listReaders(cell).stream()
            .filter(readerFilter)
            .flatMap(reader -> bindReader(reader, cell).stream()));
  }

  /**
   * Lists the first probes of {@code cell}, which are all of them unless {@link #hasUnboundReader}.
   */
  List<BoundProbe> listProbes(Cell cell) {
    return Stream.concat(
            listOwnProbes(cell).stream(),
            listReaders(cell).stream()
                .limit(MAX_READER_COUNT)
                .flatMap(reader -> bindReader(reader, cell).stream()))
        .toList();
  }

  /** Lists one request for each endpoint among the actors that reads the key of {@code cell}. */
  List<BoundProbe> listOwnProbes(Cell cell) {
    Map<Site, BoundProbe> probes = new LinkedHashMap<>();
    for (RunStep step : comparison.getSuspect().getRun().steps()) {
      long traceId = step.event().position().traceId();
      if (step.execution() == RunStep.Execution.INJECTED
          && comparison
              .getSuspect()
              .streamAccesses()
              .anyMatch(
                  access ->
                      access.getEvent().position().traceId() == traceId
                          && access.getType().isRead()
                          && concernsCell(access, cell))) {
        probes.putIfAbsent(
            step.event().site(),
            new BoundProbe(new Probe(traceId, Map.of()), step.event(), true, null));
      }
    }
    return List.copyOf(probes.values());
  }

  /**
   * Whether a known reader of {@code cell}, other than the actors' own endpoints, could not be run
   * on its key.
   */
  boolean hasUnboundReader(Cell cell) {
    List<Reader> readers = listReaders(cell);
    return readers.size() > MAX_READER_COUNT
        || readers.stream().anyMatch(reader -> bindReader(reader, cell).isEmpty());
  }

  public boolean hasProbe(Cell cell) {
    return !listOwnProbes(cell).isEmpty() || !listReaders(cell).isEmpty();
  }

  /** Whether other code reads the key of {@code cell}, as opposed to only adding to it. */
  public boolean hasContentReader(Cell cell) {
    return listReaders(cell).stream()
        .flatMap(reader -> reader.trace().events().stream())
        .flatMap(event -> event.accesses().stream())
        .anyMatch(access -> access.type() == AccessType.READ || access.type() == AccessType.UPDATE);
  }

  /** Whether a job or a consumer is known to read keys like {@code key}. */
  public boolean hasBackgroundReader(Resource key) {
    return streamBackgroundReaders(key).findAny().isPresent();
  }

  public Stream<Site> streamBackgroundReaders(Resource key) {
    return comparison.getLaboratory().findReaders(key).stream()
        .flatMap(reader -> reader.trace().findRootEntry().stream())
        .filter(root -> Messages.decodeRequest(root).isEmpty())
        .map(Event::site);
  }

  /**
   * Finds a reader whose answer shows the suspect run's value of {@code cell}, as opposed to that
   * in {@code reference}.
   */
  public Optional<Site> findObserver(Cell cell, Observation reference) {
    Experiment suspect = comparison.getSuspect().toExperiment();
    // Reverting only this cell keeps other differences out of the answer.
    Experiment baseline =
        CellEditor.revertCells(comparison.getSuspect(), reference, List.of(cell))
            .filter(edits -> cell.element() == null)
            .map(suspect::withFinalEdits)
            .orElse(reference.toExperiment());
    return streamProbes(cell)
        .filter(probe -> haveOtherResults(probe, suspect, baseline, Probes::haveOtherAnswers))
        .findFirst()
        .or(
            () ->
                Optional.of(cell)
                    .filter(number -> isNumber(number) && hasUnboundReader(number))
                    .flatMap(
                        number ->
                            new ExampleProbes(comparison)
                                .findDependentReader(number, Probes::haveOtherAnswers)))
        .map(probe -> probe.root.site());
  }

  /** Finds another reader whose answer after the suspect run is that after no serial order. */
  public Optional<Site> findDivergingReader(Cell cell) {
    return streamProbes(cell)
        .filter(
            probe ->
                !probe.own
                    && comparison
                        .streamFullRuns()
                        .allMatch(
                            serial ->
                                haveOtherResults(
                                    probe,
                                    comparison.getSuspect().toExperiment(),
                                    serial.toExperiment(),
                                    Probes::haveOtherAnswers)))
        .findFirst()
        .map(probe -> probe.root.site());
  }

  /**
   * Whether a read-only request loses a part of its answer that it has after every serial run, as
   * when a lookup of one row finds two.
   */
  public boolean breaksReader(Cell cell) {
    return streamProbes(
            cell,
            reader -> reader.trace().findRootEntry().filter(Messages::hasSafeMethod).isPresent())
        .filter(probe -> Messages.hasSafeMethod(probe.root))
        .anyMatch(
            probe ->
                comparison
                    .streamSerialRuns()
                    .allMatch(
                        serial ->
                            haveOtherResults(
                                probe,
                                comparison.getSuspect().toExperiment(),
                                serial.toExperiment(),
                                (actual, expected) ->
                                    !actual
                                        .getBehavior(0)
                                        .answer()
                                        .keySet()
                                        .containsAll(expected.getBehavior(0).answer().keySet()))));
  }

  /**
   * Finds a reader that takes the value which {@code actor} alone stores in {@code cell} as an
   * argument, and answers after the suspect run as if that value had never been issued.
   */
  public Optional<Site> findRejectingReader(Cell cell, int actor) {
    Observation alone =
        comparison.getObserver().observeRaw(comparison.getSoloRun(actor).getSubject());
    String value = alone.getValue(cell);
    return value == null
        ? Optional.empty()
        : listReaders(cell).stream()
            .limit(MAX_READER_COUNT)
            .flatMap(reader -> reader.trace().findRootEntry().stream())
            .flatMap(
                root ->
                    Inputs.listIds(root).stream()
                        .filter(id -> id.length() == value.length())
                        .map(id -> new Probe(root.position().traceId(), Map.of(id, value)))
                        .map(probe -> new BoundProbe(probe, root, /* own= */ false, null)))
            .filter(probe -> isRejectedAsUnknown(probe, alone))
            .map(probe -> probe.root.site())
            .findFirst();
  }

  private boolean isRejectedAsUnknown(BoundProbe probe, Observation issuing) {
    List<Behavior> behaviors =
        Stream.of(
                comparison.getSuspect().toExperiment(),
                issuing.toExperiment(),
                Experiment.of(Subject.SEED))
            .flatMap(base -> runProbe(probe, base).stream())
            .map(run -> run.getBehavior(0))
            .toList();
    if (behaviors.size() < 3) {
      return false;
    }
    Behavior actual = behaviors.get(0);
    return actual.listOperationKeys().equals(behaviors.get(2).listOperationKeys())
        && !actual
            .listAnswerDifferences(behaviors.get(2))
            .containsAll(actual.listAnswerDifferences(behaviors.get(1)));
  }

  boolean isNumber(Cell cell) {
    return cell.isState()
        && cell.element() == null
        && Tokens.parseNumber(comparison.getSuspect().getValue(cell)).isPresent();
  }

  /**
   * Whether {@code difference} holds after {@code subject} between zero and a large value in {@code
   * cell}, whose key is otherwise as in {@code source}.
   */
  boolean dependsOnNumber(
      BoundProbe probe,
      Subject subject,
      Observation source,
      Cell cell,
      BiPredicate<Observation, Observation> difference) {
    BigDecimal largest =
        source
            .findNumber(cell)
            .orElseThrow()
            .abs()
            .max(comparison.getSeed().findNumber(cell).orElse(BigDecimal.ZERO));
    List<Experiment> experiments =
        Stream.of(BigDecimal.ZERO, largest.add(LARGE_STEP))
            .flatMap(value -> CellEditor.writeCell(source, cell, value.toPlainString()).stream())
            .map(edit -> Experiment.of(subject).withFinalEdits(List.of(edit)))
            .toList();
    return experiments.size() == 2
        && haveOtherResults(probe, experiments.get(0), experiments.get(1), difference);
  }

  Optional<Observation> runProbe(BoundProbe probe, Experiment base) {
    return comparison.getObserver().observeRaw(base.withProbe(probe.probe));
  }

  /**
   * Whether the probe runs after both experiments and {@code difference} holds, also with noise
   * masked.
   */
  boolean haveOtherResults(
      BoundProbe probe,
      Experiment first,
      Experiment second,
      BiPredicate<Observation, Observation> difference) {
    Observer observer = comparison.getObserver();
    return Stream.<Function<Experiment, Optional<Observation>>>of(
            observer::observeRaw, observer::observeMasked)
        .allMatch(
            observation ->
                observation
                    .apply(first.withProbe(probe.probe))
                    .flatMap(
                        one ->
                            observation
                                .apply(second.withProbe(probe.probe))
                                .filter(other -> difference.test(one, other)))
                    .isPresent());
  }

  static boolean haveOtherAnswers(Observation first, Observation second) {
    return !first.getBehavior(0).answer().equals(second.getBehavior(0).answer());
  }

  static boolean haveOtherEffects(Observation first, Observation second) {
    return first.listDifferences(second).stream().anyMatch(cell -> cell.kind() == Cell.Kind.EFFECT);
  }

  List<Reader> listReaders(Cell cell) {
    Set<List<CodeFrame>> ownSites =
        comparison
            .getSuspect()
            .streamAccesses()
            .filter(access -> concernsCell(access, cell))
            .map(access -> access.getFrames())
            .collect(Collectors.toSet());
    Set<Site> ownRoots =
        listOwnProbes(cell).stream()
            .filter(probe -> !probe.isJob())
            .map(probe -> probe.root.site())
            .collect(Collectors.toSet());
    return comparison.getLaboratory().findReaders(comparison.findConcreteKey(cell)).stream()
        .filter(reader -> usesSimilarKey(reader, comparison.findConcreteKey(cell)))
        .filter(
            reader ->
                reader
                    .trace()
                    .findRootEntry()
                    .filter(
                        root ->
                            !ownRoots.contains(root.site())
                                || reader.trace().events().stream()
                                    .noneMatch(event -> ownSites.contains(event.site().frames())))
                    .isPresent())
        .toList();
  }

  /**
   * Collectors cannot tell an id from a name when both are words, and so may return another key's
   * readers.
   */
  private boolean usesSimilarKey(Reader reader, Resource key) {
    List<String> names =
        Tokens.streamWords(KeyPattern.inferPattern(key.key()))
            .filter(word -> !comparison.getInputs().isId(word))
            .limit(2)
            .toList();
    return reader.trace().events().stream()
        .flatMap(event -> event.accesses().stream())
        .map(access -> access.resource().withoutField())
        .anyMatch(
            other ->
                comparison.haveSamePattern(other, key)
                    || Tokens.collectWords(other.key()).containsAll(names));
  }

  Optional<BoundProbe> bindReader(Reader reader, Cell cell) {
    Event root = reader.trace().findRootEntry().orElseThrow();
    // A job may handle recent changes, or only those that have been waiting.
    List<Duration> delays =
        reader.period() == null
            ? List.of(Duration.ZERO)
            : List.of(comparison.getMaxStaleness(), reader.period());
    return Rebinding.listProposals(comparison, cell, reader.trace()).stream()
        .flatMap(
            substitutions ->
                delays.stream()
                    .map(
                        delay ->
                            new BoundProbe(
                                new Probe(reader.trace().traceId(), substitutions, delay),
                                root,
                                false,
                                reader.period())))
        .filter(
            probe ->
                runProbe(probe, comparison.getSuspect().toExperiment())
                    .filter(
                        run -> run.streamAccesses().anyMatch(access -> concernsCell(access, cell)))
                    .isPresent())
        .findFirst();
  }

  /** Whether {@code access} names the cell's key, or a predicate whose values that key holds. */
  private boolean concernsCell(StepAccess access, Cell cell) {
    Resource key = comparison.findConcreteKey(cell);
    if (access.getKey().equals(key)
        || comparison.streamEntries(cell).anyMatch(entry -> entry.key().equals(access.getKey()))) {
      return true;
    }
    return comparison.haveSamePattern(access.getKey(), key)
        && !KeyPattern.inferPattern(access.getKey().key())
            .equals(KeyPattern.inferPattern(key.key()))
        && Tokens.collectWords(
                comparison
                    .streamEntries(cell)
                    .map(entry -> DisplayText.describeValue(entry.value())))
            .containsAll(Inputs.collectVariableWords(access.getKey().key()));
  }
}
