package io.raceproof.protocol.status;

import io.raceproof.protocol.cluster.Retirement;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * One emitter on the roster.
 *
 * @param unsealedTail whether the emitter ended without a final seal: a loss of unknown size
 * @param affectsAllPatterns whether the key patterns of its service are unknown
 */
public record EmitterStatus(
    String id,
    String service,
    String instanceId,
    String buildDigest,
    State state,
    Instant startedAt,
    @Nullable Instant sealedThrough,
    Retirement.@Nullable Cause retirementCause,
    boolean unsealedTail,
    boolean affectsAllPatterns,
    EventCounts events) {
  /** Windows wait for a {@code SILENT} emitter until it seals or is retired. */
  public enum State {
    LIVE,
    SILENT,
    RETIRED
  }

  public static String formatId(long emitterId) {
    return HexFormat.of().toHexDigits(emitterId);
  }

  public Instant getLastSeenAt() {
    return sealedThrough == null ? startedAt : sealedThrough;
  }
}
