package io.raceproof.oracle.outcome;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Gives equivalent masked texts one representative. One repetition can miss noise that another
 * shows, as when a pool reuses a thread or a minute does not end. Not thread-safe.
 */
final class MaskedValues {
  private static final String MARKER = "0raceproofnoise";
  private static final String NUMBERED_WORDS =
      "-?[A-Za-z]*+\\d[A-Za-z0-9]*+(?:[-:.+/_][A-Za-z]*+\\d[A-Za-z0-9]*+){0,8}";

  private final Map<Cell, List<String>> textsByLocation = new HashMap<>();

  MaskedValues createCopy() {
    MaskedValues copy = new MaskedValues();
    textsByLocation.forEach(
        (location, texts) -> copy.textsByLocation.put(location, new ArrayList<>(texts)));
    return copy;
  }

  String getRepresentative(Cell location, String text) {
    List<String> texts = textsByLocation.computeIfAbsent(location, unused -> new ArrayList<>());
    return texts.stream()
        .filter(known -> areEquivalent(known, text))
        .min(Comparator.comparing(known -> !known.equals(text)))
        .orElseGet(
            () -> {
              texts.add(text);
              return text;
            });
  }

  static boolean generalizes(String template, String text) {
    int noiseIndex = template.indexOf(Tokens.NOISE);
    return noiseIndex >= 0
        && text.regionMatches(0, template, 0, noiseIndex)
        && text.replace(Tokens.NOISE, MARKER)
            .matches(
                Arrays.stream(template.split(Tokens.NOISE, -1))
                    .map(Pattern::quote)
                    .collect(Collectors.joining(NUMBERED_WORDS)));
  }

  /** Whether the texts differ only where one has noise and the other noise or digits. */
  private static boolean areEquivalent(String first, String second) {
    return generalizes(first, second)
        || generalizes(second, first)
        || Tokens.alignTexts(
                first.replace(Tokens.NOISE, MARKER), second.replace(Tokens.NOISE, MARKER))
            .stream()
            .filter(Tokens.Pair::differs)
            .map(pair -> pair.first() + " " + pair.second())
            .allMatch(
                both ->
                    both.contains(MARKER)
                        && !both.contains("=")
                        && both.strip().equals(both)
                        && Tokens.streamWords(both)
                            .allMatch(word -> word.chars().anyMatch(Character::isDigit)));
  }
}
