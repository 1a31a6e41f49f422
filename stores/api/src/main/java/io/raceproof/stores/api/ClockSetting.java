package io.raceproof.stores.api;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How an experiment changes the time that a private server shows its commands.
 *
 * @param fixedTime replaces the server's own time; null to keep it
 * @param offset is added to either
 */
public record ClockSetting(@Nullable Instant fixedTime, Duration offset) {
  public static final ClockSetting NONE = new ClockSetting(null, Duration.ZERO);

  public Instant applyTo(Instant serverTime) {
    return Objects.requireNonNullElse(fixedTime, serverTime).plus(offset);
  }
}
