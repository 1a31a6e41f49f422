package io.raceproof.stores.sql.model;

import java.util.Locale;
import java.util.regex.Pattern;

/** A value in a statement's model: the slot at {@code slotIndex}, or else {@code constant}. */
public record Operand(int slotIndex, boolean negated, boolean hexadecimal, SqlValue constant) {
  private static final Pattern HEX_BYTES = Pattern.compile("(?:\\p{XDigit}{2})++");

  static final Operand UNKNOWN = ofConstant(SqlValue.UNKNOWN);

  static Operand ofSlot(int slotIndex) {
    return new Operand(slotIndex, false, false, SqlValue.UNKNOWN);
  }

  public static Operand ofConstant(SqlValue value) {
    return new Operand(-1, false, false, value);
  }

  boolean isKnown() {
    return slotIndex >= 0 || constant.isKnown();
  }

  Operand negate() {
    return new Operand(slotIndex, !negated, hexadecimal, constant);
  }

  /** Returns the operand whose value is the bytes that this one's hexadecimal text denotes. */
  Operand decodeHex() {
    return new Operand(slotIndex, negated, true, constant);
  }

  public SqlValue getValue(SqlStatement statement) {
    SqlValue value = slotIndex < 0 ? constant : statement.getValue(slotIndex);
    if (hexadecimal) {
      String digits = value.text().replace("-", "").toLowerCase(Locale.ROOT);
      return HEX_BYTES.matcher(digits).matches()
          ? new SqlValue(SqlValue.Type.BINARY, digits)
          : SqlValue.UNKNOWN;
    }
    return negated
        ? value
            .toNumber()
            .map(number -> SqlValue.ofNumber(number.negate()))
            .orElse(SqlValue.UNKNOWN)
        : value;
  }
}
