package io.raceproof.replay.redact;

import java.util.PrimitiveIterator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The separators that services add to a number or remove from it. A token does not depend on them.
 */
final class Punctuation {
  private static final String SEPARATORS = "- ./()+";
  private static final Pattern SEPARATOR = Pattern.compile("[" + SEPARATORS + "]");

  private Punctuation() {}

  static String removeSeparators(String value) {
    return SEPARATOR.matcher(value).replaceAll("");
  }

  /**
   * Returns a pattern for {@code value} as whole words, with any separators between its symbols.
   */
  static Pattern compileSpellings(String value) {
    return Pattern.compile(
        removeSeparators(value)
            .chars()
            .mapToObj(symbol -> Pattern.quote(Character.toString(symbol)))
            .collect(Collectors.joining(SEPARATOR + "{0,2}", "(?<!\\p{Alnum})", "(?!\\p{Alnum})")));
  }

  /** Returns {@code value} with the separators of {@code example}, which has as many symbols. */
  static String copyFormat(String value, String example) {
    PrimitiveIterator.OfInt symbols = removeSeparators(value).chars().iterator();
    StringBuilder text = new StringBuilder(example);
    for (int index = 0; index < text.length() && symbols.hasNext(); index++) {
      if (SEPARATORS.indexOf(text.charAt(index)) < 0) {
        text.setCharAt(index, (char) symbols.nextInt());
      }
    }
    return text.toString();
  }
}
