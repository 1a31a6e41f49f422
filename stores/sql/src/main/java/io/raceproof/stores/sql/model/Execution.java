package io.raceproof.stores.sql.model;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One statement, its model and its result. */
public record Execution(SqlStatement statement, StatementModel model, SqlResult result) {
  public Execution withResult(SqlResult actual) {
    return new Execution(statement, model, actual);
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
