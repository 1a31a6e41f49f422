package io.raceproof.replay.schedule;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.Relay;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.sandbox.testbed.Testbed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the unwatched hops of one run. It starts each hop's entry points in their recorded
 * order, and replies when those that the hop awaited have answered. The hop stays part of the
 * outside, since it may hold a lock, so both moves keep the outside order. A run that needs an
 * output which the {@link Relay} does not show goes on with the recorded one, and proves nothing.
 * Not thread-safe.
 */
final class RelayMoves {
  private final OutsideOrderCheck order;
  private final ReplayPlan plan;
  private final Testbed testbed;
  private final RunLog log;
  private final List<Hop> hops = new ArrayList<>();
  private final Set<Hop> answeredHops = new HashSet<>();
  private Verdict.@Nullable Inconclusive doubt;

  /**
   * @param sender the run's call or publish
   * @param gate null for a publish
   * @param own whether {@code relay} is the recording of this very step of this actor
   */
  private record Hop(
      Relay relay, RelayRun run, Event sender, Gate.@Nullable Call gate, boolean own) {}

  RelayMoves(OutsideOrderCheck order) {
    this.order = order;
    plan = order.context().plan();
    testbed = order.context().testbed();
    log = order.log();
  }

  Verdict.@Nullable Inconclusive getDoubt() {
    return doubt;
  }

  /** Returns the move that hands the call to its hop, if a live entry point lies behind that. */
  Optional<Move> findStart(Gate.Call gate, Optional<Event> counterpart) {
    Event call = gate.event();
    List<Event> senders = plan.liveSet().listRelayedCalls(call);
    return counterpart
        .or(
            () ->
                senders.stream()
                    .min(Comparator.comparing(sender -> !createRelay(sender).isRepeatedBy(call))))
        .filter(senders::contains)
        .map(this::createRelay)
        .map(
            relay ->
                new Move(
                    log.findActor(call),
                    log.isSpinning(call) ? Move.Readiness.FUTILE : Move.Readiness.READY,
                    () -> startCall(gate, relay, counterpart.isPresent())));
  }

  /** Hands a published message to the hop that consumed it in production, if there is one. */
  void addPublish(RunStep publish) {
    order
        .context()
        .counterparts()
        .findRecorded(publish.stepKey())
        .map(this::createRelay)
        .filter(relay -> relay.listEntries().stream().anyMatch(plan.liveSet()::contains))
        .ifPresent(relay -> addHop(relay, publish.event(), null, /* own= */ true));
  }

  List<Move> listMoves() {
    List<Move> moves = new ArrayList<>();
    for (Hop hop : hops) {
      for (Event entry : hop.run.listStartableEntries()) {
        moves.add(
            new Move(
                log.findActor(hop.run.moveEntry(entry)),
                getReadiness(hop, entry),
                () -> startEntry(hop, entry)));
      }
      Gate.Call gate = hop.gate;
      if (gate != null && !answeredHops.contains(hop) && hop.run.canReply()) {
        moves.add(
            new Move(
                log.findActor(hop.sender),
                getReadiness(hop, hop.relay.sender()),
                () -> answerCall(hop, gate)));
      }
    }
    return moves;
  }

  private Move.Readiness getReadiness(Hop hop, Event input) {
    return hop.own ? order.getReadiness(input) : Move.Readiness.READY;
  }

  private Relay createRelay(Event sender) {
    return new Relay(plan.recording(), sender);
  }

  private void startCall(Gate.Call gate, Relay relay, boolean own) {
    Event call = gate.event();
    if (!relay.isRepeatedBy(call)
        && !order.schedule().alteredInputs()
        && plan.liveSet().addEntryPoints(call)) {
      throw new LiveSetGrewException(Events.describeRoute(call));
    }
    Dependency.Kind kind = Events.findDependencyKind(call, plan.declarations());
    if (!own
        && order.schedule().mode() == Schedule.Mode.SUSPECT
        && kind == Dependency.Kind.OPAQUE) {
      addDoubt(call, "a call that this request did not make in production");
    }
    // Even a hop that passes its callee's response on may have an effect of its own.
    log.addRelease(call, own ? RunStep.Execution.RECORDED : RunStep.Execution.BORROWED);
    testbed.holdCall(gate);
    addHop(relay, call, gate, own);
  }

  private void addHop(Relay relay, Event sender, Gate.@Nullable Call gate, boolean own) {
    List<Event> entries = relay.listEntries().stream().filter(plan.liveSet()::contains).toList();
    hops.add(new Hop(relay, new RelayRun(relay, sender, entries, log), sender, gate, own));
  }

  private void startEntry(Hop hop, Event recorded) {
    Operation operation = recorded.operation();
    Optional<Bytes> forwarded = hop.relay.forwardRequest(recorded, hop.sender);
    if (forwarded.isEmpty() && !hop.relay.isRepeatedBy(hop.sender)) {
      addDoubt(hop.sender, "another request than the recorded one");
    }
    hop.run
        .streamPredecessors(recorded)
        .flatMap(earlier -> hop.run.findChangedResult(earlier).stream())
        .forEach(result -> addChangedResponse(hop, result));
    Event entry =
        hop.run
            .moveEntry(recorded)
            .withOperation(
                operation.withContent(
                    forwarded.orElse(operation.request()), operation.response(), Bytes.EMPTY));
    hop.run.markStarted(recorded);
    if (hop.own) {
      log.assignKey(entry.getId(), order.context().counterparts().getStepKey(recorded));
    }
    testbed.injectRequest(entry, hop.own ? recorded : entry);
  }

  private void answerCall(Hop hop, Gate.Call gate) {
    answeredHops.add(hop);
    Optional<Event> changed =
        hop.run
            .streamAwaitedEntries()
            .flatMap(entry -> hop.run.findChangedResult(entry).stream())
            .findFirst();
    Optional<Operation> forwarded = changed.flatMap(hop.relay::forwardResponse);
    if (changed.isPresent() && forwarded.isEmpty()) {
      addChangedResponse(hop, changed.get());
    } else if (!hop.relay.forwardsResponse()
        && hop.relay.hasReplyBody()
        && !hop.relay.isRepeatedBy(hop.sender)) {
      addDoubt(hop.sender, "another request than the recorded one");
    }
    CallMoves.repeatOutcome(testbed, gate, forwarded.orElse(hop.relay.sender().operation()));
  }

  private void addChangedResponse(Hop hop, Event result) {
    addDoubt(
        hop.sender,
        "another response of " + result.origin().service() + " to " + result.site().endpoint());
  }

  private void addDoubt(Event sender, String input) {
    // An experiment alters inputs on purpose, and only classifies a difference.
    if (doubt == null && !order.schedule().alteredInputs()) {
      String hop = sender.operation().target();
      doubt =
          new Verdict.Inconclusive(
              "The verdict depends on what the unwatched service behind "
                  + hop
                  + " does with "
                  + input,
              "attach the agent to the service behind " + hop + ", or review the race manually");
    }
  }
}
