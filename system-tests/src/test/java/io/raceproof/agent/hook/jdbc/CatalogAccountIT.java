package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.agent.hook.jdbc.CatalogConnector.LoginDeferredException;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.plugin.AuthenticationRequestType;

class CatalogAccountIT {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "postgresql, CREATE ROLE shop LOGIN CONNECTION LIMIT",
    "mariadb, GRANT ALL ON shop.* TO shop IDENTIFIED BY 'first' WITH MAX_USER_CONNECTIONS"
  })
  void readerLeavesTheLastSlotFree(String product, String createUser) throws Exception {
    try (StoreSet stores = SqlFixture.createStores(directory)) {
      String url = LocalServers.startDatabase(stores, product);
      administer(url, createUser + " 3");
      try (Connection first = DriverManager.getConnection(url, "shop", "first");
          Connection ignored = DriverManager.getConnection(url, "shop", "first")) {
        assertThat(AccountLimits.probeLimits(first, JdbcUrl.parseUrl(url)).freeSlotCount()).isOne();
        assertThatThrownBy(noteLogin(url)::acquireConnection)
            .isInstanceOf(LoginDeferredException.class);
      }
    }
  }

  @Test
  void readerNeedsNoLoginAfterARotationIfFailedLoginsLockTheAccount() throws Exception {
    try (StoreSet stores = SqlFixture.createStores(directory)) {
      String url = LocalServers.startDatabase(stores, "mariadb");
      administer(url, "SET GLOBAL max_password_errors = 1");
      administer(url, "GRANT ALL ON shop.* TO shop IDENTIFIED BY 'first'");
      try (Connection ignored = DriverManager.getConnection(url, "shop", "first")) {
        CatalogAccount account = noteLogin(url);
        account.releaseConnection(account.acquireConnection());
        administer(url, "ALTER USER shop IDENTIFIED BY 'second'");

        Connection catalog = account.acquireConnection();
        assertThat(catalog.isValid(60)).isTrue();
        account.releaseConnection(catalog);
      }
    }
  }

  @Test
  void externallyAuthenticatedUserCountsItsLogins() throws Exception {
    try (StoreSet stores = SqlFixture.createStores(directory)) {
      String url = LocalServers.startDatabase(stores, "postgresql");
      administer(url, "CREATE ROLE directory_user LOGIN");
      try (Connection pooled = DriverManager.getConnection(url, "directory_user", "")) {
        assertThat(AccountLimits.probeLimits(pooled, JdbcUrl.parseUrl(url)).countsLogins())
            .isFalse();
        Properties properties = new Properties();
        properties.setProperty("user", "directory_user");

        CleartextLoginAdvice.notePasswordRequest(
            AuthenticationRequestType.CLEARTEXT_PASSWORD, properties);

        assertThat(AccountLimits.probeLimits(pooled, JdbcUrl.parseUrl(url)))
            .matches(AccountLimits::countsLogins)
            .matches(AccountLimits::hasSpareSlots);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "10000, 3"})
  void readerUsesOnePercentOfTheHourlyQueries(int quota, int readCount) throws Exception {
    try (StoreSet stores = SqlFixture.createStores(directory)) {
      String url = LocalServers.startDatabase(stores, "mariadb");
      administer(
          url,
          "GRANT ALL ON shop.* TO shop IDENTIFIED BY 'first' WITH MAX_QUERIES_PER_HOUR " + quota);
      try (Connection ignored = DriverManager.getConnection(url, "shop", "first")) {
        CatalogAccount account = noteLogin(url);
        for (int index = 0; index < readCount; index++) {
          account.releaseConnection(account.acquireConnection());
        }

        assertThatThrownBy(account::acquireConnection).isInstanceOf(LoginDeferredException.class);
      }
    }
  }

  @Test
  void constraintsSurviveAPoolsLoginsAndAnExhaustedQueryBudget() throws Exception {
    try (StoreSet stores = SqlFixture.createStores(directory)) {
      String url = LocalServers.startDatabase(stores, "mariadb");
      administer(url, "CREATE TABLE wallets (id int PRIMARY KEY)");
      administer(
          url, "GRANT ALL ON shop.* TO shop IDENTIFIED BY 'first' WITH MAX_QUERIES_PER_HOUR 5000");
      try (Connection ignored = DriverManager.getConnection(url, "shop", "first")) {
        for (int index = 0; index < 9; index++) {
          CatalogAccount account = noteLogin(url);
          try {
            account.releaseConnection(account.acquireProbeConnection(false));
          } catch (LoginDeferredException overBudget) {
            break;
          }
        }
        ConstraintMonitor monitor =
            ConstraintMonitor.getMonitor(
                JdbcUrl.parseUrl(url).resolveIdentity(), "", noteLogin(url));
        for (int index = 0; index < 2; index++) {
          monitor.scheduleRead().completion().join();
        }

        assertThat(monitor.getConstraints().byTable()).containsKey("wallets");
        assertThat(monitor.findDeferredRead()).isAfter(Instant.now().plusSeconds(600));
      }
    }
  }

  private static CatalogAccount noteLogin(String url) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", "shop");
    properties.setProperty("password", "first");
    CatalogAccount account = CatalogAccount.getAccount(JdbcUrl.parseUrl(url), url, properties);
    account.noteServiceLogin(new CatalogLogin(DriverManager.getDriver(url), url, properties));
    account.releaseConnection(account.acquireProbeConnection(true));
    return account;
  }

  private static void administer(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url, SqlSession.SANDBOX_USER, "");
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
