package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Inputs;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.experiment.Subject;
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
import java.util.HashSet;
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
  private static final int MAX_KEY_COUNT = 3;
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

    BoundProbe withDelay(Duration delay) {
      return new BoundProbe(probe.withDelay(delay), root, own, period);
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

  /**
   * Finds a reader whose answer or effects show the suspect run's value of {@code cell}, as opposed
   * to that in {@code reference}.
   *
   * @param delay the least time after the actors at which the reader starts
   */
  public Optional<Contrast> findObserver(Cell cell, Observation reference, Duration delay) {
    Experiment suspect = comparison.getSuspect().toExperiment();
    // Reverting only this cell keeps other differences out of the answer.
    Experiment baseline =
        CellEditor.revertCells(comparison.getSuspect(), reference, List.of(cell))
            .filter(edits -> cell.element() == null)
            .map(suspect::withFinalEdits)
            .orElse(reference.toExperiment());
    return streamProbes(cell)
        .map(probe -> delay.compareTo(probe.probe.delay()) <= 0 ? probe : probe.withDelay(delay))
        .flatMap(
            probe ->
                findContrast(
                    probe,
                    suspect,
                    baseline,
                    (first, second) ->
                        haveOtherAnswers(first, second) || haveOtherEffects(first, second))
                    .stream())
        .findFirst();
  }

  /**
   * Streams the runs of each recorded job or writing request that uses the keys of {@code cells}
   * and writes or calls after the suspect run. The actors' own endpoints are omitted.
   */
  public Stream<Continuation> streamContinuations(List<Cell> cells) {
    return streamContinuations(
        selectKeys(cells).stream().flatMap(cell -> streamProbes(cell, Probes::mayWrite)));
  }

  public static boolean mayWrite(Reader reader) {
    return reader.trace().findRootEntry().filter(Messages::hasSafeMethod).isEmpty();
  }

  /** As {@link #streamContinuations(List)}, for the jobs that run within the maximum staleness. */
  public Stream<Continuation> streamDueJobs(List<Cell> cells) {
    return streamContinuations(
        selectKeys(cells).stream()
            .flatMap(
                cell ->
                    streamProbes(cell, reader -> new Healing(comparison).isDue(reader.period()))
                        .filter(
                            job -> !job.own && new JobRecurrence(comparison).recursOn(job, cell))));
  }

  /**
   * As {@link #streamContinuations(List)}, for the jobs whose examples change keys like that of
   * {@code cell}.
   */
  public Stream<Continuation> streamChangingJobs(Cell cell) {
    Resource key = comparison.findConcreteKey(cell);
    return streamContinuations(
        listReaders(cell).stream()
            .filter(
                reader ->
                    reader.period() != null
                        || reader
                            .trace()
                            .findRootEntry()
                            .filter(root -> root.operation().protocol() == Protocol.JOB)
                            .isPresent())
            .filter(
                reader ->
                    reader.trace().events().stream()
                        .flatMap(event -> event.accesses().stream())
                        .anyMatch(
                            access ->
                                access.type() != AccessType.READ
                                    && comparison.haveSamePattern(
                                        access.resource().withoutField(), key)))
            .flatMap(reader -> bindReader(reader, cell).stream()));
  }

  private Stream<Continuation> streamContinuations(Stream<BoundProbe> probes) {
    return probes
        .filter(probe -> !probe.own)
        .distinct()
        .flatMap(
            probe ->
                runProbe(probe, comparison.getSuspect().toExperiment())
                    .filter(run -> !run.getBehavior(0).actions().isEmpty())
                    .map(
                        run ->
                            new Continuation(
                                probe.root.site(),
                                run,
                                comparison
                                    .streamFullRuns()
                                    .flatMap(
                                        serial -> runProbe(probe, serial.toExperiment()).stream())
                                    .toList()))
                    .stream());
  }

  /** Selects one stored cell for each of the first keys among {@code cells}. */
  public static List<Cell> selectKeys(List<Cell> cells) {
    Set<Resource> keys = new HashSet<>();
    return cells.stream()
        .filter(cell -> cell.isState() && keys.add(cell.getKey()))
        .limit(MAX_KEY_COUNT)
        .toList();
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

  boolean isNumber(Cell cell) {
    return cell.isState()
        && cell.element() == null
        && Tokens.parseNumber(comparison.getSuspect().getValue(cell)).isPresent();
  }

  /**
   * Tests whether {@code difference} holds after {@code subject} between zero and a large value in
   * {@code cell}, whose key is otherwise as in {@code source}.
   */
  Optional<Contrast> findContrastByNumber(
      BoundProbe probe,
      Subject subject,
      Observation source,
      Cell cell,
      BiPredicate<Observation, Observation> difference) {
    BigDecimal large =
        source
            .findNumber(cell)
            .orElseThrow()
            .abs()
            .max(comparison.getSeed().findNumber(cell).orElse(BigDecimal.ZERO))
            .add(LARGE_STEP);
    List<Experiment> experiments =
        Stream.of(BigDecimal.ZERO, large)
            .flatMap(value -> CellEditor.writeCell(source, cell, value.toPlainString()).stream())
            .map(edit -> Experiment.of(subject).withFinalEdits(List.of(edit)))
            .toList();
    return experiments.size() == 2
        ? findContrast(probe, experiments.get(0), experiments.get(1), difference)
            .map(contrast -> contrast.withNumber(cell, large))
        : Optional.empty();
  }

  Optional<Observation> runProbe(BoundProbe probe, Experiment base) {
    return comparison.getObserver().observeRaw(base.withProbe(probe.probe));
  }

  boolean haveOtherResults(
      BoundProbe probe,
      Experiment first,
      Experiment second,
      BiPredicate<Observation, Observation> difference) {
    return findContrast(probe, first, second, difference).isPresent();
  }

  /**
   * Returns the probe's runs after both experiments if {@code difference} holds, also with noise
   * masked.
   */
  Optional<Contrast> findContrast(
      BoundProbe probe,
      Experiment first,
      Experiment second,
      BiPredicate<Observation, Observation> difference) {
    Function<Function<Experiment, Optional<Observation>>, Optional<Contrast>> test =
        observation ->
            observation
                .apply(first.withProbe(probe.probe))
                .flatMap(
                    one ->
                        observation
                            .apply(second.withProbe(probe.probe))
                            .filter(other -> difference.test(one, other))
                            .map(other -> new Contrast(probe.root.site(), one, other, null)));
    Observer observer = comparison.getObserver();
    return test.apply(observer::observeRaw)
        .flatMap(unmasked -> test.apply(observer::observeMasked));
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
                    || other.selectsKey(key)
                    || Tokens.collectWords(other.key()).containsAll(names));
  }

  /** Such a reader would start its processes, and then never reach {@code cell}. */
  boolean isStubbed(Reader reader, Cell cell) {
    return comparison.getLaboratory().stubsAccesses(reader, comparison.findConcreteKey(cell));
  }

  Optional<BoundProbe> bindReader(Reader reader, Cell cell) {
    return streamProposals(reader, cell)
        .filter(probe -> reachesCell(probe, comparison.getSuspect(), cell))
        .findFirst();
  }

  /**
   * Finds a reader of one of {@code cells} that runs on its key after a serial order, and fails
   * after the suspect run. It takes a path there that the recording lacks, such as a repair or a
   * refund.
   */
  public Optional<Site> findFailingReader(List<Cell> cells, Predicate<Reader> readerFilter) {
    return selectKeys(cells).stream()
        .flatMap(
            cell ->
                listReaders(cell).stream()
                    .filter(
                        reader -> readerFilter.test(reader) && bindReader(reader, cell).isEmpty())
                    .flatMap(reader -> streamProposals(reader, cell))
                    .filter(probe -> tryProbe(probe, comparison.getSuspect()).isEmpty())
                    .filter(
                        probe ->
                            comparison
                                .streamFullRuns()
                                .anyMatch(serial -> reachesCell(probe, serial, cell))))
        .map(probe -> probe.root.site())
        .findFirst();
  }

  private boolean reachesCell(BoundProbe probe, Observation base, Cell cell) {
    return tryProbe(probe, base)
        .filter(run -> run.streamAccesses().anyMatch(access -> concernsCell(access, cell)))
        .isPresent();
  }

  private Optional<Observation> tryProbe(BoundProbe probe, Observation base) {
    return comparison.getObserver().tryRaw(base.toExperiment().withProbe(probe.probe));
  }

  private Stream<BoundProbe> streamProposals(Reader reader, Cell cell) {
    if (isStubbed(reader, cell)) {
      return Stream.empty();
    }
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
                                reader.period())));
  }

  /**
   * Whether {@code access} names the cell's key, a pattern that selects it, or a predicate whose
   * values that key holds.
   */
  boolean concernsCell(StepAccess access, Cell cell) {
    Resource key = comparison.findConcreteKey(cell);
    if (access.getKey().equals(key)
        || (access.getEvent().operation().protocol().isKeyValueStore()
            && access.getResource().selectsKey(key))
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

  /**
   * Whether a job or a writing request reads the key of {@code cell}, apart from an endpoint that
   * all actors share.
   */
  public boolean hasConsumer(Cell cell) {
    return comparison
                .streamActors()
                .map(actor -> comparison.getSoloBehavior(actor).actions())
                .distinct()
                .count()
            > 1
        || listReaders(cell).stream().anyMatch(Probes::mayWrite);
  }
}
