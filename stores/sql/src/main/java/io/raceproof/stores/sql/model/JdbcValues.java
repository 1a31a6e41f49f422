package io.raceproof.stores.sql.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts JDBC parameters and cells, so that a stored parameter equals the cell read back. */
public final class JdbcValues {
  private static final int SECONDS_END = "yyyy-MM-dd HH:mm:ss".length();
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 6, true)
          .toFormatter(Locale.ROOT);

  private static final Pattern QUOTED_ELEMENT = Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"");
  private static final Pattern PLAIN_ELEMENT = Pattern.compile("(?i)(?!null$)[^\\s{},\"\\\\]+");

  /** The text that MariaDB's driver gives a BIT value above 1. */
  private static final Pattern BIT_STRING = Pattern.compile("b'1[01]+'");

  private JdbcValues() {}

  public static SqlValue ofTimestamp(LocalDateTime time) {
    return new SqlValue(SqlValue.Type.TIMESTAMP, TIMESTAMP_FORMAT.format(time));
  }

  public static LocalDateTime toTimestamp(SqlValue timestamp) {
    return LocalDateTime.parse(timestamp.text(), TIMESTAMP_FORMAT);
  }

  /** Never consumes its argument: a stream or large object is unknown. */
  public static SqlValue convertParameter(@Nullable Object value) throws SQLException {
    if (value == null) {
      return SqlValue.NULL;
    }
    if (value instanceof String text) {
      return SqlValue.ofText(text);
    }
    if (value instanceof Number) {
      return parseNumber(value.toString());
    }
    if (value instanceof Boolean flag) {
      return SqlValue.ofBoolean(flag);
    }
    if (value instanceof byte[] bytes) {
      return new SqlValue(SqlValue.Type.BINARY, HexFormat.of().formatHex(bytes));
    }
    if (value instanceof Timestamp time) {
      return ofTimestamp(time.toLocalDateTime());
    }
    if (value instanceof LocalDateTime time) {
      return ofTimestamp(time);
    }
    if (value instanceof TemporalAccessor time) {
      return time.isSupported(ChronoField.INSTANT_SECONDS)
          ? ofTimestamp(LocalDateTime.ofInstant(Instant.from(time), ZoneOffset.UTC))
          : SqlValue.ofText(time.toString());
    }
    if (value instanceof Array array) {
      return convertParameter(array.getArray());
    }
    if (value.getClass().isArray()) {
      List<SqlValue> elements = new ArrayList<>();
      for (int index = 0; index < java.lang.reflect.Array.getLength(value); index++) {
        elements.add(convertParameter(java.lang.reflect.Array.get(value, index)));
      }
      return SqlValue.ofArray(elements);
    }
    boolean textual =
        value instanceof UUID
            || value instanceof Enum
            || value instanceof Character
            || value instanceof java.sql.Date
            || value instanceof java.sql.Time
            || value.getClass().getName().startsWith("org.postgresql.util.PG");
    return textual ? convertParameter(value.toString()) : SqlValue.UNKNOWN;
  }

  /** Reads the current row of {@code rows}. */
  public static List<SqlValue> readRow(ResultSet rows, ResultSetMetaData columns)
      throws SQLException {
    List<SqlValue> row = new ArrayList<>(columns.getColumnCount());
    for (int index = 1; index <= columns.getColumnCount(); index++) {
      row.add(readCell(rows, index, columns.getColumnType(index)));
    }
    return row;
  }

  /**
   * Reads the cell at {@code index}, counted from 1, whose {@link Types} constant is {@code type}.
   */
  public static SqlValue readCell(ResultSet rows, int index, int type) throws SQLException {
    if (isBinaryType(type)) {
      return convertParameter(rows.getBytes(index));
    }
    String text = rows.getString(index);
    if (text == null) {
      return SqlValue.NULL;
    }
    if (type == Types.BIT && BIT_STRING.matcher(text).matches()) {
      return SqlValue.ofNumber(
          new BigDecimal(new BigInteger(text.substring(2, text.length() - 1), 2)));
    }
    return switch (type) {
      // MySQL's drivers present TINYINT(1) as a Boolean, but it holds any byte.
      case Types.BIT, Types.BOOLEAN ->
          SqlValue.ofText(text).toNumber().isPresent()
              ? parseNumber(text)
              : SqlValue.ofBoolean(rows.getBoolean(index));
      case Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> parseTimestamp(text);
      case Types.ARRAY -> SqlValue.ofText(normalizeArray(text));
      case Types.CHAR -> SqlValue.ofText(text.stripTrailing());
      default -> isNumericType(type) ? parseNumber(text) : SqlValue.ofText(text);
    };
  }

  public static boolean isBinaryType(int type) {
    return type == Types.BINARY
        || type == Types.VARBINARY
        || type == Types.LONGVARBINARY
        || type == Types.BLOB;
  }

  public static boolean isNumericType(int type) {
    return switch (type) {
      case Types.TINYINT,
          Types.SMALLINT,
          Types.INTEGER,
          Types.BIGINT,
          Types.NUMERIC,
          Types.DECIMAL,
          Types.REAL,
          Types.FLOAT,
          Types.DOUBLE ->
          true;
      default -> false;
    };
  }

  /**
   * pgJDBC switches a statement to binary transfer after a few executions, and then quotes every
   * element. This removes the quotes that the server would omit.
   */
  private static String normalizeArray(String text) {
    return QUOTED_ELEMENT
        .matcher(text)
        .replaceAll(element -> PLAIN_ELEMENT.matcher(element.group(1)).matches() ? "$1" : "$0");
  }

  private static SqlValue parseNumber(String text) {
    try {
      return SqlValue.ofNumber(new BigDecimal(text));
    } catch (NumberFormatException notFinite) {
      return SqlValue.ofText(text);
    }
  }

  private static SqlValue parseTimestamp(String text) {
    if (text.length() < SECONDS_END
        || text.charAt(SECONDS_END - 3) != ':'
        || text.startsWith("0000")
        || !Character.isDigit(text.charAt(text.length() - 1))) {
      return SqlValue.ofText(text);
    }
    int offsetIndex = Math.max(text.indexOf('+', SECONDS_END), text.indexOf('-', SECONDS_END));
    if (offsetIndex > 0 && !text.endsWith("+00")) {
      return ofTimestamp(
          LocalDateTime.parse(text.substring(0, offsetIndex), TIMESTAMP_FORMAT)
              .minusSeconds(ZoneOffset.of(text.substring(offsetIndex)).getTotalSeconds()));
    }
    int end = offsetIndex > 0 ? offsetIndex : text.length();
    while (end > SECONDS_END && (text.charAt(end - 1) == '0' || text.charAt(end - 1) == '.')) {
      end--;
    }
    return new SqlValue(SqlValue.Type.TIMESTAMP, text.substring(0, end));
  }
}
