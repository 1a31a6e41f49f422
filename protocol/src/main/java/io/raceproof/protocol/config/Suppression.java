package io.raceproof.protocol.config;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * Hides the findings on the matching keys through the day {@code expires}, or always if it is null.
 */
public record Suppression(Glob keys, String reason, @Nullable LocalDate expires) {
  public boolean hasExpired(LocalDate today) {
    return expires != null && today.isAfter(expires);
  }
}
