package io.raceproof.stores.sql.model;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import io.raceproof.stores.sql.model.StatementModel.JoinCondition;
import io.raceproof.stores.sql.model.StatementModel.Output;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One statement, its model and its result. */
public record Execution(SqlStatement statement, StatementModel model, SqlResult result) {
  public Execution withResult(SqlResult actual) {
    return new Execution(statement, model, actual);
  }

  /** Returns the database that holds the table of {@code scan}. On MySQL, a qualifier names it. */
  public SqlIdentity locateScan(TableScan scan, SqlIdentity connection) {
    if (connection.dialect() != SqlDialect.MYSQL
        || scan.schema().isEmpty()
        || scan.schema().equalsIgnoreCase(connection.database())) {
      return connection;
    }
    // The model's names are lower-case, but a database's name is case-sensitive.
    Matcher qualifier =
        Pattern.compile("(?i)(?<![\\w$])(" + Pattern.quote(scan.schema()) + ")`? ?\\.")
            .matcher(statement.template());
    return connection.withDatabase(qualifier.find() ? qualifier.group(1) : scan.schema());
  }

  /** Returns the values that the model assigns to no column, such as a function's arguments. */
  List<SqlValue> listUnassignedValues() {
    String[] columns = model.listSlotColumns(statement.values().size());
    return IntStream.range(0, columns.length)
        .filter(index -> columns[index].isEmpty())
        .mapToObj(statement::getValue)
        .flatMap(value -> value.listElements().stream())
        .toList();
  }

  /** Returns the known values of each inserted row, by column. */
  public List<Map<String, SqlValue>> listInsertedRows() {
    List<Map<String, SqlValue>> rows = new ArrayList<>();
    for (List<Assignment> cells : model.insertedRows()) {
      Map<String, SqlValue> row = new LinkedHashMap<>();
      cells.forEach(cell -> row.put(cell.column(), cell.operand().getValue(statement)));
      row.values().removeIf(value -> !value.isKnown());
      rows.add(row);
    }
    return rows;
  }

  /** Returns a copy whose inserted cells at the indexes in {@code names} have those names. */
  public Execution withColumnNames(Map<Integer, String> names) {
    List<List<Assignment>> rows = new ArrayList<>();
    for (List<Assignment> cells : model.insertedRows()) {
      List<Assignment> row = new ArrayList<>();
      cells.forEach(
          cell ->
              row.add(
                  new Assignment(
                      Expressions.normalizeName(names.getOrDefault(row.size(), cell.column())),
                      cell.mode(),
                      cell.operand())));
      rows.add(row);
    }
    return new Execution(
        statement,
        new StatementModel(
            model.kind(),
            model.scans(),
            model.joins(),
            model.outputs(),
            rows,
            model.assignments(),
            model.limit(),
            model.sortColumns(),
            model.traits()),
        result);
  }

  /**
   * Returns, by column, the values that an outer join looked up in the scan at {@code scanIndex},
   * where all result rows show the same one.
   */
  public Map<String, SqlValue> findJoinedValues(int scanIndex) {
    if (model.scans().get(scanIndex).role() != TableScan.Role.OUTER
        || model.outputs().size() != result.columns().size()) {
      return Map.of();
    }
    Map<String, SqlValue> values = new LinkedHashMap<>();
    for (JoinCondition join : model.listJoinsTo(scanIndex)) {
      int outputIndex =
          model.outputs().indexOf(new Output(Output.Form.COLUMN, List.of(join.left())));
      List<SqlValue> shown =
          outputIndex < 0
              ? List.of()
              : result.rows().stream()
                  .map(row -> row.get(outputIndex))
                  .distinct()
                  .limit(2)
                  .toList();
      if (shown.size() == 1 && shown.get(0).isKnown() && !shown.get(0).isNull()) {
        values.put(join.right().name(), shown.get(0));
      }
    }
    return values;
  }

  /**
   * Whether this write's accesses belong to a request of {@code kind}. Those of a transaction
   * belong to its end.
   */
  public boolean isSettledBy(SqlRequest.Kind kind) {
    return model.kind().isWrite() && kind != SqlRequest.Kind.EXECUTE;
  }

  /** Classifies this write as a whole, when a request of {@code kind} settles it. */
  public AccessType classifyWrite(SqlRequest.Kind kind) {
    if (kind == SqlRequest.Kind.ROLLBACK || !result.hasAffectedRows()) {
      return AccessType.FAILED_CLAIM;
    }
    return switch (model.kind()) {
      case INSERT -> AccessType.APPEND;
      case CONDITIONAL_INSERT -> AccessType.CLAIM;
      case DELETE -> AccessType.DELETE;
      default -> {
        List<AccessType> types =
            model.assignments().stream().map(this::classifyAssignment).distinct().toList();
        yield types.size() == 1
            ? types.get(0)
            : types.contains(AccessType.WRITE) ? AccessType.WRITE : AccessType.UPDATE;
      }
    };
  }

  /**
   * Classifies one assignment of a write that took effect. A write that tests a column that it
   * changes is a compare-and-set.
   */
  public AccessType classifyAssignment(Assignment assignment) {
    if (model.getTarget().filterColumns().stream().anyMatch(model::assignsColumn)) {
      return AccessType.CLAIM;
    }
    return switch (assignment.mode()) {
      case SET -> AccessType.WRITE;
      case ADD -> AccessType.INCREMENT;
      case DERIVE -> AccessType.UPDATE;
    };
  }
}
