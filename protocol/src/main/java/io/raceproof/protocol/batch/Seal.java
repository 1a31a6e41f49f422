package io.raceproof.protocol.batch;

import java.util.List;

/**
 * An emitter's statement that every access that started before {@code throughMicros} is in this
 * batch or an earlier one, in a {@link Gap}, or in {@code inFlight}.
 *
 * @param last whether the emitter has shut down, which seals all later time
 */
public record Seal(long throughMicros, List<InFlightAccess> inFlight, boolean last) {
  /** How long timely seals that list an access postpone the deadline of its event. */
  public static final long MAX_IN_FLIGHT_MICROS = 60_000_000;

  /** An access without a result yet. It holds only its own key open. */
  public record InFlightAccess(long keyHash, long startMicros) {}

  /** Returns the time whose window's deadline applies to the event of {@code access}. */
  public long getDueMicros(InFlightAccess access) {
    return Math.min(throughMicros, access.startMicros() + MAX_IN_FLIGHT_MICROS);
  }
}
