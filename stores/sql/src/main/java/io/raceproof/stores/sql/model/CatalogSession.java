package io.raceproof.stores.sql.model;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Set;

/**
 * Runs catalog queries. A production server ends each after a short time, because it may occupy a
 * connection slot or a pooler's server connection that a service needs. Not thread-safe.
 */
public final class CatalogSession {
  public static final int STATEMENT_TIMEOUT_SECONDS = 5;
  private static final int PRIVATE_TIMEOUT_SECONDS = 30;

  /**
   * Shares the implicit transaction of the query that follows it. A setting of the session would
   * reach a pooler's other clients.
   */
  private static final String POSTGRESQL_LIMITS =
      "SELECT set_config('lock_timeout', '10ms', true), set_config('statement_timeout', '%ds', true);"
          .formatted(STATEMENT_TIMEOUT_SECONDS);

  private static final String POSTGRESQL_LOCK_TIMEOUT = "55P03";

  /** ER_LOCK_WAIT_TIMEOUT and ER_WARN_I_S_SKIPPED_TABLE. */
  private static final Set<Integer> MYSQL_LOCK_CODES = Set.of(1205, 1684);

  private final Connection connection;
  private final SqlDialect dialect;
  private final boolean production;

  public interface RowHandler {
    void handleRow(ResultSet row) throws SQLException;
  }

  private CatalogSession(Connection connection, SqlDialect dialect, boolean production) {
    this.connection = connection;
    this.dialect = dialect;
    this.production = production;
  }

  public static CatalogSession forPrivateServer(Connection connection, SqlDialect dialect) {
    return new CatalogSession(connection, dialect, false);
  }

  /** {@code connection} must be the caller's own, and in autocommit mode. */
  public static CatalogSession forProduction(Connection connection, SqlDialect dialect)
      throws SQLException {
    CatalogSession session = new CatalogSession(connection, dialect, true);
    if (dialect == SqlDialect.MYSQL) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(
            "SET SESSION lock_wait_timeout = 1, SESSION "
                + (session.isMariadb()
                    ? "max_statement_time = " + STATEMENT_TIMEOUT_SECONDS
                    : "max_execution_time = " + 1000 * STATEMENT_TIMEOUT_SECONDS));
      } catch (SQLException unsupported) {
        // The connection's network timeout remains as the bound.
        if (connection.isClosed()) {
          throw unsupported;
        }
      }
    }
    return session;
  }

  /** Whether a query has given up because another session has locked a table. */
  public static boolean isLockTimeout(Throwable failure) {
    return failure instanceof SQLException error
        && (POSTGRESQL_LOCK_TIMEOUT.equals(error.getSQLState())
            || MYSQL_LOCK_CODES.contains(error.getErrorCode()));
  }

  public SqlDialect getDialect() {
    return dialect;
  }

  String getProductVersion() throws SQLException {
    return connection.getMetaData().getDatabaseProductVersion();
  }

  boolean isMariadb() throws SQLException {
    return getProductVersion().contains("MariaDB");
  }

  /** If this throws, {@code handler} may have received only some of the rows. */
  public void readRows(String query, List<String> parameters, RowHandler handler)
      throws SQLException {
    boolean prefixed = production && dialect == SqlDialect.POSTGRESQL;
    try (PreparedStatement statement =
        connection.prepareStatement(prefixed ? POSTGRESQL_LIMITS + query : query)) {
      if (!production) {
        statement.setQueryTimeout(PRIVATE_TIMEOUT_SECONDS);
      }
      for (int index = 0; index < parameters.size(); index++) {
        statement.setString(index + 1, parameters.get(index));
      }
      statement.execute();
      if (prefixed) {
        statement.getMoreResults();
      }
      for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
        handler.handleRow(rows);
      }
      if (production && isMariadb()) {
        checkSkippedTables(statement);
      }
    }
  }

  /** MariaDB omits a table whose lock it could not get, and only warns of that. */
  private static void checkSkippedTables(Statement statement) throws SQLException {
    for (SQLWarning warning = statement.getWarnings();
        warning != null;
        warning = warning.getNextWarning()) {
      if (isLockTimeout(warning)) {
        throw warning;
      }
    }
  }
}
