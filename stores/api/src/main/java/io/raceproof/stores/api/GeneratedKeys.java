package io.raceproof.stores.api;

import java.util.regex.Pattern;

/**
 * The keys that a private database generates. Its sequences start at a number with a fixed decimal
 * prefix, so that a generated key is recognizable wherever a service copies it.
 */
public final class GeneratedKeys {
  private static final long SMALLEST_KEY = 909_000_000;
  private static final Pattern KEY = Pattern.compile("(?<!\\d)9090{0,9}\\d{6}(?!\\d)");

  private GeneratedKeys() {}

  public static boolean isGenerated(String number) {
    return KEY.matcher(number).matches();
  }

  public static String maskText(String text) {
    return KEY.matcher(text).replaceAll("<id>");
  }

  /**
   * Returns the smallest recognizable key that is at least {@code minimum}, or {@code minimum} if
   * there is none.
   */
  public static long roundUp(long minimum) {
    if (isGenerated(Long.toString(minimum))) {
      return minimum;
    }
    long key = SMALLEST_KEY;
    while (key < minimum && key < Long.MAX_VALUE / 100) {
      key *= 10;
    }
    return Math.max(key, minimum);
  }
}
