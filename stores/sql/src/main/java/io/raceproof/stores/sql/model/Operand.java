package io.raceproof.stores.sql.model;

import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value in a statement's model: the slot at {@code slotIndex}, or else {@code constant}.
 *
 * @param swapFlag if not null, the value is the bytes that its hexadecimal text denotes, and this
 *     is the second argument of MySQL's {@code uuid_to_bin}
 */
public record Operand(
    int slotIndex, boolean negated, @Nullable Operand swapFlag, SqlValue constant) {
  private static final Pattern HEX_BYTES = Pattern.compile("(?:\\p{XDigit}{2})++");
  private static final Pattern UUID_TIME_PARTS = Pattern.compile("(.{8})(.{4})(.{4})");

  static final Operand UNKNOWN = ofConstant(SqlValue.UNKNOWN);

  static Operand ofSlot(int slotIndex) {
    return new Operand(slotIndex, false, null, SqlValue.UNKNOWN);
  }

  public static Operand ofConstant(SqlValue value) {
    return new Operand(-1, false, null, value);
  }

  boolean isKnown() {
    return slotIndex >= 0 || constant.isKnown();
  }

  Operand negate() {
    return new Operand(slotIndex, !negated, swapFlag, constant);
  }

  /** Returns the operand whose value is the bytes that this one's hexadecimal text denotes. */
  Operand decodeHex(Operand flag) {
    return new Operand(slotIndex, negated, flag, constant);
  }

  public SqlValue getValue(SqlStatement statement) {
    SqlValue value = slotIndex < 0 ? constant : statement.getValue(slotIndex);
    if (swapFlag != null) {
      String digits = value.text().replace("-", "").toLowerCase(Locale.ROOT);
      SqlValue flag = swapFlag.getValue(statement);
      if (!flag.isKnown()) {
        return SqlValue.UNKNOWN;
      } else if (!flag.isNull() && !flag.toKeyText().equals("0")) {
        digits = UUID_TIME_PARTS.matcher(digits).replaceFirst("$3$2$1");
      }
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
