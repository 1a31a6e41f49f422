package io.raceproof.stores.sql.model;

import io.raceproof.stores.sql.model.StatementModel.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the values of a query for which its result does not show that a stored row holds them. */
public final class UnmatchedValues {
  private UnmatchedValues() {}

  public static List<SqlValue> listValues(Execution query) {
    List<SqlValue> unmatched = new ArrayList<>();
    query.statement().values().forEach(value -> unmatched.addAll(value.listElements()));
    if (!hasMatchedRow(query)) {
      return unmatched;
    }
    for (TableScan scan : query.model().scans()) {
      for (Condition condition : scan.conditions()) {
        List<SqlValue> operands = condition.listValues(query.statement());
        if (scan.role() == TableScan.Role.INNER
            && condition.operator() == Condition.Operator.EQUAL
            && operands.size() == 1) {
          unmatched.removeAll(operands);
        }
      }
    }
    // A computed output may repeat a parameter.
    if (query.model().outputs().stream().allMatch(output -> output.form() == Output.Form.COLUMN)) {
      query.result().rows().forEach(unmatched::removeAll);
    }
    return unmatched;
  }

  /** An aggregate has a result row even if no stored row matches. */
  private static boolean hasMatchedRow(Execution query) {
    List<List<SqlValue>> rows = query.result().rows();
    List<Output> outputs = query.model().outputs();
    if (rows.isEmpty() || !query.model().isAggregate()) {
      return !rows.isEmpty();
    }
    return outputs.size() == rows.get(0).size()
        && IntStream.range(0, outputs.size())
            .anyMatch(index -> requiresRow(outputs.get(index), rows.get(0).get(index), query));
  }

  private static boolean requiresRow(Output output, SqlValue cell, Execution query) {
    if (cell.isNull() || output.offset() != null) {
      return false;
    }
    return switch (output.form()) {
      case COLUMN -> true;
      case COUNT -> cell.toNumber().filter(count -> count.signum() > 0).isPresent();
      // A value of the statement may be the default of a COALESCE.
      case SUM, REPRESENTATIVE -> query.statement().values().stream().noneMatch(cell::isSameAs);
      default -> false;
    };
  }
}
