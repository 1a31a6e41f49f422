package io.raceproof.oracle.outcome;

import java.time.Instant;
import java.util.function.Predicate;

/**
 * Tells some masked values from the others: {@code text} follows the mask of each value that {@code
 * selector} accepts.
 */
public record NoiseLabel(String text, Predicate<String> selector) {
  static final NoiseLabel NONE = new NoiseLabel("", value -> false);

  public static NoiseLabel ofTimesAfter(Instant threshold) {
    return new NoiseLabel(
        " (after " + threshold + ")",
        value -> Timestamps.streamInstants(value).anyMatch(threshold::isBefore));
  }

  public static NoiseLabel ofId(String word) {
    return new NoiseLabel(" (the same id)", value -> Tokens.collectWords(value).contains(word));
  }
}
