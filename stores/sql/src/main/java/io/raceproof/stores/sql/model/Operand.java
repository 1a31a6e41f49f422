package io.raceproof.stores.sql.model;

/** A value in a statement's model: the slot at {@code slotIndex}, or else {@code constant}. */
public record Operand(int slotIndex, boolean negated, SqlValue constant) {
  static final Operand UNKNOWN = ofConstant(SqlValue.UNKNOWN);

  static Operand ofSlot(int slotIndex) {
    return new Operand(slotIndex, false, SqlValue.UNKNOWN);
  }

  public static Operand ofConstant(SqlValue value) {
    return new Operand(-1, false, value);
  }

  boolean isKnown() {
    return slotIndex >= 0 || constant.isKnown();
  }

  Operand negate() {
    return new Operand(slotIndex, !negated, constant);
  }

  public SqlValue getValue(SqlStatement statement) {
    SqlValue value = slotIndex < 0 ? constant : statement.getValue(slotIndex);
    return negated
        ? value
            .toNumber()
            .map(number -> SqlValue.ofNumber(number.negate()))
            .orElse(SqlValue.UNKNOWN)
        : value;
  }
}
