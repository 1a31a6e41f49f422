package io.raceproof.replay.fidelity;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.fidelity.Divergence.Kind;
import io.raceproof.replay.fidelity.Repetition.Argument;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.Counterparts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Compares a plan's recording with runs in which each actor read its recorded values. What differs
 * then comes from the process: its settings, its identity or its memory. Immutable.
 */
public final class Fidelity {
  /** A longer number is a time or an id. */
  private static final Pattern QUANTITY = Pattern.compile("-?\\d{1,9}(\\.\\d+)?");

  private final ReplayPlan plan;
  private final OmittedRequests omittedRequests;
  private final List<Alignment> alignments = new ArrayList<>();

  /** {@code runs} holds the run of each actor, in the order of the actors. */
  public Fidelity(ReplayPlan plan, Counterparts counterparts, List<Run> runs) {
    this.plan = plan;
    omittedRequests = new OmittedRequests(plan, counterparts);
    for (int actor : plan.listActors()) {
      alignments.add(new Alignment(plan, counterparts, actor, runs.get(actor)));
    }
  }

  /** Finds a divergence that can have affected {@code run}, a run of all actors. */
  public Optional<Divergence> findDivergence(Run run) {
    return alignments.stream()
        .flatMap(alignment -> alignment.findMissingOperation().stream())
        .map(event -> new Divergence(Kind.MISSING_OPERATION, event))
        .findFirst()
        .or(() -> findSharedIdentity(run, (own, other) -> own.isTested()))
        .or(this::findSurplusOperation)
        .or(() -> findChangedNumber(run));
  }

  /**
   * As {@link #findDivergence}, for the run that shows a harm. An actor that reads the other's
   * identity there may take it for its own.
   */
  public Optional<Divergence> findHarmfulDivergence(Run suspect) {
    return findDivergence(suspect)
        .or(() -> findSharedIdentity(suspect, (own, other) -> isReadBack(other, own, suspect)))
        .or(
            () ->
                omittedRequests
                    .findDependentCommand(suspect)
                    .map(command -> new Divergence(Kind.OMITTED_REQUEST, command)));
  }

  /**
   * An actor that shares its process may have been refused by the other actor's lock in memory,
   * which a run without that actor does not repeat.
   */
  private Optional<Divergence> findSurplusOperation() {
    if (!(plan.actors() instanceof ActorSet.Traces)) {
      return Optional.empty();
    }
    return plan.listActors().stream()
        .filter(
            actor ->
                alignments
                    .get(actor)
                    .findSurplusOperation()
                    .filter(event -> countActors(event.origin()) == 1)
                    .isPresent())
        .map(actor -> new Divergence(Kind.SURPLUS_OPERATION, plan.actors().roots().get(actor)))
        .findFirst();
  }

  private long countActors(Origin origin) {
    return plan.eventsByActor().stream()
        .filter(events -> events.stream().map(Event::origin).anyMatch(origin::equals))
        .count();
  }

  /** A number that {@code run} repeats is no count or time in the process's memory. */
  private Optional<Divergence> findChangedNumber(Run run) {
    return alignments.stream()
        .flatMap(
            alignment ->
                streamChangedArguments(alignment)
                    .filter(
                        argument ->
                            QUANTITY.matcher(argument.recorded()).matches()
                                && QUANTITY.matcher(argument.replayed()).matches()
                                && argument.isTested()
                                && argument.findIndex(run.steps()) >= 0))
        .map(argument -> new Divergence(Kind.CHANGED_NUMBER, argument.repetition().recorded()))
        .findFirst();
  }

  private interface IdentityUse {
    boolean decidesRun(Argument own, Argument other);
  }

  private Optional<Divergence> findSharedIdentity(Run run, IdentityUse use) {
    for (Alignment alignment : alignments) {
      for (Argument changed : streamChangedArguments(alignment).toList()) {
        boolean shared =
            alignments.stream()
                .filter(other -> !other.equals(alignment))
                .flatMap(Fidelity::streamArguments)
                .filter(other -> areMerged(changed, other, run))
                .anyMatch(
                    other -> use.decidesRun(changed, other) || use.decidesRun(other, changed));
        if (shared) {
          return Optional.of(new Divergence(Kind.SHARED_IDENTITY, changed.repetition().recorded()));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Whether two processes send one value in {@code run}, but sent two in production. Numbers can be
   * equal by chance, so they must also have the same role.
   */
  private static boolean areMerged(Argument first, Argument second, Run run) {
    Event firstCommand = first.repetition().recorded();
    Event secondCommand = second.repetition().recorded();
    return first.replayed().equals(second.replayed())
        && !first.recorded().equals(second.recorded())
        && !firstCommand.origin().equals(secondCommand.origin())
        && (!QUANTITY.matcher(first.replayed()).matches()
            || (first.index() == second.index()
                && Commands.describeSyntax(firstCommand)
                    .equals(Commands.describeSyntax(secondCommand))))
        && first.findIndex(run.steps()) >= 0
        && second.findIndex(run.steps()) >= 0;
  }

  /** Whether the actor of {@code reader} gets the value of {@code written} after its write. */
  private static boolean isReadBack(Argument written, Argument reader, Run run) {
    List<RunStep> steps = run.steps();
    return steps.subList(written.findIndex(steps), steps.size()).stream()
        .filter(step -> step.actorIndex() == reader.repetition().step().actorIndex())
        .anyMatch(step -> Commands.listResultValues(step.event()).contains(written.replayed()));
  }

  private static Stream<Argument> streamChangedArguments(Alignment alignment) {
    return streamArguments(alignment)
        .filter(argument -> argument.isChanged() && !alignment.isReallocated(argument));
  }

  private static Stream<Argument> streamArguments(Alignment alignment) {
    return alignment.getRepetitions().stream().flatMap(Repetition::streamArguments);
  }
}
