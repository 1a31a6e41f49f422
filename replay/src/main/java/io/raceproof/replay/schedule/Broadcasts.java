package io.raceproof.replay.schedule;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The messages of one run that the store sends to every subscribed process at once. Each copy waits
 * at its delivery gate, where it is given to an actor or discarded. Not thread-safe.
 */
final class Broadcasts {
  /** Ends a subscriber that publishes its message again until another actor moves. */
  private static final int MAX_COPY_COUNT = 32;

  private final RunContext context;
  private final RunLog log;
  private final IntPredicate isActive;
  private final List<PendingMessage> pending = new ArrayList<>();
  private final List<RunStep> publishes = new ArrayList<>();
  private final Set<PendingMessage> repeated = new HashSet<>();
  private final Set<Copy> startedCopies = new HashSet<>();

  private record Copy(EventId publish, Origin receiver) {}

  Broadcasts(RunContext context, RunLog log, IntPredicate isActive) {
    this.context = context;
    this.log = log;
    this.isActive = isActive;
  }

  /** Returns false for a message that a consumer polls for. */
  boolean tryAddMessage(PendingMessage message) {
    return StoreDrivers.isBroadcast(message.entry()) && pending.add(message);
  }

  void addPublish(RunStep publish) {
    publishes.add(publish);
  }

  Stream<PendingMessage> streamPending() {
    return pending.stream();
  }

  List<Move> listMoves(List<Gate> gates, Function<Event, Move.Readiness> readiness) {
    List<Move> moves = new ArrayList<>();
    for (Gate gate : gates) {
      if (gate instanceof Gate.Delivery copy && StoreDrivers.isBroadcast(copy.event())) {
        moves.add(
            findMessage(copy.event())
                .or(() -> findUnrecordedCopy(copy.event()))
                .map(
                    message ->
                        new Move(
                            message.actor(),
                            message.getReadiness(readiness),
                            () -> startHandler(copy, message)))
                .orElseGet(
                    () ->
                        new Move(
                            RunStep.SHARED_ACTOR,
                            Move.Readiness.READY,
                            () -> context.testbed().discardDelivery(copy))));
      }
    }
    for (PendingMessage message : pending) {
      if (message.isInjected() && !repeated.contains(message)) {
        moves.add(
            new Move(
                message.actor(), message.getReadiness(readiness), () -> repeatMessage(message)));
      }
    }
    moves.removeIf(move -> !isActive.test(move.actor()));
    return moves;
  }

  private Optional<PendingMessage> findMessage(Event copy) {
    return pending.stream()
        .filter(message -> message.entry().origin().equals(copy.origin()))
        .filter(message -> !message.isInjected() || repeated.contains(message))
        .filter(
            message ->
                Events.shareMessage(
                    Objects.requireNonNullElse(message.publish(), message.entry()), copy))
        .findFirst();
  }

  /** Every process handles what the run publishes, because it may evict a local cache. */
  private Optional<PendingMessage> findUnrecordedCopy(Event copy) {
    return publishes.stream()
        .filter(publish -> Events.shareMessage(publish.event(), copy))
        .filter(
            publish -> !startedCopies.contains(new Copy(publish.event().getId(), copy.origin())))
        .filter(publish -> startedCopies.size() < MAX_COPY_COUNT)
        .findFirst()
        .map(
            publish -> {
              long traceId =
                  Hashing.combineHashes(
                      Hashing.hashText(publish.stepKey()), copy.origin().emitterId());
              return new PendingMessage(
                  publish.actorIndex(),
                  Events.moveEntry(copy, traceId, copy.getPath()),
                  publish.event(),
                  false);
            });
  }

  private void repeatMessage(PendingMessage message) throws IOException {
    repeated.add(message);
    context.stores().getBroker(message.entry().operation()).repeatBroadcast(message.entry());
    context.testbed().awaitQuiescence();
  }

  private void startHandler(Gate.Delivery copy, PendingMessage message) {
    pending.remove(message);
    if (message.publish() != null) {
      startedCopies.add(new Copy(message.publish().getId(), copy.event().origin()));
    }
    log.assignTrace(message.entry().position().traceId(), message.actor());
    context.testbed().releaseDelivery(copy, message.entry());
  }
}
