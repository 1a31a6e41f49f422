package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.TableScan;
import java.util.List;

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
          if (startsCascade(execution, links)) {
            SqlCommand.countUnwatched("rows that a cascade from " + scan.table() + " changes");
          }
          if (constraints != null && constraints.hasTrigger(scan.table())) {
            SqlCommand.countUnwatched("rows that a trigger on " + scan.table() + " uses");
          }
        }
      }
    }
  }

  /** Whether {@code execution} may have written rows that its model does not name. */
  static boolean hasUnmodeledWrites(
      Execution execution, WrittenTables tables, SchemaConstraints constraints) {
    StatementModel model = execution.model();
    if (!model.kind().isWrite()) {
      // The update count of an unparsed statement covers only its outermost write.
      return model.kind() == StatementModel.Kind.UNPARSED && !execution.result().isError();
    }
    TableScan target = model.getTarget();
    return execution.result().hasAffectedRows()
        && (constraints.hasTrigger(target.table())
            || startsCascade(execution, tables.links().apply(target.schema())));
  }

  private static boolean startsCascade(Execution write, TableLinks links) {
    return write.model().kind() == StatementModel.Kind.DELETE
        && links.cascadingTables().contains(write.model().getTarget().table());
  }
}
