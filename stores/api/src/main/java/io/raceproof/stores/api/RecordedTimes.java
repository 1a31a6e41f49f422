package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;

/** Compares the times of recorded events, which may come from different clocks. */
public final class RecordedTimes {
  private RecordedTimes() {}

  /**
   * Returns the latest time at which {@code event} can have ended, on the clock of {@code
   * reference}.
   */
  public static long getLatestEndMicros(Event event, Event reference) {
    long skewMicros =
        event.origin().equals(reference.origin())
            ? 0
            : (long) event.task().clockUncertaintyMicros()
                + reference.task().clockUncertaintyMicros();
    return event.position().endMicros() + skewMicros;
  }
}
