package io.raceproof.emitter;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event whose content is built later, normally on the emitter's thread. There one loop builds
 * many events with warm caches, which costs a fraction of building each on a service's thread.
 * Emitting it hands it over to the buffer.
 */
public abstract class DeferredEvent {
  static final int OVERHEAD_BYTES = 320;
  private static final int ACCESS_OVERHEAD_BYTES = 160;

  final long startMicros;
  final long endMicros;
  final long sizeBytes;
  final EventHold hold;
  @Nullable DeferredEvent next;
  @Nullable DeferredEvent nextOfRank;
  @Nullable Event event;
  boolean sendable;

  /** {@code contentBytes} estimates the memory that the content retains. */
  protected DeferredEvent(long startMicros, long endMicros, long contentBytes, EventHold hold) {
    this.startMicros = startMicros;
    this.endMicros = endMicros;
    this.hold = hold;
    sizeBytes = OVERHEAD_BYTES + contentBytes;
  }

  static DeferredEvent of(Event complete) {
    return new DeferredEvent(
        complete.position().startMicros(),
        complete.position().endMicros(),
        measureContent(complete.operation(), complete.accesses()),
        EventHold.NONE) {
      @Override
      public Event createEvent() {
        return complete;
      }

      @Override
      public boolean isExemptFromSampling() {
        return LinkIds.isOutsideWrite(complete);
      }
    };
  }

  /** Runs once, on any thread. */
  public abstract Event createEvent();

  /** Whether a gap with its key patterns replaces the event. Runs after {@link #createEvent}. */
  public boolean isStoreUnknown() {
    return false;
  }

  /** Whether this is an outside write that can be redacted, which may offset a race's effect. */
  public boolean isExemptFromSampling() {
    return false;
  }

  /** Returns the bytes that an event with this content retains, beyond those of any event. */
  public static long measureContent(Operation operation, List<Access> accesses) {
    long size =
        (long) operation.request().length()
            + operation.response().length()
            + operation.seedHints().length();
    for (int index = 0; index < accesses.size(); index++) {
      Access access = accesses.get(index);
      size +=
          (long) ACCESS_OVERHEAD_BYTES
              + access.resource().key().length()
              + access.resource().field().length();
    }
    return size;
  }
}
