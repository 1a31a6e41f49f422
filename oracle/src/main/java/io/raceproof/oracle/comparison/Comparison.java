package io.raceproof.oracle.comparison;

import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A suspect run, and the cells in which it differs from each reference. Differences that turn out
 * harmless are removed. Not thread-safe.
 */
public final class Comparison {
  private final Context context;
  private final Observation seed;
  private final Observation suspect;
  private final Map<List<Integer>, Observation> serialRuns = new LinkedHashMap<>();
  private final Map<Observation, List<Cell>> differences = new LinkedHashMap<>();
  private final Map<Observation, List<Cell>> leftovers = new HashMap<>();
  private final Map<Integer, Acceptance> acceptances = new HashMap<>();
  private final Set<Cell> excludedCells = new HashSet<>();
  private @Nullable Inputs inputs;
  private @Nullable DependencyGraph graph;
  private @Nullable Set<List<Object>> serialSteps;

  /** Creates a comparison with no reference yet. */
  public Comparison(Context context, Subject subject, Function<Subject, Observation> observation) {
    this.context = context;
    seed = context.observer().observeSeed();
    suspect = observation.apply(subject);
    context
        .trial()
        .serialOrders()
        .forEach(order -> serialRuns.put(order, observation.apply(new Subject.Serial(order))));
  }

  /**
   * Adds the order as a reference. If it omits an actor, what that actor adds or writes for itself
   * is no difference, but may be a {@link #listLeftovers leftover}.
   */
  public void addReference(List<Integer> order) {
    Observation reference = getSerialRun(order);
    List<Cell> cells = new ArrayList<>(suspect.listDifferences(reference));
    List<Cell> left = new ArrayList<>();
    cells.removeIf(
        cell -> {
          List<StepAccess> writes =
              suspect
                  .streamWrites(cell)
                  .filter(write -> write.getActor() >= 0 && !order.contains(write.getActor()))
                  .toList();
          boolean own =
              !writes.isEmpty()
                  && (!reference.isWritten(cell)
                      || (cell.element() != null
                          && reference
                                  .findNumber(cell)
                                  .orElseThrow()
                                  .compareTo(suspect.findNumber(cell).orElseThrow())
                              < 0)
                      || listFullRuns().stream().anyMatch(full -> full.agreesOn(cell, suspect)));
          if (own && isLeftover(cell, writes)) {
            left.add(cell);
            return !context.isBusiness(cell);
          }
          if (own && isUnserializableWork(cell, writes)) {
            left.add(cell);
          }
          return own;
        });
    differences.put(reference, cells);
    leftovers.put(reference, left);
  }

  /**
   * Lists what the actors that {@code reference} omits have changed, although a serial refusal
   * would not: work that they did not undo, and amounts that they moved.
   */
  public List<Cell> listLeftovers(Observation reference) {
    return List.copyOf(leftovers.getOrDefault(reference, List.of()));
  }

  /**
   * Whether an actor that omits none of its work does more, and leaves a value that no serial order
   * has. A later sweep may complete such work, so it proves no harm.
   */
  private boolean isUnserializableWork(Cell cell, List<StepAccess> writes) {
    int actor = writes.get(0).getActor();
    Behavior actual = suspect.getBehavior(actor);
    return !actual.omitsActionOf(getSoloBehavior(actor))
        && !isReadOnly(actor)
        && (actual.isJob()
            ? getInputs().belongsToEntity(cell) || writes.stream().noneMatch(StepAccess::isAddition)
            : seed.getValue(cell) != null && writes.stream().noneMatch(StepAccess::isAddition))
        && streamSerialRuns().noneMatch(run -> run.agreesOn(cell, suspect));
  }

  private boolean isLeftover(Cell cell, List<StepAccess> writes) {
    int actor = writes.get(0).getActor();
    Observation alone = getSoloRun(actor);
    List<Observation> refusals =
        streamFullRuns()
            .filter(run -> run.getBehavior(actor).omitsActionOf(alone.getBehavior(actor)))
            .toList();
    if (!getInputs().belongsToEntity(cell)
        || suspect.agreesOn(cell, seed)
        || refusals.stream().anyMatch(run -> run.isWrittenBy(cell, actor))) {
      return false;
    }
    boolean existed = cell.element() == null && seed.getValue(cell) != null;
    // A reaction to the contention can undo only what precedes it.
    boolean reacts =
        suspect
            .streamAccesses(actor)
            .anyMatch(
                write ->
                    write.isWrite()
                        && write.index() >= writes.get(0).index()
                        && isContentionStep(write.step()));
    boolean abandoned =
        !refusals.isEmpty()
            && (suspect.agreesOn(cell, alone) || isSurplusElement(cell, actor))
            && (existed || !reacts);
    boolean movesAmount =
        cell.element() == null
            && suspect.findNumber(cell).isPresent()
            && writes.stream()
                .anyMatch(
                    write ->
                        !write.access().isUnitIncrement()
                            && (existed || write.getType() == AccessType.INCREMENT));
    return abandoned || movesAmount || changesSharedEntity(cell, writes);
  }

  /** Whether {@code actor} adds the element alone, and no serial order has as many copies of it. */
  private boolean isSurplusElement(Cell cell, int actor) {
    return cell.element() != null
        && !getSoloRun(actor).agreesOn(cell, seed)
        && streamSerialRuns()
            .allMatch(
                run ->
                    run.findNumber(cell)
                            .orElseThrow()
                            .compareTo(suspect.findNumber(cell).orElseThrow())
                        < 0);
  }

  /**
   * Whether a step that only contention causes changes a value of an entity that another request
   * names too. An added element, or a key with an id of the writer's own, only records the failure.
   */
  private boolean changesSharedEntity(Cell cell, List<StepAccess> writes) {
    Set<String> ids = getInputs().collectIds(cell.resource());
    return cell.element() == null
        && writes.stream()
            .anyMatch(
                write -> write.getType() != AccessType.APPEND && isContentionStep(write.step()))
        && !ids.isEmpty()
        && Collections.disjoint(ids, getInputs().collectOwnWords(writes.get(0).getActor()));
  }

  /** Adds every order that omits only actors whose acceptance is one of {@code omitted}. */
  public void addReferences(Set<Acceptance> omitted) {
    Predicate<List<Integer>> allowed =
        order ->
            listActors().stream()
                .allMatch(actor -> order.contains(actor) || omitted.contains(getAcceptance(actor)));
    Stream.concat(serialRuns.keySet().stream(), Stream.of(List.<Integer>of()))
        .filter(allowed)
        .filter(order -> !differences.containsKey(getSerialRun(order)))
        .sorted(Comparator.comparingInt(order -> -order.size()))
        .toList()
        .forEach(this::addReference);
  }

  public Context getContext() {
    return context;
  }

  public Observer getObserver() {
    return context.observer();
  }

  public Trial getTrial() {
    return context.trial();
  }

  public Laboratory getLaboratory() {
    return context.laboratory();
  }

  public Duration getMaxStaleness() {
    return context.declarations().maxStaleness();
  }

  public DependencyGraph getGraph() {
    if (graph == null) {
      graph = new DependencyGraph(this);
    }
    return graph;
  }

  public boolean haveSamePattern(Resource first, Resource second) {
    return first.store().equals(second.store())
        && getLaboratory().getPattern(first).equals(getLaboratory().getPattern(second));
  }

  /** Returns a name that the corresponding cells of all entities share. */
  public String describeKind(Cell cell) {
    return getLaboratory().getPattern(findConcreteKey(cell))
        + " "
        + KeyPattern.inferPattern(cell.resource().field())
        + " "
        + cell.path();
  }

  public Stream<Integer> streamActors() {
    return listActors().stream();
  }

  public Stream<Observation> streamFullRuns() {
    return listFullRuns().stream();
  }

  /** Streams the suspect run, and then every serial run. */
  public Stream<Observation> streamAllRuns() {
    return Stream.concat(Stream.of(suspect), streamSerialRuns());
  }

  public Observation getSeed() {
    return seed;
  }

  public Observation getSuspect() {
    return suspect;
  }

  public Inputs getInputs() {
    if (inputs == null) {
      inputs = new Inputs(context, seed, suspect);
    }
    return inputs;
  }

  public List<Integer> listActors() {
    return context.trial().listActors();
  }

  public Observation getSerialRun(List<Integer> order) {
    return order.isEmpty() ? seed : Objects.requireNonNull(serialRuns.get(order));
  }

  public Observation getSoloRun(int actor) {
    return getSerialRun(getTrial().getSoloOrder(actor));
  }

  /**
   * Whether the request has a safe method and keeps to it: it changes no stored record, hands no
   * work to a consumer, and its success does not make a later request fail.
   */
  public boolean isReadOnly(int actor) {
    return getSoloBehavior(actor).hasSafeMethod()
        && !usesUpPermission(actor)
        && getSoloBehavior(actor)
            .streamEvents()
            .noneMatch(event -> event.kind() == EventKind.ENTRY && !event.messages().isEmpty())
        && getSoloRun(actor)
            .streamAccesses(actor)
            .noneMatch(
                write ->
                    write.isWrite()
                        && !write.isAddition()
                        && !write.getResource().field().isEmpty()
                        && seed.streamCells()
                            .anyMatch(cell -> cell.resource().equals(write.getResource())));
  }

  private boolean usesUpPermission(int actor) {
    return Acceptance.hasStatus(getSoloBehavior(actor), status -> status < 400)
        && streamActors().allMatch(other -> getSoloBehavior(other).hasSafeMethod())
        && streamFullRuns()
            .anyMatch(run -> Acceptance.hasStatus(run.getBehavior(actor), status -> status >= 400));
  }

  /**
   * Whether {@code actor}, in {@code run}, reads a key like one that {@code action} writes when it
   * runs alone.
   */
  public boolean readsTargetOf(Behavior.Action action, Observation run, int actor) {
    return readsTargetOf(action, actor, run, actor);
  }

  /** A probe repeats the request of {@code actor} as {@code actorInRun}. */
  boolean readsTargetOf(Behavior.Action action, int actor, Observation run, int actorInRun) {
    return getSoloRun(actor)
        .streamAccesses(actor)
        .filter(
            write ->
                write.isWrite()
                    && write.getFrames().equals(action.frames())
                    && (action.table().isEmpty()
                        || action.table().equals(getLaboratory().getPattern(write.getKey()))))
        .anyMatch(
            write ->
                run.streamAccesses(actorInRun)
                    .anyMatch(
                        read ->
                            read.getType().isRead()
                                && haveSamePattern(read.getKey(), write.getKey())));
  }

  public Behavior getSoloBehavior(int actor) {
    return getSoloRun(actor).getBehavior(actor);
  }

  /** Streams every serial run, whether or not it is a reference. */
  public Stream<Observation> streamSerialRuns() {
    return serialRuns.values().stream();
  }

  public List<Observation> listFullRuns() {
    return context.trial().listFullOrders().stream().map(this::getSerialRun).toList();
  }

  public List<Observation> listReferences() {
    return List.copyOf(differences.keySet());
  }

  public Acceptance getAcceptance(int actor) {
    return actor < 0
        ? Acceptance.ACCEPTED
        : acceptances.computeIfAbsent(actor, unused -> classifyActor(actor));
  }

  /**
   * A retry takes another path, but its answer is one that a serial order gives for the same work.
   */
  private Acceptance classifyActor(int actor) {
    Behavior actual = suspect.getBehavior(actor);
    Behavior alone = getSoloBehavior(actor);
    // A request that needs the work of its cause fails alone too.
    if (hasErrorStatus(suspect, actor)
        && streamFullRuns().noneMatch(run -> hasErrorStatus(run, actor))
        && Acceptance.hasStatus(alone, status -> status >= 400)) {
      return Acceptance.REFUSED;
    }
    boolean answeredAsAccepted =
        !actual.answer().isEmpty()
            && actual.actions().equals(alone.actions())
            && streamFullRuns()
                .map(run -> run.getBehavior(actor))
                .anyMatch(
                    serial ->
                        serial.answer().equals(actual.answer())
                            && Acceptance.classifyBehavior(serial, alone) == Acceptance.ACCEPTED);
    // A job that does its own work, and more that no serial order gives it, is not refused.
    boolean actsOnIntermediateState =
        actual.isJob()
            && !actual.omitsActionOf(alone)
            && alone.listOmittedActions(actual).stream()
                .anyMatch(
                    action ->
                        streamFullRuns()
                            .noneMatch(run -> run.getBehavior(actor).actions().contains(action)));
    return answeredAsAccepted
            || actsOnIntermediateState
            || new RepeatedCompletion(this).involvesActor(actor)
        ? Acceptance.ACCEPTED
        : Acceptance.classifyBehavior(actual, alone);
  }

  /**
   * Whether no serial run has {@code step}, so that the code reacts to the contention, as a retry
   * does.
   */
  public boolean isContentionStep(RunStep step) {
    if (serialSteps == null) {
      serialSteps =
          streamSerialRuns()
              .flatMap(run -> run.getRun().steps().stream())
              .map(Comparison::identifyStep)
              .collect(Collectors.toSet());
    }
    return Behavior.isOperation(step) && !serialSteps.contains(identifyStep(step));
  }

  private static List<Object> identifyStep(RunStep step) {
    return List.of(step.stepKey(), step.event().site().frames());
  }

  /** Whether every actor is accepted and takes no step in reaction to the others. */
  public boolean areAllUnaware() {
    return streamActors()
        .allMatch(
            actor ->
                getAcceptance(actor) == Acceptance.ACCEPTED
                    && suspect.getBehavior(actor).steps().stream()
                        .noneMatch(this::isContentionStep));
  }

  public List<Cell> listDifferences(Observation reference) {
    return List.copyOf(differences.getOrDefault(reference, List.of()));
  }

  /** Lists the differences from any reference, those in keys like the contested one first. */
  public List<Cell> listDifferences() {
    return selectDifferences(cell -> true);
  }

  private List<Cell> selectDifferences(Predicate<Cell> selected) {
    return differences.values().stream()
        .flatMap(List::stream)
        .filter(selected)
        .distinct()
        .sorted(
            Comparator.comparing(
                cell ->
                    !cell.isState()
                        || !haveSamePattern(findConcreteKey(cell), context.trial().contested())))
        .toList();
  }

  /** Groups the differences in stored cells by key. */
  public List<List<Cell>> groupDifferences() {
    return List.copyOf(
        listDifferences().stream()
            .filter(Cell::isState)
            .collect(Collectors.groupingBy(Cell::getKey, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  /** Applies {@code search} to the differences of each key, until it finds something. */
  public <T> Optional<T> searchKeys(Function<List<Cell>, Optional<T>> search) {
    return groupDifferences().stream().flatMap(cells -> search.apply(cells).stream()).findFirst();
  }

  public Observation findNearestReference() {
    return Collections.min(
        differences.keySet(),
        Comparator.comparingInt(reference -> listDifferences(reference).size()));
  }

  public boolean matchesReference() {
    return differences.values().stream().anyMatch(List::isEmpty);
  }

  /** Leaves {@code cells} to another race of the same run. */
  public void excludeCells(Set<Cell> cells) {
    excludedCells.addAll(cells);
    removeDifferences(cells::contains);
  }

  /** Whether there are {@code cells}, and all of them are left to another race. */
  public boolean areExcluded(List<Cell> cells) {
    return !cells.isEmpty() && excludedCells.containsAll(cells);
  }

  /** Returns whether there was such a difference. */
  public boolean removeDifferences(Predicate<Cell> harmless) {
    boolean removed = false;
    for (List<Cell> cells : differences.values()) {
      removed |= cells.removeIf(harmless);
    }
    leftovers.values().forEach(cells -> cells.removeIf(harmless));
    return removed;
  }

  /**
   * Returns the {@code selected} differences if they set the suspect run apart from every
   * reference, or else none.
   */
  public List<Cell> findEvidence(Predicate<Cell> selected) {
    List<Cell> cells = selectDifferences(selected);
    return differences.values().stream().anyMatch(each -> Collections.disjoint(each, cells))
        ? List.of()
        : cells;
  }

  /** Returns a key of some run for which the masked key of {@code cell} stands. */
  public Resource findConcreteKey(Cell cell) {
    return streamEntries(cell).map(StoreState.Entry::key).findFirst().orElse(cell.getKey());
  }

  /** Streams the final entries of {@code cell} in the suspect run, and then in the serial runs. */
  public Stream<StoreState.Entry> streamEntries(Cell cell) {
    return streamAllRuns().flatMap(run -> run.streamEntries(cell));
  }

  /**
   * Whether the suspect run has a step that only contention causes, such as a compensation. A retry
   * repeats code that a serial run has too, and a rollback touches no key.
   */
  public boolean hasReaction() {
    Set<List<CodeFrame>> serialSites =
        streamSerialRuns()
            .flatMap(Observation::streamEvents)
            .map(event -> event.site().frames())
            .collect(Collectors.toSet());
    Set<Behavior.Action> serialActions =
        streamSerialRuns()
            .flatMap(
                run -> streamActors().flatMap(actor -> run.getBehavior(actor).actions().stream()))
            .collect(Collectors.toSet());
    return streamActors()
            .anyMatch(actor -> !serialActions.containsAll(suspect.getBehavior(actor).actions()))
        || suspect.getRun().steps().stream()
            .filter(Behavior::isOperation)
            .map(RunStep::event)
            .filter(
                event ->
                    event.kind() == EventKind.CALL
                        || !event.accesses().isEmpty()
                        || !event.messages().isEmpty())
            .anyMatch(event -> !serialSites.contains(event.site().frames()))
        || new ContentionBranches(this).hasReaction()
        || StoredConstants.hasOtherConstant(
            suspect.getRun(), streamSerialRuns().map(Observation::getRun));
  }

  /**
   * Whether {@code actor} does its work and is told what it is told alone, apart from values that a
   * store returned. An actor that makes all its writes can still be refused by a later check.
   */
  public boolean isToldOfSuccess(int actor) {
    return getAcceptance(actor) == Acceptance.ACCEPTED
        && !suspect.getBehavior(actor).hasOtherDecision(getSoloBehavior(actor))
        && !new ContentionBranches(this).changesAnswer(actor)
        && !hasErrorStatus(suspect, actor)
        && !isReadOnly(actor);
  }

  /** Whether {@code actor} gets a status of 400 or above in {@code run}. */
  public boolean hasErrorStatus(Observation run, int actor) {
    return Acceptance.hasStatus(run.getBehavior(actor), status -> status >= 400);
  }

  /** Whether all actors leave the same cells when alone, as one request that is sent twice does. */
  public boolean haveSameIntent() {
    return streamActors()
        .allMatch(actor -> getSoloRun(actor).listDifferences(getSoloRun(0)).isEmpty());
  }
}
