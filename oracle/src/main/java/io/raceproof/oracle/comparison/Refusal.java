package io.raceproof.oracle.comparison;

import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.StateEdit;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A serial run in which {@code actor} omits work that it does alone, because of what earlier actors
 * did.
 *
 * @param before the run of those earlier actors
 */
public record Refusal(Comparison comparison, Observation serial, Observation before, int actor) {
  /**
   * Lists the refusals that the suspect run escapes: each of its actors does the work that it does
   * alone.
   */
  public static List<Refusal> listEscaped(Comparison comparison) {
    List<Refusal> refusals = listAll(comparison);
    boolean anyRefused =
        comparison
            .streamActors()
            .anyMatch(
                actor ->
                    comparison.getAcceptance(actor) == Acceptance.REFUSED
                        && refusals.stream().noneMatch(refusal -> refusal.actor == actor));
    return !anyRefused && refusals.stream().allMatch(Refusal::isEscaped) ? refusals : List.of();
  }

  public static List<Refusal> listAll(Comparison comparison) {
    List<Refusal> refusals = new ArrayList<>();
    for (List<Integer> order : comparison.getTrial().listFullOrders()) {
      List<Integer> earlier = order.subList(0, order.size() - 1);
      if (comparison.getTrial().serialOrders().contains(earlier)) {
        Refusal refusal =
            new Refusal(
                comparison,
                comparison.getSerialRun(order),
                comparison.getSerialRun(earlier),
                order.get(order.size() - 1));
        if (!refusal.listOmittedActions().isEmpty() && !refusal.selectsOtherTarget()) {
          refusals.add(refusal);
        }
      }
    }
    return refusals;
  }

  /** Whether the actor is refused as exceeding a rate. */
  public boolean limitsRate() {
    return Messages.countRateRefusals(serial.getBehavior(actor).steps())
        > Messages.countRateRefusals(comparison.getSoloBehavior(actor).steps());
  }

  /** Whether the client is told of the refusal. */
  public boolean isAnswered() {
    Behavior alone = comparison.getSoloBehavior(actor);
    // A number is a result code only if all accepted actors get the same one, unlike a thread's
    // name.
    Predicate<String> tellsResult =
        name ->
            !Tokens.maskDigits(alone.answer().get(name))
                    .equals(Tokens.maskDigits(getBehavior().answer().get(name)))
                || comparison
                    .streamActors()
                    .allMatch(
                        each ->
                            Objects.equals(
                                comparison.getSuspect().getBehavior(each).answer().get(name),
                                comparison.getSoloBehavior(each).answer().get(name)));
    return getBehavior().hasOtherDecision(alone)
        && getBehavior().listAnswerDifferences(alone).stream().anyMatch(tellsResult);
  }

  /** Whether no client waits for the refused work, so that the path taken is its only answer. */
  public boolean isDetached() {
    return getBehavior().answer().isEmpty()
        || listOmittedActions().stream().allMatch(Behavior.Action::detached);
  }

  /**
   * Lists the cells that the earlier actors changed in the table or key pattern which decides the
   * refusal. If none decides it alone, all that the actor reads count.
   */
  public List<Cell> listCheckedCells() {
    List<Cell> read = listChangedReads();
    Collection<List<Cell>> groups =
        read.stream()
            .collect(
                Collectors.groupingBy(
                    cell -> comparison.getLaboratory().getPattern(comparison.findConcreteKey(cell)),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values();
    // Each group costs a probe, and a deep request reads dozens of caches and counters.
    return groups.stream()
        .sorted(Comparator.comparing(group -> !hasContestedPattern(group.get(0))))
        .filter(group -> groups.size() > 1 && isAcceptedWithout(group))
        .findFirst()
        .orElse(read);
  }

  private boolean hasContestedPattern(Cell cell) {
    return comparison.haveSamePattern(
        comparison.findConcreteKey(cell), comparison.getTrial().contested().withoutField());
  }

  private List<Cell> listChangedReads() {
    Map<Resource, Set<Resource>> readsByKey =
        serial
            .streamAccesses(actor)
            .filter(
                read ->
                    read.getType().isRead()
                        && read.getType() != AccessType.INCREMENT
                        && read.getType() != AccessType.CLAIM)
            .collect(
                Collectors.groupingBy(
                    read -> serial.maskKey(read.getKey()),
                    Collectors.mapping(StepAccess::getResource, Collectors.toSet())));
    return before.listDifferences(comparison.getSeed()).stream()
        .filter(Cell::isState)
        .filter(
            cell ->
                readsByKey.getOrDefault(cell.getKey(), Set.of()).stream()
                        .anyMatch(read -> cell.element() != null || read.overlaps(cell.resource()))
                    || changesPredicate(cell, readsByKey))
        .toList();
  }

  /**
   * Whether a step that writes {@code cell} also changes a predicate of {@code readsByKey} that
   * selects it.
   */
  private boolean changesPredicate(Cell cell, Map<Resource, Set<Resource>> readsByKey) {
    return serial
        .streamWrites(cell)
        .map(StepAccess::index)
        .distinct()
        .flatMap(index -> serial.getRun().steps().get(index).event().accesses().stream())
        .map(Access::resource)
        .filter(
            written ->
                !serial.maskKey(written.withoutField()).equals(cell.getKey())
                    && readsByKey
                        .getOrDefault(serial.maskKey(written.withoutField()), Set.of())
                        .stream()
                        .anyMatch(written::overlaps))
        .anyMatch(
            predicate -> selectsKey(predicate.withoutField(), comparison.findConcreteKey(cell)));
  }

  /**
   * Whether {@code predicate} is a filter on the table of {@code key}, or a listing that matches
   * it.
   */
  private boolean selectsKey(Resource predicate, Resource key) {
    return comparison.haveSamePattern(predicate, key)
        || new Glob(predicate.key()).matches(key.key());
  }

  /**
   * Whether the refusal depends on {@code cells}: with their values from the seed, the actor does
   * its work.
   */
  public boolean dependsOn(List<Cell> cells) {
    return !cells.isEmpty() && (cells.containsAll(listCheckedCells()) || isAcceptedWithout(cells));
  }

  private boolean isAcceptedWithout(List<Cell> cells) {
    return CellEditor.revertCells(before, comparison.getSeed(), cells)
        .flatMap(
            edits ->
                getBehavior()
                    .findRoot()
                    .flatMap(
                        root ->
                            comparison
                                .getObserver()
                                .observeRaw(
                                    before
                                        .toExperiment()
                                        .withFinalEdits(edits)
                                        .withProbe(
                                            new Probe(root.position().traceId(), Map.of())))))
        .filter(run -> attemptsAll(run.getBehavior(0)) || skipsOnlyExistingData(run))
        .isPresent();
  }

  /**
   * Whether the {@code probe} of this request is answered as alone and resumes the omitted work,
   * except for writes to keys that it has just read, as after a hit in a cache that the earlier
   * actors filled.
   */
  private boolean skipsOnlyExistingData(Observation probe) {
    Behavior actual = probe.getBehavior(0);
    Behavior alone = comparison.getSoloBehavior(actor);
    List<Behavior.Action> omitted = listOmittedActions();
    return isAnswered()
        && !actual.hasOtherDecision(alone)
        && omitted.stream().anyMatch(action -> isAttempted(action, actual))
        && omitted.stream()
            .filter(action -> !isAttempted(action, actual))
            .allMatch(action -> comparison.readsTargetOf(action, actor, probe, 0));
  }

  /** Whether the suspect run's value of {@code cell} comes from work that the refusal omits. */
  public boolean prevents(Cell cell) {
    return comparison.getSuspect().streamWrites(cell).anyMatch(this::isOmitted)
        || (comparison.getSuspect().isWrittenBy(cell, actor)
            && !isOverwrittenRegardless(cell)
            && listCheckedCells().stream()
                .allMatch(
                    checked ->
                        comparison
                            .getSoloRun(actor)
                            .streamWrites(checked)
                            .anyMatch(this::isOmitted)));
  }

  /**
   * Whether the actor is also refused once the checked keys have expired. They are then a
   * permission that is used up, and not a limit that lapses.
   */
  public boolean outlastsExpiry() {
    List<StateEdit> expiries =
        listCheckedCells().stream()
            .flatMap(before::streamEntries)
            .map(entry -> new StateEdit(entry.key(), null))
            .distinct()
            .toList();
    return expiries.stream()
            .anyMatch(edit -> comparison.getTrial().seed().findValue(edit.key()).isPresent())
        && getBehavior()
            .findRoot()
            .flatMap(
                root ->
                    comparison
                        .getObserver()
                        .observeRaw(
                            before
                                .toExperiment()
                                .withFinalEdits(expiries)
                                .withProbe(new Probe(root.position().traceId(), Map.of()))))
            .filter(run -> Collections.disjoint(run.getBehavior(0).actions(), listOmittedActions()))
            .isPresent();
  }

  /** Whether the same request is accepted once the maximum staleness has passed. */
  public boolean lapsesInTime() {
    return getBehavior()
        .findRoot()
        .flatMap(
            root ->
                comparison
                    .getObserver()
                    .observeRaw(
                        before
                            .toExperiment()
                            .withProbe(
                                new Probe(
                                    root.position().traceId(),
                                    Map.of(),
                                    comparison.getMaxStaleness()))))
        .filter(run -> run.getBehavior(0).actions().containsAll(listOmittedActions()))
        .isPresent();
  }

  /**
   * Whether the actor does its work on another of the keys that it compared, so that nobody is
   * refused.
   */
  private boolean selectsOtherTarget() {
    return serial
        .streamAlternativeWrites(comparison.getSoloRun(actor), actor)
        .anyMatch(
            write ->
                write.isAddition()
                    && Stream.of(before, comparison.getSuspect())
                        .flatMap(Observation::streamAccesses)
                        .noneMatch(other -> other.isWrite() && other.overlaps(write)));
  }

  /** Whether {@code cell} has a lost update of its own, as beside a cache fill that is skipped. */
  private boolean isOverwrittenRegardless(Cell cell) {
    return listCheckedCells().stream().noneMatch(cell::hasSameLocation)
        && serial.isWrittenBy(cell, actor)
        && comparison.getSuspect().streamWrites(cell).noneMatch(StepAccess::isAddition)
        && comparison
            .getSuspect()
            .streamAccesses(cell)
            .anyMatch(
                read -> read.getType() == AccessType.READ && comparison.getGraph().isStale(read));
  }

  private boolean isOmitted(StepAccess write) {
    return write.getActor() == actor
        && listOmittedActions().stream()
            .anyMatch(action -> action.frames().equals(write.getFrames()));
  }

  private boolean isEscaped() {
    Behavior actual = comparison.getSuspect().getBehavior(actor);
    Behavior alone = comparison.getSoloBehavior(actor);
    if (storesRefusal() || Collections.disjoint(actual.actions(), listOmittedActions())) {
      return false;
    }
    if (!isAnswered()) {
      return comparison.getAcceptance(actor) != Acceptance.REFUSED
          && attemptsAll(actual)
          && !alone.omitsActionOf(actual)
          && !actual.hasOtherScriptResult(alone);
    }
    // A callee or consumer that ignores the repeat ends the double win, whatever the client is
    // told.
    boolean stoppedLater =
        actual.listOmittedActions(alone).stream()
            .anyMatch(
                action ->
                    listOmittedActions().contains(action)
                        && !isAttempted(action, actual)
                        && !comparison.readsTargetOf(action, comparison.getSuspect(), actor));
    return !stoppedLater
        && !actual.answer().equals(getBehavior().answer())
        && (!actual.hasOtherDecision(alone)
            || comparison.getAcceptance(actor) == Acceptance.ACCEPTED);
  }

  /**
   * Whether the actor's own record ends as it does after the refusal, so that a later check has
   * refused it.
   */
  private boolean storesRefusal() {
    Observation suspect = comparison.getSuspect();
    Observation alone = comparison.getSoloRun(actor);
    List<Cell> own =
        serial.listDifferences(alone).stream()
            .filter(
                cell ->
                    before.agreesOn(cell, comparison.getSeed())
                        && serial.isWrittenBy(cell, actor)
                        && alone.isWrittenBy(cell, actor))
            .toList();
    return !own.isEmpty() && own.stream().allMatch(cell -> suspect.agreesOn(cell, serial));
  }

  private boolean attemptsAll(Behavior behavior) {
    return listOmittedActions().stream().allMatch(action -> isAttempted(action, behavior));
  }

  private static boolean isAttempted(Behavior.Action action, Behavior behavior) {
    return behavior.actions().contains(action)
        || behavior
            .streamEvents()
            .anyMatch(
                event ->
                    event.site().frames().equals(action.frames())
                        && event.accesses().stream()
                            .anyMatch(access -> access.type() != AccessType.READ));
  }

  private List<Behavior.Action> listOmittedActions() {
    return getBehavior().listOmittedActions(comparison.getSoloBehavior(actor));
  }

  private Behavior getBehavior() {
    return serial.getBehavior(actor);
  }
}
