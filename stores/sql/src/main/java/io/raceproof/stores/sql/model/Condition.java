package io.raceproof.stores.sql.model;

import java.util.ArrayList;
import java.util.List;

/**
 * A conjunct of a WHERE or ON clause that compares one column with values.
 *
 * @param operands several for IN and NOT IN; the constant NULL for IS NULL and IS NOT NULL
 * @param ignoresCase whether this is an equality of the column's LOWER or UPPER
 */
public record Condition(
    String column, Operator operator, List<Operand> operands, boolean ignoresCase) {
  public Condition(String column, Operator operator, List<Operand> operands) {
    this(column, operator, operands, false);
  }

  public List<SqlValue> listValues(SqlStatement statement) {
    List<SqlValue> values = new ArrayList<>(operands.size());
    operands.forEach(operand -> values.addAll(operand.getValue(statement).listElements()));
    return values;
  }

  /** Whether the known value {@code cell} satisfies the condition. */
  public boolean acceptsValue(SqlValue cell, SqlStatement statement) {
    List<SqlValue> values = listValues(statement);
    if (operator == Operator.EQUAL) {
      return ignoresCase
          ? values.stream().map(SqlValue::toLowerCase).anyMatch(cell.toLowerCase()::isSameAs)
          : values.stream().anyMatch(cell::isSameAs);
    }
    if (cell.isNull() || operator == Operator.NOT_EQUAL) {
      return !cell.isNull() && values.stream().noneMatch(cell::isSameAs);
    }
    SqlValue bound = operands.get(0).getValue(statement);
    int order =
        cell.toNumber()
            .flatMap(number -> bound.toNumber().map(number::compareTo))
            .orElseGet(() -> cell.text().compareTo(bound.text()));
    return order == 0
        ? operator == Operator.AT_MOST || operator == Operator.AT_LEAST
        : (order > 0) == operator.isLowerBound();
  }

  public enum Operator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    AT_MOST,
    GREATER,
    AT_LEAST;

    public boolean isLowerBound() {
      return this == GREATER || this == AT_LEAST;
    }

    Operator swapSides() {
      return switch (this) {
        case LESS -> GREATER;
        case AT_MOST -> AT_LEAST;
        case GREATER -> LESS;
        case AT_LEAST -> AT_MOST;
        case EQUAL, NOT_EQUAL -> this;
      };
    }
  }
}
