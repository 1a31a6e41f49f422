package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.Condition;
import io.raceproof.stores.sql.model.Condition.Operator;
import io.raceproof.stores.sql.model.Operand;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.TableScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A statement's scan, resolved against the schema.
 *
 * @param conditions those on the table's own columns, including the ones that joins imply
 */
record BoundScan(Table table, TableScan scan, List<Condition> conditions, SqlStatement statement) {
  /** Returns the cells that every matching row has. */
  Row getEqualities() {
    Map<String, SqlValue> cells = new HashMap<>();
    for (Condition condition : conditions) {
      List<SqlValue> values = condition.listValues(statement);
      if (condition.operator() == Operator.EQUAL && values.size() == 1) {
        cells.put(condition.column(), values.get(0));
      }
    }
    return new Row(cells);
  }

  /**
   * Returns one scan for each value of the first IN list that identifies rows, or else this scan.
   */
  List<BoundScan> splitAlternatives() {
    for (Condition lookup : listLookups()) {
      List<SqlValue> values = lookup.listValues(statement);
      if (values.size() > 1) {
        return values.stream().map(value -> narrowCondition(lookup, value)).toList();
      }
    }
    return List.of(this);
  }

  private BoundScan narrowCondition(Condition lookup, SqlValue value) {
    List<Condition> narrowed = new ArrayList<>(conditions);
    narrowed.set(
        conditions.indexOf(lookup),
        new Condition(
            lookup.column(),
            Operator.EQUAL,
            List.of(Operand.ofConstant(value)),
            lookup.ignoresCase()));
    return new BoundScan(table, scan, narrowed, statement);
  }

  BoundScan omitKnownColumns(Row row) {
    return new BoundScan(
        table,
        scan,
        conditions.stream()
            .filter(condition -> !row.getValue(condition.column()).isKnown())
            .toList(),
        statement);
  }

  /** Whether no known cell of {@code row} fails a condition. */
  boolean mayMatch(Row row) {
    return conditions.stream()
        .allMatch(
            condition -> !row.getValue(condition.column()).isKnown() || acceptsRow(condition, row));
  }

  boolean matches(Row row) {
    return conditions.stream().allMatch(condition -> acceptsRow(condition, row));
  }

  /**
   * Whether {@code row} belongs to the entity that the scan looks up, whatever its status or
   * amount.
   */
  boolean identifies(Row row) {
    List<Condition> lookups = listLookups();
    return lookups.isEmpty()
        ? matches(row)
        : lookups.stream().allMatch(condition -> acceptsRow(condition, row));
  }

  /** Returns the equality conditions that single out an entity. */
  List<Condition> listLookups() {
    boolean byRowKey = !table.getRowKey().isEmpty() && getEqualities().hasValues(table.getRowKey());
    return conditions.stream()
        .filter(condition -> !byRowKey || table.getRowKey().contains(condition.column()))
        .filter(
            condition ->
                condition.operator() == Operator.EQUAL
                    && (table.getRowKey().contains(condition.column())
                        || condition.listValues(statement).stream()
                            .anyMatch(value -> SqlKeys.isSelective(condition.column(), value))))
        .toList();
  }

  /**
   * Whether every row that {@code other} selects satisfies this scan's conditions. Time bounds move
   * with the clock, and count as equal.
   */
  boolean covers(BoundScan other) {
    return table.equals(other.table)
        && conditions.stream()
            .allMatch(
                condition ->
                    other.conditions.stream()
                        .anyMatch(
                            narrower -> {
                              List<SqlValue> values = narrower.listValues(other.statement);
                              if (!narrower.column().equals(condition.column())) {
                                return false;
                              }
                              if (narrower.operator() == Operator.EQUAL) {
                                return values.stream()
                                    .allMatch(value -> acceptsValue(condition, value));
                              }
                              return narrower.operator() == condition.operator()
                                  && (values.equals(condition.listValues(statement))
                                      || values.get(0).type() == SqlValue.Type.TIMESTAMP
                                      || (narrower.operator() != Operator.NOT_EQUAL
                                          && acceptsValue(condition, values.get(0))));
                            }));
  }

  private boolean acceptsRow(Condition condition, Row row) {
    SqlValue cell = row.getValue(condition.column());
    return cell.isKnown() && acceptsValue(condition, cell);
  }

  private boolean acceptsValue(Condition condition, SqlValue cell) {
    if (!table.caseInsensitiveColumns().contains(condition.column())) {
      return condition.acceptsValue(cell, statement);
    }
    List<Operand> folded =
        condition.listValues(statement).stream()
            .map(value -> Operand.ofConstant(value.foldCase()))
            .toList();
    return new Condition(condition.column(), condition.operator(), folded)
        .acceptsValue(cell.foldCase(), statement);
  }
}
