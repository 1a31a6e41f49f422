package io.raceproof.agent.hook.jdbc;

import static java.util.Objects.requireNonNullElse;

import io.raceproof.agent.util.LocalNetwork;
import io.raceproof.stores.sql.model.SessionDefaults;
import io.raceproof.stores.sql.model.SqlRoute;
import io.raceproof.stores.sql.model.SqlSession;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Asks a new connection for the server settings that a replay must reproduce. */
final class ServerProbe {
  private static final String POSTGRESQL_QUERY =
      "SELECT 'default_transaction_isolation' AS variable_name, current_setting('default_transaction_isolation') AS value UNION ALL SELECT 'schema', current_schema()";
  // With innodb_snapshot_isolation, MariaDB refuses the lost updates that it otherwise allows.
  private static final String MYSQL_QUERY =
      "SHOW VARIABLES WHERE Variable_name IN ('tx_isolation', 'transaction_isolation', 'innodb_snapshot_isolation', 'sql_mode')";
  // The time_zone variable may be SYSTEM, or a name that a private server lacks.
  private static final String OFFSET_QUERY =
      "SELECT timestampdiff(MINUTE, utc_timestamp(), now()) AS minutes";

  private ServerProbe() {}

  static SqlSession.Server probeServer(Connection connection, JdbcUrl url)
      throws SQLException, UnknownHostException {
    boolean postgresql = url.product().equals("postgresql");
    Map<String, String> settings =
        new TreeMap<>(postgresql ? Map.of() : Map.of("innodb_snapshot_isolation", "OFF"));
    IdentityProbe.listRows(connection, postgresql ? POSTGRESQL_QUERY : MYSQL_QUERY)
        .forEach(
            row ->
                settings.put(
                    row.getOrDefault("variable_name", "").replace("tx_", "transaction_"),
                    row.getOrDefault("value", "")));
    String schema = requireNonNullElse(settings.remove("schema"), "");
    String sqlMode = settings.remove("sql_mode");
    String product =
        postgresql
            ? url.product()
            : connection.getMetaData().getDatabaseProductVersion().contains("MariaDB")
                ? "mariadb"
                : "mysql";
    return new SqlSession.Server(
        url.host(),
        product,
        schema,
        settings.entrySet().stream()
            .map(setting -> new SqlSession.Setting(setting.getKey(), setting.getValue()))
            .toList(),
        url.resolveHost()[0].isLoopbackAddress() ? LocalNetwork.ID : 0,
        SqlRoute.DIRECT,
        sqlMode == null ? null : probeDefaults(connection, sqlMode));
  }

  /** Returns null if a proxy or a compatible server does not answer {@link #OFFSET_QUERY}. */
  private static @Nullable SessionDefaults probeDefaults(Connection connection, String sqlMode)
      throws SQLException {
    try {
      String minutes = IdentityProbe.listRows(connection, OFFSET_QUERY).get(0).get("minutes");
      return new SessionDefaults(
          ZoneOffset.ofTotalSeconds(60 * Integer.parseInt(minutes)),
          ZoneId.systemDefault().getRules().getOffset(Instant.now()),
          sqlMode);
    } catch (SQLException | RuntimeException unsupported) {
      if (connection.isClosed()) {
        throw unsupported;
      }
      return null;
    }
  }
}
