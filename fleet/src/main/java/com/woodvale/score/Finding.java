package com.woodvale.score;

import static java.util.Objects.requireNonNull;

import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Raceproof finding that scoring uses. {@code resources} starts with the contested
 * key.
 */
public record Finding(
    String id,
    String state,
    String reason,
    String summary,
    List<String> resources,
    @Nullable String confirmedAt) {
  public boolean isReport() {
    return state.equals("confirmed");
  }

  long parseConfirmedMillis() {
    return OffsetDateTime.parse(requireNonNull(confirmedAt, "confirmed_at of a confirmed finding"))
        .toInstant()
        .toEpochMilli();
  }
}
