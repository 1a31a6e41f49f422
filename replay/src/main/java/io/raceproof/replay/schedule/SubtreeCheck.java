package io.raceproof.replay.schedule;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.HttpFields;
import io.raceproof.replay.plan.InertKeys;
import io.raceproof.replay.plan.OmittedCallers;
import io.raceproof.replay.plan.Relay;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.ResponseShapes;
import io.raceproof.replay.plan.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that subtrees are atomic for their omitted callers: every interleaving has the responses,
 * calls and final state of one serial order, and production shows what the callers do with the
 * responses of each serial order. The whole requests then end as they do one after the other.
 *
 * <p>With {@link Scope#SINGLE_KEY}, all orders must have the recorded responses and equal commands.
 *
 * <p>Each method throws {@link SliceEscapedException} otherwise. Not thread-safe.
 */
final class SubtreeCheck {
  /** What a run leaves to the code outside its subtrees. */
  private record Outputs(
      Map<Integer, Map<String, String>> responses,
      Set<String> actions,
      Map<Resource, StoredValue> state) {
    boolean hasSameActions(Outputs other) {
      return responses.equals(other.responses) && actions.equals(other.actions);
    }
  }

  private final ReplayPlan plan;
  private final OmittedCallers callers;
  private final InertKeys inertKeys;
  private final boolean singleKey;
  private final List<Outputs> serialOutputs = new ArrayList<>();

  SubtreeCheck(ReplayPlan plan, OmittedCallers callers) {
    this.plan = plan;
    this.callers = callers;
    inertKeys = plan.liveSet().getInertKeys();
    singleKey = plan.liveSet().getScope() == Scope.SINGLE_KEY;
  }

  void checkSerialRun(Run run) {
    checkWrites(run);
    for (int actor : plan.listActors()) {
      if (!isRecordedResponse(actor, findResponse(run, actor))) {
        throw new SliceEscapedException("a serial order gives a response that no caller recorded");
      }
    }
    Outputs outputs = collectOutputs(run);
    if (singleKey && !serialOutputs.stream().allMatch(outputs::hasSameActions)) {
      throw new SliceEscapedException("the serial orders have different outputs");
    }
    if (!singleKey
        && serialOutputs.stream().anyMatch(other -> !other.state.equals(outputs.state))
        && doCallersChangeOneHost()) {
      throw new SliceEscapedException("omitted code may tell a third party of the opposite order");
    }
    serialOutputs.add(outputs);
  }

  /** A declared effect accumulates, and a watched callee's own accesses show what it replaces. */
  private boolean doCallersChangeOneHost() {
    return callers.outsideCalls().stream()
        .filter(call -> !Events.isReadingCall(call, plan.declarations()))
        .filter(
            call -> Events.findDependencyKind(call, plan.declarations()) != Dependency.Kind.EFFECT)
        .collect(
            Collectors.groupingBy(
                call -> call.operation().target(),
                Collectors.mapping(call -> call.position().traceId(), Collectors.toSet())))
        .values()
        .stream()
        .anyMatch(traceIds -> traceIds.size() > 1);
  }

  void checkInterleavedRun(Run run) {
    checkWrites(run);
    if (!serialOutputs.contains(collectOutputs(run))) {
      throw new SliceEscapedException("an interleaving has the outputs of no serial order");
    }
  }

  private void checkWrites(Run run) {
    List<Access> omittedReads =
        callers.events().stream()
            .flatMap(event -> event.accesses().stream())
            .filter(access -> access.type().isRead() && !access.isUnitIncrement())
            .toList();
    if (!singleKey
        && run.streamEvents()
            .filter(event -> !Events.isPublish(event))
            .flatMap(event -> event.accesses().stream())
            .filter(access -> access.type().isWrite())
            .anyMatch(
                write ->
                    omittedReads.stream()
                        .anyMatch(read -> read.resource().overlaps(write.resource())))) {
      throw new SliceEscapedException("omitted code reads a key that the subtrees write");
    }
  }

  /**
   * Callers with the same code show what each would do with the other's response. Only numbers and
   * the request's own values may differ then.
   */
  private boolean isRecordedResponse(int actor, Optional<Event> response) {
    Event own = plan.actors().roots().get(actor);
    if (response.isEmpty()) {
      return !Events.isHttpExchange(own);
    }
    return Relay.haveEqualResponses(own, response.get())
        || (callers.symmetric()
            && !singleKey
            && plan.actors().roots().stream()
                .filter(Events::isHttpExchange)
                .map(ResponseShapes::describeShape)
                .anyMatch(ResponseShapes.describeShape(response.get())::equals));
  }

  private Optional<Event> findResponse(Run run, int actor) {
    Event root = plan.actors().roots().get(actor);
    return run.streamEvents()
        .filter(event -> event.getId().equals(root.getId()) && Events.isHttpExchange(event))
        .findFirst();
  }

  private Outputs collectOutputs(Run run) {
    Map<Integer, Map<String, String>> responses = new HashMap<>();
    for (int actor : plan.listActors()) {
      findResponse(run, actor)
          .ifPresent(entry -> responses.put(actor, ResponseShapes.describeResponse(entry)));
    }
    return new Outputs(
        responses,
        run.steps().stream()
            .filter(step -> isOutgoing(step) && !isCacheLoad(step.event()))
            .map(step -> step.stepKey() + " " + describeArguments(step.event()))
            .collect(Collectors.toSet()),
        run.finalState().entries().stream()
            .filter(entry -> !plan.ignoresOrderOf(entry.key()))
            .collect(Collectors.toMap(StoreState.Entry::key, StoreState.Entry::value)));
  }

  /** A watched callee may also work where no trace follows it, unless its call is a read. */
  private boolean isCacheLoad(Event outgoing) {
    return inertKeys.followsCacheMiss(outgoing)
        && (outgoing.kind() != EventKind.CALL
            || Events.isReadingCall(outgoing, plan.declarations()));
  }

  /** The state of other keys than a single one is reset, so their commands stand for it. */
  private boolean isOutgoing(RunStep step) {
    Event event = step.event();
    return event.kind() == EventKind.CALL
        ? step.execution() != RunStep.Execution.LIVE
        : Events.isPublish(event)
            || (event.kind() == EventKind.COMMAND && plan.keepsRecordedResult(event));
  }

  private static String describeArguments(Event outgoing) {
    Bytes request = outgoing.operation().request();
    if (outgoing.kind() != EventKind.CALL) {
      return request.toUtf8();
    }
    // An omitted callee may branch on the method or on a header alone.
    RecordedRequest call = RecordedRequest.decode(request);
    return call.method() + " " + call.headers() + " " + HttpFields.parseRequest(outgoing);
  }
}
