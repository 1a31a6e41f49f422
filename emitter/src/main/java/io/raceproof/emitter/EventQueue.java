package io.raceproof.emitter;

import io.raceproof.emitter.HoldExtensions.Action;
import io.raceproof.protocol.batch.EventPart;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import java.util.LinkedList;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The events that await encoding, in their order of emission and within a bound on their bytes. Any
 * thread may call {@link #offerEvent} and {@link #isBacklogged}; the other methods are confined to
 * the emitter's thread.
 */
final class EventQueue {
  /** The listener runs whenever the queue has grown by this many bytes. */
  private static final long NOTIFICATION_BYTES = 256 << 10;

  /** A drain updates the shared counters in steps of this size, rather than for each event. */
  private static final long RELEASE_BYTES = 64 << 10;

  private final AtomicReference<@Nullable DeferredEvent> newest = new AtomicReference<>();
  private final AtomicLong totalBytes = new AtomicLong();

  /** An {@code ArrayDeque} that fails to grow loses all of its elements. */
  @SuppressWarnings("JdkObsolete")
  private final Queue<BuiltEvent> builtEvents = new LinkedList<>();

  private final HoldExtensions extensions = new HoldExtensions();
  private final WithheldContents withheld = new WithheldContents();
  private final long capacityBytes;
  private volatile Runnable backlogListener = () -> {};
  private final MemoryBudget budget;
  private @Nullable DeferredEvent oldestUnbuilt;
  private final BuildOrder buildOrder = new BuildOrder();
  private long heldBytes;
  private final TimeSlicer slicer = new TimeSlicer(System::nanoTime, this::yieldUnlessBacklogged);

  /** The bytes of drained events that the budget still counts. */
  private long drainedBytes;

  /** {@code sizeBytes} includes {@code holdBytes}, which the limits of extended holds omit. */
  private record BuiltEvent(Event event, EventHold hold, long sizeBytes, long holdBytes) {}

  EventQueue(long capacityBytes, MemoryBudget budget) {
    this.budget = budget;
    this.capacityBytes = capacityBytes;
  }

  /** Returns false if the queue is full. */
  boolean offerEvent(DeferredEvent event) {
    long total = totalBytes.addAndGet(event.sizeBytes);
    if (total > capacityBytes || !budget.tryReserveBytes(event.sizeBytes)) {
      totalBytes.addAndGet(-event.sizeBytes);
      return false;
    }
    do {
      event.next = newest.get();
    } while (!newest.compareAndSet(event.next, event));
    if (total % NOTIFICATION_BYTES < event.sizeBytes) {
      backlogListener.run();
    }
    return true;
  }

  void setBacklogListener(Runnable listener) {
    backlogListener = listener;
  }

  boolean isBacklogged() {
    return totalBytes.get() > capacityBytes / 2;
  }

  /** Excludes the events that were held at the latest drain. */
  long getQueuedBytes() {
    return totalBytes.get() - heldBytes;
  }

  /**
   * {@code builder} sets {@link DeferredEvent#event}, or returns false to discard the event. An
   * error loses only the event that was being built.
   */
  void buildEvents(Predicate<DeferredEvent> builder) {
    slicer.beginPass();
    buildTakenEvents(builder);
    oldestUnbuilt = takeInOrder();
    buildOrder.addEvents(oldestUnbuilt);
    buildTakenEvents(builder);
  }

  private void buildTakenEvents(Predicate<DeferredEvent> builder) {
    for (DeferredEvent event = buildOrder.takeNext();
        event != null;
        event = buildOrder.takeNext()) {
      event.sendable = builder.test(event);
      slicer.yieldIfDue();
    }
    long addedBytes = 0;
    try {
      while (oldestUnbuilt != null) {
        DeferredEvent deferred = oldestUnbuilt;
        oldestUnbuilt = deferred.next;
        addedBytes -= deferred.sizeBytes;
        if (deferred.sendable) {
          Event event = Objects.requireNonNull(deferred.event);
          long holdBytes = deferred.hold.takeAddedBytes();
          long sizeBytes =
              DeferredEvent.OVERHEAD_BYTES
                  + holdBytes
                  + event.position().label().estimateBytes()
                  + DeferredEvent.measureContent(event.operation(), event.accesses());
          builtEvents.add(new BuiltEvent(event, deferred.hold, sizeBytes, holdBytes));
          addedBytes += sizeBytes;
        }
      }
    } finally {
      addBytes(addedBytes);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void yieldUnlessBacklogged() {
    if (getQueuedBytes() < 2 * NOTIFICATION_BYTES) {
      Thread.yield();
    }
  }

  private void addBytes(long bytes) {
    totalBytes.addAndGet(bytes);
    budget.addBytes(bytes);
  }

  /** Removes the built events, except those whose hold lasts past {@code nowMicros}. */
  void drainEvents(
      long nowMicros, BiConsumer<Event, EventPart> consumer, Consumer<Event> dropListener) {
    long withheldBytes = withheld.getTotalBytes();
    heldBytes = 0;
    try {
      withheld.drainReleasedEvents(event -> consumer.accept(event, EventPart.CONTENT));
      for (int count = builtEvents.size(); count > 0; count--) {
        drainNextEvent(nowMicros, consumer, dropListener);
        slicer.yieldIfDue();
      }
      extensions.endDrain();
      withheld.enforceLimits(nowMicros);
    } finally {
      addBytes(withheld.getTotalBytes() - withheldBytes - drainedBytes);
      drainedBytes = 0;
      heldBytes += withheld.getTotalBytes();
    }
  }

  private void drainNextEvent(
      long nowMicros, BiConsumer<Event, EventPart> consumer, Consumer<Event> dropListener) {
    BuiltEvent built = builtEvents.remove();
    if (drainedBytes >= RELEASE_BYTES) {
      addBytes(-drainedBytes);
      drainedBytes = 0;
    }
    drainedBytes += built.sizeBytes;
    switch (chooseAction(built, nowMicros)) {
      case SEND -> consumer.accept(built.hold.reviseEvent(built.event), EventPart.WHOLE);
      case SEND_OUTLINE ->
          sendOutline(built, WithheldContents::removeLongNumbers, nowMicros, consumer);
      case SEND_OUTLINE_WITHOUT_VALUES ->
          sendOutline(built, WithheldContents::removeValues, nowMicros, consumer);
      case DROP -> dropListener.accept(built.hold.reviseEvent(built.event));
      case KEEP -> {
        builtEvents.add(built);
        drainedBytes -= built.sizeBytes;
        heldBytes += built.sizeBytes;
      }
    }
  }

  private void sendOutline(
      BuiltEvent built,
      UnaryOperator<Event> valueFilter,
      long nowMicros,
      BiConsumer<Event, EventPart> consumer) {
    consumer.accept(valueFilter.apply(built.hold.reviseEvent(built.event)), EventPart.OUTLINE);
    if (!built.hold.isReleased() || !built.hold.withholdsContent(built.event)) {
      withheld.addEvent(built.event, built.hold, built.sizeBytes, nowMicros);
    }
  }

  private Action chooseAction(BuiltEvent built, long nowMicros) {
    boolean overdue = built.event.position().endMicros() < nowMicros - EventHold.TIMEOUT_MICROS;
    if (built.hold.isReleased()) {
      if (built.hold.withholdsContent(built.event)) {
        return built.hold.requiresRelease() ? Action.DROP : Action.SEND_OUTLINE;
      }
      return Action.SEND;
    }
    return overdue
        ? extensions.chooseAction(
            built.event, built.hold, built.sizeBytes - built.holdBytes, nowMicros)
        : Action.KEEP;
  }

  /** Lowers the start of each key in {@code startByKey} to that of its earliest held access. */
  void addHeldAccesses(Map<Long, Long> startByKey) {
    for (BuiltEvent held : builtEvents) {
      for (Access access : held.event.accesses()) {
        startByKey.merge(
            access.resource().hashKey(), held.event.position().startMicros(), Math::min);
      }
    }
  }

  private @Nullable DeferredEvent takeInOrder() {
    DeferredEvent oldest = null;
    for (DeferredEvent current = newest.getAndSet(null); current != null; ) {
      DeferredEvent earlier = current.next;
      current.next = oldest;
      oldest = current;
      current = earlier;
    }
    return oldest;
  }
}
