package io.raceproof.replay.redact;

import io.raceproof.payload.format.Ascii;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * A set of secrets that can be searched for in one pass. Text has one character for each byte. A
 * short secret matches only as a whole word in its own spelling, and a longer one in any letter
 * case. Not thread-safe.
 */
final class SecretIndex {
  static final int MIN_LENGTH = 3;

  /** The length from which a secret does not occur inside another word by chance. */
  static final int MIN_UNIQUE_LENGTH = 12;

  private static final int MIN_FOLDED_LENGTH = 8;

  private final Set<String> secrets = new HashSet<>();
  private final TreeSet<String> foldedSecrets = new TreeSet<>();
  private final Map<Integer, SortedSet<Integer>> lengthsByPrefix = new HashMap<>();

  SecretIndex(Collection<String> secrets) {
    secrets.forEach(this::addSecret);
  }

  void addSecret(String secret) {
    if (secret.length() >= MIN_LENGTH && secrets.add(normalizeSecret(secret))) {
      foldedSecrets.add(Ascii.foldCase(secret));
      lengthsByPrefix
          .computeIfAbsent(
              packPrefix(secret, 0), prefix -> new TreeSet<>(Comparator.reverseOrder()))
          .add(secret.length());
    }
  }

  boolean isEmpty() {
    return secrets.isEmpty();
  }

  /** Returns the secrets that start at {@code index} of {@code text}, longest first. */
  List<String> listMatches(String text, int index) {
    SortedSet<Integer> lengths =
        index + MIN_LENGTH > text.length() ? null : lengthsByPrefix.get(packPrefix(text, index));
    if (lengths == null) {
      return List.of();
    }
    List<String> matches = new ArrayList<>();
    for (int length : lengths) {
      int end = index + length;
      if (end <= text.length()
          && (length >= MIN_UNIQUE_LENGTH
              || !(isWordPart(text, index - 1) || isWordPart(text, end)))) {
        String secret = normalizeSecret(text.substring(index, end));
        if (secrets.contains(secret)) {
          matches.add(secret);
        }
      }
    }
    return matches;
  }

  /** Returns the secrets that abbreviation may have cut to {@code text[start, end)}. */
  Set<String> listCompletions(String text, int start, int end) {
    if (end - start < MIN_FOLDED_LENGTH || !lengthsByPrefix.containsKey(packPrefix(text, start))) {
      return Set.of();
    }
    String prefix = Ascii.foldCase(text.substring(start, end));
    return foldedSecrets.subSet(prefix, false, prefix + Character.MAX_VALUE, false);
  }

  private static boolean isWordPart(String text, int index) {
    return index >= 0 && index < text.length() && Ascii.isAlphanumeric(text.charAt(index));
  }

  private static String normalizeSecret(String secret) {
    return secret.length() < MIN_FOLDED_LENGTH ? secret : Ascii.foldCase(secret);
  }

  private static int packPrefix(String text, int index) {
    return (text.charAt(index) << 16 | text.charAt(index + 1) << 8 | text.charAt(index + 2))
        | 0x202020;
  }
}
