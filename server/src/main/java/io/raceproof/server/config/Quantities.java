package io.raceproof.server.config;

import java.math.BigDecimal;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Parses Kubernetes' resource quantities, such as {@code 500m}, {@code 2Gi} or {@code 1e3}. */
final class Quantities {
  private static final Pattern QUANTITY =
      Pattern.compile(
          "(\\+?(?:\\d{1,30}\\.?\\d{0,30}|\\.\\d{1,30})(?:[eE][+-]?\\d{1,2})?)(?:([KMGTPE])i|([numkMGTPE]))?");

  /** From 10^-9, in steps of 1,000. */
  private static final String DECIMAL_SUFFIXES = "num kMGTPE";

  private Quantities() {}

  static BigDecimal parseQuantity(YamlValue value) {
    MatchResult match = value.matchText(QUANTITY, "a quantity such as 500m or 2Gi");
    BigDecimal number = new BigDecimal(match.group(1));
    if (match.group(2) != null) {
      return number.multiply(BigDecimal.valueOf(1024).pow("KMGTPE".indexOf(match.group(2)) + 1));
    }
    return match.group(3) == null
        ? number
        : number.scaleByPowerOfTen(3 * DECIMAL_SUFFIXES.indexOf(match.group(3)) - 9);
  }
}
