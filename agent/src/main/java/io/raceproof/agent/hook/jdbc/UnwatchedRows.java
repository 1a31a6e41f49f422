package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.TableScan;
import java.util.List;
import java.util.Map;

/** Counts the statements that reach rows through a view, a trigger or a cascade. */
final class UnwatchedRows {
  private UnwatchedRows() {}

  static void countStatements(List<Execution> executions, WrittenTables tables) {
    SchemaConstraints constraints = tables.awaitConstraints();
    for (Execution execution : executions) {
      for (TableScan scan : execution.model().scans()) {
        TableLinks links = tables.links().apply(scan.schema());
        if (links.tablesByView().containsKey(scan.table())) {
          SqlCommand.countUnwatched("rows behind view " + scan.table());
        }
        if (scan.role() == TableScan.Role.TARGET && execution.result().hasAffectedRows()) {
          if (execution.model().kind() == StatementModel.Kind.DELETE
              && links.cascadingTables().contains(scan.table())) {
            SqlCommand.countUnwatched("rows that a cascade from " + scan.table() + " changes");
          }
          if (constraints != null && hasTrigger(constraints.byTable(), scan.table())) {
            SqlCommand.countUnwatched("rows that a trigger on " + scan.table() + " uses");
          }
        }
      }
    }
  }

  private static boolean hasTrigger(Map<String, List<String>> constraintsByTable, String table) {
    return constraintsByTable.getOrDefault(table, List.of()).stream()
        .anyMatch(constraint -> constraint.startsWith(SchemaConstraints.TRIGGER));
  }
}
