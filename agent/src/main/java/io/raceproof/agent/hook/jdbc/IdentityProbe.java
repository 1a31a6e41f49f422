package io.raceproof.agent.hook.jdbc;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRoute;
import io.raceproof.stores.sql.model.SqlRoute.Role;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Asks a server for an id that a primary shares with its replicas. A primary gives every user the
 * same answer, whatever their privileges.
 */
final class IdentityProbe {
  private static final String POSTGRESQL_QUERY =
      """
      SELECT to_hex(system_identifier) AS id, current_database() AS name, pg_is_in_recovery()::text AS standby,
        extract(epoch FROM pg_postmaster_start_time())::text AS started FROM pg_control_system()
      """;
  private static final String VARIABLES_QUERY =
      """
      SHOW GLOBAL VARIABLES WHERE Variable_name IN ('server_uuid', 'server_id', 'hostname', 'port', 'log_bin',
        'read_only', 'innodb_read_only', 'gtid_executed', 'gtid_slave_pos', 'wsrep_on', 'group_replication_single_primary_mode')
      """;

  /** The difference is a DOUBLE, whose text depends on the driver. */
  private static final String MARIADB_START_QUERY =
      "SELECT CAST(unix_timestamp() - variable_value AS SIGNED) AS started FROM information_schema.global_status WHERE variable_name = 'UPTIME'";

  /** These spread one database over nodes with ids of their own. */
  private static final Pattern DISTRIBUTED_PRODUCT = Pattern.compile("(?i)tidb|vitess|oceanbase");

  private final Connection connection;
  private final SqlIdentity address;
  private final Map<String, String> variables = new HashMap<>();

  private IdentityProbe(Connection connection, SqlIdentity address) {
    this.connection = connection;
    this.address = address;
  }

  static SqlEndpoint.Target probeTarget(Connection connection, SqlIdentity address)
      throws SQLException {
    IdentityProbe probe = new IdentityProbe(connection, address);
    return address.dialect() == SqlDialect.POSTGRESQL
        ? probe.probePostgresql()
        : probe.probeMysql();
  }

  private SqlEndpoint.Target probePostgresql() throws SQLException {
    listRows(POSTGRESQL_QUERY).forEach(variables::putAll);
    Role role = getVariable("standby").equals("true") ? Role.REPLICA : Role.PRIMARY;
    return createTarget(getVariable("id"), getVariable("name"), role, getVariable("started"));
  }

  private SqlEndpoint.Target probeMysql() throws SQLException {
    String version = connection.getMetaData().getDatabaseProductVersion();
    listRows(VARIABLES_QUERY)
        .forEach(row -> variables.put(row.get("variable_name"), row.get("value")));
    if (DISTRIBUTED_PRODUCT.matcher(version).find()
        || isOn("wsrep_on")
        || getVariable("group_replication_single_primary_mode").equals("OFF")) {
      return createTarget(address.server(), address.database(), Role.UNKNOWN, "");
    }
    boolean mariadb = variables.containsKey("gtid_slave_pos");
    boolean readOnly = isOn("read_only") || isOn("innodb_read_only");
    Optional<String> source = findSource(mariadb, readOnly);
    if (source.isPresent() || readOnly) {
      return createTarget(
          source.orElse(address.server()),
          address.database(),
          source.isPresent() ? Role.REPLICA : Role.UNATTRIBUTED_REPLICA,
          "");
    }
    String process =
        getVariable("hostname")
            + getVariable("port")
            + (mariadb ? listRows(MARIADB_START_QUERY) : getVariable("server_uuid"));
    // A replica of MariaDB knows only its source's server_id, which is 1 on most standalone
    // servers.
    String id =
        mariadb && !isOn("log_bin")
            ? Long.toHexString(Hashing.hashText(process))
            : getVariable(mariadb ? "server_id" : "server_uuid");
    return createTarget(
        id.isEmpty() ? address.server() : id, address.database(), Role.PRIMARY, process);
  }

  /** A writable server that has replicas is a primary, although it may have a source. */
  private Optional<String> findSource(boolean mariadb, boolean readOnly) throws SQLException {
    boolean oldSyntax = mariadb || connection.getMetaData().getDatabaseMajorVersion() < 8;
    List<String> sources;
    try {
      String column = mariadb ? "master_server_id" : oldSyntax ? "master_uuid" : "source_uuid";
      sources =
          listRows(oldSyntax ? "SHOW SLAVE STATUS" : "SHOW REPLICA STATUS").stream()
              .filter(
                  row ->
                      "Yes".equals(row.get(oldSyntax ? "slave_io_running" : "replica_io_running")))
              .map(row -> row.getOrDefault(column, ""))
              .toList();
      if (!readOnly
          && !sources.isEmpty()
          && isOn("log_bin")
          && !listRows(oldSyntax ? "SHOW SLAVE HOSTS" : "SHOW REPLICAS").isEmpty()) {
        return Optional.empty();
      }
    } catch (SQLException lacksPrivilege) {
      sources = List.of();
    }
    if (sources.isEmpty() && readOnly) {
      sources = listTransactionOrigins(mariadb);
    }
    return sources.size() == 1 ? Optional.of(sources.get(0)) : Optional.empty();
  }

  /** A position is {@code DOMAIN-SERVER-SEQUENCE} on MariaDB, and {@code UUID:RANGES} on MySQL. */
  private List<String> listTransactionOrigins(boolean mariadb) {
    return Stream.of(getVariable(mariadb ? "gtid_slave_pos" : "gtid_executed").split(",", -1))
        .map(String::strip)
        .filter(position -> !position.isEmpty())
        .map(position -> mariadb ? position.split("-", -1)[1] : position.split(":", -1)[0])
        .filter(origin -> !origin.equals(getVariable(mariadb ? "server_id" : "server_uuid")))
        .distinct()
        .toList();
  }

  private SqlEndpoint.Target createTarget(String id, String database, Role role, String process) {
    return new SqlEndpoint.Target(
        new SqlIdentity(address.dialect(), id, database),
        new SqlRoute(
            address.server(),
            database.equals(address.database()) ? "" : address.database(),
            role,
            role == Role.PRIMARY ? Integer.toHexString(process.hashCode()) : ""));
  }

  private String getVariable(String name) {
    return variables.getOrDefault(name, "");
  }

  private boolean isOn(String name) {
    return getVariable(name).equals("ON");
  }

  private List<Map<String, String>> listRows(String query) throws SQLException {
    return listRows(connection, query);
  }

  /** Returns each row's cells by lower-case label. */
  static List<Map<String, String>> listRows(Connection connection, String query)
      throws SQLException {
    List<Map<String, String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      // With a default fetch size, Connector/J 8 awaits a cursor that some SHOW statements lack.
      statement.setFetchSize(0);
      for (ResultSet result = statement.executeQuery(query); result.next(); ) {
        Map<String, String> row = new HashMap<>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          row.put(
              result.getMetaData().getColumnLabel(index).toLowerCase(Locale.ROOT),
              Objects.requireNonNullElse(result.getString(index), ""));
        }
        rows.add(row);
      }
    }
    return rows;
  }
}
