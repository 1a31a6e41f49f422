package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.Operand;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import io.raceproof.stores.sql.server.Timeline.Visibility;
import java.math.BigDecimal;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a recording shows of one row: its cells before the replayed statements, and their writes to
 * it. The first observation of a cell wins.
 */
final class RowHistory {
  private final Table table;
  private final Timeline timeline;
  private final Map<String, SqlValue> initialCells = new HashMap<>();
  private final List<BoundStatement> writes = new ArrayList<>();
  private final List<BoundScan> failedFilters = new ArrayList<>();
  private final Map<String, JsonFields> jsonFieldsByColumn = new HashMap<>();
  private Row placeholders = Row.EMPTY;
  private Row storedRow = Row.EMPTY;
  private @Nullable BoundStatement insert;
  private boolean preexisting = true;

  RowHistory(Table table, Timeline timeline) {
    this.table = table;
    this.timeline = timeline;
  }

  Table getTable() {
    return table;
  }

  Row getInitialRow() {
    return new Row(initialCells);
  }

  /**
   * Returns values for unknown cells with which the recorded statements give their recorded
   * results.
   */
  Row getPlaceholders() {
    return placeholders;
  }

  Row getSeedRow() {
    return getInitialRow().withDefaults(placeholders);
  }

  /** Returns the row as it was seeded, with all the cells that its schema requires. */
  Row getStoredRow() {
    return storedRow;
  }

  void setStoredRow(Row row) {
    storedRow = row;
  }

  void addPlaceholders(Row values) {
    placeholders = placeholders.withDefaults(values);
  }

  /** Notes that {@code scan} did not select this row, unless its cells already decide that. */
  void excludeFrom(BoundScan scan, BoundStatement reader) {
    Row cells = applyWrites(getSeedRow(), reader);
    if (getExistence(reader) == Visibility.VISIBLE
        && scan.mayMatch(cells)
        && !scan.matches(cells)
        && !scan.matches(getSeedRow())) {
      addPlaceholders(Placeholders.failFilter(scan.omitKnownColumns(cells)));
      BoundScan failed = scan.omitKnownColumns(getVisibleRow(reader));
      if (!failed.mayMatch(getSeedRow())) {
        failedFilters.add(failed);
      }
    }
  }

  /**
   * Whether the recording shows that the initial row fails {@code scan}, although not by which
   * value.
   */
  boolean isExcludedFrom(BoundScan scan) {
    return failedFilters.stream().anyMatch(filter -> filter.covers(scan));
  }

  /** Whether the row belongs in the seed. */
  boolean isPreexisting() {
    return preexisting;
  }

  /** Notes that the row did not exist before {@code statement}. */
  void markInserted(BoundStatement statement) {
    insert = statement;
    preexisting = false;
  }

  void addWrite(BoundStatement write) {
    writes.add(write);
  }

  /**
   * Whether {@code statement} and an earlier write to this row require different values in a column
   * that neither assigns, as for two lines of one order.
   */
  boolean isDistinctFromTargetOf(BoundStatement statement) {
    return statement.getModel().kind().isWrite()
        && writes.stream()
            .anyMatch(
                write ->
                    getUnassignedEqualities(write).contradicts(getUnassignedEqualities(statement)));
  }

  private Row getUnassignedEqualities(BoundStatement write) {
    Row equalities = write.getTarget().getEqualities();
    return table.foldRow(
        equalities.selectColumns(
            equalities.cells().keySet().stream()
                .filter(column -> !write.getModel().assignsColumn(column))
                .toList()));
  }

  Optional<BoundStatement> findDeletion() {
    return writes.stream()
        .filter(write -> write.getModel().kind() == StatementModel.Kind.DELETE)
        .findFirst();
  }

  /** Returns the initial cells, and the cells that each write set. */
  Stream<Row> streamVersions() {
    return Stream.concat(
        Stream.of(getSeedRow()), writes.stream().map(BoundStatement::getAssignedCells));
  }

  boolean isAssigned(Predicate<String> isColumn) {
    return writes.stream()
        .flatMap(write -> write.getModel().assignments().stream())
        .map(Assignment::column)
        .anyMatch(isColumn);
  }

  /** Whether {@code column} is a timestamp that each write sets to an expression such as now(). */
  boolean isServerTimestamp(String column) {
    int type = table.getColumn(column).type();
    return (type == Types.TIMESTAMP || type == Types.TIMESTAMP_WITH_TIMEZONE)
        && writes.stream()
            .flatMap(write -> write.getModel().assignments().stream())
            .filter(assignment -> assignment.column().equals(column))
            .allMatch(
                assignment ->
                    assignment.mode() == Assignment.Mode.SET
                        && assignment.operand().equals(Operand.ofConstant(SqlValue.UNKNOWN)));
  }

  Visibility getExistence(BoundStatement reader) {
    Visibility existence =
        insert == null ? Visibility.VISIBLE : timeline.getVisibility(insert, reader);
    for (BoundStatement write : writes) {
      if (write.getModel().kind() == StatementModel.Kind.DELETE && existence != Visibility.HIDDEN) {
        existence =
            switch (timeline.getVisibility(write, reader)) {
              case VISIBLE -> Visibility.HIDDEN;
              case UNCERTAIN -> Visibility.UNCERTAIN;
              case HIDDEN -> existence;
            };
      }
    }
    return existence;
  }

  /** Returns the known cells as {@code reader} saw them. */
  Row getVisibleRow(BoundStatement reader) {
    return applyWrites(getInitialRow(), reader);
  }

  Row applyWrites(Row initialRow, BoundStatement reader) {
    Map<String, SqlValue> cells = new HashMap<>(initialRow.cells());
    for (BoundStatement write : writes) {
      Visibility visibility = timeline.getVisibility(write, reader);
      for (Assignment assignment :
          visibility == Visibility.HIDDEN
              ? List.<Assignment>of()
              : write.getModel().assignments()) {
        SqlValue previous = cells.getOrDefault(assignment.column(), SqlValue.UNKNOWN);
        SqlValue operand = assignment.operand().getValue(write.execution().statement());
        SqlValue next =
            switch (assignment.mode()) {
              case SET -> operand;
              case ADD -> addNumbers(previous, operand, BigDecimal::add);
              case DERIVE -> SqlValue.UNKNOWN;
            };
        cells.put(
            assignment.column(),
            visibility == Visibility.VISIBLE || next.isSameAs(previous) ? next : SqlValue.UNKNOWN);
      }
    }
    return new Row(cells);
  }

  /** Learns initial cells from the values that {@code reader} saw. */
  void observeCells(Row observed, BoundStatement reader) {
    observed
        .cells()
        .forEach(
            (column, value) -> {
              SqlValue initial = value;
              for (BoundStatement write : writes) {
                initial = undoWrite(column, initial, write, timeline.getVisibility(write, reader));
              }
              if (initial.isKnown()) {
                initialCells.merge(
                    column,
                    initial,
                    (first, next) -> isStoredSpelling(column, first, next, reader) ? next : first);
              }
            });
  }

  /** Adds a field to the placeholder of its document, unless a write may have changed it. */
  void observeJsonField(StatementModel.Output output, SqlValue value, BoundStatement reader) {
    String column = output.columns().get(0).name();
    if (writes.stream()
        .filter(write -> write.getModel().assignsColumn(column))
        .allMatch(write -> timeline.getVisibility(write, reader) == Visibility.HIDDEN)) {
      JsonFields fields = jsonFieldsByColumn.computeIfAbsent(column, unused -> new JsonFields());
      fields.addField(reader, output, value);
      placeholders = new Row(Map.of(column, fields.toDocument())).withDefaults(placeholders);
    }
  }

  /** Whether {@code run} uses only those fields of a JSON column that the recording shows. */
  boolean coversJsonUses(String column, List<BoundStatement> run) {
    JsonFields fields = jsonFieldsByColumn.get(column);
    return fields != null
        && run.stream()
            .filter(
                statement ->
                    statement.scans().stream().anyMatch(scan -> scan.table().equals(table)))
            .allMatch(statement -> fields.coversUses(statement, column));
  }

  /** A filter shows a value only up to its collation; a result shows it as stored. */
  private boolean isStoredSpelling(
      String column, SqlValue first, SqlValue next, BoundStatement reader) {
    return !first.isSameAs(next)
        && table.foldValue(column, first).isSameAs(table.foldValue(column, next))
        && reader.getResult().rows().stream().anyMatch(row -> row.contains(next));
  }

  /** Returns the value that {@code column} had before {@code write}, given its value afterwards. */
  static SqlValue undoWrite(
      String column, SqlValue value, BoundStatement write, Visibility visibility) {
    for (Assignment assignment : write.getModel().assignments()) {
      if (assignment.column().equals(column) && visibility != Visibility.HIDDEN) {
        return visibility == Visibility.VISIBLE && assignment.mode() == Assignment.Mode.ADD
            ? addNumbers(
                value,
                assignment.operand().getValue(write.execution().statement()),
                BigDecimal::subtract)
            : SqlValue.UNKNOWN;
      }
    }
    return value;
  }

  static SqlValue addNumbers(SqlValue value, SqlValue amount, BinaryOperator<BigDecimal> operator) {
    return value
        .toNumber()
        .flatMap(
            left -> amount.toNumber().map(right -> SqlValue.ofNumber(operator.apply(left, right))))
        .orElse(SqlValue.UNKNOWN);
  }
}
