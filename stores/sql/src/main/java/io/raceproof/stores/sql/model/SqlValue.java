package io.raceproof.stores.sql.model;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** A parameter, literal or cell, in a text form that both engines accept as input. */
public record SqlValue(Type type, String text) {
  public static final SqlValue NULL = new SqlValue(Type.NULL, "");
  public static final SqlValue UNKNOWN = new SqlValue(Type.UNKNOWN, "");
  private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,100}(\\.\\d{1,100})?");

  /** PostgreSQL's limit on the digits of a number, which exceeds MySQL's. */
  private static final int MAX_PLAIN_SCALE = 131_072;

  public static SqlValue ofNumber(BigDecimal number) {
    long exponent = -(long) number.scale();
    if (Math.abs(exponent) > MAX_PLAIN_SCALE) {
      return new SqlValue(Type.NUMBER, number.unscaledValue() + "E" + exponent);
    }
    return new SqlValue(Type.NUMBER, number.toPlainString());
  }

  public static SqlValue ofNumber(long number) {
    return new SqlValue(Type.NUMBER, Long.toString(number));
  }

  public static SqlValue ofText(String text) {
    return new SqlValue(Type.TEXT, text);
  }

  public static SqlValue ofBoolean(boolean value) {
    return new SqlValue(Type.BOOLEAN, Boolean.toString(value));
  }

  public static SqlValue ofArray(List<SqlValue> elements) {
    return new SqlValue(Type.ARRAY, new LineWriter().writeValues(elements).toString());
  }

  public boolean isKnown() {
    return type != Type.UNKNOWN;
  }

  public boolean isNull() {
    return type == Type.NULL;
  }

  /** Returns the elements of an array, or else this value alone. */
  public List<SqlValue> listElements() {
    return type == Type.ARRAY ? new LineReader(text).readValues() : List.of(this);
  }

  public Optional<BigDecimal> toNumber() {
    if (type == Type.BOOLEAN) {
      return Optional.of(text.equals("true") ? BigDecimal.ONE : BigDecimal.ZERO);
    }
    return DECIMAL.matcher(text).matches() ? Optional.of(new BigDecimal(text)) : Optional.empty();
  }

  /** Returns a text that is equal for equal values, such as 7, 7.00 and '7'. */
  public String toKeyText() {
    return switch (type) {
      case BOOLEAN -> text.equals("true") ? "1" : "0";
      case NUMBER -> text.indexOf('.') < 0 ? text : text.replaceFirst("\\.?0*$", "");
      default -> text;
    };
  }

  /**
   * Returns a value that is equal for texts that differ only in case, accents or trailing spaces.
   */
  public SqlValue foldCase() {
    return type == Type.TEXT ? ofText(foldText(text)) : this;
  }

  public SqlValue toLowerCase() {
    return type == Type.TEXT ? ofText(text.toLowerCase(Locale.ROOT)) : this;
  }

  public static String foldText(String text) {
    String lowerCase = text.stripTrailing().toLowerCase(Locale.ROOT);
    int asciiLength = 0;
    while (asciiLength < lowerCase.length() && lowerCase.charAt(asciiLength) < 0x80) {
      asciiLength++;
    }
    return asciiLength == lowerCase.length()
        ? lowerCase
        : Normalizer.normalize(lowerCase, Normalizer.Form.NFD).replaceAll("\\p{M}", "");
  }

  /** Whether both values are known and equal. Two NULLs are equal. */
  public boolean isSameAs(SqlValue other) {
    return isKnown()
        && other.isKnown()
        && isNull() == other.isNull()
        && toKeyText().equals(other.toKeyText());
  }

  /** Renders the value as in a statement, for a report. */
  @Override
  public String toString() {
    return switch (type) {
      case NULL -> "NULL";
      case UNKNOWN -> "?";
      case NUMBER, BOOLEAN -> text;
      case BINARY -> "x'" + text + "'";
      case ARRAY -> "ARRAY" + listElements();
      case TEXT, TIMESTAMP -> "'" + text.replace("'", "''") + "'";
    };
  }

  /** Stored by ordinal. */
  public enum Type {
    NULL,
    /** A value that was not captured, such as a stream, or that only the server computes. */
    UNKNOWN,
    NUMBER,
    BOOLEAN,
    TEXT,
    /** {@code yyyy-MM-dd HH:mm:ss[.fraction]}, in UTC if the value has a time zone. */
    TIMESTAMP,
    /** Hexadecimal digits. */
    BINARY,
    ARRAY
  }
}
