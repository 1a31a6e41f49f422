package io.raceproof.protocol.event;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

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

  private static final int MAX_SUFFIX_LENGTH = 9;
  private static final int QUANTITY_RANK = 3;
  private static final long[] QUANTITY_SUFFIXES =
      packSuffixes(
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
  private static final long[] VERSION_SUFFIXES =
      packSuffixes("version", "revision", "sequence", "seq");
  private static final long[] IGNORED_SUFFIXES = packSuffixes("id", "account", "sku", "time");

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
    long name = packName(document, nameEnd);
    if (hasSuffix(name, IGNORED_SUFFIXES)) {
      return 0;
    }
    if (hasSuffix(name, QUANTITY_SUFFIXES)) {
      return QUANTITY_RANK;
    }
    return hasSuffix(name, VERSION_SUFFIXES) ? 2 : 1;
  }

  private static boolean hasSuffix(long packedName, long[] packedSuffixes) {
    for (long suffix : packedSuffixes) {
      // A letter's highest bit is set, so the mask covers exactly the suffix's characters.
      if ((packedName & (-1L >>> Long.numberOfLeadingZeros(suffix))) == suffix) {
        return true;
      }
    }
    return false;
  }

  /** Each suffix has at most {@link #MAX_SUFFIX_LENGTH} letters. */
  private static long[] packSuffixes(String... suffixes) {
    return Arrays.stream(suffixes)
        .mapToLong(suffix -> packName(suffix.getBytes(StandardCharsets.US_ASCII), suffix.length()))
        .toArray();
  }

  /** Packs the characters before {@code end} in lower case, 7 bits each. Non-ASCII bytes are 0. */
  private static long packName(byte[] text, int end) {
    long packed = 0;
    for (int index = Math.max(0, end - MAX_SUFFIX_LENGTH); index < end; index++) {
      packed = (packed << 7) | Math.max(0, text[index] | 0x20);
    }
    return packed;
  }
}
