package io.raceproof.replay.threshold;

import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.gate.Comparison.Operator;
import io.raceproof.replay.schedule.ComparedValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A state in which a comparison has one result if its actor runs first, and the other result if it
 * runs second. Only there can a stale operand change what the actor does.
 *
 * @param first the operands if the actor runs first, from the seed
 * @param second the operands if it runs second, from the seed
 * @param repetitionCount how often the other actor's change leads from the seed to that state; may
 *     be negative or fractional
 */
public record Threshold(Side side, Operands first, Operands second, BigDecimal repetitionCount) {
  /** A larger operand is a time, an id or a guard against overflow. */
  private static final BigDecimal MAX_OPERAND = BigDecimal.valueOf(Integer.MAX_VALUE - 1_000_000);

  static final int COUNT_SCALE = 12;

  /** An equality has two thresholds, which differ in {@code resultIfFirst}. */
  public record Side(ComparedValues.Hit hit, boolean resultIfFirst) {}

  /**
   * Lists the thresholds of an actor that compared {@code alone} by itself, and {@code serial}
   * after the other actor. The seed's own have a repetition count of zero.
   */
  public static List<Threshold> listAll(ComparedValues alone, ComparedValues serial) {
    List<Threshold> thresholds = new ArrayList<>();
    for (ComparedValues.Change change : alone.listChanges(serial)) {
      Operands first = Operands.parse(change.before()).orElse(null);
      Operands second = Operands.parse(change.after()).orElse(null);
      if (first == null || second == null || isLoopCondition(change, alone)) {
        continue;
      }
      if (first.isTrue() != second.isTrue()) {
        thresholds.add(
            new Threshold(new Side(change.hit(), first.isTrue()), first, second, BigDecimal.ZERO));
      }
      findCrossing(first, second).stream()
          .flatMap(crossing -> streamThresholds(change.hit(), first, second, crossing))
          .filter(threshold -> !threshold.isAtSeed())
          .forEach(thresholds::add);
    }
    return thresholds;
  }

  /** Returns the repetition count at which the operands meet. */
  private static Optional<BigDecimal> findCrossing(Operands first, Operands second) {
    BigDecimal slope = second.getDifference().subtract(first.getDifference());
    BigDecimal distance = first.getDifference().negate();
    if (first.operator() == Operator.REMAINDER) {
      if (first.right().signum() <= 0 || first.right().compareTo(second.right()) != 0) {
        return Optional.empty();
      }
      BigDecimal quotient =
          first
              .left()
              .divide(
                  first.right(), 0, slope.signum() > 0 ? RoundingMode.FLOOR : RoundingMode.CEILING)
              .add(BigDecimal.valueOf(slope.signum()));
      distance = quotient.multiply(first.right()).subtract(first.left());
    }
    return slope.signum() == 0
            || first.left().abs().max(first.right().abs()).compareTo(MAX_OPERAND) > 0
        ? Optional.empty()
        : Optional.of(distance.divide(slope, COUNT_SCALE, RoundingMode.HALF_UP));
  }

  private static Stream<Threshold> streamThresholds(
      ComparedValues.Hit hit, Operands first, Operands second, BigDecimal crossing) {
    if (first.operator() == Operator.EQUAL || first.operator() == Operator.REMAINDER) {
      return Stream.of(
          new Threshold(new Side(hit, false), first, second, crossing.subtract(BigDecimal.ONE)),
          new Threshold(new Side(hit, true), first, second, crossing));
    }
    if (crossing.signum() < 0 && (first.left().signum() == 0 || first.right().signum() == 0)) {
      // A conflict that starts from zero or from an absent key has a witness class of its own.
      return Stream.empty();
    }
    BigDecimal floor = crossing.setScale(0, RoundingMode.FLOOR);
    return Stream.of(floor.subtract(BigDecimal.ONE), floor)
        .filter(
            count ->
                first.extrapolate(second, count).isTrue()
                    != first.extrapolate(second, count.add(BigDecimal.ONE)).isTrue())
        .map(
            count ->
                new Threshold(
                    new Side(hit, first.extrapolate(second, count).isTrue()),
                    first,
                    second,
                    count));
  }

  /** Whether the fixed operand is an index that has grown by one since the site's previous hit. */
  private static boolean isLoopCondition(ComparedValues.Change change, ComparedValues alone) {
    Comparison current = change.before();
    boolean leftIsFixed = current.left().equals(change.after().left());
    return alone
        .findComparison(change.hit().moveBy(-1))
        .flatMap(previous -> Operands.parseNumber(leftIsFixed ? previous.left() : previous.right()))
        .map(index -> index.add(BigDecimal.ONE).toPlainString())
        .equals(change.findFixedOperand().or(() -> Optional.of("")));
  }

  public boolean isAtSeed() {
    return repetitionCount.signum() == 0;
  }

  /** Returns the whole repetition count nearest to the seed that lies past this threshold. */
  public BigDecimal getCountBeyond() {
    return repetitionCount.signum() > 0
        ? repetitionCount.setScale(0, RoundingMode.CEILING).add(BigDecimal.ONE)
        : repetitionCount.setScale(0, RoundingMode.FLOOR);
  }

  /** Returns by how much the other actor changes the difference of the operands. */
  public BigDecimal getSlope() {
    return second.getDifference().subtract(first.getDifference());
  }

  /** Whether the actor should compare {@code actual} after {@code count} repetitions. */
  public boolean predicts(Comparison actual, BigDecimal count) {
    return Operands.parse(actual)
        .filter(first.extrapolate(second, count)::hasSameValues)
        .isPresent();
  }
}
