package io.raceproof.agent.hook.jdbc;

import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.sql.Statement;

/** Queries a new connection of a service in a sandbox. Production has a {@link ServerMonitor}. */
final class SessionProbe {
  private SessionProbe() {}

  static ServerDescription describeServer(Connection connection, JdbcUrl url)
      throws SQLException, UnknownHostException {
    boolean transactionOpen = DriverInternals.hasLoginTransaction(connection);
    try {
      return new ServerDescription(url.resolveIdentity(), ServerProbe.probeServer(connection, url));
    } finally {
      if (!transactionOpen && !connection.isClosed()) {
        endProbeTransaction(connection);
      }
    }
  }

  /**
   * Only MariaDB's driver can open a connection without autocommit. A plain ROLLBACK would obey the
   * server's {@code completion_type}.
   */
  private static void endProbeTransaction(Connection connection) throws SQLException {
    if (!connection.getAutoCommit()) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("ROLLBACK AND NO CHAIN NO RELEASE");
      } catch (SQLSyntaxErrorException unsupportedByProxy) {
        connection.rollback();
      }
    }
  }
}
