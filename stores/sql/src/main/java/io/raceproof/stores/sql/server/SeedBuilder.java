package io.raceproof.stores.sql.server;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Combines the recording's rows with a database's baseline into rows that its schema accepts. */
final class SeedBuilder {
  private final Database database;
  private final RecordedState state;
  private final Map<Table, List<Row>> rowsByTable = new LinkedHashMap<>();

  private final IdentityHashMap<Row, RowHistory> histories = new IdentityHashMap<>();

  SeedBuilder(Database database, RecordedState state) {
    this.database = database;
    this.state = state;
  }

  /** Returns the cells of a recorded row that the recording or the baseline reveals. */
  static Row getKnownCells(RowHistory row, Database database) {
    Row recorded = row.getInitialRow();
    return database.getBaseline(row.getTable()).stream()
        .filter(stored -> row.getTable().isSameRow(recorded, stored))
        .findFirst()
        .map(recorded::withDefaults)
        .orElse(recorded);
  }

  Map<Table, List<Row>> buildRows() {
    for (Table table : database.getTables()) {
      List<Row> recordedRows = new ArrayList<>();
      for (RowHistory history : state.listSeedRows(table)) {
        Row row = getKnownCells(history, database).withDefaults(history.getPlaceholders());
        recordedRows.add(row);
        histories.put(row, history);
      }
      List<Row> rows = new ArrayList<>(database.getBaseline(table));
      rows.removeIf(
          stored ->
              state.supersedesRow(table, stored)
                  || state
                      .streamRows(table)
                      .anyMatch(row -> table.isSameRow(row.getInitialRow(), stored)));
      rows.addAll(recordedRows);
      rowsByTable.put(table, rows);
    }
    for (Table table : database.getTables()) {
      state
          .streamRows(table)
          .flatMap(RowHistory::streamVersions)
          .forEach(row -> table.foreignKeys().forEach(key -> addParent(key, row)));
    }
    rowsByTable.forEach((table, rows) -> rows.replaceAll(row -> completeRow(table, row)));
    return rowsByTable;
  }

  private Row completeRow(Table table, Row row) {
    Row completed = Placeholders.completeRow(table, row, state.allocateSerialNumber());
    RowHistory history = histories.get(row);
    if (history != null) {
      history.setStoredRow(completed);
    }
    return completed;
  }

  /** A stored foreign key proves that its parent row existed. */
  private void addParent(Table.ForeignKey key, Row child) {
    Optional<Table> table = database.findTable(key.parentSchema(), key.parentTable());
    if (table.isEmpty() || !child.hasValues(key.columns())) {
      return;
    }
    Row parent = key.getParentCells(child);
    List<Row> rows = requireNonNull(rowsByTable.get(table.get()));
    if (Stream.concat(rows.stream(), state.streamRows(table.get()).map(RowHistory::getInitialRow))
        .noneMatch(row -> table.get().foldRow(row).includes(table.get().foldRow(parent)))) {
      rows.add(parent);
    }
  }
}
