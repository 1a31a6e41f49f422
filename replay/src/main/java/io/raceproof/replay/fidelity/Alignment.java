package io.raceproof.replay.fidelity;

import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.Counterparts;
import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.api.StoreDrivers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Pairs one actor's recorded operations with those of a run in which it read its recorded values.
 * While the actor gets its recorded results, it must send its recorded operations. Not every result
 * can be restored, so the comparison ends at the first one that differs. Immutable.
 */
final class Alignment {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private final ReplayPlan plan;
  private final Counterparts counterparts;
  private final List<Event> recorded;
  private final List<RunStep> steps;
  private final Set<String> allocatedIds;
  private final List<Repetition> repetitions = new ArrayList<>();
  private @Nullable Event missing;

  /** Whether the run repeats every recorded operation that counts, with its result. */
  private final boolean complete;

  Alignment(ReplayPlan plan, Counterparts counterparts, int actor, Run run) {
    this.plan = plan;
    this.counterparts = counterparts;
    recorded = plan.eventsByActor().get(actor).stream().filter(plan.liveSet()::contains).toList();
    steps = run.steps().stream().filter(step -> step.actorIndex() == actor).toList();
    allocatedIds = Events.findAllocatedIds(recorded.stream());
    complete = alignOperations();
  }

  List<Repetition> getRepetitions() {
    return repetitions;
  }

  Optional<Event> findMissingOperation() {
    return Optional.ofNullable(missing);
  }

  /**
   * Finds a write of the contested key or an effect, where production had the same results and made
   * none.
   */
  Optional<Event> findSurplusOperation() {
    boolean wrote = recorded.stream().anyMatch(this::attemptsContestedWrite);
    List<String> routes =
        recorded.stream().filter(this::isEffect).map(Events::describeRoute).toList();
    return steps.stream()
        .map(RunStep::event)
        .filter(
            event ->
                isEffect(event)
                    ? !routes.contains(Events.describeRoute(event))
                    : !wrote && Events.isWrite(event) && attemptsContestedWrite(event))
        .filter(event -> complete)
        .findFirst();
  }

  /** Whether {@code argument} has changed only in ids that a store allocated. */
  boolean isReallocated(Repetition.Argument argument) {
    return maskAllocatedIds(argument.recorded()).equals(maskAllocatedIds(argument.replayed()));
  }

  private boolean alignOperations() {
    for (Event event : recorded) {
      if (event.kind() != EventKind.COMMAND && !isEffect(event)) {
        continue;
      }
      String stepKey = counterparts.getStepKey(event);
      String syntax = Commands.describeSyntax(event);
      List<RunStep> similar =
          steps.stream()
              .filter(step -> Commands.describeSyntax(step.event()).equals(syntax))
              .toList();
      Optional<RunStep> repeated =
          similar.stream().filter(step -> step.stepKey().equals(stepKey)).findFirst();
      if (isMergedIntoBatch(event, repeated)) {
        continue;
      }
      if (repeated.isPresent()) {
        repetitions.add(new Repetition(event, repeated.get()));
        if (!haveEqualResults(event, repeated.get().event())) {
          return false;
        }
      } else if (isRequired(event)) {
        // The number of attempts and of cache misses varies, and shifts the occurrences.
        missing = similar.stream().anyMatch(step -> isOccurrence(step, event)) ? null : event;
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a larger batch repeats {@code event}. That batch may have the step key of {@code
   * event}, and its longer reply must not end the comparison.
   */
  private boolean isMergedIntoBatch(Event event, Optional<RunStep> repeated) {
    return repeated.stream()
            .noneMatch(
                step -> step.event().operation().request().equals(event.operation().request()))
        && steps.stream().anyMatch(step -> StoreDrivers.isMergedBatch(step.event(), event));
  }

  private boolean isOccurrence(RunStep step, Event event) {
    String stepKey = counterparts.getStepKey(event);
    return step.stepKey().startsWith(stepKey.substring(0, stepKey.lastIndexOf('#') + 1))
        || step.event().operation().request().equals(event.operation().request());
  }

  private boolean haveEqualResults(Event expected, Event actual) {
    return expected.operation().completion() == actual.operation().completion()
        && maskAllocatedIds(Commands.describeResult(expected))
            .equals(maskAllocatedIds(Commands.describeResult(actual)));
  }

  private String maskAllocatedIds(String text) {
    return NUMBER
        .matcher(GeneratedKeys.maskText(text))
        .replaceAll(match -> allocatedIds.contains(match.group()) ? "<id>" : match.group());
  }

  /**
   * A process may cache what no actor writes, and may sample what it adds to a metric or a log. An
   * operation without accesses is an effect, a lock or the end of a transaction.
   */
  private boolean isRequired(Event event) {
    List<Access> accesses = Commands.listAccesses(event, recorded);
    return accesses.isEmpty() || accesses.stream().anyMatch(this::isRequired);
  }

  private boolean isRequired(Access access) {
    return switch (access.type()) {
      case READ ->
          plan.eventsByActor().stream()
              .flatMap(List::stream)
              .flatMap(event -> event.accesses().stream())
              .anyMatch(
                  other -> other.type().isWrite() && other.resource().overlaps(access.resource()));
      case INCREMENT, APPEND -> access.resource().overlaps(plan.contested());
      case WRITE, DELETE, UPDATE, CLAIM, FAILED_CLAIM -> true;
    };
  }

  private boolean attemptsContestedWrite(Event event) {
    return event.accesses().stream()
        .anyMatch(
            access ->
                access.type() != AccessType.READ && plan.isContested(access.resource().key()));
  }

  private boolean isEffect(Event event) {
    return event.kind() == EventKind.CALL
        && Events.findDependencyKind(event, plan.declarations()) == Dependency.Kind.EFFECT;
  }
}
