package io.raceproof.protocol.batch;

import java.util.List;

/**
 * An emitter's statement that every access that started before {@code throughMicros} is in this
 * batch or an earlier one, in a {@link Gap}, or in {@code inFlight}.
 *
 * @param last whether the emitter has shut down, which seals all later time
 */
public record Seal(long throughMicros, List<InFlightAccess> inFlight, boolean last) {
  /** An access without a result yet. It holds only its own key open. */
  public record InFlightAccess(long keyHash, long startMicros) {}
}
