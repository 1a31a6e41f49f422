package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.TableScan;
import java.sql.Types;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the result columns of a new query that samples do not cover, because the service's code may
 * compare them with any constant.
 *
 * @param replayed the actors' statements in production
 * @param run the statements of one run
 */
record UnboundedColumns(
    RowKnowledge knowledge, List<BoundStatement> replayed, List<BoundStatement> run) {
  /** The samples include both values of a flag, and a time on each side of the present. */
  private static final Set<Integer> SAMPLED_TYPES =
      Set.of(Types.BIT, Types.BOOLEAN, Types.DATE, Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE);

  List<String> listColumns(BoundStatement query, BoundScan scan) {
    if (query.getModel().kind() != StatementModel.Kind.SELECT
        || scan.scan().role() == TableScan.Role.SUBQUERY
        || wasReplayed(query)
        || locksSharedEntity(query, scan)) {
      return List.of();
    }
    return scan.table().columns().stream()
        .filter(column -> scan.scan().returnsColumn(column.name()))
        .filter(column -> isUnbounded(scan.table(), column))
        .map(Table.Column::name)
        .toList();
  }

  /** A migration may add a column to the result of {@code SELECT *}. */
  private boolean wasReplayed(BoundStatement query) {
    return knowledge
        .streamRepetitions(query)
        .filter(replayed::contains)
        .anyMatch(other -> other.getResult().columns().containsAll(query.getResult().columns()));
  }

  /**
   * Whether {@code query} loads a whole row to lock it, as an ORM does, and each other request with
   * that statement locks the same row. The lock then holds before the code sees any value.
   */
  private boolean locksSharedEntity(BoundStatement query, BoundScan scan) {
    String template = query.execution().statement().template();
    List<Long> lockingTraceIds =
        run.stream()
            .filter(other -> other.execution().statement().equals(query.execution().statement()))
            .map(other -> other.event().position().traceId())
            .toList();
    return query.getModel().traits().contains(StatementModel.Trait.LOCKING)
        && query.session().transactionId() != 0
        && scan.table().listColumnNames().stream().allMatch(scan.scan()::returnsColumn)
        && run.stream()
            .filter(other -> other.execution().statement().template().equals(template))
            .allMatch(other -> lockingTraceIds.contains(other.event().position().traceId()));
  }

  private boolean isUnbounded(Table table, Table.Column column) {
    String name = column.name();
    boolean operand =
        JdbcValues.isNumericType(column.type())
            && (knowledge.isReadInRecording(table, name)
                || isAssigned(table, name)
                || table.foreignKeys().stream().anyMatch(key -> key.columns().contains(name)));
    return !operand
        && !SAMPLED_TYPES.contains(column.type())
        && !Placeholders.hasFewLabels(column)
        && !table.isUnique(name)
        && streamScans(table).noneMatch(scan -> scan.filterColumns().contains(name));
  }

  private boolean isAssigned(Table table, String column) {
    return run.stream()
        .filter(write -> !write.scans().isEmpty() && write.getTarget().table().equals(table))
        .anyMatch(write -> write.getModel().assignsColumn(column));
  }

  private Stream<TableScan> streamScans(Table table) {
    return run.stream()
        .flatMap(statement -> statement.scans().stream())
        .filter(scan -> scan.table().equals(table))
        .map(BoundScan::scan);
  }
}
