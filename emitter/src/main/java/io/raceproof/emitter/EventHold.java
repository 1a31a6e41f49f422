package io.raceproof.emitter;

import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import java.util.List;

/**
 * Keeps events in the process while their producer may still revise them. Only an event's outline
 * and access records leave earlier: {@link #TIMEOUT_MICROS} after it has ended, or later if it may
 * hold a token. Until then, seals list its accesses as in flight. Only the emitter's thread calls
 * the methods.
 */
public interface EventHold {
  long TIMEOUT_MICROS = 5_000_000;

  /** See {@link HoldExtensions}. A collector waits as long for a request that is still running. */
  long EXTENDED_TIMEOUT_MICROS = Seal.MAX_IN_FLIGHT_MICROS;

  /** Neither holds nor revises an event. */
  EventHold NONE = () -> true;

  boolean isReleased();

  /**
   * Whether every event gets the extended timeout, and is then dropped, with a gap, instead of sent
   * as an outline.
   */
  default boolean requiresRelease() {
    return false;
  }

  /**
   * Returns the values that the read {@code event} may not have found, although it has a result.
   */
  default List<Bytes> listUnmatchedValues(Event event) {
    return List.of();
  }

  /** Returns the data that {@code event} sent, without command names and statement text. */
  default List<Bytes> listSentValues(Event event) {
    return List.of();
  }

  /** The events of one trace are built in their order of emission, and others in any order. */
  default long getTraceId() {
    return 0;
  }

  /** Returns by how many bytes the memory that this hold retains has grown since the last call. */
  default long takeAddedBytes() {
    return 0;
  }

  /**
   * Whether a released hold never lets the content of {@code event} leave, because redaction could
   * not read what may name a secret in it.
   */
  default boolean withholdsContent(Event event) {
    return false;
  }

  /** Returns the event to send. It is also called before an outline is sent. */
  default Event reviseEvent(Event event) {
    return event;
  }
}
