package io.raceproof.oracle.comparison;

import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Whether an actor did its work in a run, judged against what it does alone. */
public enum Acceptance {
  ACCEPTED,
  /** It took another path, and its client can tell or it runs again. */
  REFUSED,
  /**
   * It omitted work, and the runs do not show whether anyone learns of that. Or it succeeded
   * although it fails alone.
   */
  UNCLEAR;

  static Acceptance classifyBehavior(Behavior actual, Behavior alone) {
    boolean omits = actual.omitsActionOf(alone) || actual.hasOtherScriptResult(alone);
    boolean adds = alone.omitsActionOf(actual);
    if ((omits || adds) && (actual.hasOtherDecision(alone) || actual.awaitsNextRun())) {
      // If the solo run is the refusal, a reference without this actor would hide its work.
      return hasStatus(alone, status -> status >= 400) && hasStatus(actual, status -> status < 400)
          ? UNCLEAR
          : REFUSED;
    }
    // Work that is only done on this path, such as storing a failure, may tell the client later.
    return omits
            && (adds || !actual.answer().equals(alone.answer()) || mayBeRedelivered(actual, alone))
        ? UNCLEAR
        : ACCEPTED;
  }

  static boolean hasStatus(Behavior behavior, IntPredicate condition) {
    return behavior
        .findRoot()
        .flatMap(Messages::decodeResponse)
        .filter(response -> condition.test(response.status()))
        .isPresent();
  }

  /**
   * Whether a delivery failed, or omitted the final command on its own queue that it otherwise
   * sends.
   */
  private static boolean mayBeRedelivered(Behavior actual, Behavior expected) {
    List<String> performedKeys = actual.listOperationKeys();
    Set<Long> deliveryTraceIds =
        streamDeliveries(expected)
            .map(delivery -> delivery.position().traceId())
            .collect(Collectors.toSet());
    Optional<Event> omitted =
        expected.steps().stream()
            .filter(step -> step.event().kind() == EventKind.COMMAND)
            .filter(step -> deliveryTraceIds.contains(step.event().position().traceId()))
            .reduce((earlier, later) -> later)
            .filter(
                step ->
                    !performedKeys.contains(step.stepKey()) && step.event().messages().isEmpty())
            .map(RunStep::event);
    return streamDeliveries(actual)
        .map(Event::operation)
        .anyMatch(
            delivery ->
                delivery.completion() == Completion.FAILED
                    || omitted
                        .filter(
                            command ->
                                command.operation().protocol() == delivery.protocol()
                                    && command.accesses().stream()
                                        .allMatch(
                                            access ->
                                                delivery
                                                    .request()
                                                    .toUtf8()
                                                    .contains(access.resource().key())))
                        .isPresent());
  }

  private static Stream<Event> streamDeliveries(Behavior behavior) {
    return behavior
        .streamEvents()
        .filter(event -> event.kind() == EventKind.ENTRY && !event.messages().isEmpty());
  }
}
