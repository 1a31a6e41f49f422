package io.raceproof.emitter;

import io.raceproof.protocol.event.Event;

/**
 * Keeps events in the process while their producer may still revise them, for at most {@link
 * #TIMEOUT_MICROS} after each has ended. Seals list a held event's accesses as in flight. Only the
 * emitter's thread calls the methods.
 */
public interface EventHold {
  long TIMEOUT_MICROS = 5_000_000;

  /** Neither holds nor revises an event. */
  EventHold NONE = () -> true;

  boolean isReleased();

  /** Whether an event whose hold times out is dropped, with a gap, instead of sent unrevised. */
  default boolean requiresRelease() {
    return false;
  }

  /** Returns the event to send. One hold's events arrive in their order of emission. */
  default Event reviseEvent(Event event) {
    return event;
  }
}
