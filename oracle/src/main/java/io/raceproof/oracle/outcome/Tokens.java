package io.raceproof.oracle.outcome;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits text into words, which are runs of letters and digits, and single other characters. */
public final class Tokens {
  /** Stands for text that changes when a run is repeated. */
  public static final String NOISE = "<generated>";

  /** A time is one word, because a repetition changes only its last digits. */
  private static final Pattern WORD =
      Pattern.compile(
          "(?:\\d{4}-\\d\\d-\\d\\d[T ])?\\d\\d:\\d\\d:\\d\\d(?:\\.\\d+)?Z?(?![\\d:])|[\\p{L}\\p{N}]+");

  private static final Pattern TOKEN = Pattern.compile(WORD.pattern() + "|.", Pattern.DOTALL);
  private static final Pattern ADJACENT_NOISE =
      Pattern.compile(NOISE + "(?:[-:.+/_]?" + NOISE + ")++");
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?");

  private Tokens() {}

  public static Stream<String> streamWords(String text) {
    return WORD.matcher(text.replace(NOISE, " ")).results().map(MatchResult::group);
  }

  public static Set<String> collectWords(Stream<String> texts) {
    return texts.flatMap(Tokens::streamWords).collect(Collectors.toCollection(LinkedHashSet::new));
  }

  public static Set<String> collectWords(String text) {
    return collectWords(Stream.of(text));
  }

  public static String maskDigits(@Nullable String text) {
    return Objects.toString(text).replaceAll("\\d+", "0");
  }

  public static Optional<BigDecimal> parseNumber(@Nullable String text) {
    return text != null && NUMBER.matcher(text).matches()
        ? Optional.of(new BigDecimal(text))
        : Optional.empty();
  }

  /** Divides two texts into corresponding parts, each of which is equal or differs. */
  public static List<Pair> alignTexts(String first, String second) {
    List<String> firstTokens = TOKEN.matcher(first).results().map(MatchResult::group).toList();
    List<String> secondTokens = TOKEN.matcher(second).results().map(MatchResult::group).toList();
    if (firstTokens.size() == secondTokens.size()) {
      return IntStream.range(0, firstTokens.size())
          .mapToObj(index -> new Pair(firstTokens.get(index), secondTokens.get(index)))
          .toList();
    }
    int limit = Math.min(firstTokens.size(), secondTokens.size());
    int prefixCount = 0;
    int prefixLength = 0;
    while (prefixCount < limit
        && firstTokens.get(prefixCount).equals(secondTokens.get(prefixCount))) {
      prefixLength += firstTokens.get(prefixCount++).length();
    }
    int suffixLength = 0;
    for (int count = 1;
        count <= limit - prefixCount
            && firstTokens
                .get(firstTokens.size() - count)
                .equals(secondTokens.get(secondTokens.size() - count));
        count++) {
      suffixLength += firstTokens.get(firstTokens.size() - count).length();
    }
    String prefix = first.substring(0, prefixLength);
    String suffix = first.substring(first.length() - suffixLength);
    return List.of(
        new Pair(prefix, prefix),
        new Pair(
            first.substring(prefixLength, first.length() - suffixLength),
            second.substring(prefixLength, second.length() - suffixLength)),
        new Pair(suffix, suffix));
  }

  /** Replaces the parts of {@code text} that differ in {@code repeated} with {@link #NOISE}. */
  static String maskDifferences(String text, String repeated) {
    if (text.equals(repeated)) {
      return text;
    }
    String masked =
        alignTexts(text, repeated).stream()
            .map(pair -> pair.differs() ? NOISE : pair.first)
            .collect(Collectors.joining());
    return ADJACENT_NOISE.matcher(masked).replaceAll(NOISE);
  }

  /** Applies all {@code substitutions} at once, where they do not split a word. */
  public static String replaceWords(String text, Map<String, String> substitutions) {
    return substitutions.isEmpty()
        ? text
        : matchWords(substitutions.keySet())
            .matcher(text)
            .replaceAll(
                match -> Matcher.quoteReplacement(substitutions.getOrDefault(match.group(), "")));
  }

  public static Pattern matchWords(Collection<String> texts) {
    return Pattern.compile(
        texts.stream()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .map(Pattern::quote)
            .collect(Collectors.joining("|", "(?<![A-Za-z0-9])(?:", ")(?![A-Za-z0-9])")));
  }

  public record Pair(String first, String second) {
    public boolean differs() {
      return !first.equals(second);
    }
  }
}
