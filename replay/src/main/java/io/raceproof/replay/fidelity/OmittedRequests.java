package io.raceproof.replay.fidelity;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.run.Run;
import io.raceproof.replay.plan.FollowUp;
import io.raceproof.replay.plan.HttpFields;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.Counterparts;
import io.raceproof.stores.api.StoreDrivers;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds the state that a request between a workflow's two requests left. The seed grants it to
 * every actor from the start, although that request may be the one that admits only one of them.
 */
record OmittedRequests(ReplayPlan plan, Counterparts counterparts) {
  /** Returns a recorded command that saw such state, unless production itself ran {@code run}. */
  Optional<Event> findDependentCommand(Run run) {
    return plan.actors().followUps().stream()
        .flatMap(
            followUp ->
                plan.recording().getTrace(followUp.entry().position().traceId()).events().stream()
                    .filter(plan.liveSet()::contains)
                    .filter(
                        event ->
                            event.accesses().stream()
                                .anyMatch(access -> seesOmittedWrite(followUp, event, access))))
        .findFirst()
        .filter(command -> !repeatsContestedResults(run));
  }

  /** No key with the id can have existed before the request that issued it. */
  private boolean seesOmittedWrite(FollowUp followUp, Event command, Access access) {
    return findsValue(access)
        && followUp.listIdNames().stream()
            .map(HttpFields.parseRequest(followUp.entry())::get)
            .filter(id -> containsId(access.resource(), id))
            .anyMatch(id -> !isWrittenByActor(access.resource(), id, command));
  }

  private static boolean findsValue(Access access) {
    ValueSummary before = access.before();
    return before.kind() == ValueSummary.Kind.UNKNOWN
        ? access.type() == AccessType.DELETE
        : !before.equals(ValueSummary.ABSENT) && !before.equals(ValueSummary.ofNumber(0));
  }

  private boolean isWrittenByActor(Resource resource, String id, Event reader) {
    return plan.eventsByActor().stream()
        .flatMap(List::stream)
        .filter(event -> event.position().startMicros() < reader.position().startMicros())
        .flatMap(event -> event.accesses().stream())
        .filter(access -> access.type().isWrite() && containsId(access.resource(), id))
        .anyMatch(
            write ->
                StoreDrivers.getPattern(write.resource())
                    .equals(StoreDrivers.getPattern(resource)));
  }

  private static boolean containsId(Resource resource, String id) {
    return Pattern.compile("(?<!\\p{Alnum})" + Pattern.quote(id) + "(?!\\p{Alnum})")
        .matcher(resource.key() + " " + resource.field())
        .find();
  }

  private boolean repeatsContestedResults(Run run) {
    return run.steps().stream()
        .filter(
            step ->
                step.event().accesses().stream()
                    .anyMatch(access -> plan.isContested(access.resource().key())))
        .allMatch(
            step ->
                counterparts
                    .findRecorded(step.stepKey())
                    .map(Commands::describeResult)
                    .equals(Optional.of(Commands.describeResult(step.event()))));
  }
}
