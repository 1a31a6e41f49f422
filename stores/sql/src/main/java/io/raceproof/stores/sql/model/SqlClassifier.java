package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.sql.model.StatementModel.ColumnReference;
import io.raceproof.stores.sql.model.StatementModel.JoinCondition;
import io.raceproof.stores.sql.model.StatementModel.Output;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Derives the accesses of one request's statements, without the schema.
 *
 * <p>A query reads its predicate, each of the predicate's terms, and the identifiers of the rows
 * that it returned. A write changes the terms of its filter and of its new values, and every
 * predicate that the same request has read and that the write may affect. A column that is compared
 * with or set to an expression may have any of the statement's unassigned values. Thread-safe.
 */
public final class SqlClassifier {
  private static final int MAX_KEYS_PER_SCAN = 2000;
  private static final int MAX_REMEMBERED_READS = 32;
  private final String store;

  private final Deque<Read> reads = new ArrayDeque<>();

  public SqlClassifier(String store) {
    this.store = store;
  }

  /** Classifies a request whose results are not known yet, without remembering its reads. */
  public synchronized List<Access> predictAccesses(
      SqlRequest.Kind kind, List<Execution> executions) {
    SqlClassifier copy = new SqlClassifier(store);
    copy.reads.addAll(reads);
    return copy.classifyRequest(kind, executions);
  }

  public List<Access> classifyRequest(SqlRequest.Kind kind, List<Execution> executions) {
    return classifyRequest(kind, executions, description -> {});
  }

  /** Passes {@code unwatched} a description of each statement whose rows the accesses may miss. */
  public synchronized List<Access> classifyRequest(
      SqlRequest.Kind kind, List<Execution> executions, Consumer<String> unwatched) {
    Set<Access> accesses = new LinkedHashSet<>();
    for (Execution execution : executions) {
      if (kind.executesStatements() && !execution.result().isError()) {
        addReads(execution, accesses, unwatched);
      }
      if (execution.isSettledBy(kind)) {
        addWrites(execution, execution.classifyWrite(kind), accesses, unwatched);
      }
    }
    // A collation may ignore case, so each key is also accessed in its folded form.
    for (Access access : List.copyOf(accesses)) {
      accesses.add(
          createAccess(SqlValue.foldText(access.resource().key()), access.type(), access.before()));
    }
    return List.copyOf(accesses);
  }

  /**
   * Returns a write of each table that an unparsed statement names as its target. Like that of an
   * insert or of a deletion without a filter, it names no row.
   */
  public List<Access> listUnparsedWrites(List<Execution> executions) {
    return executions.stream()
        .filter(execution -> execution.model().kind() == StatementModel.Kind.UNPARSED)
        .filter(execution -> !execution.result().isError())
        .flatMap(
            execution -> UnparsedTargets.collectWrites(execution.statement()).entrySet().stream())
        .map(
            write ->
                createAccess(
                    SqlKeys.formatKey(write.getKey(), Map.of()),
                    write.getValue(),
                    ValueSummary.UNKNOWN))
        .toList();
  }

  /** Whether neither the filters, the columns nor the returned rows exclude such a change. */
  public static boolean mayChangeResult(Execution write, Execution query) {
    StatementModel model = write.model();
    List<TableScan> scans = query.model().scans();
    for (int scanIndex = 0; scanIndex < scans.size(); scanIndex++) {
      TableScan scan = scans.get(scanIndex);
      if (!scan.table().equals(model.getTarget().table())) {
        continue;
      }
      Set<String> rowKeys = listReturnedKeys(query, scanIndex);
      boolean mayAddRow =
          model.kind().isInsert() || scan.filterColumns().stream().anyMatch(model::assignsColumn);
      for (Map<String, SqlValue> equalities : SqlKeys.listEqualities(scan, query.statement())) {
        Read read = new Read(scan, SqlKeys.filterSelective(equalities), new RowKeyFilter(Set.of()));
        if (listTargetRows(write).stream()
            .map(SqlKeys::filterSelective)
            .filter(row -> mayAddRow || !namesOtherRow(scan.table(), row, rowKeys))
            .anyMatch(row -> read.isAffectedBy(model, row, Set.of()))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether {@code rowKeys} show a column of {@code row}, and only other values in it. */
  private static boolean namesOtherRow(
      String table, Map<String, SqlValue> row, Set<String> rowKeys) {
    return row.entrySet().stream()
        .anyMatch(
            term ->
                rowKeys.stream().anyMatch(key -> key.startsWith(table + ":" + term.getKey() + "="))
                    && !rowKeys.contains(SqlKeys.formatKey(table, Map.ofEntries(term))));
  }

  /** Returns the known values of the rows that {@code write} inserts or selects. */
  private static List<Map<String, SqlValue>> listTargetRows(Execution write) {
    return write.model().kind().isInsert()
        ? write.listInsertedRows()
        : SqlKeys.listEqualities(write.model().getTarget(), write.statement());
  }

  private void addWrites(
      Execution write, AccessType type, Set<Access> accesses, Consumer<String> unwatched) {
    Set<String> keys = listWrittenKeys(write);
    limitKeys(keys, write, unwatched)
        .forEach(key -> accesses.add(createAccess(key, type, ValueSummary.UNKNOWN)));
    if (type == AccessType.FAILED_CLAIM) {
      return;
    }
    String tableKey = SqlKeys.formatKey(write.model().getTarget().table(), Map.of());
    if (!write.model().kind().isInsert()) {
      if (keys.equals(Set.of(tableKey))) {
        unwatched.accept("write without an identifying value: " + write.statement().template());
      }
    } else if (!keys.contains(tableKey)) {
      // Any service may have checked for the row by a time, a range or an attribute.
      accesses.add(createAccess(tableKey, AccessType.APPEND, ValueSummary.UNKNOWN));
    }
  }

  private static Stream<String> limitKeys(
      Set<String> keys, Execution execution, Consumer<String> unwatched) {
    if (keys.size() > MAX_KEYS_PER_SCAN) {
      unwatched.accept(
          "key beyond the first " + MAX_KEYS_PER_SCAN + " of " + execution.statement().template());
    }
    return keys.stream().limit(MAX_KEYS_PER_SCAN);
  }

  /** Adds the terms of a filter that the model does not express exactly. */
  private static void addAlternatives(Execution execution, TableScan scan, Set<String> keys) {
    boolean identified =
        !SqlKeys.filterSelective(SqlKeys.listEqualities(scan, execution.statement()).get(0))
            .isEmpty();
    for (Condition alternative : scan.alternatives()) {
      boolean computed = !alternative.operands().get(0).isKnown();
      (computed && !identified
              ? execution.listUnassignedValues()
              : alternative.listValues(execution.statement()))
          .forEach(value -> addTerms(scan.table(), Map.of(alternative.column(), value), keys));
    }
  }

  private void addReads(Execution execution, Set<Access> accesses, Consumer<String> unwatched) {
    List<TableScan> scans = execution.model().scans();
    for (int scanIndex = execution.model().kind().isWrite() ? 1 : 0;
        scanIndex < scans.size();
        scanIndex++) {
      TableScan scan = scans.get(scanIndex);
      Set<String> rowKeys = listReturnedKeys(execution, scanIndex);
      Set<String> keys = new LinkedHashSet<>();
      for (Map<String, SqlValue> equalities : SqlKeys.listEqualities(scan, execution.statement())) {
        Map<String, SqlValue> predicate = SqlKeys.filterSelective(equalities);
        addJoinedValues(execution, scanIndex, predicate);
        execution
            .findJoinedValues(scanIndex)
            .forEach(
                (column, value) -> {
                  if (!rowKeys.contains(SqlKeys.formatKey(scan.table(), Map.of(column, value)))) {
                    predicate.putIfAbsent(column, value);
                  }
                });
        boolean reachedByJoin = scanIndex > 0 && predicate.isEmpty() && !rowKeys.isEmpty();
        if (!reachedByJoin) {
          keys.add(SqlKeys.formatKey(scan.table(), predicate));
          addTerms(scan.table(), predicate, keys);
          rememberRead(new Read(scan, predicate, new RowKeyFilter(rowKeys)));
        }
      }
      addAlternatives(execution, scan, keys);
      keys.addAll(rowKeys);
      ValueSummary summary = summarizeResult(execution.result());
      limitKeys(keys, execution, unwatched)
          .forEach(key -> accesses.add(createAccess(key, AccessType.READ, summary)));
    }
  }

  private void rememberRead(Read read) {
    if (reads.size() == MAX_REMEMBERED_READS) {
      reads.removeFirst();
    }
    reads.addLast(read);
  }

  /** Adds {@code b.y = 7} for {@code a.x = b.y AND a.x = 7}. */
  private static void addJoinedValues(
      Execution execution, int scanIndex, Map<String, SqlValue> predicate) {
    for (JoinCondition join : execution.model().joins()) {
      boolean onLeft = join.left().scanIndex() == scanIndex;
      ColumnReference own = onLeft ? join.left() : join.right();
      ColumnReference other = onLeft ? join.right() : join.left();
      SqlValue value =
          SqlKeys.listEqualities(
                  execution.model().scans().get(other.scanIndex()), execution.statement())
              .get(0)
              .get(other.name());
      if (own.scanIndex() == scanIndex && value != null) {
        predicate.putIfAbsent(own.name(), value);
      }
    }
  }

  /** Names each returned row by its {@code id} column, or else by all of its identifiers. */
  private static Set<String> listReturnedKeys(Execution execution, int scanIndex) {
    List<Output> outputs = execution.model().outputs();
    List<String> labels = execution.result().columns();
    Map<String, Integer> identifiers = new LinkedHashMap<>();
    for (int index = 0; index < labels.size(); index++) {
      ColumnReference column =
          new ColumnReference(
              0,
              SqlResult.GENERATED_KEY_LABELS.contains(labels.get(index))
                  ? "id"
                  : labels.get(index));
      if (outputs.size() == labels.size() && outputs.get(index).form() == Output.Form.COLUMN) {
        column = outputs.get(index).columns().get(0);
      }
      if (Math.max(0, column.scanIndex()) == scanIndex && SqlKeys.isIdentifier(column.name())) {
        identifiers.putIfAbsent(column.name(), index);
      }
    }
    if (identifiers.containsKey("id")) {
      identifiers.keySet().removeIf(column -> column.endsWith("_id"));
    }
    Set<String> keys = new LinkedHashSet<>();
    String table = execution.model().scans().get(scanIndex).table();
    for (List<SqlValue> row : execution.result().rows()) {
      identifiers.forEach((column, index) -> addTerms(table, Map.of(column, row.get(index)), keys));
    }
    return keys;
  }

  private Set<String> listWrittenKeys(Execution write) {
    StatementModel model = write.model();
    String table = model.getTarget().table();
    Set<String> keys = new LinkedHashSet<>();
    for (Map<String, SqlValue> values : listTargetRows(write)) {
      Map<String, SqlValue> row = SqlKeys.filterSelective(values);
      if (row.isEmpty() || !model.kind().isInsert()) {
        keys.add(SqlKeys.formatKey(table, row));
      }
      addTerms(table, row, keys);
      for (Read read : reads) {
        if (read.scan.table().equals(table) && read.isAffectedBy(model, row, keys)) {
          keys.add(SqlKeys.formatKey(table, read.predicate));
        }
      }
    }
    addAlternatives(write, model.getTarget(), keys);
    List<String> computedColumns =
        model.insertedRows().stream()
            .flatMap(List::stream)
            .filter(cell -> !cell.operand().isKnown())
            .map(StatementModel.Assignment::column)
            .distinct()
            .toList();
    if (!computedColumns.isEmpty()) {
      for (SqlValue value : write.listUnassignedValues()) {
        computedColumns.forEach(column -> addTerms(table, Map.of(column, value), keys));
      }
    }
    for (StatementModel.Assignment assignment : model.assignments()) {
      if (assignment.mode() == StatementModel.Assignment.Mode.SET
          && SqlKeys.isIdentifier(assignment.column())) {
        addTerms(
            table,
            Map.of(assignment.column(), assignment.operand().getValue(write.statement())),
            keys);
      }
    }
    keys.addAll(listReturnedKeys(write, 0));
    return keys;
  }

  private static void addTerms(String table, Map<String, SqlValue> values, Set<String> keys) {
    values.forEach(
        (column, value) -> {
          if (SqlKeys.isSelective(column, value)) {
            keys.add(SqlKeys.formatKey(table, Map.of(column, value)));
          }
        });
  }

  /**
   * The numeric feature is the row count, or the first number of a single row that is neither an
   * identifier nor a version.
   */
  public static ValueSummary summarizeResult(SqlResult result) {
    if (result.rows().isEmpty()) {
      return result.truncated() || result.columns().isEmpty()
          ? ValueSummary.UNKNOWN
          : ValueSummary.ABSENT;
    }
    long digest = 0;
    for (List<SqlValue> row : result.rows()) {
      for (SqlValue cell : row) {
        digest = Hashing.combineHashes(digest, cell.text().hashCode());
      }
    }
    List<SqlValue> row = result.rows().get(0);
    for (int index = 0; result.rows().size() == 1 && index < row.size(); index++) {
      String column = result.columns().get(index);
      Optional<BigDecimal> number =
          SqlKeys.isIdentifier(column) || column.equals("version")
              ? Optional.empty()
              : row.get(index).toNumber();
      if (number.isPresent()) {
        return row.size() == 1
            ? ValueSummary.ofNumber(number.get().longValue())
            : new ValueSummary(ValueSummary.Kind.DOCUMENT, (int) digest, number.get().longValue());
      }
    }
    return new ValueSummary(ValueSummary.Kind.DOCUMENT, (int) digest, result.rows().size());
  }

  private Access createAccess(String key, AccessType type, ValueSummary value) {
    return new Access(new Resource(store, key, ""), type, value, value);
  }

  private record Read(TableScan scan, Map<String, SqlValue> predicate, RowKeyFilter rowKeys) {
    boolean isAffectedBy(StatementModel write, Map<String, SqlValue> row, Set<String> writtenKeys) {
      if (rowKeys.mayContainAny(writtenKeys)) {
        return true;
      }
      boolean contradicts =
          predicate.entrySet().stream()
              .anyMatch(
                  term ->
                      !row.getOrDefault(term.getKey(), term.getValue())
                          .foldCase()
                          .isSameAs(term.getValue().foldCase()));
      return !contradicts
          && (write.kind() != StatementModel.Kind.UPDATE
              || write.assignments().stream()
                  .anyMatch(assignment -> scan.readsColumn(assignment.column())));
    }
  }
}
