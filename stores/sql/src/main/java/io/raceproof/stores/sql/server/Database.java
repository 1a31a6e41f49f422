package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.stores.sql.model.ConstraintReader;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlValue;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One database of a private server, through a control connection. A table's baseline is its content
 * before any run: what the catalog's scripts and the services' migrations stored. Confined to one
 * thread.
 */
final class Database implements AutoCloseable {
  private static final int MAX_TABLE_ROWS = 20_000;
  private final SqlIdentity identity;
  private final SqlServer server;
  private final Connection connection;
  private final Predicate<String> isSeeded;

  private final Map<String, List<Row>> baselines = new HashMap<>();
  private final Map<String, SchemaConstraints> constraintsBySchema = new HashMap<>();
  private final Spellings spellings = new Spellings();
  private final RowCodec codec = new RowCodec();
  private boolean wholeSecondTimes;
  private Map<String, String> rootsByPartition = Map.of();
  private List<Table> tables = List.of();
  private PopulatedTables populatedTables;
  private StoredCode storedCode = new StoredCode(List.of());
  private List<List<SqlValue>> schemaVersion = List.of();

  /** {@code isSeeded} tells whether a database of that name on the server has an instance. */
  Database(SqlIdentity identity, SqlServer server, Predicate<String> isSeeded) throws SQLException {
    this.isSeeded = isSeeded;
    this.identity = identity;
    this.server = server;

    connection = server.openConnection(identity.database());
    server.configureControlConnection(connection);
    populatedTables = new PopulatedTables(server, connection, tables);
  }

  SqlIdentity getIdentity() {
    return identity;
  }

  /** Whether this database answers for a statement on {@code location} from {@code connection}. */
  boolean ownsStatement(SqlIdentity location, SqlIdentity connection) {
    return (isSeeded.test(location.database()) ? location : connection)
        .database()
        .equals(identity.database());
  }

  Resource createResource(String key, String column) {
    return new Resource(identity.toString(), key, column);
  }

  /** Rereads the definitions if a service's start-up has changed them. */
  void refreshSchema() throws SQLException {
    if (!Queries.listRows(connection, server.getSchemaVersionQuery()).equals(schemaVersion)) {
      advanceSequences();
      schemaVersion = Queries.listRows(connection, server.getSchemaVersionQuery());
      constraintsBySchema.clear();
      storedCode = StoredCode.of(Queries.listRows(connection, server.getStoredCodeQuery()));
      wholeSecondTimes = server.storesRealSeconds(connection);
      rootsByPartition = server.listPartitions(connection);
      tables = new SchemaReader(server, connection, spellings).readTables();
      populatedTables = new PopulatedTables(server, connection, tables);
      readAllRows().forEach((table, rows) -> baselines.putIfAbsent(table.quotedName(), rows));
    }
  }

  void advanceSequences() throws SQLException {
    server.advanceSequences(connection, () -> 0);
  }

  /** Short distances conserve the range of recognizable keys. */
  void shiftSequences() throws SQLException {
    AtomicInteger sequenceIndex = new AtomicInteger();
    server.advanceSequences(connection, () -> 17 * (1 + sequenceIndex.getAndIncrement() % 8));
  }

  boolean hasWholeSecondTimes() {
    return wholeSecondTimes;
  }

  RowCodec getCodec() {
    return codec;
  }

  /**
   * Replaces the rows that {@code key} names, if it is this database's. A null {@code value}
   * deletes them.
   */
  void replaceEntry(Resource key, @Nullable StoredValue value) throws SQLException {
    for (Table table : listTablesOf(key)) {
      List<Row> rows = readRows(table);
      int index = rows.stream().map(table::formatRowKey).toList().indexOf(key.key());
      rows.removeIf(row -> table.formatRowKey(row).equals(key.key()));
      if (value != null) {
        rows.addAll(index < 0 ? rows.size() : index, codec.decodeRows(table, value));
      }
      replaceRows(table, rows);
    }
  }

  /** Adds those rows of {@code value} that share no unique key with a stored row. */
  void addEntry(Resource key, StoredValue value) throws SQLException {
    for (Table table : listTablesOf(key)) {
      List<Row> stored = readRows(table);
      insertRows(
          table,
          codec.decodeRows(table, value).stream()
              .filter(row -> stored.stream().noneMatch(other -> table.isSameRow(row, other)))
              .toList());
    }
  }

  void addCopies(Resource key, StoredValue value, StoredValue other, int count)
      throws SQLException {
    for (Table table : listTablesOf(key)) {
      insertRows(
          table,
          RowSamples.copyRow(
              table,
              codec.decodeRows(table, value).get(0),
              codec.decodeRows(table, other).get(0),
              count));
    }
  }

  /**
   * The server may have had another name when this database was created: its address, or its name
   * before a failover.
   */
  private List<Table> listTablesOf(Resource key) {
    return tables.stream()
        .filter(
            table ->
                SqlIdentity.valueOf(key.store()).database().equals(identity.database())
                    && SqlKeys.getTable(key.key()).equals(table.keyPrefix()))
        .toList();
  }

  SchemaConstraints getConstraints(String schema) throws SQLException {
    SchemaConstraints constraints = constraintsBySchema.get(schema);
    if (constraints == null) {
      constraints = ConstraintReader.readConstraints(connection, identity, schema);
      constraintsBySchema.put(schema, constraints);
    }
    return constraints;
  }

  StoredCode getStoredCode() {
    return storedCode;
  }

  List<Table> getTables() {
    return tables;
  }

  /** Prefers the table in {@code schema} to one of that name elsewhere on the search path. */
  Optional<Table> findTable(String schema, String name) {
    return tables.stream()
        .filter(table -> table.name().equals(name))
        .max(Comparator.comparing(table -> table.schema().equals(schema)));
  }

  /** Finds the table to which {@code partition} belongs. */
  Optional<Table> findPartitionRoot(String schema, String partition) {
    return Optional.ofNullable(rootsByPartition.get(partition))
        .flatMap(root -> findTable(schema, root));
  }

  List<Row> getBaseline(Table table) {
    return baselines.getOrDefault(table.quotedName(), List.of());
  }

  /** Returns the rows of each table, in the order of {@link #getTables}. */
  Map<Table, List<Row>> readAllRows() throws SQLException {
    Set<Table> populated = populatedTables.findTables();
    Map<Table, List<Row>> rowsByTable = new LinkedHashMap<>();
    for (Table table : tables) {
      rowsByTable.put(table, populated.contains(table) ? readRows(table) : List.of());
    }
    return rowsByTable;
  }

  /**
   * As {@link #replaceRows} for each table of {@code rowsByTable}, in its order. With {@code
   * rereads}, replaces each table's rows in that map by those that the server then holds.
   */
  void replaceAllRows(Map<Table, List<Row>> rowsByTable, boolean rereads) throws SQLException {
    Set<Table> populated = populatedTables.findTables();
    for (Map.Entry<Table, List<Row>> entry : rowsByTable.entrySet()) {
      if (populated.contains(entry.getKey()) || !entry.getValue().isEmpty()) {
        // MySQL runs triggers for the control connection too, and those may fill later tables.
        if (replaceRows(entry.getKey(), entry.getValue()) && storedCode.hasTriggers()) {
          populated = populatedTables.findTables();
        }
        if (rereads) {
          entry.setValue(readRows(entry.getKey()));
        }
      }
    }
  }

  List<Row> readRows(Table table) throws SQLException {
    List<Row> rows = new ArrayList<>();
    for (List<SqlValue> values :
        Queries.listRows(
            connection,
            "SELECT "
                + joinNames(table.columns(), ", ")
                + " FROM "
                + table.quotedName()
                + " LIMIT "
                + (MAX_TABLE_ROWS + 1))) {
      Map<String, SqlValue> cells = new HashMap<>();
      for (int index = 0; index < values.size(); index++) {
        cells.put(table.columns().get(index).name(), values.get(index));
      }
      rows.add(new Row(cells));
    }
    if (rows.size() > MAX_TABLE_ROWS) {
      throw new SandboxException(
          "table " + table.name() + " has more than " + MAX_TABLE_ROWS + " rows in the sandbox",
          "leave its rows out of the dump for database " + identity.database());
    }
    return rows;
  }

  /**
   * Makes {@code rows} the content of {@code table}. The server supplies their unknown cells.
   * Returns whether the content differed.
   */
  boolean replaceRows(Table table, List<Row> rows) throws SQLException {
    List<Row> current = readRows(table);
    if (current.equals(rows)) {
      return false;
    }
    // A query without ORDER BY sees PostgreSQL's rows in insertion order, so only a common prefix
    // stays.
    int keptCount = 0;
    boolean keyed =
        !table.getRowKey().isEmpty()
            && current.stream().allMatch(row -> row.hasValues(table.getRowKey()));
    while (keyed
        && keptCount < Math.min(current.size(), rows.size())
        && current.get(keptCount).equals(rows.get(keptCount))) {
      keptCount++;
    }
    if (keptCount == 0) {
      Queries.executeStatement(connection, "DELETE FROM " + table.quotedName());
    } else {
      List<Table.Column> key =
          table.columns().stream()
              .filter(column -> table.getRowKey().contains(column.name()))
              .toList();
      executeBatch(
          "DELETE FROM " + table.quotedName() + " WHERE " + joinNames(key, " = ? AND ") + " = ?",
          key,
          current.subList(keptCount, current.size()));
    }
    insertRows(table, rows.subList(keptCount, rows.size()));
    return true;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void insertRows(Table table, List<Row> rows) throws SQLException {
    int end = 0;
    for (int start = 0; start < rows.size(); start = end) {
      Set<String> known = rows.get(start).cells().keySet();
      while (end < rows.size() && rows.get(end).cells().keySet().equals(known)) {
        end++;
      }
      List<Table.Column> columns =
          table.columns().stream()
              .filter(
                  column ->
                      known.contains(column.name()) && column.fallback() != Table.Fallback.COMPUTED)
              .toList();
      executeBatch(
          "INSERT INTO %s (%s) %s VALUES (%s)"
              .formatted(
                  table.quotedName(),
                  joinNames(columns, ", "),
                  server.getIdentityOverride(),
                  String.join(", ", Collections.nCopies(columns.size(), "?"))),
          columns,
          rows.subList(start, end));
    }
    server.createLargeObjects(connection, table);
  }

  private void executeBatch(String sql, List<Table.Column> columns, List<Row> rows)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (Row row : rows) {
        for (int index = 0; index < columns.size(); index++) {
          server.bindValue(statement, index + 1, row.getValue(columns.get(index).name()));
        }
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  private static String joinNames(List<Table.Column> columns, String separator) {
    return columns.stream().map(Table.Column::quotedName).collect(Collectors.joining(separator));
  }
}
