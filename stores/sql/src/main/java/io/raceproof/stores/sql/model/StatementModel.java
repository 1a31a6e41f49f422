package io.raceproof.stores.sql.model;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's template reads and writes, as far as that is known without the schema.
 *
 * @param scans for a write, the target comes first
 * @param outputs the select list
 * @param insertedRows the rows of an INSERT. Without a column list, columns are named {@code #0},
 *     {@code #1} and so on
 * @param assignments the SET clause of an UPDATE or an upsert
 * @param limit the row limit, which is unknown if the statement skips rows; null for none
 * @param sortColumns the plain columns of the result's ORDER BY clause
 */
public record StatementModel(
    Kind kind,
    List<TableScan> scans,
    List<JoinCondition> joins,
    List<Output> outputs,
    List<List<Assignment>> insertedRows,
    List<Assignment> assignments,
    @Nullable Operand limit,
    List<String> sortColumns,
    Set<Trait> traits) {
  public static StatementModel ofKind(Kind kind) {
    return new StatementModel(
        kind, List.of(), List.of(), List.of(), List.of(), List.of(), null, List.of(), Set.of());
  }

  public TableScan getTarget() {
    return scans.get(0);
  }

  public StatementModel withoutSubqueries() {
    return new StatementModel(
        kind,
        List.of(getTarget()),
        List.of(),
        outputs,
        insertedRows,
        assignments,
        limit,
        sortColumns,
        traits);
  }

  public boolean isAggregate() {
    return outputs.stream().anyMatch(Output::isAggregate);
  }

  /** Whether this is an INSERT without a column list. */
  public boolean hasPositionalCells() {
    return !insertedRows.isEmpty()
        && insertedRows.get(0).stream().anyMatch(cell -> cell.column.startsWith("#"));
  }

  /**
   * Returns the joins of earlier scans to the one at {@code scanIndex}, which is on their right.
   */
  public List<JoinCondition> listJoinsTo(int scanIndex) {
    return joins.stream()
        .map(
            join ->
                join.left.scanIndex < join.right.scanIndex
                    ? join
                    : new JoinCondition(/* left= */ join.right, /* right= */ join.left))
        .filter(join -> join.right.scanIndex == scanIndex)
        .toList();
  }

  public boolean assignsColumn(String column) {
    return assignments.stream().anyMatch(assignment -> assignment.column.equals(column));
  }

  /**
   * Returns, for each slot, the column that it is assigned to or compared with, or an empty string.
   */
  public String[] listSlotColumns(int slotCount) {
    String[] columns = new String[slotCount];
    Arrays.fill(columns, "");
    BiConsumer<Operand, String> setColumn =
        (operand, column) -> {
          if (operand.slotIndex() >= 0 && operand.slotIndex() < slotCount) {
            columns[operand.slotIndex()] = column;
          }
        };
    insertedRows.forEach(row -> row.forEach(cell -> setColumn.accept(cell.operand, cell.column)));
    assignments.forEach(cell -> setColumn.accept(cell.operand, cell.column));
    for (TableScan scan : scans) {
      for (Condition condition : scan.conditions()) {
        condition.operands().forEach(operand -> setColumn.accept(operand, condition.column()));
      }
    }
    return columns;
  }

  public enum Kind {
    SELECT,
    INSERT,
    /** INSERT IGNORE, ON CONFLICT DO NOTHING, or INSERT ... SELECT with a WHERE clause. */
    CONDITIONAL_INSERT,
    UPSERT,
    UPDATE,
    DELETE,
    BEGIN,
    COMMIT,
    ROLLBACK,
    SAVEPOINT,
    ROLLBACK_TO_SAVEPOINT,
    /** Allocates ids. Pooled allocators make it depend on the process's history. */
    SEQUENCE,
    /** Touches no shared state, such as SET, SHOW and SELECT 1. */
    SESSION,
    /** Has unknown effects. */
    UNPARSED;

    public boolean isInsert() {
      return this == INSERT || this == CONDITIONAL_INSERT || this == UPSERT;
    }

    public boolean isWrite() {
      return isInsert() || this == UPDATE || this == DELETE;
    }
  }

  public enum Trait {
    /** FOR UPDATE or FOR SHARE. */
    LOCKING,
    GROUPED,
    /** A filter tests an aggregate, whose value the result may not show. */
    AGGREGATE_FILTER,
    /** A filter depends on the server's clock. */
    CLOCK_FILTER,
    /** A MERGE, whose match is a scan of its target's table. */
    MERGE
  }

  /** A column of the scan at {@code scanIndex}, which is -1 if only the schema can tell. */
  public record ColumnReference(int scanIndex, String name) {}

  /** An equality between columns of two scans. */
  public record JoinCondition(ColumnReference left, ColumnReference right) {}

  /**
   * One item of a select list.
   *
   * @param columns the column, the terms of a balance, or the factors of a product inside SUM. A
   *     COUNT names its scan's column, or {@code *}
   * @param assumptions the values with which a row takes the CASE branch that holds {@code columns}
   * @param minuend the column from which the aggregate is subtracted; null for none
   * @param offset the value that is added to the aggregate; null for none
   * @param path the parts of a JSON field's path
   */
  public record Output(
      Form form,
      List<ColumnReference> columns,
      List<Assignment> assumptions,
      @Nullable ColumnReference minuend,
      @Nullable Operand offset,
      List<Operand> path) {
    Output(
        Form form,
        List<ColumnReference> columns,
        List<Assignment> assumptions,
        @Nullable ColumnReference minuend,
        @Nullable Operand offset) {
      this(form, columns, assumptions, minuend, offset, List.of());
    }

    public Output(Form form, List<ColumnReference> columns) {
      this(form, columns, List.of());
    }

    Output(Form form, List<ColumnReference> columns, List<Assignment> assumptions) {
      this(form, columns, assumptions, null, null);
    }

    static Output ofJsonField(ColumnReference document, List<Operand> path) {
      return new Output(Form.JSON_FIELD, List.of(document), List.of(), null, null, path);
    }

    public boolean isAggregate() {
      return form != Form.COLUMN
          && form != Form.JSON_FIELD
          && form != Form.BALANCE
          && form != Form.OTHER;
    }

    public enum Form {
      COLUMN,
      /** A column from which others are subtracted. */
      BALANCE,
      JSON_FIELD,
      COUNT,
      SUM,
      /** MIN, MAX or AVG: a row with that value gives the same result, if its type can hold it. */
      REPRESENTATIVE,
      /** True exactly when a row matches. */
      EXISTS,
      OTHER_AGGREGATE,
      OTHER
    }
  }

  public record Assignment(String column, Mode mode, Operand operand) {
    public enum Mode {
      SET,
      /** Adds the operand to the column. */
      ADD,
      /** Computes the value from stored ones in some other way. */
      DERIVE
    }
  }
}
