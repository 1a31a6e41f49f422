package io.raceproof.agent.hook.jdbc;

import static io.raceproof.agent.hook.jdbc.DriverAdvice.CONNECT;
import static io.raceproof.agent.hook.jdbc.DriverAdvice.MARIADB;
import static io.raceproof.agent.hook.jdbc.DriverAdvice.MARIADB_4;
import static io.raceproof.agent.hook.jdbc.DriverAdvice.MYSQL;
import static io.raceproof.agent.hook.jdbc.DriverAdvice.MYSQL_5;
import static io.raceproof.agent.hook.jdbc.DriverAdvice.POSTGRESQL;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.weave.Advice;
import io.raceproof.stores.sql.model.SqlSession;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** In replay mode, logs in as the private server's user, so that the catalog needs no password. */
final class CredentialsAdvice {
  private CredentialsAdvice() {}

  @Advice.Before(
      type = {POSTGRESQL, MARIADB, MARIADB_4, MYSQL, MYSQL_5},
      method = CONNECT,
      optional = true,
      replaceArgument = 1)
  static @Nullable Properties replaceCredentials(
      @Advice.Argument(1) @Nullable Properties original) {
    if (!AgentRuntime.getBackend().isReplay()) {
      return original;
    }
    Properties properties = new Properties();
    if (original != null) {
      original.stringPropertyNames().stream()
          .filter(JdbcUrl::appliesInSandbox)
          .forEach(name -> properties.setProperty(name, original.getProperty(name)));
    }
    properties.setProperty("user", SqlSession.SANDBOX_USER);
    return properties;
  }
}
