package io.raceproof.stores.sql.server;

import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.sql.model.Condition;
import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.SessionDefaults;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import java.math.BigDecimal;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses values for the cells that a recording does not reveal but a row must have. {@link
 * UnknownReadFinder} reports each run that depends on one.
 */
final class Placeholders {
  /**
   * Keeps a guard such as {@code quantity >= 2} satisfied in every order of the recorded writes.
   * {@link GuardedCounters} finds the writes that use more of it than production did.
   */
  private static final BigDecimal MARGIN = BigDecimal.valueOf(1000);

  private static final long FIRST_SERIAL_NUMBER = 808_000_000;
  private static final Pattern STRING_LITERAL = Pattern.compile("'([^']+)'");
  private static final Pattern SRID = Pattern.compile(" SRID (\\d{1,9})");
  private static final String ORIGIN_WKB = "0101000000" + "00".repeat(2 * Double.BYTES);

  private Placeholders() {}

  /** Returns values with which a row passes {@code scan}'s filter. */
  static Row satisfyFilter(BoundScan scan, BoundStatement statement) {
    Map<String, SqlValue> cells = new HashMap<>();
    for (Table.Column column : scan.table().columns()) {
      List<Condition> conditions =
          scan.conditions().stream()
              .filter(condition -> condition.column().equals(column.name()))
              .toList();
      if (!conditions.isEmpty()) {
        conditions.stream()
            .flatMap(condition -> proposeValues(condition, column, scan.statement()))
            .filter(
                value ->
                    conditions.stream()
                        .allMatch(condition -> condition.acceptsValue(value, scan.statement())))
            .findFirst()
            .ifPresent(value -> cells.put(column.name(), value));
      } else if (statement.getModel().traits().contains(StatementModel.Trait.CLOCK_FILTER)
          && scan.scan().filterColumns().contains(column.name())
          && column.typeName().matches("date.*|timestamp.*")) {
        SessionDefaults defaults = statement.session().server().defaults();
        cells.put(
            column.name(),
            createValue(column, 0, defaults == null ? ZoneOffset.UTC : defaults.serverOffset()));
      } else if (!scan.scan().exact()
          && scan.scan().filterColumns().contains(column.name())
          && statement.getModel().kind().isWrite()
          && JdbcValues.isNumericType(column.type())
          && !SqlKeys.isIdentifier(column.name())) {
        // In a guard such as `sold + 1 <= capacity`, the column that grows is the small one.
        cells.put(
            column.name(),
            SqlValue.ofNumber(
                isIncremented(column, statement)
                    ? BigDecimal.ZERO
                    : MARGIN.multiply(BigDecimal.TEN)));
      }
    }
    return new Row(cells);
  }

  /**
   * Returns a cell with which a row fails {@code scan}'s filter. A key's placeholder fails it
   * anyway.
   */
  static Row failFilter(BoundScan scan) {
    return scan.table().columns().stream()
        .filter(
            column -> scan.table().uniqueKeys().stream().noneMatch(List.of(column.name())::equals))
        .flatMap(
            column ->
                Stream.concat(
                        proposeAlternatives(column),
                        column.fallback() == Table.Fallback.NULL
                            ? Stream.of(SqlValue.NULL)
                            : Stream.empty())
                    .map(value -> new Row(Map.of(column.name(), value))))
        .filter(cell -> !scan.mayMatch(cell))
        .findFirst()
        .orElse(Row.EMPTY);
  }

  /** Adds a value for each key column, and each other column that the server would not fill. */
  static Row completeRow(Table table, Row row, int serialNumber) {
    Map<String, SqlValue> cells = new HashMap<>();
    for (Table.Column column : table.columns()) {
      boolean unique = table.isUnique(column.name());
      if (column.fallback() == Table.Fallback.NONE
          || column.fallback() == Table.Fallback.SEQUENCE
          || table.getRowKey().contains(column.name())) {
        cells.put(
            column.name(),
            unique || !JdbcValues.isNumericType(column.type())
                ? createValue(column, serialNumber)
                : SqlValue.ofNumber(column.constraints().isEmpty() ? 0 : 1));
      } else if (column.fallback() == Table.Fallback.NULL) {
        cells.put(column.name(), SqlValue.NULL);
      }
    }
    return row.withDefaults(new Row(cells));
  }

  /**
   * Returns values that let {@code write} decrement unknown cells without violating a constraint.
   */
  static Row permitIncrements(BoundStatement write) {
    Map<String, SqlValue> cells = new HashMap<>();
    for (Assignment assignment : write.getModel().assignments()) {
      if (assignment.mode() == Assignment.Mode.ADD) {
        assignment
            .operand()
            .getValue(write.execution().statement())
            .toNumber()
            .ifPresent(
                amount ->
                    cells.put(
                        assignment.column(),
                        SqlValue.ofNumber(
                            amount.signum() < 0 ? addMargin(amount.negate()) : BigDecimal.ZERO)));
      }
    }
    return new Row(cells);
  }

  /**
   * Returns a valid value of {@code column}, different for each {@code serialNumber} where its type
   * allows.
   */
  static SqlValue createValue(Table.Column column, int serialNumber) {
    return createValue(column, serialNumber, ZoneOffset.UTC);
  }

  private static SqlValue createValue(Table.Column column, int serialNumber, ZoneOffset offset) {
    if (JdbcValues.isNumericType(column.type())) {
      return SqlValue.ofNumber(serialNumber + (column.size() >= 10 ? FIRST_SERIAL_NUMBER : 0));
    }
    String constraints = String.join(" ", column.constraints());
    if (column.typeName().matches("point|geometry")) {
      Matcher srid = SRID.matcher(constraints);
      int sridBits = srid.find() ? Integer.reverseBytes(Integer.parseInt(srid.group(1))) : 0;
      return new SqlValue(SqlValue.Type.BINARY, HexFormat.of().toHexDigits(sridBits) + ORIGIN_WKB);
    }
    if (JdbcValues.isBinaryType(column.type())) {
      return new SqlValue(SqlValue.Type.BINARY, HexFormat.of().toHexDigits(serialNumber));
    }
    if (column.typeName().equals("uuid")) {
      return SqlValue.ofText(new UUID(0, serialNumber).toString());
    }
    if (column.typeName().startsWith("json")
        || column.type() == Types.ARRAY
        || constraints.contains("json_valid")) {
      return SqlValue.ofText(constraints.contains(" array)") ? "[]" : "{}");
    }
    Matcher label = STRING_LITERAL.matcher(constraints);
    // A time just ahead passes both `> now()` and `> now() - interval`.
    LocalDateTime time =
        LocalDateTime.now(offset).withNano(0).plusHours(1).plusSeconds(serialNumber);
    String text = "unknown" + serialNumber;
    return switch (column.type()) {
      case Types.BIT, Types.BOOLEAN -> SqlValue.ofNumber(0);
      case Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> JdbcValues.ofTimestamp(time);
      case Types.DATE -> SqlValue.ofText(time.toLocalDate().toString());
      case Types.TIME -> SqlValue.ofText("00:00:00");
      default ->
          SqlValue.ofText(
              label.find()
                  ? label.group(1)
                  : text.substring(Math.max(0, text.length() - column.size())));
    };
  }

  /**
   * Returns a text that ends differently for each {@code serialNumber}; unknown for another type.
   */
  static SqlValue varySuffix(Table.Column column, SqlValue value, int serialNumber) {
    String suffix = "~" + Integer.toString(serialNumber, Character.MAX_RADIX);
    int prefixLength = value.text().length() - suffix.length();
    return column.type() == Types.VARCHAR && prefixLength >= 0
        ? SqlValue.ofText(value.text().substring(0, prefixLength) + suffix)
        : SqlValue.UNKNOWN;
  }

  private static Stream<SqlValue> proposeValues(
      Condition condition, Table.Column column, SqlStatement statement) {
    List<SqlValue> operands = condition.listValues(statement);
    if (condition.operator() == Condition.Operator.EQUAL) {
      return operands.stream();
    }
    if (condition.operator() == Condition.Operator.NOT_EQUAL) {
      return proposeAlternatives(column);
    }
    SqlValue bound = operands.get(0);
    int direction = condition.operator().isLowerBound() ? 1 : -1;
    if (bound.type() == SqlValue.Type.TIMESTAMP) {
      LocalDateTime time = JdbcValues.toTimestamp(bound);
      return Stream.of(time.plusHours(direction), time.plusSeconds(direction), time)
          .map(JdbcValues::ofTimestamp);
    }
    return bound
        .toNumber()
        .map(
            number ->
                Stream.of(
                        direction > 0 ? addMargin(number) : BigDecimal.ZERO,
                        number.add(BigDecimal.valueOf(direction)),
                        number)
                    .map(SqlValue::ofNumber))
        .orElseGet(() -> Stream.of(bound));
  }

  /** Whether {@code column} is an enumeration whose every label a rerun tries. */
  static boolean hasFewLabels(Table.Column column) {
    long labelCount = streamLabels(column).distinct().count();
    return labelCount > 1 && labelCount <= 1 + StateSample.MAX_ALTERNATIVE_COUNT;
  }

  private static Stream<SqlValue> streamLabels(Table.Column column) {
    return STRING_LITERAL
        .matcher(String.join(" ", column.constraints()))
        .results()
        .map(label -> SqlValue.ofText(label.group(1)));
  }

  /** Returns valid values of {@code column} that are far from each other. */
  static Stream<SqlValue> proposeVariants(Table.Column column) {
    if (column.type() == Types.BIT || column.type() == Types.BOOLEAN) {
      return Stream.of(SqlValue.ofNumber(1), SqlValue.ofNumber(0));
    }
    return JdbcValues.isNumericType(column.type())
        ? Stream.of(
            SqlValue.ofNumber(column.size() >= 10 ? 808_017 : 97),
            SqlValue.ofNumber(1),
            SqlValue.ofNumber(2))
        : proposeAlternatives(column);
  }

  private static Stream<SqlValue> proposeAlternatives(Table.Column column) {
    SqlValue first = createValue(column, 0);
    SqlValue second =
        first.type() == SqlValue.Type.TIMESTAMP
            ? JdbcValues.ofTimestamp(JdbcValues.toTimestamp(first).minusYears(10))
            : column.type() == Types.DATE ? SqlValue.ofText("2000-01-01") : createValue(column, 1);
    boolean flag = column.type() == Types.BIT || column.type() == Types.BOOLEAN;
    return Stream.concat(
        streamLabels(column),
        Stream.of(
            first,
            flag || JdbcValues.isNumericType(column.type()) ? SqlValue.ofNumber(1) : second));
  }

  private static BigDecimal addMargin(BigDecimal amount) {
    return amount.abs().multiply(BigDecimal.TEN).add(MARGIN);
  }

  private static boolean isIncremented(Table.Column column, BoundStatement write) {
    return permitIncrements(write).getValue(column.name()).isSameAs(SqlValue.ofNumber(0));
  }
}
