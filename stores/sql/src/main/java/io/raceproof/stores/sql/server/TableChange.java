package io.raceproof.stores.sql.server;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table's rows before and after one run. */
record TableChange(Table table, List<Row> before, List<Row> after) {
  /** Returns the old and new versions of each row that the run inserted, changed or deleted. */
  Stream<Row> streamChangedVersions() {
    Set<Row> unchanged = new HashSet<>(before);
    unchanged.retainAll(new HashSet<>(after));
    return Stream.concat(before.stream(), after.stream()).filter(row -> !unchanged.contains(row));
  }

  List<Row> listInsertedRows() {
    Set<String> oldKeys = before.stream().map(table::formatRowKey).collect(Collectors.toSet());
    return after.stream()
        .filter(row -> table.getRowKey().isEmpty() || !oldKeys.contains(table.formatRowKey(row)))
        .toList();
  }
}
