package io.raceproof.stores.sql.server;

import static io.raceproof.stores.sql.server.Queries.executeStatement;
import static io.raceproof.stores.sql.server.Queries.quoteName;
import static java.util.Objects.requireNonNull;

import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.sql.model.ConstraintReader;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlValue;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/** A private PostgreSQL server without durability or background work. */
final class PostgresServer implements SqlServer {
  // A deadlock must be detected before the sandbox takes both transactions for blocked.
  private static final List<String> OPTIONS =
      List.of(
          "--listen_addresses=127.0.0.1",
          "--unix_socket_directories=",
          "--fsync=off",
          "--full_page_writes=off",
          "--autovacuum=off",
          "--jit=off",
          "--shared_buffers=32MB",
          "--max_wal_size=32MB",
          "--min_wal_size=2MB",
          "--max_connections=500",
          "--dynamic_shared_memory_type=mmap",
          "--deadlock_timeout=1ms",
          "--log_min_messages=fatal");

  private final ServerProcess process;
  private final int port;
  private final Path programDirectory;
  private final Connection administrator;

  PostgresServer(ServerProcess process, int port) throws IOException {
    this.process = process;
    this.port = port;
    programDirectory =
        requireNonNull(ServerProcess.requireProgram("postgres").toRealPath().getParent());
    process.initializeData(
        List.of(
            getProgram("initdb"),
            "-D",
            process.getDataDirectory(),
            "--auth=trust",
            "--username=" + USER,
            "--encoding=UTF8",
            "--no-locale",
            "--no-sync",
            "--wal-segsize=1"));
    List<String> command =
        new ArrayList<>(
            List.of(getProgram("postgres"), "-D", process.getDataDirectory(), "--port=" + port));
    command.addAll(OPTIONS);
    administrator = process.startServer(command, this, "postgres");
  }

  @Override
  public void createDatabase(String name, String schema) throws SQLException {
    String database = quoteName(administrator, name);
    if (Queries.listRows(administrator, "SELECT 1 FROM pg_database WHERE datname = ?", name)
        .isEmpty()) {
      executeStatement(administrator, "CREATE DATABASE " + database);
    }
    if (!schema.isEmpty()) {
      executeStatement(
          administrator,
          "ALTER DATABASE "
              + database
              + " SET search_path = "
              + quoteName(administrator, schema)
              + ", public");
    }
  }

  @Override
  public Connection openConnection(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + port
            + "/"
            + URLEncoder.encode(database, StandardCharsets.UTF_8)
            + "?sslmode=disable&prepareThreshold=0",
        USER,
        "");
  }

  @Override
  public void configureControlConnection(Connection connection) throws SQLException {
    executeStatement(
        connection,
        "SET session_replication_role = replica; SET lock_timeout = '10s'; SET TIME ZONE 'UTC'");
  }

  @Override
  public void applySetting(SqlSession.Setting setting) throws SQLException {
    executeStatement(
        administrator,
        "ALTER ROLE ALL SET "
            + quoteName(administrator, setting.name())
            + " = "
            + quoteName(administrator, setting.value()));
  }

  @Override
  public String runScript(String database, Path script) throws IOException {
    String target = "dbname='" + database.replace("\\", "\\\\").replace("'", "\\'") + "'";
    return ServerProcess.runClient(
        List.of(
            getProgram("psql"),
            "--no-psqlrc",
            "--host=127.0.0.1",
            "--port=" + port,
            "--username=" + USER,
            target),
        script);
  }

  @Override
  public List<String> prepareQueries(Connection connection, List<String> queries)
      throws SQLException {
    executeStatement(connection, "DEALLOCATE ALL");
    List<String> executions = new ArrayList<>();
    for (String query : queries) {
      String name = "query_" + executions.size();
      executeStatement(connection, "PREPARE " + name + " AS " + query);
      executions.add("EXECUTE " + name);
    }
    return executions;
  }

  @Override
  public String getSchemaVersionQuery() {
    return """
        SELECT count(*), sum(xmin::text::bigint) FROM (
          SELECT xmin FROM pg_attribute WHERE attrelid >= 16384
          UNION ALL SELECT xmin FROM pg_constraint UNION ALL SELECT xmin FROM pg_trigger UNION ALL SELECT xmin FROM pg_policy
          UNION ALL SELECT xmin FROM pg_rewrite WHERE oid >= 16384
          UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384) definitions
        """;
  }

  /** A routine whose body is standard SQL has an empty {@code prosrc}. */
  @Override
  public String getStoredCodeQuery() {
    return """
        SELECT 'ROUTINE', proname::text,
          CASE WHEN prosrc = '' THEN pg_get_functiondef(oid) ELSE prosrc END
        FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT 'TRIGGER', relname, prosrc FROM pg_trigger
          JOIN pg_class c ON c.oid = tgrelid JOIN pg_proc p ON p.oid = tgfoid
          WHERE NOT tgisinternal AND tgenabled <> 'D'
        UNION ALL SELECT 'TRIGGER', tablename, regexp_replace(definition, '^.*? DO ', '')
          FROM pg_rules WHERE schemaname <> 'pg_catalog'
        UNION ALL SELECT 'POLICY', relname, coalesce(pg_get_expr(polqual, polrelid), '')
          FROM pg_policy JOIN pg_class c ON c.oid = polrelid WHERE relrowsecurity
        UNION ALL SELECT 'VIEW', relname, rtrim(pg_get_viewdef(oid), ';')
          FROM pg_class WHERE relkind = 'v' AND oid >= 16384
        """;
  }

  @Override
  public List<String> listValueConstraints(Connection connection, String schema, String table)
      throws SQLException {
    String name = quoteName(connection, schema) + "." + quoteName(connection, table);
    return Queries.listTexts(
        connection,
        """
        SELECT pg_get_constraintdef(oid) FROM pg_constraint
        WHERE contype = 'c' AND conrelid = ?::regclass
        UNION ALL
        SELECT attname || ' ' || quote_literal(enumlabel)
        FROM pg_attribute JOIN pg_enum ON enumtypid = atttypid WHERE attrelid = ?::regclass
        """,
        name,
        name);
  }

  @Override
  public List<String> listCaseInsensitiveColumns(Connection connection, String schema, String table)
      throws SQLException {
    return Queries.listTexts(
        connection,
        "SELECT lower(attname) FROM pg_attribute WHERE attrelid = ?::regclass AND "
            + ConstraintReader.POSTGRESQL_IGNORES_CASE,
        quoteName(connection, schema) + "." + quoteName(connection, table));
  }

  @Override
  public boolean storesRealSeconds(Connection connection) throws SQLException {
    return !Queries.listRows(
            connection,
            "SELECT 1 FROM pg_attribute WHERE atttypid IN ('timestamp'::regtype, 'timestamptz'::regtype) AND atttypmod = 0 LIMIT 1")
        .isEmpty();
  }

  @Override
  public Map<String, String> listPartitions(Connection connection) throws SQLException {
    return Queries.listRows(
            connection,
            "SELECT lower(c.relname), lower(r.relname) FROM pg_class c JOIN pg_class r ON r.oid = pg_partition_root(c.oid) WHERE c.relispartition")
        .stream()
        .collect(
            Collectors.toMap(
                row -> row.get(0).text(), row -> row.get(1).text(), (first, second) -> first));
  }

  @Override
  public void advanceSequences(Connection connection, IntSupplier distances) throws SQLException {
    for (List<SqlValue> sequence :
        Queries.listRows(
            connection,
            "SELECT format('%I.%I', schemaname, sequencename), coalesce(last_value, start_value), max_value FROM pg_sequences")) {
      long current = Long.parseLong(sequence.get(1).text());
      long target = GeneratedKeys.roundUp(current) + distances.getAsInt();
      if (target != current && target < Long.parseLong(sequence.get(2).text())) {
        Queries.listRows(
            connection, "SELECT setval(?::regclass, " + target + ")", sequence.get(0).text());
      }
    }
  }

  @Override
  public String getIdentityOverride() {
    return "OVERRIDING SYSTEM VALUE";
  }

  @Override
  public void createLargeObjects(Connection connection, Table table) throws SQLException {
    for (Table.Column column : table.columns()) {
      if (column.typeName().equals("oid")) {
        Queries.executeStatement(
            connection,
            "SELECT lo_create(id) FROM (SELECT %s FROM %s EXCEPT SELECT oid FROM pg_largeobject_metadata) missing (id) WHERE id <> 0"
                .formatted(column.quotedName(), table.quotedName()));
      }
    }
  }

  @Override
  public void bindValue(PreparedStatement statement, int index, SqlValue value)
      throws SQLException {
    String text =
        switch (value.type()) {
          case NULL -> null;
          case BINARY -> "\\x" + value.text();
          case ARRAY ->
              value.listElements().stream()
                  .map(element -> '"' + element.text().replaceAll("[\"\\\\]", "\\\\$0") + '"')
                  .collect(Collectors.joining(",", "{", "}"));
          default -> value.text();
        };
    statement.setObject(index, text, Types.OTHER);
  }

  @Override
  public void close() throws IOException {
    try (process) {
      administrator.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private String getProgram(String name) {
    return programDirectory.resolve(name).toString();
  }
}
