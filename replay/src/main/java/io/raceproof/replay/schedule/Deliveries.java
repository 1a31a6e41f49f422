package io.raceproof.replay.schedule;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.stores.api.PrivateBroker;
import io.raceproof.stores.api.QueuedMessage;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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
  private static final int MAX_UNRECORDED_COUNT = 12;

  /** Bounds the starts of a job that never polls, and the polls of one that never ends. */
  private static final int MAX_JOB_MOVE_COUNT = 96;

  private final RunContext context;
  private final RunLog log;
  private final List<Integer> activeActors;
  private final Broadcasts broadcasts;
  private final AbsentConsumers absentConsumers;
  private final List<PendingMessage> pending = new ArrayList<>();

  /** The messages that a poll has returned, but whose handlers wait for a thread. */
  private final List<PendingMessage> fetched = new ArrayList<>();

  private final Set<Long> usedTraceIds = new HashSet<>();
  private int emptyPollCount;
  private int unrecordedCount;
  private int jobMoveCount;

  /** Whether a consumer was still retrying at the limit, with its queue held up behind it. */
  private boolean queueStalled;

  /** Whether a message waits for a scheduled job that cannot poll. */
  private boolean jobStalled;

  /** Whether a message waits for a consumer that has not polled in this run. */
  private boolean consumerAbsent;

  Deliveries(RunContext context, RunLog log, Schedule schedule) {
    this.context = context;
    this.log = log;
    activeActors = schedule.actorOrder();
    absentConsumers = new AbsentConsumers(context, schedule);
    broadcasts = new Broadcasts(context, log, this::isActive);
  }

  /** Queues the recorded message that starts {@code actor}. */
  void addRecorded(int actor, Event entry) {
    usedTraceIds.add(entry.position().traceId());
    pending.add(new PendingMessage(actor, entry, null, false));
    pending.removeIf(broadcasts::tryAddMessage);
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
            .filter(event -> Events.reachesConsumer(publish.event(), event));
    Set<Site> consumers = new HashSet<>();
    boolean requeued =
        plan.recording()
                .streamEnclosingEntries(publish.event())
                .anyMatch(entry -> Events.reachesConsumer(publish.event(), entry))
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
            new PendingMessage(
                rootIndex >= 0 ? rootIndex : publish.actorIndex(),
                entry,
                publish.event(),
                requeued));
      } else if (newConsumer && unrecordedCount++ < MAX_UNRECORDED_COUNT) {
        long traceId =
            Hashing.combineHashes(Hashing.hashText(publish.stepKey()), entry.site().id());
        pending.add(
            new PendingMessage(
                publish.actorIndex(),
                Events.moveEntry(entry, traceId, entry.getPath()),
                publish.event(),
                requeued));
      } else if (newConsumer) {
        queueStalled |= rewindsQueue(publish.event());
      }
    }
    broadcasts.addPublish(publish);
    pending.removeIf(broadcasts::tryAddMessage);
    pending.sort(Comparator.comparing(message -> !rewindsQueue(message.publish())));
  }

  private static boolean rewindsQueue(@Nullable Event publish) {
    return publish != null && StoreDrivers.getBrokerDriver(publish).rewindsQueue(publish);
  }

  boolean hasStarted(Event entry) {
    return usedTraceIds.contains(entry.position().traceId())
        && Stream.of(pending.stream(), fetched.stream(), broadcasts.streamPending())
            .flatMap(Function.identity())
            .noneMatch(message -> message.entry().equals(entry));
  }

  /** Whether a recorded message that starts an actor has found no consumer. */
  boolean hasUndeliveredRoot() {
    return jobStalled
        || broadcasts.streamPending().anyMatch(PendingMessage::isInjected)
        || pending.stream().anyMatch(message -> message.isInjected() || queueStalled);
  }

  boolean hasAbsentConsumer() {
    return consumerAbsent;
  }

  /** {@code readiness} says whether a recorded entry may start. */
  List<Move> listMoves(List<Gate> gates, Function<Event, Move.Readiness> readiness)
      throws IOException {
    List<Move> moves = new ArrayList<>(broadcasts.listMoves(gates, readiness));
    jobStalled = false;
    consumerAbsent = false;
    for (PendingMessage message : pending) {
      boolean queuedBehind =
          !message.isInjected()
              && pending.stream()
                  .takeWhile(other -> !other.equals(message))
                  .anyMatch(
                      other ->
                          !other.isInjected()
                              && other.entry().site().equals(message.entry().site())
                              && other.sharesQueue(message));
      if (queuedBehind || !isActive(message.actor())) {
        continue;
      }
      Move.Readiness ready = message.getReadiness(readiness);
      List<Gate.Poll> polls =
          gates.stream()
              .filter(Gate.Poll.class::isInstance)
              .map(Gate.Poll.class::cast)
              .filter(poll -> poll.event().origin().equals(message.entry().origin()))
              .toList();
      Gate.Poll poll = findPoll(polls, message);
      Optional<String> jobName =
          StoreDrivers.getBrokerDriver(message.entry()).findConsumerJob(message.entry());
      if (poll != null) {
        moves.add(new Move(message.actor(), ready, () -> deliverMessage(poll, message)));
      } else if (jobName.isPresent()) {
        Optional<Move> start = findJobStart(message, jobName.get(), ready);
        start.ifPresent(moves::add);
        jobStalled |= start.isEmpty();
      } else if (!polls.isEmpty() && emptyPollCount < MAX_EMPTY_POLL_COUNT) {
        moves.add(
            new Move(
                message.actor(),
                Collections.max(List.of(ready, Move.Readiness.FUTILE)),
                () -> {
                  emptyPollCount++;
                  releasePoll(polls.get(0), null);
                }));
      } else if (absentConsumers.awaitConsumer(message)) {
        return listMoves(context.testbed().listGates(), readiness);
      } else {
        consumerAbsent |= absentConsumers.lacksConsumer(message);
      }
    }
    for (Gate gate : gates) {
      if (gate instanceof Gate.Delivery delivery && !StoreDrivers.isBroadcast(delivery.event())) {
        moves.add(createStart(delivery));
      } else if (gate instanceof Gate.Poll poll && mayEndJob(poll)) {
        moves.add(
            createJobMove(
                RunStep.SHARED_ACTOR, Move.Readiness.READY, () -> releasePoll(poll, null)));
      }
    }
    return moves;
  }

  private boolean isActive(int actor) {
    return actor == RunStep.SHARED_ACTOR || activeActors.contains(actor);
  }

  private Optional<Move> findJobStart(
      PendingMessage message, String jobName, Move.Readiness ready) {
    return context
        .testbed()
        .findConsumerJobStart(message.entry().origin(), jobName)
        .filter(start -> jobMoveCount < MAX_JOB_MOVE_COUNT)
        .map(start -> createJobMove(message.actor(), ready, start::run));
  }

  /** A job's poll for which nothing is queued returns, since other jobs may need its thread. */
  private boolean mayEndJob(Gate.Poll poll) throws IOException {
    if (poll.event().position().traceId() != ReplayEnvironment.CONSUMER_JOB_TRACE_ID
        || jobMoveCount >= MAX_JOB_MOVE_COUNT) {
      return false;
    }
    Operation operation = poll.event().operation();
    PrivateBroker store = context.stores().getBroker(operation);
    return !store.hasMessage(operation, getConsumerId(poll))
        && pending.stream().noneMatch(message -> store.canReceive(operation, message.entry()));
  }

  private Move createJobMove(int actor, Move.Readiness ready, Move.Action action) {
    return new Move(
        actor,
        ready,
        () -> {
          jobMoveCount++;
          action.perform();
        });
  }

  /** Starts a message that waited for a thread, or that a poll fetched beside another one. */
  private Move createStart(Gate.Delivery gate) {
    PendingMessage message =
        Stream.concat(
                fetched.stream()
                    .filter(each -> each.entry().origin().equals(gate.event().origin())),
                pending.stream().filter(each -> !each.isInjected()))
            .filter(each -> Events.shareQueue(each.entry(), gate.event()))
            .findFirst()
            .orElseGet(
                () ->
                    new PendingMessage(
                        RunStep.SHARED_ACTOR,
                        Events.moveEntry(
                            gate.event(),
                            Hashing.mixBits(log.getCompletedSteps().size() + 1L),
                            gate.event().getPath()),
                        null,
                        false));
    return new Move(message.actor(), Move.Readiness.READY, () -> startHandler(gate, message));
  }

  private Gate.@Nullable Poll findPoll(List<Gate.Poll> polls, PendingMessage message)
      throws IOException {
    for (Gate.Poll poll : polls) {
      Operation operation = poll.event().operation();
      PrivateBroker store = context.stores().getBroker(operation);
      if (operation.protocol() == message.entry().operation().protocol()
          && store.canDeliver(operation, getConsumerId(poll), message.toMessage())) {
        return poll;
      }
    }
    return null;
  }

  private void deliverMessage(Gate.Poll poll, PendingMessage message) throws IOException {
    pending.remove(message);
    absentConsumers.addDelivery(message);
    Set<Long> earlierGateIds =
        context.testbed().listGates().stream().map(Gate::id).collect(Collectors.toSet());
    releasePoll(poll, message.toMessage());
    context.testbed().listGates().stream()
        .filter(gate -> gate instanceof Gate.Delivery && !earlierGateIds.contains(gate.id()))
        .findFirst()
        .ifPresentOrElse(
            gate -> startHandler((Gate.Delivery) gate, message), () -> fetched.add(message));
  }

  private void startHandler(Gate.Delivery gate, PendingMessage message) {
    pending.remove(message);
    fetched.remove(message);
    absentConsumers.addDelivery(message);
    // One entry can hold a batch of messages.
    pending.removeAll(
        pending.stream()
            .filter(
                other ->
                    !other.isInjected()
                        && other.entry().site().equals(message.entry().site())
                        && Events.shareQueue(other.entry(), message.entry()))
            .limit(Math.max(0, gate.event().messages().size() - 1))
            .toList());
    log.assignTrace(message.entry().position().traceId(), message.actor());
    context.testbed().releaseDelivery(gate, message.entry());
  }

  private void releasePoll(Gate.Poll poll, @Nullable QueuedMessage message) throws IOException {
    Operation operation = poll.event().operation();
    PrivateBroker store = context.stores().getBroker(operation);
    if (message == null) {
      store.preparePoll(operation, getConsumerId(poll), null);
    } else {
      store.prepareDelivery(operation, getConsumerId(poll), message);
    }
    context.testbed().releaseGate(poll);
  }

  private static String getConsumerId(Gate.Poll poll) {
    return Long.toString(poll.event().origin().emitterId());
  }
}
