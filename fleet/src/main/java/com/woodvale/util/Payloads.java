package com.woodvale.util;

import java.util.HexFormat;
import java.util.List;

/**
 * Generates body text with the entropy of order data: repeated field names between random ids and
 * numbers.
 */
public final class Payloads {
  private static final List<String> WORDS =
      List.of(
          "standard",
          "express",
          "gift-wrap",
          "warehouse",
          "marketplace",
          "returnable",
          "fragile",
          "oversize");
  private static final int MAX_LINE_COUNT = 11;

  private Payloads() {}

  /** Returns 40 to 650 ASCII characters, as a pure function of {@code seed}. */
  public static String generateText(long seed) {
    StringBuilder text = new StringBuilder();
    long bits = mixBits(seed);
    for (int lineCount = 1 + Math.floorMod(bits, MAX_LINE_COUNT); lineCount > 0; lineCount--) {
      bits = mixBits(bits);
      text.append("sku=")
          .append(HexFormat.of().toHexDigits((int) bits))
          .append(",quantity=")
          .append(1 + (bits >>> 62))
          .append(",cents=")
          .append((bits >>> 32) & 0x3FFF)
          .append(",tag=")
          .append(WORDS.get((int) (bits >>> 48) % WORDS.size()))
          .append(';');
    }
    return text.toString();
  }

  private static long mixBits(long value) {
    long product = (value + 1) * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 29)) * 0xBF58476D1CE4E5B9L;
  }
}
