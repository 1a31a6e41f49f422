package io.raceproof.agent.hook.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What one more login costs the account of a connection.
 *
 * @param freeSlotCount the further connections that the server would accept
 * @param countsLogins whether failed logins may lock the account, or logins have an hourly quota
 * @param hasSpareSlots whether each process can keep a connection: the account has no limit of its
 *     own, and the server is at most half full
 * @param hourlyQueryQuota 0 if the account has none
 */
record AccountLimits(
    long freeSlotCount, boolean countsLogins, boolean hasSpareSlots, long hourlyQueryQuota) {
  static final AccountLimits NONE = new AccountLimits(Long.MAX_VALUE, false, true, 0);

  private static final String POSTGRESQL_QUERY =
      """
      SELECT pg_backend_pid() AS pid, least(
        current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int - count(*),
        nullif(rolconnlimit, -1) - count(*) FILTER (WHERE usesysid = r.oid),
        nullif(datconnlimit, -1) - count(*) FILTER (WHERE datid = d.oid)) AS free,
        left((rolconnlimit < 0 AND datconnlimit < 0 AND 2 * count(*) <= current_setting('max_connections')::int)::text, 1) AS spare
      FROM pg_catalog.pg_roles r, pg_catalog.pg_database d, pg_catalog.pg_stat_activity
      WHERE rolname = session_user AND d.datname = current_database() AND datid IS NOT NULL AND usesysid IS NOT NULL
      GROUP BY rolconnlimit, datconnlimit
      """;
  private static final String VARIABLES_QUERY =
      "SHOW VARIABLES WHERE Variable_name IN ('max_connections', 'max_user_connections', 'max_password_errors')";
  private static final String STATUS_QUERY = "SHOW GLOBAL STATUS LIKE 'Threads_connected'";
  private static final String ACCOUNT_CONNECTIONS_QUERY =
      "SELECT count(*) AS total FROM information_schema.processlist WHERE user = substring_index(user(), '@', 1)";
  private static final Pattern LOGIN_COUNTER =
      Pattern.compile(
          "(FAILED_LOGIN_ATTEMPTS|MAX_CONNECTIONS_PER_HOUR) [1-9]|IDENTIFIED (VIA|WITH) ['`]?(pam|auth_pam|authentication_(pam|ldap))");
  private static final Pattern QUERY_QUOTA = Pattern.compile("MAX_QUERIES_PER_HOUR (\\d{1,18})");

  /** MariaDB's default of {@code max_password_errors}. */
  private static final long UNLIMITED_ERROR_COUNT = 0xFFFF_FFFFL;

  private static final int MAX_EXTERNAL_USER_COUNT = 4096;
  private static final Set<String> EXTERNAL_USERS = ConcurrentHashMap.newKeySet();

  /** Notes that PostgreSQL has another system check the password of {@code user}. */
  static void addExternalUser(String user) {
    if (EXTERNAL_USERS.size() < MAX_EXTERNAL_USER_COUNT) {
      EXTERNAL_USERS.add(user);
    }
  }

  /** Returns {@link #NONE} for a compatible server that lacks these views or variables. */
  static AccountLimits probeLimits(Connection connection, JdbcUrl url) throws SQLException {
    try {
      return url.product().equals("postgresql")
          ? probePostgresql(connection)
          : probeMysql(connection);
    } catch (SQLException unsupported) {
      SqlEndpoint.throwIfTransient(unsupported);
      return NONE;
    } catch (ReflectiveOperationException | RuntimeException unsupported) {
      return NONE;
    }
  }

  private static AccountLimits probePostgresql(Connection connection)
      throws SQLException, ReflectiveOperationException {
    Map<String, String> row = IdentityProbe.listRows(connection, POSTGRESQL_QUERY).get(0);
    // A pooler announces a process id of its own, and shares the server's slots among its clients.
    // In session mode, an idle client keeps one of them.
    Object announcedId = connection.getClass().getMethod("getBackendPID").invoke(connection);
    boolean external = EXTERNAL_USERS.contains(connection.getMetaData().getUserName());
    return String.valueOf(announcedId).equals(row.get("pid"))
        ? new AccountLimits(
            Long.parseLong(row.get("free")), external, "t".equals(row.get("spare")), 0)
        : new AccountLimits(Long.MAX_VALUE, external, false, 0);
  }

  private static AccountLimits probeMysql(Connection connection) throws SQLException {
    String definition = readUserDefinition(connection);
    Matcher quota = QUERY_QUOTA.matcher(definition);
    Map<String, Long> values = new HashMap<>();
    for (String query : new String[] {VARIABLES_QUERY, STATUS_QUERY}) {
      IdentityProbe.listRows(connection, query)
          .forEach(row -> values.put(row.get("variable_name"), Long.valueOf(row.get("value"))));
    }
    long serverLimit = values.getOrDefault("max_connections", Long.MAX_VALUE);
    long accountLimit = values.getOrDefault("max_user_connections", 0L);
    long freeCount = serverLimit - values.getOrDefault("Threads_connected", 0L);
    if (accountLimit > 0) {
      String usedCount =
          IdentityProbe.listRows(connection, ACCOUNT_CONNECTIONS_QUERY).get(0).get("total");
      freeCount = Math.min(freeCount, accountLimit - Long.parseLong(usedCount));
    }
    return new AccountLimits(
        freeCount,
        LOGIN_COUNTER.matcher(definition).find()
            || values.getOrDefault("max_password_errors", UNLIMITED_ERROR_COUNT)
                < UNLIMITED_ERROR_COUNT,
        accountLimit <= 0 && freeCount >= serverLimit / 2,
        quota.find() ? Long.parseLong(quota.group(1)) : 0);
  }

  private static String readUserDefinition(Connection connection) throws SQLException {
    try {
      return IdentityProbe.listRows(connection, "SHOW CREATE USER CURRENT_USER()").toString();
    } catch (SQLException unsupported) {
      SqlEndpoint.throwIfTransient(unsupported);
      return "";
    }
  }
}
