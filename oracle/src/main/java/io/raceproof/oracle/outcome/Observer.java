package io.raceproof.oracle.outcome;

import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.StateEdit;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Observes the runs of one trial. A value is noise if it changes when its run is repeated with
 * other clocks, random values and sequence positions, and does not also depend on another actor.
 * Not thread-safe.
 */
public final class Observer {
  private final Trial trial;
  private final Laboratory laboratory;
  private final boolean measuresNoise;
  private final Observation.Settings rawSettings;
  private final Map<Experiment, Optional<Observation>> rawObservations = new HashMap<>();
  private final Map<Experiment, Optional<Observation>> maskedObservations = new HashMap<>();
  private final MaskedValues maskedValues = new MaskedValues();
  private final Set<Cell> dataCells = new HashSet<>();
  private int failureCount;
  private @Nullable Set<Cell> unmaskedCells;
  private @Nullable Map<Cell, StateEdit> counterShifts;

  /** Unless {@code measuresNoise}, no run is repeated, and every value counts as data. */
  public Observer(
      Trial trial, Laboratory laboratory, Declarations declarations, boolean measuresNoise) {
    this.trial = trial;
    this.laboratory = laboratory;
    this.measuresNoise = measuresNoise;
    rawSettings =
        new Observation.Settings(
            declarations,
            laboratory,
            Set.of(),
            findComparedTtlKeys(trial, laboratory),
            Set.of(),
            /* acceptsTimeouts= */ false,
            NoiseLabel.NONE,
            trial.seed(),
            null);
  }

  private Observer(
      Observer original,
      Set<Resource> indexedKeys,
      boolean acceptsTimeouts,
      NoiseLabel noiseLabel) {
    trial = original.trial;
    laboratory = original.laboratory;
    measuresNoise = original.measuresNoise;
    rawSettings =
        new Observation.Settings(
            original.rawSettings.declarations(),
            laboratory,
            Set.of(),
            original.rawSettings.comparedTtlKeys(),
            indexedKeys,
            acceptsTimeouts,
            noiseLabel,
            trial.seed(),
            null);
  }

  /** Returns an observer for which {@code cells} are data, although they change in a repetition. */
  public Observer withUnmaskedCells(Set<Cell> cells) {
    Observer observer = new Observer(this, Set.of(), /* acceptsTimeouts= */ false, NoiseLabel.NONE);
    observer.dataCells.addAll(cells);
    return observer;
  }

  /** Returns an observer for which a repeatable effect that timed out has been accepted. */
  public Observer withAcceptedTimeouts() {
    return new Observer(this, Set.of(), /* acceptsTimeouts= */ true, NoiseLabel.NONE);
  }

  /** Returns an observer for which each index of an array in {@code key} is a cell. */
  public Observer withIndexedKey(Resource key) {
    return new Observer(this, Set.of(key), /* acceptsTimeouts= */ false, NoiseLabel.NONE);
  }

  /**
   * Returns an observer that tells the masked values that {@code label} selects from the others.
   */
  public Observer withNoiseLabel(NoiseLabel label) {
    return new Observer(this, Set.of(), /* acceptsTimeouts= */ false, label);
  }

  public Observation observeSeed() {
    Run run = new Run(List.of(), List.of(), trial.seed());
    return new Observation(Subject.SEED, run, run, rawSettings);
  }

  /** Runs {@code search}, whose experiments must use this observer. */
  public Ternary evaluate(BooleanSupplier search) {
    int earlierCount = failureCount;
    return search.getAsBoolean()
        ? Ternary.YES
        : failureCount == earlierCount ? Ternary.NO : Ternary.UNKNOWN;
  }

  /** Observes a run with nothing masked, which needs no repetition. */
  public Optional<Observation> observeRaw(Experiment experiment) {
    return countFailure(tryRaw(experiment));
  }

  /** As {@link #observeRaw(Experiment)}, for a guess whose failure leaves nothing unknown. */
  public Optional<Observation> tryRaw(Experiment experiment) {
    return rawObservations.computeIfAbsent(
        experiment,
        unused ->
            laboratory
                .runExperiment(experiment)
                .map(run -> new Observation(experiment.subject(), run, run, rawSettings)));
  }

  private Optional<Observation> countFailure(Optional<Observation> observation) {
    failureCount += observation.isEmpty() ? 1 : 0;
    return observation;
  }

  public Observation observeRaw(Subject subject) {
    return observeRaw(Experiment.of(subject)).orElseThrow();
  }

  public Optional<Observation> observeMasked(Experiment experiment) {
    return countFailure(
        maskedObservations.computeIfAbsent(
            experiment,
            unused -> laboratory.runExperiment(experiment).map(run -> maskRun(experiment, run))));
  }

  /** Masks only the noise that other runs have shown, which needs no repetition. */
  public Observation observeByTemplates(Subject subject) {
    if (maskedObservations.containsKey(Experiment.of(subject))) {
      return observeMasked(subject);
    }
    Run run = observeRaw(subject).getRun();
    return new Observation(
        subject,
        run,
        run,
        rawSettings.withMasks(
            Objects.requireNonNullElse(unmaskedCells, Set.of()), maskedValues.createCopy()));
  }

  public Observation observeMasked(Subject subject) {
    return observeMasked(Experiment.of(subject)).orElseThrow();
  }

  private Observation maskRun(Experiment experiment, Run run) {
    if (unmaskedCells == null) {
      unmaskedCells = new HashSet<>(getCounterShifts().keySet());
      unmaskedCells.addAll(dataCells);
      for (List<Integer> order : trial.listExtremeOrders()) {
        unmaskedCells.addAll(findDependentCells(new Subject.Serial(order)));
      }
    }
    Set<Cell> unmasked = new HashSet<>(unmaskedCells);
    if (experiment.subject() instanceof Subject.Suspect) {
      unmasked.addAll(findDependentCells(experiment.subject()));
    }
    return new Observation(
        experiment.subject(),
        run,
        findRepetition(experiment, run),
        rawSettings.withMasks(unmasked, maskedValues));
  }

  /** Whether {@code cell} is a counter from which the actors draw ids. */
  public boolean isSequence(Cell cell) {
    return getCounterShifts().containsKey(cell);
  }

  /**
   * Whether the value that {@code subject} leaves in {@code cell} changes with the clocks alone.
   */
  public boolean dependsOnClock(Subject subject, Cell cell) {
    return observeRaw(Experiment.of(subject).withPerturbation(Perturbation.CLOCKS))
        .filter(run -> run.agreesOn(cell, observeRaw(subject)))
        .isEmpty();
  }

  /**
   * A repetition that takes another path, as with random sampling, would pass data off as noise.
   */
  private Run findRepetition(Experiment experiment, Run run) {
    if (!measuresNoise) {
      return run;
    }
    for (Perturbation perturbation :
        List.of(Perturbation.ALL, Perturbation.CLOCKS, Perturbation.NONE)) {
      Optional<Run> repetition =
          laboratory
              .runExperiment(shiftSequences(experiment).withPerturbation(perturbation))
              .filter(other -> haveSameWrites(run, other));
      if (repetition.isPresent()) {
        return repetition.get();
      }
    }
    return run;
  }

  private Experiment shiftSequences(Experiment experiment) {
    return experiment
        .withShiftedSequences()
        .withSeedEdits(List.copyOf(getCounterShifts().values()));
  }

  private Map<Cell, StateEdit> getCounterShifts() {
    if (counterShifts == null) {
      counterShifts = measuresNoise ? new SequenceSearch(trial, this).findShifts() : Map.of();
    }
    return counterShifts;
  }

  /**
   * Finds the cells such as an extended expiry date: with the same clock and random values, an
   * actor writes another value after another actor than alone.
   */
  private List<Cell> findDependentCells(Subject subject) {
    Experiment experiment = Experiment.of(subject);
    Observation raw = observeRaw(subject);
    List<Integer> actors = trial.listActors();
    List<Observation> solos =
        actors.stream()
            .map(actor -> observeRaw(new Subject.Serial(trial.getSoloOrder(actor))))
            .toList();
    if (actors.stream()
        .anyMatch(
            actor ->
                !listConsumedValues(solos.get(actor), actor)
                    .containsAll(listConsumedValues(raw, actor)))) {
      return List.of();
    }
    Run repetition = findRepetition(experiment, raw.getRun());
    Observation masked = new Observation(subject, raw.getRun(), repetition, rawSettings);
    Observation perturbed = new Observation(subject, repetition, repetition, rawSettings);
    return masked
        .streamCells()
        .filter(
            cell ->
                perturbed.collectWords(cell).stream()
                    .noneMatch(word -> word.contains(Perturbation.PROCESS_ID_PREFIX)))
        .filter(cell -> cell.element() == null && !masked.agreesOn(cell, raw))
        .filter(cell -> actors.stream().filter(actor -> raw.isWrittenBy(cell, actor)).count() > 1)
        .filter(
            cell ->
                raw.collectWords(cell).stream()
                    .anyMatch(
                        word ->
                            !masked.collectWords(cell).contains(word)
                                && solos.stream()
                                    .noneMatch(solo -> solo.collectWords(cell).contains(word))))
        .filter(
            cell ->
                tryRaw(shiftSequences(experiment))
                    .filter(repeated -> repeated.agreesOn(cell, raw))
                    .isPresent())
        .toList();
  }

  private static List<ConsumedValue> listConsumedValues(Observation observation, int actor) {
    return observation
        .getBehavior(actor)
        .streamEvents()
        .filter(event -> event.kind() == EventKind.VALUES)
        .flatMap(event -> ConsumedValue.decodeAll(event.operation().request()).stream())
        .toList();
  }

  static boolean haveSameWrites(Run run, Run other) {
    return listWriteKeys(run, write -> true).equals(listWriteKeys(other, write -> true));
  }

  static List<String> listWriteKeys(Run run, Predicate<StepAccess> writeFilter) {
    return StepAccess.listAll(run).stream()
        .filter(StepAccess::isWrite)
        .filter(writeFilter)
        .map(write -> write.step().stepKey())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * A time to live is part of an outcome only if every serial order leaves more than any actor
   * alone, or if every serial order removes one that an actor alone leaves.
   */
  private static Set<Resource> findComparedTtlKeys(Trial trial, Laboratory laboratory) {
    Map<Resource, Long> longestAlone = new HashMap<>();
    Map<Resource, Long> shortestTogether = new HashMap<>();
    Map<Resource, Integer> persistentOrderCounts = new HashMap<>();
    for (List<Integer> order : trial.serialOrders()) {
      for (StoreState.Entry entry :
          laboratory
              .runExperiment(Experiment.of(new Subject.Serial(order)))
              .orElseThrow()
              .finalState()
              .entries()) {
        if (order.size() > 1) {
          shortestTogether.merge(entry.key(), entry.ttlMillis(), Math::min);
          persistentOrderCounts.merge(entry.key(), entry.expiring() ? 0 : 1, Integer::sum);
        } else if (entry.expiring()) {
          longestAlone.merge(entry.key(), entry.ttlMillis(), Math::max);
        }
      }
    }
    long orderCount = trial.serialOrders().stream().filter(order -> order.size() > 1).count();
    longestAlone
        .entrySet()
        .removeIf(
            alone ->
                shortestTogether.getOrDefault(alone.getKey(), 0L) <= alone.getValue()
                    && persistentOrderCounts.getOrDefault(alone.getKey(), -1) != orderCount);
    return longestAlone.keySet();
  }
}
