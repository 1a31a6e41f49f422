package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.hook.unsupported.UnhookedUse;
import io.raceproof.agent.sql.CatalogThread;
import io.raceproof.agent.weave.Advice;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlSession;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * Starts recording each connection that a supported driver opens. In replay mode, it first has the
 * sandbox prepare the database.
 */
final class DriverAdvice {
  static final String POSTGRESQL = "org.postgresql.Driver";
  static final String MARIADB = "org.mariadb.jdbc.Driver";
  static final String MARIADB_4 = "org.mariadb.jdbc.NonRegisteringDriver";
  static final String MYSQL = "com.mysql.cj.jdbc.NonRegisteringDriver";
  static final String MYSQL_5 = "com.mysql.jdbc.NonRegisteringDriver";

  /** The whole descriptor, because in MariaDB's driver this is a bridge method. */
  static final String CONNECT =
      "connect(Ljava/lang/String;Ljava/util/Properties;)Ljava/sql/Connection;";

  private DriverAdvice() {}

  @Advice.Before(
      type = {POSTGRESQL, MARIADB, MARIADB_4, MYSQL, MYSQL_5},
      method = CONNECT,
      optional = true,
      replaceArgument = 0)
  static String redirectUrl(@Advice.Argument(0) String text) throws UnknownHostException {
    JdbcUrl url = JdbcUrl.parseUrl(text);
    if (url == null || !AgentRuntime.getBackend().isReplay()) {
      return text;
    }
    SqlSession session =
        new SqlSession(
            new SqlSession.Server(url.host(), url.product(), "", List.of(), 0), 0, false);
    Operation pending =
        new Operation(
            Protocol.SQL,
            url.resolveIdentity().toString(),
            Bytes.EMPTY,
            Bytes.EMPTY,
            Completion.PENDING,
            session.toBytes());
    AgentRuntime.getBackend().prepareStore(pending);
    Operation resolved =
        Objects.requireNonNullElse(AgentRuntime.getBackend().executeOperation(pending), pending);
    return url.toSandboxUrl(SqlIdentity.valueOf(resolved.target()).database());
  }

  @Advice.After(
      type = {POSTGRESQL, MARIADB, MARIADB_4, MYSQL, MYSQL_5},
      method = CONNECT,
      optional = true)
  static @Nullable Connection addConnection(
      @Advice.This Driver driver,
      @Advice.Argument(0) String text,
      @Advice.Argument(1) @Nullable Properties properties,
      @Advice.Return @Nullable Connection connection)
      throws SQLException, UnknownHostException {
    if (connection == null || CatalogThread.isCurrent()) {
      return connection;
    }
    JdbcUrl url = JdbcUrl.parseUrl(text);
    if (url == null) {
      new UnhookedUse("jdbc-url", "connection with an unsupported URL form").countUse();
      return connection;
    }
    Templates.preloadParser();
    Session session;
    if (AgentRuntime.getBackend().isReplay()) {
      session = new Session(connection, url, null);
      session.setServer(SessionProbe.describeServer(connection, url));
    } else {
      CatalogAccount account = CatalogAccount.getAccount(url, text, properties);
      account.noteServiceLogin(new CatalogLogin(driver, text, properties));
      session = new Session(connection, url, account);
    }
    InterceptionAdvice.addHandler(connection, new ConnectionHandler(session));
    session.probeServer(LoginTimeout.findMillis(url, properties));
    return connection;
  }

  @Advice.Recover(
      type = {POSTGRESQL, MARIADB, MARIADB_4, MYSQL, MYSQL_5},
      method = CONNECT,
      optional = true)
  static @Nullable Connection repeatRefusedLogin(
      @Advice.This Driver driver,
      @Advice.Argument(0) String text,
      @Advice.Argument(1) @Nullable Properties properties,
      @Advice.Thrown Throwable failure) {
    JdbcUrl url = JdbcUrl.parseUrl(text);
    if (url == null
        || CatalogThread.isCurrent()
        || AgentRuntime.getBackend().isReplay()
        || !LoginRetry.isSlotRefusal(failure)) {
      return null;
    }
    return CatalogAccount.getAccount(url, text, properties)
        .getRetry()
        .repeatLogin(
            () -> driver.connect(text, properties), LoginTimeout.findMillis(url, properties));
  }

  @Advice.After(
      type = {"org.mariadb.jdbc.MariaDbDataSource", "org.mariadb.jdbc.MariaDbPoolDataSource"},
      method = {"getConnection", "getPooledConnection", "getXAConnection"},
      optional = true)
  static void countBypassingConnection() {
    new UnhookedUse("mariadb-datasource", "connection from MariaDB's own DataSource").countUse();
  }
}
