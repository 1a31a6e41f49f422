package io.raceproof.stores.sql.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.sf.jsqlparser.schema.Table;

/** A {@link TableScan} under construction. */
final class ScanBuilder {
  final int index;
  final List<Condition> conditions = new ArrayList<>();
  final List<Condition> alternatives = new ArrayList<>();
  final Set<String> filterColumns = new HashSet<>();
  final Set<String> valueColumns = new HashSet<>();
  boolean exact = true;
  private final Table table;
  private TableScan.Role role;

  ScanBuilder(int index, Table table, TableScan.Role role) {
    this.index = index;
    this.table = table;
    this.role = role;
  }

  boolean isOuter() {
    return role == TableScan.Role.OUTER;
  }

  /** An outer join whose unmatched rows the WHERE clause rejects is an inner join. */
  void rejectUnmatchedRows() {
    role = TableScan.Role.INNER;
  }

  TableScan build() {
    return new TableScan(
        Expressions.normalizeName(table.getSchemaName()),
        Expressions.normalizeName(table.getName()),
        role,
        List.copyOf(conditions),
        List.copyOf(alternatives),
        exact,
        Set.copyOf(filterColumns),
        Set.copyOf(valueColumns));
  }
}
