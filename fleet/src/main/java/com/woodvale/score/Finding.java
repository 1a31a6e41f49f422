package com.woodvale.score;

import static java.util.Objects.requireNonNull;

import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Raceproof finding that scoring uses. {@code resources} starts with the contested
 * key.
 */
public record Finding(
    String id,
    String state,
    @Nullable String severity,
    String reason,
    String summary,
    List<String> resources,
    @Nullable String confirmedAt) {
  private static final Pattern WORD_SEPARATOR = Pattern.compile("[^a-z]+");

  public boolean isReport() {
    return state.equals("confirmed");
  }

  /** A report without a severity, as release 0.1.0 makes them, counts as high. */
  Verdict toVerdict() {
    if (isReport()) {
      return "low".equals(severity) ? Verdict.LOW : Verdict.HIGH;
    }
    return Verdict.valueOf(state.toUpperCase(Locale.ROOT));
  }

  long parseConfirmedMillis() {
    return OffsetDateTime.parse(requireNonNull(confirmedAt, "confirmed_at of a confirmed finding"))
        .toInstant()
        .toEpochMilli();
  }

  List<String> listKeyWords() {
    return resources.stream().limit(1).flatMap(WORD_SEPARATOR::splitAsStream).toList();
  }
}
