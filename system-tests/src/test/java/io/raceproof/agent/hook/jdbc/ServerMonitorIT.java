package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.sql.model.SqlRoute;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerMonitorIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The server stands for a replica while it is read-only, and then for the promoted one. */
  @Test
  void writesAreGapsUntilTheProcessKnowsThePromotedServer(@TempDir Path directory)
      throws Exception {
    var unused = new JdbcRecorder(directory);
    try (StoreSet stores = SqlFixture.createStores(directory)) {
      String text =
          LocalServers.startDatabase(stores, "mariadb")
              .replaceFirst("(//[^/]*)/", "$1,127.0.0.1:1/");
      JdbcUrl url = JdbcUrl.parseUrl(text);
      Properties properties = new Properties();
      properties.setProperty("user", SqlSession.SANDBOX_USER);
      CatalogAccount account = CatalogAccount.getAccount(url, text, properties);
      account.noteServiceLogin(new CatalogLogin(DriverManager.getDriver(text), text, properties));
      ServerMonitor monitor = account.getServerMonitor();
      SqlEndpoint endpoint = SqlEndpoint.of(url.resolveIdentity());
      monitor.requestProbe();
      await()
          .atMost(TIMEOUT)
          .until(() -> monitor.checkIdentity(endpoint, true) && !monitor.isProbing());
      assertThat(endpoint.getTarget().route().role()).isEqualTo(SqlRoute.Role.PRIMARY);

      try (Connection connection = DriverManager.getConnection(text, properties);
          Statement statement = connection.createStatement()) {
        statement.execute("SET GLOBAL read_only = 1");
        ReconnectAdvice.noteReconnect();
        await().atMost(TIMEOUT).until(() -> !monitor.checkIdentity(endpoint, true));
        assertThat(monitor.checkIdentity(endpoint, false)).isTrue();

        statement.execute("SET GLOBAL read_only = 0");
        await()
            .atMost(TIMEOUT)
            .until(() -> monitor.checkIdentity(endpoint, false) && !endpoint.isPromotable());
        assertThat(monitor.checkIdentity(endpoint, true)).isTrue();
      }
    }
  }

  @Test
  void poolsWithOneUrlKeepTheSchemasOfTheirProperties(@TempDir Path directory) throws Exception {
    var unused = new JdbcRecorder(directory);
    try (StoreSet stores = SqlFixture.createStores(directory)) {
      String text = LocalServers.startDatabase(stores, "postgresql");
      List<String> schemas = List.of("public", "information_schema");
      List<ServerMonitor> monitors = new ArrayList<>();
      for (String schema : schemas) {
        Properties properties = new Properties();
        properties.setProperty("user", SqlSession.SANDBOX_USER);
        properties.setProperty("currentSchema", schema);
        CatalogAccount account =
            CatalogAccount.getAccount(JdbcUrl.parseUrl(text), text, properties);
        account.noteServiceLogin(new CatalogLogin(DriverManager.getDriver(text), text, properties));
        monitors.add(account.getServerMonitor());
      }

      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                monitors.forEach(ServerMonitor::requestProbe);
                return monitors.stream().allMatch(monitor -> monitor.getDescription() != null);
              });

      assertThat(monitors)
          .map(monitor -> monitor.getDescription().server().schema())
          .isEqualTo(schemas);
    }
  }
}
