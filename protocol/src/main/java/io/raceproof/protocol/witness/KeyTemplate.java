package io.raceproof.protocol.witness;

import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.KeyPattern;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The keys that one code site uses. Unlike a {@link io.raceproof.protocol.event.KeyPattern}, it
 * also generalizes ids that are words.
 *
 * @param text a key in which {@code {}} stands for any id; for a {@code table}, the prefix of its
 *     rows and predicates, or of the keys that a pattern selects
 */
public record KeyTemplate(String text, boolean table) {
  private static final Pattern TOKEN = Pattern.compile("\\{}|[\\p{L}\\p{N}]+|.", Pattern.DOTALL);
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");
  private static final Pattern SEGMENT_BOUNDARY =
      Pattern.compile("(?<=[:/|#=&?,; ])|(?=[:/|#=&?,; ])");

  /** Returns the template of the table of a SQL row or predicate. */
  public static KeyTemplate ofTable(String key) {
    return new KeyTemplate(key.substring(0, key.indexOf(':') + 1), true);
  }

  /** Returns a template for at least the keys that a Redis {@code pattern} selects. */
  public static KeyTemplate ofPattern(String pattern) {
    return new KeyTemplate(WILDCARD.split(pattern, 2)[0], true);
  }

  /**
   * Generalizes the recognized ids of {@code key}, and the words after its first that {@code isId}
   * accepts.
   */
  public static KeyTemplate ofKey(String key, Predicate<String> isId) {
    StringBuilder text = new StringBuilder();
    for (String token : splitTokens(KeyPattern.inferPattern(key))) {
      text.append(
          !text.isEmpty() && isWord(token) && isId.test(token) ? KeyPattern.PLACEHOLDER : token);
    }
    return new KeyTemplate(text.toString(), false);
  }

  public boolean matches(String key) {
    if (table) {
      return key.startsWith(text);
    }
    int idIndex = text.indexOf(KeyPattern.PLACEHOLDER);
    if (idIndex < 0 || !key.regionMatches(0, text, 0, idIndex)) {
      return key.equals(text);
    }
    String[] expected = SEGMENT_BOUNDARY.split(text, -1);
    String[] actual = SEGMENT_BOUNDARY.split(KeyPattern.inferPattern(key), -1);
    return expected.length == actual.length
        && IntStream.range(0, expected.length)
            .allMatch(
                index ->
                    new Glob(expected[index].replace(KeyPattern.PLACEHOLDER, "*"))
                        .matches(actual[index]));
  }

  /**
   * Returns the template in which each word that differs from {@code other} is an id. Returns
   * nothing if their delimiters differ, or if keys with delimiters have no word in common.
   */
  public Optional<KeyTemplate> mergeWith(KeyTemplate other) {
    List<String> tokens = new ArrayList<>(splitTokens(text));
    List<String> otherTokens = splitTokens(other.text);
    if (table || other.table || tokens.size() != otherTokens.size()) {
      return Optional.empty();
    }
    for (int index = 0; index < tokens.size(); index++) {
      if (!tokens.get(index).equals(otherTokens.get(index))) {
        if (isDelimiter(tokens.get(index)) || isDelimiter(otherTokens.get(index))) {
          return Optional.empty();
        }
        tokens.set(index, KeyPattern.PLACEHOLDER);
      }
    }
    return tokens.size() == 1 || tokens.stream().anyMatch(KeyTemplate::isWord)
        ? Optional.of(new KeyTemplate(String.join("", tokens), false))
        : Optional.empty();
  }

  private static List<String> splitTokens(String text) {
    return TOKEN.matcher(text).results().map(MatchResult::group).toList();
  }

  private static boolean isWord(String token) {
    return Character.isLetterOrDigit(token.codePointAt(0));
  }

  private static boolean isDelimiter(String token) {
    return !isWord(token) && !token.equals(KeyPattern.PLACEHOLDER);
  }
}
