package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.Operand;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.ColumnReference;
import io.raceproof.stores.sql.model.StatementModel.Output;
import io.raceproof.stores.sql.model.StatementModel.Output.Form;
import io.raceproof.stores.sql.model.TableScan;
import io.raceproof.stores.sql.server.Timeline.Visibility;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds the fewest rows with which one result row of an aggregate query has its recorded value. How
 * a total divides among them is unknown, so those cells are placeholders.
 */
final class AggregateRows {
  private static final int MAX_ROW_COUNT = 10_000;
  private static final Set<Integer> INTEGER_TYPES =
      Set.of(Types.TINYINT, Types.SMALLINT, Types.INTEGER, Types.BIGINT);
  private final RecordedState state;
  private final BoundStatement query;
  private final List<Output> outputs;
  private final List<SqlValue> values;
  private final List<Row> groupCells;

  /** The scan that has one row for each aggregated row. */
  private final int scanIndex;

  private AggregateRows(
      RecordedState state, BoundStatement query, List<SqlValue> values, int scanIndex) {
    this.state = state;
    this.query = query;
    this.values = new ArrayList<>(values);
    this.scanIndex = scanIndex;
    groupCells =
        new ArrayList<>(SeedDerivation.splitResultRow(query, query.resolveOutputs(), values));
    outputs =
        query.resolveOutputs().stream()
            .map(
                output ->
                    output.isAggregate() && findScanIndex(query, output) == scanIndex
                        ? output
                        : new Output(Form.OTHER, List.of()))
            .toList();
  }

  static void addMissingRows(RecordedState state, BoundStatement query) {
    if (state.hasObserved(query)) {
      return;
    }
    boolean complete = query.isResultComplete();
    for (int scanIndex :
        query.resolveOutputs().stream()
            .filter(Output::isAggregate)
            .map(output -> findScanIndex(query, output))
            .distinct()
            .toList()) {
      for (List<SqlValue> values : query.getResult().rows()) {
        complete &= new AggregateRows(state, query, values, scanIndex).addRows();
      }
    }
    state.addScans(query, complete);
  }

  private static int findScanIndex(BoundStatement query, Output aggregate) {
    return aggregate.columns().isEmpty()
        ? IntStream.range(0, query.scans().size())
            .filter(index -> isInner(query, index) && !isJoinedByKey(query, index))
            .findFirst()
            .orElse(0)
        : aggregate.columns().get(0).scanIndex();
  }

  /** Returns whether the number of rows is known. */
  private boolean addRows() {
    BoundScan scan = query.scans().get(scanIndex);
    if (!isInner(query, scanIndex)) {
      observeOtherRows();
    }
    resolveArithmetic();
    // A conditional count shows only the rows that take its branch.
    Row branchCells =
        outputs.stream()
            .filter(output -> output.form() == Form.COUNT)
            .findFirst()
            .map(this::getAssumedCells)
            .orElse(Row.EMPTY);
    groupCells.set(scanIndex, groupCells.get(scanIndex).withDefaults(branchCells));
    List<RowHistory> members =
        streamMembers(Visibility.VISIBLE).collect(Collectors.toCollection(ArrayList::new));
    Optional<Long> count =
        IntStream.range(0, values.size())
            .filter(index -> outputs.get(index).form() == Form.COUNT)
            .boxed()
            .flatMap(index -> values.get(index).toNumber().stream())
            .map(BigDecimal::longValue)
            .findFirst();
    streamMembers(Visibility.UNCERTAIN)
        .limit(Math.max(0, count.orElse(0L) - members.size()))
        .forEach(members::add);
    while (members.size() < Math.min(MAX_ROW_COUNT, count.orElse(0L))) {
      members.add(addMember());
    }
    boolean mayGrow = count.isEmpty() && !state.isComplete(scan);
    for (int index = 0; index < values.size(); index++) {
      if (isFractionOfIntegers(outputs.get(index), values.get(index))) {
        distributeAverage(
            outputs.get(index), values.get(index).toNumber().orElseThrow(), members, mayGrow);
        continue;
      }
      Row missing = computeMissingCells(outputs.get(index), values.get(index), members);
      Optional<RowHistory> holder =
          members.stream()
              .filter(
                  row -> getCells(row).selectColumns(missing.cells().keySet()).equals(Row.EMPTY))
              .findFirst();
      boolean needsRow =
          !missing.equals(Row.EMPTY)
              || (outputs.get(index).form() == Form.EXISTS
                  && values.get(index).toKeyText().equals("1"));
      if (needsRow && holder.isEmpty() && mayGrow) {
        holder = Optional.of(addMember());
        members.add(holder.get());
      }
      Row assumed = getAssumedCells(outputs.get(index));
      holder.ifPresent(row -> row.addPlaceholders(missing.withDefaults(assumed)));
      Row neutral =
          createCells(
              outputs.get(index),
              outputs.get(index).form() == Form.SUM ? SqlValue.ofNumber(0) : values.get(index));
      members.forEach(row -> row.addPlaceholders(neutral));
    }
    return (count.isPresent() && branchCells.equals(Row.EMPTY))
        || (members.isEmpty() && outputs.get(0).form() == Form.EXISTS);
  }

  private Row getAssumedCells(Output output) {
    return new Row(
        output.assumptions().stream()
            .collect(
                Collectors.toMap(
                    StatementModel.Assignment::column,
                    assumption -> assumption.operand().getValue(query.execution().statement()))));
  }

  /** Only an average of integers can be a fraction. */
  private boolean isFractionOfIntegers(Output output, SqlValue value) {
    return output.form() == Form.REPRESENTATIVE
        && output.columns().size() == 1
        && INTEGER_TYPES.contains(
            query.scans().get(scanIndex).table().getColumn(output.columns().get(0).name()).type())
        && value.toNumber().filter(number -> number.stripTrailingZeros().scale() > 0).isPresent();
  }

  /** Spreads integers over the fewest rows whose average rounds to {@code average}. */
  private void distributeAverage(
      Output output, BigDecimal average, List<RowHistory> members, boolean mayGrow) {
    String column = output.columns().get(0).name();
    List<BigDecimal> known =
        members.stream()
            .flatMap(row -> getCells(row).getValue(column).toNumber().stream())
            .toList();
    for (int rowCount = Math.max(members.size(), known.size() + 1);
        rowCount <= (mayGrow ? MAX_ROW_COUNT : members.size());
        rowCount++) {
      BigDecimal divisor = BigDecimal.valueOf(rowCount);
      BigDecimal total = average.multiply(divisor).setScale(0, RoundingMode.HALF_UP);
      if (total.divide(divisor, average.scale(), RoundingMode.HALF_UP).compareTo(average) == 0) {
        while (members.size() < rowCount) {
          members.add(addMember());
        }
        List<RowHistory> unknown =
            members.stream().filter(row -> !getCells(row).getValue(column).isKnown()).toList();
        BigDecimal remainder =
            total.subtract(known.stream().reduce(BigDecimal.ZERO, BigDecimal::add));
        for (int index = 0; index < unknown.size(); index++) {
          BigDecimal share =
              remainder.divide(BigDecimal.valueOf(unknown.size() - index), 0, RoundingMode.FLOOR);
          unknown.get(index).addPlaceholders(createCells(output, SqlValue.ofNumber(share)));
          remainder = remainder.subtract(share);
        }
        return;
      }
    }
  }

  private Stream<RowHistory> streamMembers(Visibility existence) {
    BoundScan scan = query.scans().get(scanIndex);
    return state
        .streamRows(scan.table())
        .filter(
            row ->
                row.getExistence(query) == existence
                    && scan.matches(getCells(row))
                    && scan.table()
                        .foldRow(getCells(row))
                        .includes(scan.table().foldRow(groupCells.get(scanIndex))));
  }

  /** Returns the cells that one more row needs for {@code output} to equal {@code value}. */
  private Row computeMissingCells(Output output, SqlValue value, List<RowHistory> members) {
    if (output.form() == Form.REPRESENTATIVE && !value.isNull()) {
      Row cells = createCells(output, value);
      return members.stream().anyMatch(row -> getCells(row).includes(cells)) ? Row.EMPTY : cells;
    }
    if (output.form() != Form.SUM) {
      return Row.EMPTY;
    }
    BigDecimal remainder = value.toNumber().orElse(BigDecimal.ZERO);
    for (RowHistory member : members) {
      remainder =
          remainder.subtract(
              output.columns().stream()
                  .map(
                      column ->
                          getCells(member)
                              .getValue(column.name())
                              .toNumber()
                              .orElse(BigDecimal.ZERO))
                  .reduce(BigDecimal.ONE, BigDecimal::multiply));
    }
    return remainder.signum() == 0
        ? Row.EMPTY
        : createCells(output, SqlValue.ofNumber(remainder.stripTrailingZeros()));
  }

  /** Gives {@code value} to the output's last column, and 1 to the other factors of a product. */
  private static Row createCells(Output output, SqlValue value) {
    Map<String, SqlValue> cells = new HashMap<>();
    List<ColumnReference> columns = output.form() == Form.COUNT ? List.of() : output.columns();
    columns.forEach(
        column ->
            cells.put(
                column.name(), cells.size() == columns.size() - 1 ? value : SqlValue.ofNumber(1)));
    return new Row(cells);
  }

  /** Prefers a row that the replayed requests change, if nothing shows that it is no member. */
  private RowHistory addMember() {
    BoundScan scan = query.scans().get(scanIndex);
    Row cells = groupCells.get(scanIndex).withDefaults(scan.getEqualities());
    Row placeholders =
        cells
            .withDefaults(Placeholders.satisfyFilter(scan, query))
            .withDefaults(imitateInsertedRow(scan))
            .withDefaults(createCountedCells(scan.table()));
    RowHistory member =
        state.listSeedRows(scan.table()).stream()
            .filter(
                row ->
                    row.isAssigned(scan.scan()::readsColumn)
                        && !scan.matches(getCells(row))
                        && scan.matches(
                            row.applyWrites(row.getSeedRow().withDefaults(placeholders), query)))
            .findFirst()
            .orElseGet(() -> state.addObservedRow(scan.table(), cells, query));
    member.addPlaceholders(placeholders);
    Map<Integer, RowHistory> joined = observeOtherRows();
    joined.put(scanIndex, member);
    state.linkRows(query, joined);
    return member;
  }

  /**
   * Returns cells for the filters that the model cannot evaluate, such as {@code year(day) = 2030}
   * or a prefix. A request usually counts rows like the one that it inserts. {@link
   * UnknownReadFinder} reports a query that these cells do not satisfy.
   */
  private Row imitateInsertedRow(BoundScan scan) {
    Set<String> columns =
        new HashSet<>(scan.scan().exact() ? Set.of() : scan.scan().filterColumns());
    scan.conditions().forEach(condition -> columns.remove(condition.column()));
    columns.removeIf(scan.scan()::returnsColumn);
    return state
        .streamRows(scan.table())
        .filter(row -> !row.isPreexisting())
        .map(row -> row.getInitialRow().selectColumns(columns))
        .findFirst()
        .orElse(Row.EMPTY)
        .mapCells(
            (column, value) ->
                scan.table().uniqueKeys().contains(List.of(column))
                    ? Placeholders.varySuffix(
                        scan.table().getColumn(column), value, state.allocateSerialNumber())
                    : value);
  }

  /** COUNT skips NULL, and with DISTINCT also a repeated value. */
  private Row createCountedCells(Table table) {
    Map<String, SqlValue> cells = new HashMap<>();
    outputs.stream()
        .filter(output -> output.form() == Form.COUNT)
        .flatMap(output -> output.columns().stream().map(ColumnReference::name))
        .filter(
            column ->
                table.hasColumn(column)
                    && !query.scans().get(scanIndex).scan().filterColumns().contains(column)
                    && !table.getRowKey().contains(column))
        .forEach(
            column ->
                cells.put(
                    column,
                    Placeholders.createValue(
                        table.getColumn(column), state.allocateSerialNumber())));
    return new Row(cells);
  }

  /** Replaces {@code column - aggregate} and {@code aggregate + value} with the aggregate. */
  private void resolveArithmetic() {
    for (int index = 0; index < values.size(); index++) {
      ColumnReference column = outputs.get(index).minuend();
      RowHistory row = column == null ? null : observeOtherRows().get(column.scanIndex());
      if (column != null && row != null) {
        SqlValue difference = values.get(index);
        row.addPlaceholders(new Row(Map.of(column.name(), difference)));
        values.set(
            index,
            RowHistory.addNumbers(
                getCells(row).getValue(column.name()), difference, BigDecimal::subtract));
      }
      Operand offset = outputs.get(index).offset();
      if (offset != null && !values.get(index).isNull()) {
        SqlValue aggregate =
            RowHistory.addNumbers(
                values.get(index),
                offset.getValue(query.execution().statement()),
                BigDecimal::subtract);
        // `coalesce(max(number), 0) + 1` is 1 for no rows.
        boolean empty =
            outputs.get(index).form() == Form.REPRESENTATIVE && aggregate.toKeyText().equals("0");
        values.set(index, empty ? SqlValue.NULL : aggregate);
      }
    }
  }

  private Map<Integer, RowHistory> observeOtherRows() {
    Map<Integer, RowHistory> rows = new HashMap<>();
    IntStream.range(0, groupCells.size())
        .filter(index -> index != scanIndex && isInner(query, index))
        .forEach(
            index ->
                rows.put(
                    index,
                    state.observeRow(
                        query.scans().get(index), groupCells.get(index), query, List.of())));
    return rows;
  }

  private Row getCells(RowHistory row) {
    Row defaults = row.isPreexisting() ? Row.EMPTY : row.getTable().getDefaults();
    return row.applyWrites(row.getSeedRow().withDefaults(defaults), query);
  }

  private static boolean isInner(BoundStatement query, int index) {
    return query.scans().get(index).scan().role() == TableScan.Role.INNER;
  }

  private static boolean isJoinedByKey(BoundStatement query, int index) {
    return query.getModel().joins().stream()
        .flatMap(join -> Stream.of(join.left(), join.right()))
        .anyMatch(
            column ->
                column.scanIndex() == index
                    && query
                        .scans()
                        .get(index)
                        .table()
                        .uniqueKeys()
                        .contains(List.of(column.name())));
  }
}
