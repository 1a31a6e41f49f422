package io.raceproof.emitter;

import io.raceproof.protocol.batch.EventPart;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.wire.Frame;
import java.lang.ref.Reference;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The side of an emitter that a service's threads call. No method waits for I/O, and every event is
 * either queued or recorded in a gap. Thread-safe.
 */
public final class EventBuffer {
  /** The limit on one event's request, response and keys. */
  public static final int MAX_EVENT_BYTES = 3 << 20;

  /** How long an event may run after {@link #canSkipEvent} without reaching a recorded window. */
  private static final long MAX_SKIPPED_DURATION_MICROS = 1_000_000;

  /** Sampling must still shed the load of a service whose work consists of outside writes. */
  private static final long MAX_EXEMPT_BYTES_PER_SECOND = 64 << 10;

  private static final long EXEMPT_BURST_MICROS = 4_000_000;

  /** The time until which the exempt events so far have used up their rate. */
  private final AtomicLong exemptUntilMicros = new AtomicLong();

  private final EventQueue queue;
  private final MemoryBudget budget;
  private final UnwatchedCounts unwatchedCounts = new UnwatchedCounts();

  private final Set<Long> destinationIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> calleeIds = ConcurrentHashMap.newKeySet();
  private final GapRecorder gaps = new GapRecorder();
  private final PendingCommands commands = new PendingCommands(gaps);
  private final HybridClock clock;

  private volatile Frame.Sampling sampling = Frame.Sampling.NONE;

  EventBuffer(HybridClock clock, MemoryBudget budget, MemoryBudget eventShare) {
    this.clock = clock;
    this.budget = budget;
    queue = new EventQueue(budget.getCapacityBytes() / 3, eventShare);
  }

  /**
   * Returns the budget of events and batches, from which instrumentation reserves its own state.
   */
  public MemoryBudget getBudget() {
    return budget;
  }

  public HybridClock getClock() {
    return clock;
  }

  public void emitEvent(Event event) {
    emitEvent(DeferredEvent.of(event));
  }

  public void emitEvent(DeferredEvent event) {
    if (isSampledOut(event.startMicros, event.endMicros) && !tryExemptEvent(event)) {
      dropEvent(Gap.Cause.SAMPLED_OUT, event);
    } else if (event.sizeBytes > MAX_EVENT_BYTES) {
      dropEvent(Gap.Cause.OVERSIZED_EVENT, event);
    } else {
      // The service's threads build the events while the emitter's thread cannot keep up.
      boolean sendable = !queue.isBacklogged() || buildEvent(event);
      if (sendable && !queue.offerEvent(event)) {
        dropEvent(Gap.Cause.BUFFER_FULL, event);
      }
    }
  }

  private boolean tryExemptEvent(DeferredEvent event) {
    if (!event.isExemptFromSampling() || event.sizeBytes > MAX_EXEMPT_BYTES_PER_SECOND) {
      return false;
    }
    long nowMicros = clock.readMicros();
    long costMicros = event.sizeBytes * 1_000_000 / MAX_EXEMPT_BYTES_PER_SECOND;
    long limitMicros = nowMicros + EXEMPT_BURST_MICROS;
    return exemptUntilMicros.getAndUpdate(
            micros -> micros < limitMicros ? Math.max(micros, nowMicros) + costMicros : micros)
        < limitMicros;
  }

  /** As {@link #skipEvent}, for an {@link LinkIds#isOutsideWrite outside write}. */
  public void skipOutsideWrite(long startMicros) {
    gaps.addUnbuiltEvents(
        Gap.Cause.SAMPLED_OUT,
        startMicros,
        startMicros,
        EventKind.CALL.eventCount(),
        /* hasAccesses= */ false,
        /* hasCalls= */ true);
  }

  /** Counts an event that is sampled out, in place of building and emitting it. */
  public void skipEvent(EventKind kind, long startMicros, long endMicros) {
    boolean hasAccesses = kind == EventKind.COMMAND;
    // An event without accesses matters only to its own trace, whose windows include its start.
    gaps.addUnbuiltEvents(
        Gap.Cause.SAMPLED_OUT,
        startMicros,
        hasAccesses ? endMicros : startMicros,
        kind.eventCount(),
        hasAccesses,
        /* hasCalls= */ false);
  }

  /** Whether an event with these times would not be sent. */
  public boolean isSampledOut(long startMicros, long endMicros) {
    // A gap that reached into a slice would make one of its windows incomplete.
    return sampling.omitsInterval(startMicros, endMicros);
  }

  /**
   * Whether an event that starts at {@code startMicros} need not be captured, and can end with
   * {@link #skipEvent}. Costs one volatile read and one comparison while the fleet records.
   */
  public boolean canSkipEvent(long startMicros) {
    return isSampledOut(startMicros, startMicros + MAX_SKIPPED_DURATION_MICROS);
  }

  private void dropEvent(Gap.Cause cause, DeferredEvent dropped) {
    if (buildEvent(dropped)) {
      gaps.addEvent(cause, Objects.requireNonNull(dropped.event));
    }
  }

  /** Returns false, having recorded a gap, if the event cannot be built or sent. */
  private boolean buildEvent(DeferredEvent deferred) {
    if (deferred.event != null) {
      return true;
    }
    try {
      Event event = deferred.createEvent();
      if (DeferredEvent.measureContent(event.operation(), event.accesses()) > MAX_EVENT_BYTES) {
        gaps.addEvent(Gap.Cause.OVERSIZED_EVENT, event);
        return false;
      }
      if (deferred.isStoreUnknown()) {
        gaps.addEvent(Gap.Cause.HOOK_FAILURE, event);
        return false;
      }
      deferred.event = event;
      return true;
    } catch (RuntimeException | LinkageError | StackOverflowError failure) {
      recordBuildFailure(failure, deferred.startMicros, deferred.endMicros);
      return false;
    }
  }

  private void recordBuildFailure(Throwable failure, long startMicros, long endMicros) {
    countUnwatched("agent", "cannot build an event: " + failure.getClass().getName());
    recordGap(Gap.Cause.HOOK_FAILURE, startMicros, endMicros);
  }

  /**
   * Holds the windows of {@code keyHashes} open. Call it before reading the command's start time,
   * and end it after emitting the command's event.
   */
  public PendingCommand beginCommand(long... keyHashes) {
    return beginCommand(() -> keyHashes);
  }

  /**
   * {@code keyHashes} runs on the emitter's thread, and only if a seal finds the command pending.
   */
  public PendingCommand beginCommand(Supplier<long[]> keyHashes) {
    return commands.addCommand(keyHashes, clock.readMicros());
  }

  /** Records that unknown events between the two times were not observed, as when a hook fails. */
  public void recordGap(Gap.Cause cause, long startMicros, long endMicros) {
    gaps.addUnknownEvents(cause, startMicros, endMicros);
  }

  /** Records a gap for {@code event}, whose emission threw. Allocates nothing. */
  public void recordLoss(DeferredEvent event) {
    recordGap(Gap.Cause.HOOK_FAILURE, event.startMicros, event.endMicros);
  }

  /** Starts or ends an interval in which events are not observed. Allocates nothing. */
  public void setGapOngoing(Gap.Cause cause, boolean ongoing) {
    gaps.setOngoing(cause, ongoing, clock.readMicros());
  }

  public void countUnwatched(String library, String description) {
    unwatchedCounts.countOperation(library, description);
  }

  /**
   * Declares that the service consumes {@code destination}, the key that a publish to it accesses.
   * Candidates then wait for its deliveries.
   */
  public void declareConsumer(String destination) {
    Long id = DestinationIds.hashDestination(destination);
    if (!destinationIds.contains(id) && destinationIds.size() < DestinationIds.MAX_COUNT) {
      destinationIds.add(id);
    }
  }

  /** Declares that the service calls {@code target}, a third party, even if the call is omitted. */
  public void declareCallee(String target) {
    Long id = DestinationIds.fromCallee(LinkIds.hashTarget(target));
    if (!calleeIds.contains(id)) {
      calleeIds.add(id);
    }
  }

  void drainDestinations(LongConsumer consumer) {
    for (Set<Long> declared : List.of(destinationIds, calleeIds)) {
      for (Iterator<Long> ids = declared.iterator(); ids.hasNext(); ids.remove()) {
        consumer.accept(ids.next());
      }
    }
  }

  /** {@code listener} runs on a service's thread when enough events await encoding. */
  void setBacklogListener(Runnable listener) {
    queue.setBacklogListener(listener);
  }

  void setSampling(Frame.Sampling sampling) {
    this.sampling = sampling;
  }

  Frame.Sampling getSampling() {
    return sampling;
  }

  GapRecorder getGaps() {
    return gaps;
  }

  /** Excludes the events that were held at the latest drain. */
  long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  /** Removes at least the events queued before this call. Only the emitter's thread calls it. */
  void drainEvents(BiConsumer<Event, EventPart> consumer) {
    buildEvents();
    queue.drainEvents(Long.MAX_VALUE, consumer, this::dropHeldEvent);
  }

  /** As {@link #drainEvents}, except for the events that an {@link EventHold} still holds. */
  void drainReleasedEvents(BiConsumer<Event, EventPart> consumer) {
    buildEvents();
    queue.drainEvents(clock.readMicros(), consumer, this::dropHeldEvent);
  }

  /** Replaces all queued events by gaps. An event whose outline was sent needs none. */
  void discardEvents(Gap.Cause cause) {
    drainEvents(
        (event, part) -> {
          if (part != EventPart.CONTENT) {
            gaps.addEvent(cause, event);
          }
        });
  }

  private void dropHeldEvent(Event event) {
    countUnwatched("agent", "login or possible token without a response within the hold's timeout");
    gaps.addEvent(Gap.Cause.BUFFER_FULL, event);
  }

  /** Frees what the hooks captured, even while nothing can be sent. Runs at every tick. */
  void buildEvents() {
    commands.sweepCommands();
    queue.buildEvents(this::buildEvent);
  }

  /** Returns {@code inFlight} and the held events' accesses, with each key's earliest start. */
  List<Seal.InFlightAccess> addHeldAccesses(List<Seal.InFlightAccess> inFlight) {
    Map<Long, Long> startByKey = new TreeMap<>();
    inFlight.forEach(access -> startByKey.put(access.keyHash(), access.startMicros()));
    queue.addHeldAccesses(startByKey);
    return toInFlightAccesses(startByKey);
  }

  List<Seal.InFlightAccess> listInFlightAccesses() {
    return toInFlightAccesses(commands.findStartsByKey());
  }

  private static List<Seal.InFlightAccess> toInFlightAccesses(Map<Long, Long> startByKey) {
    return startByKey.entrySet().stream()
        .map(entry -> new Seal.InFlightAccess(entry.getKey(), entry.getValue()))
        .toList();
  }

  List<UnwatchedOperation> drainUnwatched() {
    return unwatchedCounts.drainCounts();
  }

  /** A command that was sent and whose event is not yet emitted. */
  public static final class PendingCommand {
    final PendingCommands.Node node;

    PendingCommand(Supplier<long[]> keySource, long startMicros) {
      node = new PendingCommands.Node(this, keySource, startMicros);
    }

    public void end() {
      try {
        node.end();
      } finally {
        Reference.reachabilityFence(this);
      }
    }
  }
}
