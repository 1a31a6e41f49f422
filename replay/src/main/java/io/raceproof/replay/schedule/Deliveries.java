package io.raceproof.replay.schedule;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Site;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.run.RunStep;
import io.raceproof.replay.sandbox.Gate;
import io.raceproof.replay.store.PrivateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one run that wait for a consumer, and the polls that fetch them. Not thread-safe.
 */
final class Deliveries {
  /** A consumer loop may alternate between queues, so its other polls are released this often. */
  private static final int MAX_EMPTY_POLL_COUNT = 32;

  /** A consumer that requeues until another actor moves must not loop forever when run alone. */
  private static final int MAX_UNRECORDED_COUNT = 8;

  private final RunContext context;
  private final RunLog log;
  private final List<Integer> activeActors;
  private final List<Pending> pending = new ArrayList<>();
  private final Set<Long> usedTraceIds = new HashSet<>();
  private int emptyPollCount;
  private int unrecordedCount;

  Deliveries(RunContext context, RunLog log, List<Integer> activeActors) {
    this.context = context;
    this.log = log;
    this.activeActors = activeActors;
  }

  /** Queues the recorded message that starts {@code actor}. */
  void addRecorded(int actor, Event entry) {
    usedTraceIds.add(entry.position().traceId());
    pending.add(new Pending(actor, entry, true, false));
  }

  /** Queues the deliveries of what {@code publish} has just published: one for each consumer. */
  void addPublished(RunStep publish) {
    ReplayPlan plan = context.plan();
    List<Event> recorded =
        context
            .counterparts()
            .findRecorded(publish.stepKey())
            .map(plan.recording()::listDeliveries)
            .orElse(List.of());
    Stream<Event> examples =
        plan.recording()
            .streamEvents()
            .filter(event -> Events.isDelivery(event) && Events.shareQueue(event, publish.event()));
    Set<Site> consumers = new HashSet<>();
    boolean requeued =
        plan.recording()
                .streamEnclosingEntries(publish.event())
                .anyMatch(entry -> Events.shareQueue(entry, publish.event()))
            || plan.recording().getTrace(publish.event().position().traceId()).events().isEmpty();
    for (Event entry :
        Stream.concat(recorded.stream(), examples)
            .filter(each -> plan.liveSet().getOrigins().contains(each.origin()))
            .toList()) {
      int rootIndex = recorded.contains(entry) ? plan.actors().roots().indexOf(entry) : -1;
      boolean newConsumer = consumers.add(entry.site());
      if (recorded.contains(entry)
          && (newConsumer || rootIndex >= 0)
          && usedTraceIds.add(entry.position().traceId())) {
        pending.add(
            new Pending(rootIndex >= 0 ? rootIndex : publish.actorIndex(), entry, false, requeued));
      } else if (newConsumer && unrecordedCount++ < MAX_UNRECORDED_COUNT) {
        long traceId =
            Hashing.combineHashes(Hashing.hashText(publish.stepKey()), entry.site().id());
        pending.add(
            new Pending(
                publish.actorIndex(),
                Events.moveEntry(entry, traceId, entry.getPath()),
                false,
                requeued));
      }
    }
  }

  boolean hasStarted(Event entry) {
    return usedTraceIds.contains(entry.position().traceId())
        && pending.stream().noneMatch(message -> message.entry.equals(entry));
  }

  /** Whether a recorded message that starts an actor has found no consumer. */
  boolean hasUndeliveredRoot() {
    return pending.stream().anyMatch(Pending::injected);
  }

  /** {@code readiness} says whether a recorded entry may start. */
  List<Move> listMoves(List<Gate> gates, Function<Event, Move.Readiness> readiness)
      throws IOException {
    List<Move> moves = new ArrayList<>();
    for (Pending message : pending) {
      boolean queuedBehind =
          !message.injected
              && pending.stream()
                  .takeWhile(other -> !other.equals(message))
                  .anyMatch(
                      other ->
                          !other.injected
                              && other.entry.site().equals(message.entry.site())
                              && Events.shareQueue(other.entry, message.entry));
      if (queuedBehind
          || (message.actor != RunStep.SHARED_ACTOR && !activeActors.contains(message.actor))) {
        continue;
      }
      Move.Readiness ready =
          Collections.max(
              List.of(
                  readiness.apply(message.entry),
                  message.requeued ? Move.Readiness.FUTILE : Move.Readiness.READY));
      List<Gate.Poll> polls =
          gates.stream()
              .filter(Gate.Poll.class::isInstance)
              .map(Gate.Poll.class::cast)
              .filter(poll -> poll.event().origin().equals(message.entry.origin()))
              .toList();
      Gate.Poll poll = findPoll(polls, message);
      if (poll != null) {
        moves.add(new Move(message.actor, ready, () -> deliverMessage(poll, message)));
      } else if (!polls.isEmpty() && emptyPollCount < MAX_EMPTY_POLL_COUNT) {
        moves.add(
            new Move(
                message.actor,
                Collections.max(List.of(ready, Move.Readiness.FUTILE)),
                () -> {
                  emptyPollCount++;
                  releasePoll(polls.get(0), null);
                }));
      }
    }
    for (Gate gate : gates) {
      if (gate instanceof Gate.Delivery delivery) {
        moves.add(createStart(delivery));
      }
    }
    return moves;
  }

  /** Starts a message that a poll fetched beside the one for which it was released. */
  private Move createStart(Gate.Delivery gate) {
    Pending message =
        pending.stream()
            .filter(each -> !each.injected && Events.shareQueue(each.entry, gate.event()))
            .findFirst()
            .orElseGet(
                () ->
                    new Pending(
                        RunStep.SHARED_ACTOR,
                        Events.moveEntry(
                            gate.event(),
                            Hashing.mixBits(log.getCompletedSteps().size() + 1L),
                            gate.event().getPath()),
                        false,
                        false));
    return new Move(message.actor, Move.Readiness.READY, () -> startHandler(gate, message));
  }

  private Gate.@Nullable Poll findPoll(List<Gate.Poll> polls, Pending message) throws IOException {
    for (Gate.Poll poll : polls) {
      Operation operation = poll.event().operation();
      PrivateStore store = context.stores().getStore(operation);
      if (operation.protocol() == message.entry.operation().protocol()
          && store.canReceive(operation, message.entry)
          && (message.injected || store.hasMessage(operation, getConsumerId(poll)))) {
        return poll;
      }
    }
    return null;
  }

  private void deliverMessage(Gate.Poll poll, Pending message) throws IOException {
    pending.remove(message);
    Set<Long> earlierGateIds =
        context.testbed().listGates().stream().map(Gate::id).collect(Collectors.toSet());
    releasePoll(poll, message.injected ? message.entry : null);
    context.testbed().listGates().stream()
        .filter(gate -> gate instanceof Gate.Delivery && !earlierGateIds.contains(gate.id()))
        .findFirst()
        .ifPresent(gate -> startHandler((Gate.Delivery) gate, message));
  }

  private void startHandler(Gate.Delivery gate, Pending message) {
    pending.remove(message);
    // One entry can hold a batch of messages.
    pending.removeAll(
        pending.stream()
            .filter(
                other ->
                    !other.injected
                        && other.entry.site().equals(message.entry.site())
                        && Events.shareQueue(other.entry, message.entry))
            .limit(Math.max(0, gate.event().messages().size() - 1))
            .toList());
    log.assignTrace(message.entry.position().traceId(), message.actor);
    context.testbed().releaseDelivery(gate, message.entry);
  }

  private void releasePoll(Gate.Poll poll, @Nullable Event recordedDelivery) throws IOException {
    context
        .stores()
        .getStore(poll.event().operation())
        .preparePoll(poll.event().operation(), getConsumerId(poll), recordedDelivery);
    context.testbed().releaseGate(poll);
  }

  private static String getConsumerId(Gate.Poll poll) {
    return Long.toString(poll.event().origin().emitterId());
  }

  /**
   * A message that {@code actor} will handle as {@code entry}.
   *
   * @param injected whether it comes from the recording, and not from a publish of this run
   * @param requeued whether its consumer published it, to retry later
   */
  private record Pending(int actor, Event entry, boolean injected, boolean requeued) {}
}
