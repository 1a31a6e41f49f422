package io.raceproof.emitter;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.wire.Frame;
import java.util.ArrayList;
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

  private final Queue<Event> queue = new ConcurrentLinkedQueue<>();
  private final Set<PendingCommand> pendingCommands = ConcurrentHashMap.newKeySet();
  private final Map<UnwatchedKey, Long> unwatchedCounts = new ConcurrentHashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final GapRecorder gaps = new GapRecorder();
  private final HybridClock clock;
  private final long capacityBytes;
  private volatile Frame.Sampling sampling = Frame.Sampling.NONE;

  EventBuffer(HybridClock clock, long capacityBytes) {
    this.clock = clock;
    this.capacityBytes = capacityBytes;
  }

  public HybridClock getClock() {
    return clock;
  }

  public void emitEvent(Event event) {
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
      queue.add(event);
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

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Removes at least the events queued before this call. Only the emitter's thread calls it. */
  void drainEvents(Consumer<Event> consumer) {
    // An event is counted before it is queued, so the count covers every event in the queue.
    for (long remainingBytes = queuedBytes.get(); remainingBytes > 0; ) {
      Event event = queue.poll();
      if (event == null) {
        return;
      }
      long size = estimateBytes(event);
      remainingBytes -= size;
      queuedBytes.addAndGet(-size);
      consumer.accept(event);
    }
  }

  List<Seal.InFlightAccess> listInFlightAccesses() {
    Map<Long, Long> startByKey = new TreeMap<>();
    for (PendingCommand command : pendingCommands) {
      for (long keyHash : command.keyHashes) {
        startByKey.merge(keyHash, command.startMicros, Math::min);
      }
    }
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

  private record UnwatchedKey(String library, String description) {}
}
