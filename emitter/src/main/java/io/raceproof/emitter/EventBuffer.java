package io.raceproof.emitter;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The side of an emitter that a service's threads call. No method waits for I/O, and every event is
 * either queued or recorded in a gap. Thread-safe.
 */
public final class EventBuffer {
  /** The limit on one event's request, response and keys. */
  public static final int MAX_EVENT_BYTES = 3 << 20;

  /** A longer event's gap would also cover windows in which the fleet was recording. */
  private static final long MAX_SAMPLED_DURATION_MICROS = 1_000_000;

  private static final int EVENT_OVERHEAD_BYTES = 320;
  private static final int ACCESS_OVERHEAD_BYTES = 160;
  private static final int MAX_UNWATCHED_COUNT = 32;
  private static final int MAX_DESCRIPTION_LENGTH = 200;

  private final Queue<QueuedEvent> queue = new ConcurrentLinkedQueue<>();
  private final Set<PendingCommand> pendingCommands = ConcurrentHashMap.newKeySet();
  private final Map<UnwatchedKey, Long> unwatchedCounts = new ConcurrentHashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final GapRecorder gaps = new GapRecorder();
  private final HybridClock clock;
  private final long capacityBytes;
  private volatile Frame.Sampling sampling = Frame.Sampling.NONE;

  // Confined to the emitter's thread. Held events still count in queuedBytes.
  private final Queue<QueuedEvent> heldEvents = new ArrayDeque<>();
  private long heldBytes;

  EventBuffer(HybridClock clock, long capacityBytes) {
    this.clock = clock;
    this.capacityBytes = capacityBytes;
  }

  public HybridClock getClock() {
    return clock;
  }

  public void emitEvent(Event event) {
    emitEvent(event, EventHold.NONE);
  }

  public void emitEvent(Event event, EventHold hold) {
    long size = estimateBytes(event);
    long startMicros = event.position().startMicros();
    if (!sampling.keeps(startMicros)
        && event.position().endMicros() - startMicros <= MAX_SAMPLED_DURATION_MICROS) {
      gaps.addEvent(Gap.Cause.SAMPLED_OUT, event);
    } else if (size > MAX_EVENT_BYTES) {
      gaps.addEvent(Gap.Cause.OVERSIZED_EVENT, event);
    } else if (queuedBytes.addAndGet(size) > capacityBytes) {
      queuedBytes.addAndGet(-size);
      gaps.addEvent(Gap.Cause.BUFFER_FULL, event);
    } else {
      queue.add(new QueuedEvent(event, hold, size));
    }
  }

  /**
   * Holds the windows of {@code keyHashes} open. Call it before reading the command's start time,
   * and end it after emitting the command's event.
   */
  public PendingCommand beginCommand(long... keyHashes) {
    PendingCommand command = new PendingCommand(keyHashes, clock.readMicros());
    pendingCommands.add(command);
    return command;
  }

  /** Records that unknown events between the two times were not observed, as when a hook fails. */
  public void recordGap(Gap.Cause cause, long startMicros, long endMicros) {
    gaps.addUnknownEvents(cause, startMicros, endMicros);
  }

  public void countUnwatched(String library, String description) {
    UnwatchedKey key =
        new UnwatchedKey(
            library,
            description.substring(0, Math.min(description.length(), MAX_DESCRIPTION_LENGTH)));
    unwatchedCounts.merge(
        unwatchedCounts.size() < MAX_UNWATCHED_COUNT || unwatchedCounts.containsKey(key)
            ? key
            : new UnwatchedKey(library, "other operations"),
        1L,
        Long::sum);
  }

  void setSampling(Frame.Sampling sampling) {
    this.sampling = sampling;
  }

  GapRecorder getGaps() {
    return gaps;
  }

  /** Excludes the events that were held at the latest drain. */
  long getQueuedBytes() {
    return queuedBytes.get() - heldBytes;
  }

  /** Removes at least the events queued before this call. Only the emitter's thread calls it. */
  void drainEvents(Consumer<Event> consumer) {
    drainEventsExceptHeld(Long.MAX_VALUE, consumer);
  }

  /** As {@link #drainEvents}, except for the events that an {@link EventHold} still holds. */
  void drainReleasedEvents(Consumer<Event> consumer) {
    drainEventsExceptHeld(clock.readMicros() - EventHold.TIMEOUT_MICROS, consumer);
  }

  private void drainEventsExceptHeld(long minHeldEndMicros, Consumer<Event> consumer) {
    int heldCount = heldEvents.size();
    // A hold that ends during the drain must not let later events overtake earlier ones.
    Set<EventHold> activeHolds = Collections.newSetFromMap(new IdentityHashMap<>());
    heldBytes = 0;
    // An event is counted before it is queued, so the count covers every event in the queues.
    for (long remainingBytes = queuedBytes.get(); remainingBytes > 0; ) {
      QueuedEvent queued = heldCount-- > 0 ? heldEvents.poll() : queue.poll();
      if (queued == null) {
        return;
      }
      remainingBytes -= queued.size;
      if ((queued.hold.isReleased()
              && (activeHolds.isEmpty() || !activeHolds.contains(queued.hold)))
          || queued.event.position().endMicros() < minHeldEndMicros) {
        queuedBytes.addAndGet(-queued.size);
        consumer.accept(queued.hold.reviseEvent(queued.event));
      } else {
        activeHolds.add(queued.hold);
        heldEvents.add(queued);
        heldBytes += queued.size;
      }
    }
  }

  /** Returns {@code inFlight} and the held events' accesses, with each key's earliest start. */
  List<Seal.InFlightAccess> addHeldAccesses(List<Seal.InFlightAccess> inFlight) {
    Map<Long, Long> startByKey = new TreeMap<>();
    inFlight.forEach(access -> startByKey.put(access.keyHash(), access.startMicros()));
    for (QueuedEvent held : heldEvents) {
      for (Access access : held.event.accesses()) {
        startByKey.merge(
            access.resource().hashKey(), held.event.position().startMicros(), Math::min);
      }
    }
    return toInFlightAccesses(startByKey);
  }

  List<Seal.InFlightAccess> listInFlightAccesses() {
    Map<Long, Long> startByKey = new TreeMap<>();
    for (PendingCommand command : pendingCommands) {
      for (long keyHash : command.keyHashes) {
        startByKey.merge(keyHash, command.startMicros, Math::min);
      }
    }
    return toInFlightAccesses(startByKey);
  }

  private static List<Seal.InFlightAccess> toInFlightAccesses(Map<Long, Long> startByKey) {
    return startByKey.entrySet().stream()
        .map(entry -> new Seal.InFlightAccess(entry.getKey(), entry.getValue()))
        .toList();
  }

  List<UnwatchedOperation> drainUnwatched() {
    List<UnwatchedOperation> operations = new ArrayList<>();
    for (UnwatchedKey key : List.copyOf(unwatchedCounts.keySet())) {
      operations.add(
          new UnwatchedOperation(
              key.library, key.description, Objects.requireNonNull(unwatchedCounts.remove(key))));
    }
    return operations;
  }

  private static long estimateBytes(Event event) {
    Operation operation = event.operation();
    long size =
        (long) EVENT_OVERHEAD_BYTES
            + operation.request().length()
            + operation.response().length()
            + operation.seedHints().length();
    for (Access access : event.accesses()) {
      size +=
          (long) ACCESS_OVERHEAD_BYTES
              + access.resource().key().length()
              + access.resource().field().length();
    }
    return size;
  }

  /** A command that was sent and whose event is not yet emitted. */
  public final class PendingCommand {
    private final long[] keyHashes;
    private final long startMicros;

    private PendingCommand(long[] keyHashes, long startMicros) {
      this.keyHashes = keyHashes;
      this.startMicros = startMicros;
    }

    public void end() {
      pendingCommands.remove(this);
    }
  }

  private record QueuedEvent(Event event, EventHold hold, long size) {}

  private record UnwatchedKey(String library, String description) {}
}
