package io.raceproof.replay.threshold;

import io.raceproof.protocol.gate.Comparison;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Pattern;

/** A comparison of two numbers. */
public record Operands(Comparison.Operator operator, BigDecimal left, BigDecimal right) {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?(E-?\\d)?");

  public static Optional<Operands> parse(Comparison comparison) {
    return parseNumber(comparison.left())
        .flatMap(
            left ->
                parseNumber(comparison.right())
                    .map(right -> new Operands(comparison.operator(), left, right)));
  }

  public static Optional<BigDecimal> parseNumber(String text) {
    return NUMBER.matcher(text).matches() ? Optional.of(new BigDecimal(text)) : Optional.empty();
  }

  /** A remainder is true if it is zero. */
  public boolean isTrue() {
    return switch (operator) {
      case EQUAL, TEST, SEARCH -> left.compareTo(right) == 0;
      case LESS -> left.compareTo(right) < 0;
      case GREATER -> left.compareTo(right) > 0;
      case REMAINDER -> right.signum() != 0 && left.remainder(right).signum() == 0;
    };
  }

  /** Returns these operands after {@code count} times the change that leads to {@code next}. */
  public Operands extrapolate(Operands next, BigDecimal count) {
    return new Operands(
        operator,
        left.add(next.left.subtract(left).multiply(count)),
        right.add(next.right.subtract(right).multiply(count)));
  }

  /** Ignores the numbers' scales. */
  boolean hasSameValues(Operands other) {
    return left.compareTo(other.left) == 0 && right.compareTo(other.right) == 0;
  }

  BigDecimal getDifference() {
    return left.subtract(right);
  }
}
