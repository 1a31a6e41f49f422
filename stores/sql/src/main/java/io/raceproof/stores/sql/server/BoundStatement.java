package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.sql.model.Condition;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.Operand;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementCache;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import io.raceproof.stores.sql.model.StatementModel.ColumnReference;
import io.raceproof.stores.sql.model.StatementModel.JoinCondition;
import io.raceproof.stores.sql.model.StatementModel.Output;
import io.raceproof.stores.sql.model.TableScan;
import io.raceproof.stores.sql.model.ViewMerger;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One statement of an event, resolved against the schema.
 *
 * @param scans one for each of the model's scans; empty if one of them is not a table of the
 *     database
 */
record BoundStatement(
    Event event,
    SqlRequest.Kind requestKind,
    SqlSession session,
    Execution execution,
    List<BoundScan> scans) {
  private static final StatementCache MODELS = new StatementCache(Runnable::run, 64 << 20);

  static List<Execution> decodeExecutions(Operation operation) {
    List<SqlStatement> statements = SqlRequest.fromBytes(operation.request()).statements();
    List<SqlResult> results = SqlResult.decodeAll(operation.response());
    return IntStream.range(0, results.size())
        .mapToObj(
            index ->
                new Execution(
                    statements.get(index),
                    MODELS.getModel(statements.get(index).template()).join(),
                    results.get(index)))
        .toList();
  }

  /** Returns the database of the first table of {@code execution}, or else the connection's. */
  static SqlIdentity locateExecution(Execution execution, SqlIdentity connection) {
    return execution.model().scans().isEmpty()
        ? connection
        : execution.locateScan(execution.model().getTarget(), connection);
  }

  /** Binds those statements of {@code events} that belong to {@code database}. */
  static List<BoundStatement> bindEvents(List<Event> events, Database database) {
    List<BoundStatement> statements = new ArrayList<>();
    for (Event event : events) {
      SqlRequest.Kind kind = SqlRequest.fromBytes(event.operation().request()).kind();
      SqlSession session = SqlSession.fromBytes(event.operation().seedHints());
      SqlIdentity connection = SqlIdentity.valueOf(event.operation().target());
      for (Execution recorded : decodeExecutions(event.operation())) {
        if (!database.ownsStatement(locateExecution(recorded, connection), connection)) {
          continue;
        }
        Execution execution = mergeView(recorded, database, session.server().schema());
        List<BoundScan> scans =
            execution.model().scans().stream()
                    .allMatch(
                        scan ->
                            execution
                                .locateScan(scan, connection)
                                .database()
                                .equals(database.getIdentity().database()))
                ? bindScans(execution, database, session.server().schema())
                : List.of();
        if (scans.isEmpty() || scans.get(0).table().transactional()) {
          statements.add(
              new BoundStatement(event, kind, session, execution, scans).omitUniqueMatch());
        } else if (kind.executesStatements()) {
          statements.add(
              new BoundStatement(
                  event,
                  SqlRequest.Kind.AUTOCOMMIT,
                  new SqlSession(session.server(), 0, false, session.constraints()),
                  execution,
                  scans));
        }
      }
    }
    return statements;
  }

  /** A unique key on the matched columns of a MERGE stops a second insert, as in ON CONFLICT. */
  private BoundStatement omitUniqueMatch() {
    boolean unique =
        getModel().traits().contains(StatementModel.Trait.MERGE)
            && scans.size() == 2
            && getTarget().table().uniqueKeys().stream()
                .anyMatch(scans.get(1).getEqualities()::hasValues);
    return unique
        ? new BoundStatement(
            event,
            requestKind,
            session,
            new Execution(execution.statement(), getModel().withoutSubqueries(), getResult()),
            List.of(getTarget()))
        : this;
  }

  private static Execution mergeView(Execution query, Database database, String defaultSchema) {
    return query.model().scans().stream()
        .limit(1)
        .filter(
            scan -> database.findTable(scan.resolveSchema(defaultSchema), scan.table()).isEmpty())
        .flatMap(scan -> database.getStoredCode().findView(scan.table()).stream())
        .map(view -> SqlTemplate.of(view, database.getIdentity().dialect()))
        .flatMap(view -> ViewMerger.mergeView(query, view).stream())
        .findFirst()
        .orElse(query);
  }

  StatementModel getModel() {
    return execution.model();
  }

  SqlResult getResult() {
    return execution.result();
  }

  BoundScan getTarget() {
    return scans.get(0);
  }

  /** Returns the scans that select rows: all but the target of an INSERT. */
  List<BoundScan> listReadScans() {
    return getModel().kind().isInsert() && !scans.isEmpty()
        ? scans.subList(1, scans.size())
        : scans;
  }

  /** Returns the scans that can exclude another scan's row from the result. */
  List<BoundScan> listFilteringScans() {
    return IntStream.range(0, scans.size())
        .filter(
            index ->
                scans.get(index).scan().role() != TableScan.Role.OUTER && !isParentLookup(index))
        .mapToObj(scans::get)
        .toList();
  }

  /**
   * Whether the scan only follows an earlier scan's NOT NULL foreign key, and so always matches.
   */
  private boolean isParentLookup(int scanIndex) {
    BoundScan parent = scans.get(scanIndex);
    List<JoinCondition> joins = getModel().listJoinsTo(scanIndex);
    if (joins.size() != 1
        || parent.scan().role() != TableScan.Role.INNER
        || !parent.conditions().isEmpty()) {
      return false;
    }
    JoinCondition join = joins.get(0);
    BoundScan child = scans.get(join.left().scanIndex());
    return child.scan().role() == TableScan.Role.INNER
        && child.table().foreignKeys().stream()
            .anyMatch(
                key ->
                    key.columns().equals(List.of(join.left().name()))
                        && key.parentTable().equals(parent.table().name())
                        && key.parentColumns().equals(List.of(join.right().name())))
        && child.table().getColumn(join.left().name()).fallback() == Table.Fallback.NONE;
  }

  boolean isInSameTransaction(BoundStatement other) {
    long transactionId = session.transactionId();
    return transactionId != 0
        && transactionId == other.session.transactionId()
        && event.origin().equals(other.event.origin());
  }

  /** Whether this is a query that sees the state at its transaction's first query. */
  boolean readsSnapshot() {
    return getModel().kind() == StatementModel.Kind.SELECT
        && !getModel().traits().contains(StatementModel.Trait.LOCKING)
        && session.snapshotReads();
  }

  /** Whether no row that passes the filter is missing from the result. */
  boolean isResultComplete() {
    Operand limit = getModel().limit();
    long rowCount = Math.max(getResult().updateCount(), getResult().rows().size());
    return !getResult().truncated()
        && (limit == null
            || rowCount
                < limit
                    .getValue(execution.statement())
                    .toNumber()
                    .orElse(BigDecimal.ZERO)
                    .longValue());
  }

  /** Returns the cells that this write sets to known values. */
  Row getAssignedCells() {
    Map<String, SqlValue> cells = new HashMap<>();
    getModel().assignments().stream()
        .filter(assignment -> assignment.mode() == StatementModel.Assignment.Mode.SET)
        .forEach(
            assignment ->
                cells.put(
                    assignment.column(), assignment.operand().getValue(execution.statement())));
    return new Row(cells);
  }

  /** Returns the known cells of each inserted row, with the keys that the server generated. */
  List<Row> listInsertedRows() {
    List<Row> rows = new ArrayList<>();
    List<Map<String, SqlValue>> suppliedRows = execution.listInsertedRows();
    for (Map<String, SqlValue> supplied : suppliedRows) {
      Map<String, SqlValue> cells = new HashMap<>();
      if (getResult().rows().size() == suppliedRows.size()) {
        List<SqlValue> returned = getResult().rows().get(rows.size());
        for (int index = 0; index < returned.size(); index++) {
          cells.put(resolveInsertColumn(getResult().columns().get(index)), returned.get(index));
        }
      }
      supplied.forEach((column, value) -> cells.put(resolveInsertColumn(column), value));
      rows.add(new Row(cells).selectColumns(getTarget().table().listColumnNames()));
    }
    return rows;
  }

  /**
   * Returns one output for each result column, with each {@code *} expanded and each column's scan
   * resolved.
   */
  List<Output> resolveOutputs() {
    List<String> labels = getResult().columns();
    List<Output> outputs = new ArrayList<>();
    for (Output output : getModel().outputs()) {
      if (output.form() == Output.Form.COLUMN
          && output.columns().get(0).name().equals(TableScan.ALL_COLUMNS)) {
        int scanIndex = output.columns().get(0).scanIndex();
        labels.stream()
            .skip(outputs.size())
            .limit(scans.get(scanIndex).table().columns().size())
            .forEach(
                label ->
                    outputs.add(
                        resolveOutput(
                            new Output(
                                Output.Form.COLUMN,
                                List.of(new ColumnReference(scanIndex, label))))));
      } else {
        outputs.add(resolveOutput(output));
      }
    }
    return outputs.size() == labels.size()
        ? outputs
        : labels.stream()
            .map(
                label ->
                    resolveOutput(
                        new Output(Output.Form.COLUMN, List.of(new ColumnReference(-1, label)))))
            .toList();
  }

  private Output resolveOutput(Output output) {
    List<ColumnReference> resolved =
        output.columns().stream().flatMap(this::resolveColumn).toList();
    return resolved.size() == output.columns().size()
        ? new Output(
            output.form(),
            resolved,
            output.assumptions(),
            Stream.ofNullable(output.minuend())
                .flatMap(this::resolveColumn)
                .findFirst()
                .orElse(null),
            output.offset(),
            output.path())
        : new Output(Output.Form.OTHER, List.of());
  }

  private Stream<ColumnReference> resolveColumn(ColumnReference column) {
    return IntStream.range(0, scans.size())
        .filter(index -> belongsToScan(column, index))
        .limit(1)
        .mapToObj(index -> new ColumnReference(index, column.name()));
  }

  private boolean belongsToScan(ColumnReference column, int scanIndex) {
    BoundScan scan = scans.get(scanIndex);
    return (column.scanIndex() < 0
            ? scan.scan().role() != TableScan.Role.SUBQUERY
            : column.scanIndex() == scanIndex)
        && (column.name().equals(TableScan.ALL_COLUMNS) || scan.table().hasColumn(column.name()));
  }

  /** Returns the columns for which this INSERT has no value or expression. */
  List<String> listOmittedColumns() {
    List<String> columns = new ArrayList<>(getTarget().table().listColumnNames());
    getModel().insertedRows().stream()
        .flatMap(List::stream)
        .forEach(cell -> columns.remove(resolveInsertColumn(cell.column())));
    return columns;
  }

  private String resolveInsertColumn(String label) {
    List<Table.Column> columns = getTarget().table().columns();
    if (label.startsWith("#")) {
      return columns.stream()
          .skip(Integer.parseInt(label.substring(1)))
          .map(Table.Column::name)
          .findFirst()
          .orElse(label);
    }
    return SqlResult.GENERATED_KEY_LABELS.contains(label)
        ? columns.stream()
            .filter(column -> column.fallback() == Table.Fallback.SEQUENCE)
            .map(Table.Column::name)
            .findFirst()
            .orElse(label)
        : label;
  }

  private static List<BoundScan> bindScans(
      Execution execution, Database database, String defaultSchema) {
    List<TableScan> scans = execution.model().scans();
    List<BoundScan> boundScans = new ArrayList<>();
    for (TableScan scan : scans) {
      String schema = scan.resolveSchema(defaultSchema);
      Optional<Table> table =
          database
              .findTable(schema, scan.table())
              .or(
                  () ->
                      database
                          .findPartitionRoot(schema, scan.table())
                          .filter(root -> ignoresPartitionBounds(execution, scan, root)));
      if (table.isEmpty()) {
        return List.of();
      }
      List<Condition> conditions = new ArrayList<>(scan.conditions());
      for (JoinCondition join : execution.model().joins()) {
        if (join.left().scanIndex() == boundScans.size()) {
          conditions.addAll(transferConditions(scans, join.right(), join.left()));
        }
        if (join.right().scanIndex() == boundScans.size()) {
          conditions.addAll(transferConditions(scans, join.left(), join.right()));
        }
      }
      execution
          .findJoinedValues(boundScans.size())
          .forEach(
              (column, value) -> {
                if (!table.get().uniqueKeys().contains(List.of(column))
                    && conditions.stream()
                        .noneMatch(condition -> condition.column().equals(column))) {
                  conditions.add(
                      new Condition(
                          column, Condition.Operator.EQUAL, List.of(Operand.ofConstant(value))));
                }
              });
      conditions.removeIf(condition -> !table.get().hasColumn(condition.column()));
      boundScans.add(new BoundScan(table.get(), scan, conditions, execution.statement()));
    }
    return boundScans;
  }

  /** Whether a scan of a partition means the same as that scan of its {@code root}. */
  private static boolean ignoresPartitionBounds(Execution execution, TableScan scan, Table root) {
    return (scan.role() == TableScan.Role.TARGET && execution.model().kind().isInsert())
        || root.uniqueKeys().stream()
            .anyMatch(
                new BoundScan(root, scan, scan.conditions(), execution.statement()).getEqualities()
                    ::hasValues);
  }

  private static List<Condition> transferConditions(
      List<TableScan> scans, ColumnReference source, ColumnReference destination) {
    TableScan scan = scans.get(source.scanIndex());
    boolean restrictsResult =
        scan.role() == TableScan.Role.INNER || source.scanIndex() < destination.scanIndex();
    return scan.conditions().stream()
        .filter(condition -> restrictsResult && condition.column().equals(source.name()))
        .map(
            condition ->
                new Condition(
                    destination.name(),
                    condition.operator(),
                    condition.operands(),
                    condition.ignoresCase()))
        .toList();
  }

  /** Whether this write sets {@code column} of {@code row}, whatever it held. */
  boolean replacesCell(Row row, String column) {
    return getTarget().identifies(row)
        && getModel().assignments().stream()
            .anyMatch(
                assignment ->
                    assignment.column().equals(column) && assignment.mode() == Assignment.Mode.SET);
  }
}
