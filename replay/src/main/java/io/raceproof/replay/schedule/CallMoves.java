package io.raceproof.replay.schedule;

import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.stub.EffectAnswers;
import io.raceproof.replay.stub.RepeatedKeys;
import io.raceproof.replay.stub.StubReplies;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.sandbox.testbed.Testbed;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the calls of one run to live services, or answers them from the recording. Not
 * thread-safe.
 */
final class CallMoves {
  private final RunContext context;
  private final Testbed testbed;
  private final ReplayPlan plan;
  private final Schedule schedule;
  private final RunLog log;
  private final OutsideOrderCheck order;
  private final RelayMoves relays;
  private final Runnable eventCollection;
  private final EffectAnswers effects;
  private final RepeatedKeys repeatedKeys;

  /** Moves are listed at every step, and a selection scans the whole recording. */
  private final Map<WaitingCall, StubReplies.Reply> selectedReplies = new HashMap<>();

  private Verdict.@Nullable Inconclusive doubt;

  /** {@code stepKey} changes when a parallel call of the same site is released first. */
  private record WaitingCall(long gateId, String stepKey) {}

  /** {@code eventCollection} logs the events that have completed. */
  CallMoves(OutsideOrderCheck order, RelayMoves relays, Runnable eventCollection) {
    this.relays = relays;
    this.order = order;
    this.eventCollection = eventCollection;
    context = order.context();
    schedule = order.schedule();
    log = order.log();
    testbed = context.testbed();
    plan = context.plan();
    effects = new EffectAnswers(plan.declarations());
    repeatedKeys = context.repeatedKeys().startRun();
  }

  Verdict.@Nullable Inconclusive getDoubt() {
    return doubt != null || schedule.mode() != Schedule.Mode.SUSPECT
        ? doubt
        : effects.findDoubt().orElse(null);
  }

  Move createMove(Gate.Call gate) {
    Event call = gate.event();
    int actor = log.findActor(call);
    Optional<Event> counterpart = context.counterparts().findRecorded(log.peekKey(call));
    if (plan.liveSet().isForwarded(call)) {
      return new Move(
          actor,
          log.isSpinning(call) ? Move.Readiness.FUTILE : Move.Readiness.READY,
          () -> forwardCall(gate, counterpart));
    }
    Optional<Move> relayed = relays.findStart(gate, counterpart);
    if (relayed.isPresent()) {
      return relayed.get();
    }
    StubReplies.Reply found =
        selectedReplies.computeIfAbsent(
            new WaitingCall(gate.id(), log.peekKey(call)),
            unused -> selectReply(call, actor, counterpart));
    return new Move(
        actor,
        order.getReadiness(found.borrowed() ? counterpart.orElse(call) : found.recordedCall()),
        () -> answerCall(gate, found));
  }

  private StubReplies.Reply selectReply(Event call, int actor, Optional<Event> counterpart) {
    Optional<StubReplies.Reply> reply =
        StubReplies.findReply(
            plan,
            call,
            counterpart,
            Events.findAllocatedIds(log.getCompletedSteps().stream().map(RunStep::event)));
    boolean repeatsRecording = reply.filter(each -> !each.borrowed()).isPresent();
    if (schedule.alteredInputs()) {
      log.addWaitingCall(call);
      // The perturbation alters generated arguments, but the run must follow its original.
      reply =
          reply.or(
              () ->
                  counterpart
                      .or(() -> StubReplies.findStandIn(plan, call))
                      .map(recorded -> new StubReplies.Reply(recorded, false)));
    } else if (!repeatsRecording
        && !plan.argumentNoise().isMeasured(call)
        && !StubReplies.listExamples(plan, call).isEmpty()) {
      throw new UnmeasuredCallException(
          new RunStep(actor, log.peekKey(call), call, RunStep.Execution.BORROWED));
    } else if ((!repeatsRecording
            && (plan.liveSet().addCallee(call) || plan.liveSet().addEntryPoints(call)))
        || (reply.isEmpty() && addUnrecordedCallee(call))) {
      throw new LiveSetGrewException(Events.describeRoute(call));
    }
    if (reply.isEmpty() && context.extrapolated()) {
      return new StubReplies.Reply(StubReplies.assumeReply(plan, call), false);
    }
    return reply.orElseThrow(
        () ->
            new SandboxException(
                new Verdict.Inconclusive(
                    "The recording has no reply to "
                        + Events.describeRoute(call)
                        + " with the arguments that "
                        + call.origin().service()
                        + " sends in this schedule",
                    "add the callee to services, or wait for an occurrence in which production takes this path",
                    OperationQuery.ofCall(call))));
  }

  private boolean addUnrecordedCallee(Event call) {
    return Events.findDependencyKind(call, plan.declarations()) != Dependency.Kind.EFFECT
        && testbed
            .findService(call.operation().target())
            .map(service -> plan.liveSet().addUnrecordedCallee(call, service))
            .orElse(false);
  }

  private void forwardCall(Gate.Call gate, Optional<Event> counterpart) {
    Event call = gate.event();
    log.addRelease(call, RunStep.Execution.LIVE);
    testbed.forwardCall(
        gate,
        counterpart
            .flatMap(plan.recording()::findCalleeEntry)
            .orElseGet(
                () ->
                    Events.moveEntry(
                        plan.liveSet().findLiveEntry(call).orElseThrow(),
                        call.position().traceId(),
                        call.getPath().appendStep(0))));
    if (counterpart
        .filter(recorded -> recorded.operation().completion() == Completion.TIMED_OUT)
        .isPresent()) {
      eventCollection.run();
      if (log.getCompletedSteps().stream()
          .noneMatch(step -> step.event().getId().equals(call.getId()))) {
        testbed.failCall(gate, Completion.TIMED_OUT);
      }
    }
  }

  private void answerCall(Gate.Call gate, StubReplies.Reply reply) {
    Event call = gate.event();
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    if (reply.borrowed()
        && !log.isLazyLoad(call)
        && schedule.mode() == Schedule.Mode.SUSPECT
        && Events.findDependencyKind(call, plan.declarations()) == Dependency.Kind.OPAQUE) {
      doubt =
          new Verdict.Inconclusive(
              "The schedule borrows a reply from "
                  + Events.describeRoute(call)
                  + ", which may grant a lock or a claim only once",
              "dependencies: [{match: \"%s *%s\", kind: query}] (or kind: effect)"
                  .formatted(request.method(), KeyPattern.inferGlob(request.getPath())));
    }
    log.addRelease(
        call, reply.borrowed() ? RunStep.Execution.BORROWED : RunStep.Execution.RECORDED);
    effects.addAnswer(log.findActor(call), call, reply);
    repeatOutcome(testbed, gate, repeatedKeys.selectOutcome(call, reply.recordedCall()));
  }

  /** Ends the call as {@code recorded} ended. */
  static void repeatOutcome(Testbed testbed, Gate.Call gate, Operation recorded) {
    if (recorded.completion() == Completion.REPLIED) {
      testbed.answerCall(gate, recorded.response());
    } else {
      testbed.failCall(
          gate,
          recorded.completion() == Completion.TIMED_OUT ? Completion.TIMED_OUT : Completion.FAILED);
    }
  }
}
