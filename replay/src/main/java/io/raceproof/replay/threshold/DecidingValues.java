package io.raceproof.replay.threshold;

import io.raceproof.protocol.gate.Comparison;
import io.raceproof.replay.schedule.ComparedValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the values of one cell for which a comparison has another result, from runs that differ
 * only in that cell. Not thread-safe.
 */
public final class DecidingValues {
  private final String baseValue;
  private final ComparedValues base;
  private final Set<ComparedValues.Hit> hits;
  private final Set<String> values = new LinkedHashSet<>();

  /** {@code base} ran with {@code baseValue} in the cell. Only its {@code hits} are examined. */
  public DecidingValues(String baseValue, ComparedValues base, Set<ComparedValues.Hit> hits) {
    this.baseValue = baseValue;
    this.base = base;
    this.hits = hits;
  }

  /** Adds a run with {@code value} in the cell, and returns whether it reached all hits. */
  public boolean addProbe(String value, ComparedValues probe) {
    for (ComparedValues.Change change : base.listChanges(probe)) {
      if (hits.contains(change.hit())) {
        findNumber(change, value).or(() -> findConstant(change, value)).ifPresent(values::add);
      }
    }
    // Each element that a lookup in a collection compares has a site of its own.
    probe.comparisonsByHit().entrySet().stream()
        .filter(hit -> base.findComparison(hit.getKey()).isEmpty())
        .map(Map.Entry::getValue)
        .filter(
            lookup ->
                lookup.operator() == Comparison.Operator.EQUAL && lookup.right().equals(value))
        .map(Comparison::left)
        .filter(sought -> !sought.equals("null"))
        .forEach(values::add);
    return probe.comparisonsByHit().keySet().containsAll(hits);
  }

  public List<String> listValues() {
    return values.stream().filter(value -> !value.equals(baseValue)).toList();
  }

  /** Takes the operands for linear in the cell, and returns a value that changes the result. */
  private Optional<String> findNumber(ComparedValues.Change change, String value) {
    Operands before = Operands.parse(change.before()).orElse(null);
    Operands after = Operands.parse(change.after()).orElse(null);
    BigDecimal start = Operands.parseNumber(baseValue).orElse(null);
    BigDecimal end = Operands.parseNumber(value).orElse(null);
    if (before == null || after == null || start == null || end == null) {
      return Optional.empty();
    }
    if (before.isTrue() != after.isTrue()) {
      return Optional.of(value);
    }
    BigDecimal slope = after.getDifference().subtract(before.getDifference());
    if (slope.signum() == 0) {
      return Optional.empty();
    }
    BigDecimal distance =
        before
            .getDifference()
            .negate()
            .multiply(end.subtract(start))
            .divide(slope, Math.max(0, start.scale()), RoundingMode.HALF_UP);
    boolean isTrueAtCrossing =
        before.operator() != Comparison.Operator.LESS
            && before.operator() != Comparison.Operator.GREATER;
    // An order that is false in the base run is still false where the operands meet.
    int direction =
        slope.signum()
            * end.subtract(start).signum()
            * (before.operator() == Comparison.Operator.LESS ? -1 : 1);
    BigDecimal overshoot = BigDecimal.valueOf(isTrueAtCrossing || before.isTrue() ? 0 : direction);
    return Optional.of(start.add(distance).add(overshoot).toPlainString());
  }

  /**
   * Returns what the code compares with {@code value}, which it may have trimmed or case-folded.
   */
  private Optional<String> findConstant(ComparedValues.Change change, String value) {
    boolean copiesCell =
        Stream.of(change.after().left(), change.after().right())
            .anyMatch(operand -> operand.strip().equalsIgnoreCase(value.strip()));
    return change.findFixedOperand().filter(constant -> copiesCell && !constant.equals("null"));
  }
}
