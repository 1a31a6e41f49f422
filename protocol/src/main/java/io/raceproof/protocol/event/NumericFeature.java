package io.raceproof.protocol.event;

import java.util.List;

/**
 * Picks the integer member of a JSON object or form that most likely decides a branch: a quantity,
 * else a version, else the first that is no id or time. It only steers witness selection, so the
 * scan does not validate its input.
 */
final class NumericFeature {
  static final long NONE = Long.MIN_VALUE;

  private static final int MAX_SCANNED_BYTES = 1024;

  /** Longer numbers are ids or epoch times. */
  private static final int MAX_DIGIT_COUNT = 9;

  private static final int QUANTITY_RANK = 3;
  private static final List<String> QUANTITY_SUFFIXES =
      List.of(
          "stock",
          "quantity",
          "qty",
          "available",
          "remaining",
          "left",
          "balance",
          "count",
          "used",
          "uses",
          "units",
          "seats",
          "hand");
  private static final List<String> VERSION_SUFFIXES =
      List.of("version", "revision", "sequence", "seq");
  private static final List<String> IGNORED_SUFFIXES = List.of("id", "account", "sku", "time");

  private NumericFeature() {}

  /** Returns the feature of {@code document}, or {@link #NONE}. A fraction is truncated. */
  static long findFeature(byte[] document) {
    int limit = Math.min(document.length, MAX_SCANNED_BYTES);
    long feature = NONE;
    int bestRank = 0;
    for (int index = 2; index < limit - 1 && bestRank < QUANTITY_RANK; index++) {
      boolean jsonMember = document[index] == ':' && document[index - 1] == '"';
      if (jsonMember || document[index] == '=') {
        long number = parseNumber(document, document[index + 1] == ' ' ? index + 2 : index + 1);
        int rank = number == NONE ? 0 : rankName(document, jsonMember ? index - 1 : index);
        if (rank > bestRank) {
          bestRank = rank;
          feature = number;
        }
      }
    }
    return feature;
  }

  private static long parseNumber(byte[] document, int start) {
    int digitStart = start < document.length && document[start] == '-' ? start + 1 : start;
    int end = digitStart;
    long number = 0;
    while (end < document.length
        && end - digitStart <= MAX_DIGIT_COUNT
        && document[end] >= '0'
        && document[end] <= '9') {
      number = number * 10 + document[end++] - '0';
    }
    if (end == digitStart
        || end - digitStart > MAX_DIGIT_COUNT
        || (end < document.length && ",}&. \r\n".indexOf(document[end]) < 0)) {
      return NONE;
    }
    return digitStart == start ? number : -number;
  }

  private static int rankName(byte[] document, int nameEnd) {
    if (hasSuffix(document, nameEnd, IGNORED_SUFFIXES)) {
      return 0;
    }
    if (hasSuffix(document, nameEnd, QUANTITY_SUFFIXES)) {
      return QUANTITY_RANK;
    }
    return hasSuffix(document, nameEnd, VERSION_SUFFIXES) ? 2 : 1;
  }

  /** Compares without regard to the case of ASCII letters. */
  private static boolean hasSuffix(byte[] document, int end, List<String> suffixes) {
    for (String suffix : suffixes) {
      int start = end - suffix.length();
      int matchedCount = 0;
      while (start >= 0
          && matchedCount < suffix.length()
          && (document[start + matchedCount] | 0x20) == suffix.charAt(matchedCount)) {
        matchedCount++;
      }
      if (matchedCount == suffix.length()) {
        return true;
      }
    }
    return false;
  }
}
