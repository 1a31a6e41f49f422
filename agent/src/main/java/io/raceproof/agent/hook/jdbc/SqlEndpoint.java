package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.CatalogSession;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRoute;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * The identity of the database behind one URL. All connections to the URL share it, because those
 * through a proxy outlive a failover. Thread-safe.
 */
final class SqlEndpoint {
  private static final int MAX_ENDPOINT_COUNT = 4096;
  private static final Duration REFUSAL_BACKOFF = Duration.ofMinutes(1);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(2);
  private static final Map<SqlIdentity, SqlEndpoint> ENDPOINTS = new ConcurrentHashMap<>();

  /** A lost connection, a rollback, exhausted resources, or a canceled statement. */
  private static final Pattern TRANSIENT_STATE = Pattern.compile("(08|40|53|57|70)...");

  private final SqlIdentity address;
  private volatile Target target;
  private volatile long nextProbeMillis;
  private volatile long failoverEndMillis;

  /** The store identity, and the route to it. */
  record Target(SqlIdentity identity, SqlRoute route) {}

  private SqlEndpoint(SqlIdentity address) {
    this.address = address;
    target = new Target(address, new SqlRoute(address.server(), "", SqlRoute.Role.UNKNOWN, ""));
  }

  static SqlEndpoint of(SqlIdentity address) {
    if (ENDPOINTS.size() > MAX_ENDPOINT_COUNT) {
      ENDPOINTS.clear();
    }
    return ENDPOINTS.computeIfAbsent(address, SqlEndpoint::new);
  }

  /** Returns only if {@code failure} may mean that the server never answers such a query. */
  static void throwIfTransient(SQLException failure) throws SQLException {
    if (CatalogSession.isLockTimeout(failure)
        || TRANSIENT_STATE.matcher(String.valueOf(failure.getSQLState())).matches()) {
      throw failure;
    }
  }

  /** Returns the IP address, port and database of the URL. */
  SqlIdentity getAddress() {
    return address;
  }

  /** Whether a promotion would change the identity, as it does on MariaDB and MySQL. */
  boolean isPromotable() {
    SqlRoute.Role role = target.route.role();
    return address.dialect() == SqlDialect.MYSQL
        && (role == SqlRoute.Role.REPLICA || role == SqlRoute.Role.UNATTRIBUTED_REPLICA);
  }

  /** Whether the URL has recently moved from a primary to a replica that awaits its promotion. */
  boolean isFailingOver() {
    return isPromotable() && System.currentTimeMillis() < failoverEndMillis;
  }

  Target getTarget() {
    return target;
  }

  /**
   * Asks the server for its identity, unless it has just refused. {@code connection} must be the
   * agent's own, and new.
   */
  void refreshTarget(Connection connection) throws SQLException {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis >= nextProbeMillis) {
      try {
        Target probed = IdentityProbe.probeTarget(connection, address);
        if (target.route.role() == SqlRoute.Role.PRIMARY
            && probed.route.role() != SqlRoute.Role.PRIMARY) {
          failoverEndMillis = nowMillis + FAILOVER_TIMEOUT.toMillis();
        }
        target = probed;
      } catch (SQLException refusal) {
        if (connection.isClosed()) {
          throw refusal;
        }
        throwIfTransient(refusal);
        nextProbeMillis = nowMillis + REFUSAL_BACKOFF.toMillis();
        SqlCommand.countUnwatched(
            "identity of " + address.server() + ": SQLSTATE " + refusal.getSQLState());
      }
    }
  }
}
