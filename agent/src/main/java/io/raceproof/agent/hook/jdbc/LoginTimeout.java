package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.weave.HostException;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the queries that the agent sends on a new connection by the service's login timeout. The
 * service cannot set a network timeout before them, and a pooler may accept a login while it
 * forwards no query.
 */
final class LoginTimeout {
  private LoginTimeout() {}

  interface SessionFactory {
    Session createSession() throws SQLException, UnknownHostException;
  }

  /** Returns 0 if the service has no login timeout. */
  static int findMillis(JdbcUrl url, @Nullable Properties properties) {
    if (url.product().equals("mysql")) {
      // Connector/J's connectTimeout bounds only the TCP handshake.
      return (int) (DriverManager.getLoginTimeout() * 1000.0);
    }
    boolean postgresql = url.product().equals("postgresql");
    String name = postgresql ? "loginTimeout" : "connectTimeout";
    Matcher option = Pattern.compile("(?:^|&)" + name + "=([^&]*)").matcher(url.query());
    String value =
        option.find() ? option.group(1) : properties == null ? null : properties.getProperty(name);
    return (int)
        (value != null && value.matches("\\d+(\\.\\d*)?")
            ? Double.parseDouble(value) * (postgresql ? 1000 : 1)
            : DriverManager.getLoginTimeout() * 1000.0);
  }

  /** If the timeout closes {@code connection}, the service's login fails. */
  static Session createSession(Connection connection, int timeoutMillis, SessionFactory factory)
      throws SQLException, UnknownHostException {
    int ownMillis = timeoutMillis <= 0 ? 0 : connection.getNetworkTimeout();
    if (timeoutMillis <= 0 || (ownMillis > 0 && ownMillis <= timeoutMillis)) {
      return factory.createSession();
    }
    connection.setNetworkTimeout(Runnable::run, timeoutMillis);
    try {
      try {
        return factory.createSession();
      } finally {
        connection.setNetworkTimeout(Runnable::run, ownMillis);
      }
    } catch (SQLException failure) {
      if (connection.isClosed()) {
        throw new HostException(
            new SQLTimeoutException(
                "the server answered no query within the login timeout of " + timeoutMillis + " ms",
                "08001",
                failure));
      }
      throw failure;
    }
  }
}
