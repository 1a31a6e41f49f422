package io.raceproof.stores.sql.server;

import static java.util.Objects.requireNonNullElse;

import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.server.Table.Fallback;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the definitions of a database's tables through JDBC metadata. */
final class SchemaReader {
  /** A reset of these would repeat migrations or hand out an id twice. */
  private static final Pattern MIGRATION_TABLE =
      Pattern.compile(".*flyway.*|.*schema_history|schema_version|databasechangelog.*");

  private static final Pattern CONSTANT =
      Pattern.compile("b?'([^']*)'(?:::.*)?|(-?[\\d.]+)|(true|false)");
  private static final String SEQUENCE_COLUMN = "next_val";

  private final SqlServer server;
  private final Connection connection;
  private final DatabaseMetaData metadata;
  private final String catalog;
  private final Spellings spellings;

  SchemaReader(SqlServer server, Connection connection, Spellings spellings) throws SQLException {
    this.server = server;
    this.spellings = spellings;
    this.connection = connection;
    metadata = connection.getMetaData();
    catalog = connection.getCatalog();
  }

  /** Returns the tables that hold application state. */
  List<Table> readTables() throws SQLException {
    List<List<String>> names =
        readFields(
            metadata.getTables(catalog, null, "%", new String[] {"TABLE", "PARTITIONED TABLE"}),
            "TABLE_SCHEM",
            "TABLE_NAME");
    Set<String> partitions = server.listPartitions(connection).keySet();
    List<Table> tables = new ArrayList<>();
    for (List<String> name : names) {
      if (!partitions.contains(toLowerCase(name.get(1)))
          && !MIGRATION_TABLE.matcher(toLowerCase(name.get(1))).matches()) {
        tables.add(
            readTable(
                name.get(0),
                name.get(1),
                names.stream().filter(other -> other.get(1).equals(name.get(1))).count() > 1));
      }
    }
    tables.removeIf(table -> table.hasColumn(SEQUENCE_COLUMN) && table.columns().size() == 1);
    return tables;
  }

  private Table readTable(String schema, String name, boolean ambiguous) throws SQLException {
    String quotedName =
        (schema.isEmpty() ? "" : Queries.quoteName(connection, schema) + ".")
            + Queries.quoteName(connection, name);
    List<Table.Column> columns = readColumns(schema, name);
    Set<String> foldedColumns =
        new HashSet<>(server.listCaseInsensitiveColumns(connection, schema, name));
    columns.stream()
        .filter(column -> column.typeName().equals("uuid"))
        .forEach(column -> foldedColumns.add(column.name()));
    return new Table(
        toLowerCase(schema),
        toLowerCase(name),
        quotedName,
        toLowerCase(ambiguous ? schema + "." + name : name),
        columns,
        readUniqueKeys(schema, name),
        readForeignKeys(schema, name),
        server.isTransactional(connection, name),
        Set.copyOf(foldedColumns),
        spellings);
  }

  private List<Table.Column> readColumns(String schema, String table) throws SQLException {
    List<String> constraints = server.listValueConstraints(connection, schema, table);
    List<Table.Column> columns = new ArrayList<>();
    try (ResultSet column = metadata.getColumns(catalog, schema, table, "%")) {
      while (column.next()) {
        // The table argument is a LIKE pattern.
        if (column.getString("TABLE_NAME").equals(table)) {
          String name = column.getString("COLUMN_NAME");
          List<String> ownConstraints =
              constraints.stream()
                  .filter(Pattern.compile("\\b" + Pattern.quote(name) + "\\b").asPredicate())
                  .toList();
          columns.add(
              new Table.Column(
                  toLowerCase(name),
                  Queries.quoteName(connection, name),
                  column.getInt("DATA_TYPE"),
                  toLowerCase(column.getString("TYPE_NAME")),
                  (int) Math.min(Integer.MAX_VALUE, column.getLong("COLUMN_SIZE")),
                  readFallback(column),
                  readDefaultValue(column),
                  ownConstraints));
        }
      }
    }
    return columns;
  }

  private static Fallback readFallback(ResultSet column) throws SQLException {
    String defaultValue = column.getString("COLUMN_DEF");
    if ("YES".equals(column.getString("IS_AUTOINCREMENT"))) {
      return Fallback.SEQUENCE;
    }
    if ("YES".equals(column.getString("IS_GENERATEDCOLUMN"))) {
      return Fallback.COMPUTED;
    }
    if (defaultValue != null && !defaultValue.equals("NULL")) {
      return Fallback.DEFAULT;
    }
    return "YES".equals(column.getString("IS_NULLABLE")) ? Fallback.NULL : Fallback.NONE;
  }

  private static SqlValue readDefaultValue(ResultSet column) throws SQLException {
    Matcher constant = CONSTANT.matcher(requireNonNullElse(column.getString("COLUMN_DEF"), ""));
    if (!constant.matches()) {
      return readFallback(column) == Fallback.NULL ? SqlValue.NULL : SqlValue.UNKNOWN;
    }
    return constant.group(3) != null
        ? SqlValue.ofBoolean(constant.group(3).equals("true"))
        : SqlValue.ofText(requireNonNullElse(constant.group(1), constant.group(2)));
  }

  private List<List<String>> readUniqueKeys(String schema, String table) throws SQLException {
    Map<String, Set<String>> keys = new LinkedHashMap<>();
    for (List<String> column :
        readFields(metadata.getPrimaryKeys(catalog, schema, table), "COLUMN_NAME")) {
      keys.computeIfAbsent("", unused -> new TreeSet<>()).add(toLowerCase(column.get(0)));
    }
    for (List<String> column :
        readFields(
            metadata.getIndexInfo(catalog, schema, table, true, true),
            "INDEX_NAME",
            "COLUMN_NAME",
            "FILTER_CONDITION")) {
      if (column.get(2).isEmpty()) {
        keys.computeIfAbsent(column.get(0), unused -> new TreeSet<>())
            .add(toLowerCase(column.get(1)));
      }
    }
    return keys.values().stream()
        .distinct()
        .map(List::copyOf)
        .filter(key -> key.stream().noneMatch(column -> column.isEmpty() || column.contains("(")))
        .toList();
  }

  private List<Table.ForeignKey> readForeignKeys(String schema, String table) throws SQLException {
    Map<String, Table.ForeignKey> keys = new LinkedHashMap<>();
    for (List<String> pair :
        readFields(
            metadata.getImportedKeys(catalog, schema, table),
            "FK_NAME",
            "FKCOLUMN_NAME",
            "PKTABLE_SCHEM",
            "PKTABLE_NAME",
            "PKCOLUMN_NAME")) {
      Table.ForeignKey key =
          keys.computeIfAbsent(
              pair.get(0),
              unused ->
                  new Table.ForeignKey(
                      new ArrayList<>(),
                      toLowerCase(pair.get(2)),
                      toLowerCase(pair.get(3)),
                      new ArrayList<>()));
      key.columns().add(toLowerCase(pair.get(1)));
      key.parentColumns().add(toLowerCase(pair.get(4)));
    }
    return List.copyOf(keys.values());
  }

  private static List<List<String>> readFields(ResultSet rows, String... labels)
      throws SQLException {
    try (rows) {
      List<List<String>> records = new ArrayList<>();
      while (rows.next()) {
        List<String> fields = new ArrayList<>();
        for (String label : labels) {
          fields.add(requireNonNullElse(rows.getString(label), ""));
        }
        records.add(fields);
      }
      return records;
    }
  }

  private static String toLowerCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
