package io.raceproof.oracle.outcome;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives equivalent masked texts one representative. One repetition can miss noise that another
 * shows, as when a pool reuses a thread or a minute does not end. Not thread-safe.
 */
final class MaskedValues {
  private final Map<Cell, List<String>> textsByLocation = new HashMap<>();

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

  /** Whether the texts differ only where one has noise and the other noise or digits. */
  private static boolean areEquivalent(String first, String second) {
    String marker = "0raceproofnoise";
    return Tokens.alignTexts(
            first.replace(Tokens.NOISE, marker), second.replace(Tokens.NOISE, marker))
        .stream()
        .filter(Tokens.Pair::differs)
        .map(pair -> pair.first() + " " + pair.second())
        .allMatch(
            both ->
                both.contains(marker)
                    && !both.contains("=")
                    && both.strip().equals(both)
                    && Tokens.streamWords(both)
                        .allMatch(word -> word.chars().anyMatch(Character::isDigit)));
  }
}
