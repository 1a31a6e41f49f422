package io.raceproof.oracle.outcome;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the points in time in a text: ISO 8601 dates and times, and numbers since the epoch. */
public final class Timestamps {
  /**
   * Groups: a date, its time of day, and epoch seconds, which up to nine finer digits may follow.
   */
  private static final Pattern TIME =
      Pattern.compile(
          "(?<![\\p{L}\\p{N}])(?:(\\d{4}-\\d\\d-\\d\\d)(?:[T ](\\d\\d:\\d\\d:\\d\\d))?|([1-4]\\d{9})(?:\\d{3}){0,3}(?![\\p{L}\\p{N}]))");

  private Timestamps() {}

  /** Ignores time zones, since only the values of one location are compared. */
  public static Stream<Instant> streamInstants(String text) {
    return TIME.matcher(text).results().flatMap(Timestamps::parseMatch);
  }

  private static Stream<Instant> parseMatch(MatchResult match) {
    if (match.group(1) == null) {
      return Stream.of(Instant.ofEpochSecond(Long.parseLong(match.group(3))));
    }
    try {
      return Stream.of(
          Instant.parse(match.group(1) + "T" + Objects.toString(match.group(2), "00:00:00") + "Z"));
    } catch (DateTimeParseException invalidDate) {
      return Stream.empty();
    }
  }
}
