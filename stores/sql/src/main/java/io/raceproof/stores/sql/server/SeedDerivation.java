package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Event;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel.ColumnReference;
import io.raceproof.stores.sql.model.StatementModel.JoinCondition;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import io.raceproof.stores.sql.model.StatementModel.Output;
import io.raceproof.stores.sql.model.TableScan.Role;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the rows that preceded the replayed statements from their recorded results. */
final class SeedDerivation {
  private static final int MAX_AFFECTED_ROWS = 1000;
  private final RecordedState state;

  /** An aggregate accounts only for the rows that no other statement shows, so it comes last. */
  private final List<BoundStatement> aggregates = new ArrayList<>();

  private SeedDerivation(RecordedState state) {
    this.state = state;
  }

  /**
   * {@code statements} are in recorded order. Those that are not {@code replayed} only supply what
   * the others leave unknown.
   */
  static RecordedState deriveState(List<BoundStatement> statements, Predicate<Event> replayed) {
    SeedDerivation derivation = new SeedDerivation(new RecordedState(new Timeline(statements)));
    List<BoundStatement> earlier = new ArrayList<>();
    List<BoundStatement> later = new ArrayList<>();
    List<BoundStatement> context = earlier;
    for (BoundStatement statement : statements) {
      if (statement.scans().isEmpty()) {
        continue;
      }
      if (!replayed.test(statement.event())) {
        context.add(statement);
      } else if (statement.requestKind().executesStatements()) {
        context = later;
        derivation.state.addReplayedStatement(statement);
        derivation.observeStatement(statement);
      }
    }
    derivation.observeAggregates();
    Collections.reverse(earlier);
    derivation.observeContext(earlier, true);
    derivation.observeContext(later, false);
    derivation.observeAggregates();
    derivation.state.excludeUnselectedRows();
    return derivation.state;
  }

  /**
   * Splits one result row into the cells of each scan's row, adding those that the filter implies.
   */
  static List<Row> splitResultRow(
      BoundStatement query, List<Output> outputs, List<SqlValue> values) {
    List<Map<String, SqlValue>> rows =
        query.scans().stream().<Map<String, SqlValue>>map(scan -> new HashMap<>()).toList();
    for (int index = 0; index < values.size(); index++) {
      if (outputs.get(index).form() == Output.Form.COLUMN) {
        ColumnReference column = outputs.get(index).columns().get(0);
        rows.get(column.scanIndex()).put(column.name(), values.get(index));
      }
    }
    Set<Integer> unmatched = new HashSet<>();
    for (int index = 0; index < rows.size(); index++) {
      BoundScan scan = query.scans().get(index);
      if (scan.scan().role() == Role.SUBQUERY
          || (scan.scan().role() == Role.OUTER
              && rows.get(index).values().stream().allMatch(SqlValue::isNull))) {
        unmatched.add(index);
      }
      scan.getEqualities().cells().forEach(rows.get(index)::putIfAbsent);
    }
    for (JoinCondition join : query.getModel().joins()) {
      if (!unmatched.contains(join.left().scanIndex())
          && !unmatched.contains(join.right().scanIndex())) {
        Map<String, SqlValue> left = rows.get(join.left().scanIndex());
        Map<String, SqlValue> right = rows.get(join.right().scanIndex());
        left.computeIfAbsent(join.left().name(), unused -> right.get(join.right().name()));
        right.computeIfAbsent(join.right().name(), unused -> left.get(join.left().name()));
      }
    }
    return IntStream.range(0, rows.size())
        .mapToObj(index -> unmatched.contains(index) ? Row.EMPTY : new Row(rows.get(index)))
        .toList();
  }

  private void observeStatement(BoundStatement statement) {
    if (statement.getModel().kind().isInsert()) {
      statement.listInsertedRows().forEach(row -> observeInsert(statement, row));
    } else if (statement.getResult().isError()) {
      return;
    } else if (statement.getModel().kind().isWrite()) {
      observeWrite(statement);
    } else if (statement.getModel().isAggregate()) {
      aggregates.add(statement);
    } else {
      observeQuery(statement);
    }
  }

  /**
   * Walks away from the seed's instant. Beyond a write to a table, statements show another state of
   * it.
   */
  private void observeContext(List<BoundStatement> statements, boolean precedesSeed) {
    Set<Table> changedTables = new HashSet<>();
    for (BoundStatement statement : statements) {
      boolean current =
          statement.scans().stream().noneMatch(scan -> changedTables.contains(scan.table()));
      if (!statement.getModel().kind().isWrite()) {
        if (current) {
          observeStatement(statement);
        }
      } else if (statement.getResult().hasAffectedRows()) {
        if (!precedesSeed || statement.getModel().kind() != Kind.INSERT) {
          changedTables.add(statement.getTarget().table());
        } else if (current
            && (statement.requestKind() == SqlRequest.Kind.AUTOCOMMIT
                || statement.requestKind() == SqlRequest.Kind.COMMIT)) {
          observeEarlierInsert(statement);
        }
      }
    }
  }

  /**
   * Learns the rows of an INSERT that was committed before the seed's instant. A write that the
   * recording lacks may have followed it, so nothing is added that could change an observed result.
   */
  private void observeEarlierInsert(BoundStatement insert) {
    Table table = insert.getTarget().table();
    List<BoundScan> scans =
        Stream.concat(state.streamObservedStatements(), aggregates.stream())
            .flatMap(statement -> statement.listReadScans().stream())
            .filter(scan -> scan.table().equals(table))
            .toList();
    List<String> defaultedColumns =
        insert.listOmittedColumns().stream()
            .filter(
                column ->
                    scans.stream().noneMatch(scan -> scan.scan().filterColumns().contains(column)))
            .toList();
    for (Row row : insert.listInsertedRows()) {
      Row completed = row.withDefaults(table.getDefaults().selectColumns(defaultedColumns));
      Optional<RowHistory> known = state.findRowByKey(table, row, insert);
      if (known.isPresent()) {
        known
            .get()
            .observeCells(
                known.get().getSeedRow().contradicts(completed) ? row : completed, insert);
      } else if (table.uniqueKeys().stream().anyMatch(row::hasValues)
          && scans.stream().noneMatch(scan -> scan.mayMatch(completed))
          && state
              .streamRows(table)
              .allMatch(
                  other ->
                      table.isDifferentRow(other.getInitialRow(), row)
                          && !table.isSameRow(other.getInitialRow(), row))) {
        state.addRow(table, completed, insert);
      }
    }
  }

  private void observeAggregates() {
    // The rows of a narrow aggregate count towards a broader one.
    aggregates.sort(Comparator.comparingInt(query -> -query.getTarget().conditions().size()));
    aggregates.forEach(query -> AggregateRows.addMissingRows(state, query));
    aggregates.clear();
  }

  private void observeQuery(BoundStatement query) {
    List<Output> outputs = query.resolveOutputs();
    Set<RowHistory> selected = new HashSet<>();
    // A join with two collections repeats each of their rows, which may have no key.
    Map<Map.Entry<Integer, Row>, RowHistory> joinedParts = new HashMap<>();
    Set<List<Row>> resultRows = new HashSet<>();
    for (List<SqlValue> values : query.getResult().rows()) {
      List<Row> parts = splitResultRow(query, outputs, values);
      boolean distinct = resultRows.add(parts);
      Map<Integer, RowHistory> joined = new HashMap<>();
      for (int index = 0; index < parts.size(); index++) {
        BoundScan scan = query.scans().get(index);
        if (scan.scan().role() == Role.INNER || !parts.get(index).equals(Row.EMPTY)) {
          Map.Entry<Integer, Row> part = Map.entry(index, parts.get(index));
          RowHistory row =
              distinct && showsJoinColumns(query, index, part.getValue())
                  ? joinedParts.get(part)
                  : null;
          row = row == null ? state.observeRow(scan, part.getValue(), query, selected) : row;
          joinedParts.put(part, row);
          joined.put(index, row);
          selected.add(row);
        }
      }
      state.linkRows(query, joined);
      for (int index = 0; index < values.size(); index++) {
        if (outputs.get(index).form() == Output.Form.BALANCE) {
          observeBalance(outputs.get(index).columns(), values.get(index), joined);
        } else if (outputs.get(index).form() == Output.Form.JSON_FIELD) {
          RowHistory row = joined.get(outputs.get(index).columns().get(0).scanIndex());
          if (row != null) {
            row.observeJsonField(outputs.get(index), values.get(index), query);
          }
        }
      }
    }
    state.addScans(query, query.isResultComplete());
  }

  private static boolean showsJoinColumns(BoundStatement query, int scanIndex, Row part) {
    return query.getModel().joins().stream()
        .flatMap(join -> Stream.of(join.left(), join.right()))
        .allMatch(
            column -> column.scanIndex() != scanIndex || part.getValue(column.name()).isKnown());
  }

  /**
   * Chooses the unknown ones of {@code terms} so that the first, less the others, is {@code
   * balance}.
   */
  private static void observeBalance(
      List<ColumnReference> terms, SqlValue balance, Map<Integer, RowHistory> rows) {
    Optional<BigDecimal> minuend = balance.toNumber();
    for (int index = terms.size() - 1; index >= 0 && minuend.isPresent(); index--) {
      ColumnReference term = terms.get(index);
      RowHistory row = rows.get(term.scanIndex());
      if (row != null) {
        row.addPlaceholders(
            new Row(
                Map.of(
                    term.name(), SqlValue.ofNumber(index == 0 ? minuend.get() : BigDecimal.ZERO))));
        minuend = row.getSeedRow().getValue(term.name()).toNumber().map(minuend.get()::add);
      }
    }
  }

  private void observeWrite(BoundStatement write) {
    BoundScan target = write.getTarget();
    SqlResult result = write.getResult();
    Set<RowHistory> affected = new LinkedHashSet<>();
    // If a list of unique keys affected as many rows, each key has its row.
    List<BoundScan> alternatives = target.splitAlternatives();
    boolean onePerKey =
        alternatives.size() == result.updateCount()
            && result.rows().isEmpty()
            && target.table().uniqueKeys().stream()
                .anyMatch(alternatives.get(0).getEqualities()::hasValues);
    for (int index = 0;
        index
            < Math.min(
                MAX_AFFECTED_ROWS,
                result.updateCount() == SqlResult.UNKNOWN_COUNT ? 1 : result.updateCount());
        index++) {
      Map<String, SqlValue> returned = new HashMap<>();
      if (index < result.rows().size()) {
        splitResultRow(write, write.resolveOutputs(), result.rows().get(index))
            .get(0)
            .cells()
            .forEach(
                (column, value) ->
                    returned.put(
                        column,
                        RowHistory.undoWrite(column, value, write, Timeline.Visibility.VISIBLE)));
      }
      BoundScan scan = onePerKey ? alternatives.get(index) : target;
      affected.add(
          state.observeRow(
              scan, scan.getEqualities().withDefaults(new Row(returned)), write, affected));
    }
    affected.forEach(row -> row.addWrite(write));
    state.addScans(write, write.isResultComplete() && !affected.isEmpty());
  }

  private void observeInsert(BoundStatement insert, Row row) {
    Table table = insert.getTarget().table();
    Optional<RowHistory> existing = state.findRowByKey(table, row, insert);
    SqlResult result = insert.getResult();
    if (result.hasAffectedRows()) {
      if (existing.isPresent() && insert.getModel().kind() == Kind.UPSERT) {
        existing.get().addWrite(insert);
      } else {
        state.addRow(table, row, insert).markInserted(insert);
      }
      return;
    }
    boolean duplicate =
        result.errorState().equals(SqlResult.UNIQUE_VIOLATION)
            || (!result.isError() && insert.scans().size() == 1);
    List<List<String>> suppliedKeys = table.uniqueKeys().stream().filter(row::hasValues).toList();
    if (duplicate
        && existing.isEmpty()
        && !suppliedKeys.isEmpty()
        && insert.listInsertedRows().size() == 1) {
      // Where the service supplies the primary key beside another unique key, it has just generated
      // it.
      state.addObservedRow(
          table, row.selectColumns(suppliedKeys.get(suppliedKeys.size() - 1)), insert);
    }
  }
}
