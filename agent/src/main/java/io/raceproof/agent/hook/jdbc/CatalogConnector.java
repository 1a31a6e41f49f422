package io.raceproof.agent.hook.jdbc;

import java.sql.Connection;
import java.sql.SQLException;

/** The source of a {@link CatalogReader}'s connections. Only the catalog thread calls it. */
interface CatalogConnector {
  /**
   * Returns a connection that the caller must release.
   *
   * @throws LoginDeferredException if a login could harm the service now
   */
  Connection acquireConnection() throws SQLException;

  /** Permits one more schema's read on the acquired connection, which includes the first. */
  default void reserveRead() throws LoginDeferredException {}

  /** Whether the server counts the account's queries or logins. */
  default boolean isMetered() {
    return false;
  }

  default void releaseConnection(Connection connection) throws SQLException {
    connection.close();
  }

  /** Whether the acquired connection predates one of the service's, and perhaps a failover. */
  default boolean isConnectionOutdated() {
    return false;
  }

  /** The agent has left the account to the service. Its next login may end that. */
  class LoginDeferredException extends SQLException {
    private static final long serialVersionUID = 1;

    LoginDeferredException(String reason) {
      super(reason);
    }
  }

  /** The {@link QueryBudget} does not cover another read. */
  final class BudgetExhaustedException extends LoginDeferredException {
    private static final long serialVersionUID = 1;

    BudgetExhaustedException() {
      super("the agent has used its share of MAX_QUERIES_PER_HOUR");
    }
  }
}
