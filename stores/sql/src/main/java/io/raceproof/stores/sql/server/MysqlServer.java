package io.raceproof.stores.sql.server;

import static io.raceproof.stores.sql.server.Queries.executeStatement;
import static io.raceproof.stores.sql.server.Queries.quoteName;

import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.sql.model.SessionDefaults;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlValue;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;

/** A private MariaDB or MySQL server without durability, whose lock waits never time out. */
final class MysqlServer implements SqlServer {
  private static final List<String> STORAGE_OPTIONS =
      List.of(
          "--innodb-buffer-pool-size=32M",
          "--loose-innodb-log-file-size=8M",
          "--loose-innodb-redo-log-capacity=8M",
          "--innodb-use-native-aio=0",
          "--innodb-flush-log-at-trx-commit=0",
          "--innodb-doublewrite=OFF",
          "--lower-case-table-names=1");
  private static final List<String> SERVER_OPTIONS =
      List.of(
          "--bind-address=127.0.0.1",
          "--socket=socket",
          "--pid-file=pid",
          "--skip-log-bin",
          "--loose-mysqlx=OFF",
          "--performance-schema=OFF",
          "--max-connections=500",
          "--innodb-lock-wait-timeout=100000",
          "--character-set-server=utf8mb4",
          "--loose-information-schema-stats-expiry=0");
  private static final int UNKNOWN_VARIABLE_ERROR = 1193;
  private static final int WRONG_VALUE_ERROR = 1231;
  private static final int UNKNOWN_TIME_ZONE_ERROR = 1298;
  private static final Pattern VALUE_CONSTRAINT =
      Pattern.compile(" CHECK | enum\\(| SRID |cast\\(`[^`]+` as \\S+ array");

  private final ServerProcess process;
  private final int port;
  private final String installedProduct;
  private final Connection administrator;

  /** Starts {@code product}, or the other engine of the family if only that is installed. */
  MysqlServer(ServerProcess process, int port, String product) throws IOException {
    this.process = process;
    this.port = port;
    Path program =
        (product.equals("mysql")
                ? ServerProcess.requireProgram("mysqld", "mariadbd")
                : ServerProcess.requireProgram("mariadbd", "mysqld"))
            .toRealPath();
    installedProduct = program.endsWith("mariadbd") ? "mariadb" : "mysql";
    process.initializeData(
        installedProduct.equals("mariadb")
            ? buildCommand(
                ServerProcess.requireProgram("mariadb-install-db"),
                List.of(
                    "--skip-test-db",
                    "--skip-name-resolve",
                    "--auth-root-authentication-method=normal"))
            : buildCommand(program, List.of("--initialize-insecure")));
    List<String> command = buildCommand(program, SERVER_OPTIONS);
    command.add("--port=" + port);
    administrator = process.startServer(command, this, "mysql");
  }

  @Override
  public void createDatabase(String name, String schema) throws SQLException {
    executeStatement(
        administrator, "CREATE DATABASE IF NOT EXISTS " + quoteName(administrator, name));
  }

  @Override
  public Connection openConnection(String database) throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:mariadb://127.0.0.1:" + port + "/?sslMode=disable", USER, "");
    connection.setCatalog(database);
    return connection;
  }

  @Override
  public void configureControlConnection(Connection connection) throws SQLException {
    executeStatement(
        connection,
        "SET foreign_key_checks = 0, innodb_lock_wait_timeout = 10, lock_wait_timeout = 10, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'");
  }

  @Override
  public void applySetting(SqlSession.Setting setting) throws SQLException {
    try {
      Queries.listRows(
          administrator,
          "SET GLOBAL " + quoteName(administrator, setting.name()) + " = ?",
          setting.value());
    } catch (SQLException e) {
      // Each run compares its settings with the recorded ones, so a missing variable is noticed.
      if (e.getErrorCode() != UNKNOWN_VARIABLE_ERROR) {
        throw e;
      }
      if (setting.name().equals("transaction_isolation")) {
        applySetting(new SqlSession.Setting("tx_isolation", setting.value()));
      }
    }
  }

  @Override
  public void applyDefaults(SessionDefaults defaults, String product) throws SQLException {
    applyIfSupported("time_zone", defaults.serverOffset().getId().replace("Z", "+00:00"));
    // The engines interpret modes such as ONLY_FULL_GROUP_BY differently.
    if (product.equals(installedProduct)) {
      // MySQL 8 refuses the first mode, and a driver adds the second to its own sessions.
      applyIfSupported(
          "sql_mode", defaults.sqlMode().replaceAll("(NO_AUTO_CREATE_USER|IGNORE_SPACE),?", ""));
    }
  }

  /** {@link TimeZoneCheck} notices a refused zone, and a run's errors show a refused mode. */
  private void applyIfSupported(String name, String value) throws SQLException {
    try {
      applySetting(new SqlSession.Setting(name, value));
    } catch (SQLException e) {
      if (e.getErrorCode() != WRONG_VALUE_ERROR && e.getErrorCode() != UNKNOWN_TIME_ZONE_ERROR) {
        throw e;
      }
    }
  }

  @Override
  public String runScript(String database, Path script) throws IOException {
    for (String account : SchemaScripts.listDefiners(script)) {
      try {
        executeStatement(administrator, "CREATE USER IF NOT EXISTS " + account);
        executeStatement(administrator, "GRANT ALL ON *.* TO " + account + " WITH GRANT OPTION");
      } catch (SQLException e) {
        return "ERROR: cannot create the definer " + account + ": " + e.getMessage();
      }
    }
    return ServerProcess.runClient(
        List.of(
            ServerProcess.requireProgram("mariadb", "mysql").toString(),
            "--no-defaults",
            "--force",
            "--default-character-set=utf8mb4",
            "--host=127.0.0.1",
            "--port=" + port,
            "--user=" + USER,
            "--database=" + database),
        script);
  }

  @Override
  public String getSchemaVersionQuery() {
    return "SHOW GLOBAL STATUS WHERE Variable_name REGEXP '^Com_(create|alter|drop|rename)_(table|index|trigger|function|procedure|view)$'";
  }

  @Override
  public String getStoredCodeQuery() {
    return """
        SELECT 'ROUTINE', routine_name, routine_definition FROM information_schema.routines
          WHERE routine_schema = database()
        UNION ALL SELECT 'TRIGGER', event_object_table, action_statement
          FROM information_schema.triggers WHERE event_object_schema = database()
        UNION ALL SELECT 'VIEW', table_name, view_definition
          FROM information_schema.views WHERE table_schema = database()
        """;
  }

  @Override
  public List<String> listValueConstraints(Connection connection, String schema, String table)
      throws SQLException {
    String definition =
        Queries.listRows(connection, "SHOW CREATE TABLE " + quoteName(connection, table))
            .get(0)
            .get(1)
            .text();
    return definition.lines().filter(VALUE_CONSTRAINT.asPredicate()).toList();
  }

  @Override
  public List<String> listCaseInsensitiveColumns(Connection connection, String schema, String table)
      throws SQLException {
    return Queries.listTexts(
        connection,
        "SELECT lower(column_name) FROM information_schema.columns WHERE table_schema = database() AND table_name = ? AND collation_name LIKE '%ci'",
        table);
  }

  @Override
  public boolean isTransactional(Connection connection, String table) throws SQLException {
    return Queries.listTexts(
            connection,
            "SELECT engine FROM information_schema.tables WHERE table_schema = database() AND table_name = ? AND engine IN ('MyISAM', 'Aria', 'MEMORY')",
            table)
        .isEmpty();
  }

  @Override
  public Map<String, String> listPartitions(Connection connection) {
    return Map.of();
  }

  @Override
  public void advanceSequences(Connection connection, IntSupplier distances) throws SQLException {
    for (List<SqlValue> table :
        Queries.listRows(
            connection,
            """
        SELECT table_name, auto_increment FROM information_schema.tables
        WHERE table_schema = database() AND table_name IN (
          SELECT table_name FROM information_schema.columns
          WHERE table_schema = database() AND extra LIKE '%auto_increment%'
            AND data_type IN ('int', 'bigint'))
        """)) {
      long current = table.get(1).toNumber().orElse(BigDecimal.ONE).longValue();
      long target = GeneratedKeys.roundUp(current) + distances.getAsInt();
      if (target != current) {
        executeStatement(
            connection,
            "ALTER TABLE "
                + quoteName(connection, table.get(0).text())
                + " AUTO_INCREMENT = "
                + target);
      }
    }
    // Hibernate's pooled allocator hands out the ids below the value that it fetched.
    long start = GeneratedKeys.roundUp(0) + 10_000;
    addMissingSequenceRows(connection);
    for (List<SqlValue> sequence :
        Queries.listRows(
            connection,
            "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = database() AND column_name IN ('next_val', 'next_not_cached_value')")) {
      String name = quoteName(connection, sequence.get(0).text());
      String target =
          "greatest(" + sequence.get(1).text() + ", " + start + ") + " + distances.getAsInt();
      if (sequence.get(1).text().equals("next_val")) {
        executeStatement(connection, "UPDATE " + name + " SET next_val = " + target);
      } else {
        String value = Queries.listTexts(connection, "SELECT " + target + " FROM " + name).get(0);
        executeStatement(connection, "SELECT setval(" + name + ", " + value + ")");
      }
    }
  }

  /** A dump without data lacks the one row of a table that emulates a sequence. */
  private static void addMissingSequenceRows(Connection connection) throws SQLException {
    for (String table :
        Queries.listTexts(
            connection,
            """
            SELECT table_name FROM information_schema.columns WHERE table_schema = database()
            GROUP BY table_name HAVING count(*) = 1 AND max(column_name) = 'next_val'
            """)) {
      executeStatement(
          connection,
          "INSERT INTO %1$s SELECT 1 FROM dual WHERE NOT EXISTS (SELECT 1 FROM %1$s)"
              .formatted(quoteName(connection, table)));
    }
  }

  @Override
  public String getIdentityOverride() {
    return "";
  }

  @Override
  public void bindValue(PreparedStatement statement, int index, SqlValue value)
      throws SQLException {
    switch (value.type()) {
      case NULL -> statement.setNull(index, Types.NULL);
      case BINARY -> statement.setBytes(index, HexFormat.of().parseHex(value.text()));
      case NUMBER, BOOLEAN -> statement.setBigDecimal(index, new BigDecimal(value.toKeyText()));
      default -> statement.setString(index, value.text());
    }
  }

  @Override
  public void close() throws IOException {
    try (process) {
      administrator.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private List<String> buildCommand(Path program, List<String> options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                program.toString(), "--no-defaults", "--datadir=" + process.getDataDirectory()));
    // A starting server deletes all temporary tables in its tmpdir, including other servers'.
    command.add("--tmpdir=" + process.getTemporaryDirectory());
    command.addAll(STORAGE_OPTIONS);
    command.addAll(options);
    return command;
  }
}
