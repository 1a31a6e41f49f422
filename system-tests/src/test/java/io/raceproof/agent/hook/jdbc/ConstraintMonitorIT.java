package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConstraintMonitorIT {
  private StoreSet stores;
  private String url;
  private SqlIdentity identity;

  @BeforeEach
  void createStores(@TempDir Path directory) throws Exception {
    var unused = new JdbcRecorder(directory);
    stores = SqlFixture.createStores(directory);
  }

  @AfterEach
  void stopServers() throws Exception {
    stores.close();
  }

  @Test
  void lastReadStandsWhileAPostgresqlTableIsLocked() throws Exception {
    startDatabase("postgresql");
    try (Connection migration = connect()) {
      executeSql(migration, "CREATE TABLE archive (id int PRIMARY KEY)");
      SchemaConstraints before = readSchema("public").getConstraints();
      migration.setAutoCommit(false);
      executeSql(migration, "LOCK TABLE archive");

      assertLastReadStands(readSchema("public"), before);

      migration.commit();
      assertThat(readSchema("public").findDeferredRead()).isNull();
    }
  }

  /** The RENAME holds the first table's exclusive lock while it waits for the second's. */
  @Test
  void tableThatMariadbSkipsIsNoChangeOfTheConstraints() throws Exception {
    startDatabase("mariadb");
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try (Connection migration = connect();
        Connection reader = connect()) {
      executeSql(migration, "CREATE TABLE archive (id int PRIMARY KEY)");
      executeSql(migration, "CREATE TABLE visits (id int PRIMARY KEY)");
      SchemaConstraints before = readSchema("").getConstraints();
      reader.setAutoCommit(false);
      executeSql(reader, "SELECT * FROM visits");
      Future<Boolean> rename =
          executor.submit(
              () -> executeSql(migration, "RENAME TABLE archive TO archive2, visits TO visits2"));
      await().atMost(Duration.ofMinutes(1)).until(() -> hasLockWait(reader));

      assertLastReadStands(readSchema(""), before);

      reader.commit();
      rename.get();
    } finally {
      executor.shutdown();
    }
  }

  @Test
  void equalSchemasShareOneChargedCatalog() throws Exception {
    startDatabase("postgresql");
    try (Connection connection = connect()) {
      for (String schema : new String[] {"first", "second"}) {
        executeSql(
            connection, "CREATE SCHEMA " + schema + " CREATE TABLE items (id int PRIMARY KEY)");
      }
    }
    long startBytes = AgentMemory.getBudget().getUsedBytes();

    SchemaConstraints first = readSchema("first").getConstraints();

    assertThat(first.byTable()).containsKey("items");
    assertThat(readSchema("second").getConstraints()).isSameAs(first);
    assertThat(ConstraintMonitor.getLinks(identity, "second"))
        .isSameAs(ConstraintMonitor.getLinks(identity, "first"));
    assertThat(AgentMemory.getBudget().getUsedBytes()).isGreaterThan(startBytes);
  }

  private static void assertLastReadStands(ConstraintMonitor monitor, SchemaConstraints before) {
    assertThat(before.byTable()).containsKey("archive");
    assertThat(monitor.getConstraints()).isEqualTo(before);
    assertThat(monitor.findDeferredRead()).isAfter(Instant.now().plusSeconds(600));
  }

  private void startDatabase(String product) throws Exception {
    url = LocalServers.startDatabase(stores, product);
    identity = JdbcUrl.parseUrl(url).resolveIdentity();
  }

  private ConstraintMonitor readSchema(String schema) {
    String monitoredUrl = url;
    ConstraintMonitor monitor =
        ConstraintMonitor.getMonitor(
            identity,
            schema,
            () -> DriverManager.getConnection(monitoredUrl, SqlSession.SANDBOX_USER, ""));
    monitor.scheduleRead().completion().join();
    return monitor;
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(url, SqlSession.SANDBOX_USER, "");
  }

  private static boolean hasLockWait(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%metadata lock'")) {
      return rows.next();
    }
  }

  private static boolean executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql);
    }
  }
}
