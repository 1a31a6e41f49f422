package io.raceproof.system.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.raceproof.agent.hook.jdbc.JdbcRecorder;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.server.SqlDriver;
import io.raceproof.system.LocalServers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server, table, row or commit is recognized under each of its spellings, on every driver. */
abstract class AliasContract extends ConstraintContract {
  private static final String UPDATE = "UPDATE stock SET quantity = 3 WHERE id = 7";

  AliasContract(String product) {
    super(product);
  }

  @Test
  void bothDriversGiveAServerOneIdentity() throws SQLException {
    assumeFalse(product.equals("postgresql"));
    String address = productionUrl.substring(productionUrl.indexOf("//")).split("\\?", 2)[0];

    assertThat(JdbcRecorder.probeIdentity("jdbc:mysql:" + address))
        .isEqualTo(JdbcRecorder.probeIdentity("jdbc:mariadb:" + address + "?sslMode=disable"));
  }

  @Test
  void privateServerGetsTheRecordedTimeZoneAndTheDumpsDefiner(@TempDir Path directory)
      throws Exception {
    assumeFalse(product.equals("postgresql"));
    Files.writeString(
        directory.resolve("dump.sql"),
        "CREATE DEFINER=`shop`@`%` VIEW clock AS SELECT timestampdiff(HOUR, utc_timestamp(), now()) AS hours;");
    execute(production, "SET GLOBAL time_zone = '+08:00'");
    String options = "&forceConnectionTimeZoneToSession=false";
    try (Connection recorded = JdbcRecorder.openConnection(productionUrl + options);
        StoreSet stores = createStores(directory)) {
      stores.prepareStore(recordRequest(recorded, UPDATE).get(0).operation());
      try (Connection replayed =
          JdbcRecorder.openConnection(LocalServers.startDatabase(stores, product) + options)) {
        Event query = recordRequest(replayed, "SELECT hours FROM clock").get(0);

        assertThat(SqlResult.decodeAll(query.operation().response())).hasToString("[(hours=8)]");
      }
    } finally {
      execute(production, "SET GLOBAL time_zone = 'SYSTEM'");
    }
  }

  @Test
  void connectionIsRecordedAlthoughItsFirstHostHasNoAddress() throws Exception {
    // A malformed IPv6 literal fails to resolve without a DNS query.
    try (Connection connection =
        JdbcRecorder.openConnection(productionUrl, productionUrl.replace("//", "//[::1::1]:1,"))) {
      assertThat(recordRequest(connection, UPDATE))
          .flatMap(SqlFixture::describeAccesses)
          .containsExactly("WRITE stock:id=7");
    }
  }

  @Test
  void rowsAreRecordedThroughAUrlWithSeveralHosts() throws Exception {
    try (Connection connection =
        JdbcRecorder.openConnection(productionUrl.replaceFirst("//([^/]+)", "//$1,$1"))) {
      Event query = recordRequest(connection, "SELECT quantity FROM stock WHERE id = 7").get(0);

      assertThat(SqlResult.decodeAll(query.operation().response())).hasToString("[(quantity=4)]");
    }
  }

  @Test
  void qualifierAndOptionNameTheDatabase() throws Exception {
    assumeTrue(product.equals("mysql"));
    String serverUrl = productionUrl.replace("/shop", "/");
    try (Connection qualifying = JdbcRecorder.openConnection(serverUrl);
        Connection configured =
            JdbcRecorder.openConnection(
                serverUrl + (serverUrl.contains("?") ? "&" : "?") + "dbname=shop")) {
      assertThat(
              List.of(
                  recordRequest(qualifying, UPDATE.replace("stock", "shop.stock")),
                  recordRequest(configured, UPDATE),
                  recordRequest(qualifying, "USE shop", UPDATE)))
          .map(events -> events.get(events.size() - 1).accesses().get(0).resource().store())
          .map(store -> SqlIdentity.valueOf(store).database())
          .containsOnly("shop");
    }
  }

  @Test
  void qualifiedTableIsSeededForAConnectionToAnotherDatabase() throws IOException {
    assumeFalse(product.equals("postgresql"));
    String query = "SELECT quantity FROM shop.stock WHERE id = 7";
    List<Event> recorded =
        recordRequest(production, query).stream()
            .map(
                event ->
                    event.withOperation(
                        event.operation().withTarget(identity.withDatabase("").toString())))
            .toList();
    deriveSeed(recorded);

    assertThat(recordRequest(sandbox, query).get(0).operation().response())
        .isEqualTo(recorded.get(0).operation().response());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET autocommit = 0/%s/SET autocommit = 1",
        "BEGIN/%s/BEGIN/ROLLBACK",
        "BEGIN/%s/TRUNCATE TABLE notes",
        "SET autocommit = OFF/%s/COMMIT/SET @@autocommit = ON"
      })
  void implicitCommitSettlesTheWrites(String script) throws Exception {
    assumeFalse(product.equals("postgresql"));
    assertCommitsOnce(script);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN/%s/SELECT 1; COMMIT",
        "BEGIN/%s/COMMIT AND CHAIN/DELETE FROM notes WHERE customer_id = 5/ROLLBACK"
      })
  void commitInAnotherFormSettlesTheWrites(String script) throws Exception {
    assertCommitsOnce(script);
  }

  private void assertCommitsOnce(String script) throws Exception {
    try (Connection connection = JdbcRecorder.openConnection(productionUrl)) {
      List<Event> events = recordRequest(connection, script.formatted(UPDATE).split("/", -1));

      assertThat(events.get(0).accesses()).isEmpty();
      assertThat(events).flatMap(SqlFixture::describeAccesses).containsOnlyOnce("WRITE stock:id=7");
      assertThat(recordRequest(connection, UPDATE))
          .flatMap(SqlFixture::describeAccesses)
          .containsExactly("WRITE stock:id=7");
    }
  }

  @Test
  void deadlockEndsAnExplicitTransaction() throws Exception {
    assumeFalse(product.equals("postgresql"));
    execute(
        production,
        "CREATE FUNCTION fail() RETURNS INT DETERMINISTIC BEGIN SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213; RETURN 1; END");
    try (Connection connection = JdbcRecorder.openConnection(productionUrl)) {
      recorder.recordCommands(
          () -> {
            execute(connection, "START TRANSACTION");
            assertThatThrownBy(
                    () -> execute(connection, "UPDATE stock SET quantity = fail() WHERE id = 7"))
                .isInstanceOf(SQLTransactionRollbackException.class);
          });

      assertThat(recordRequest(connection, UPDATE))
          .flatMap(SqlFixture::describeAccesses)
          .containsExactly("WRITE stock:id=7");
    } finally {
      execute(production, "DROP FUNCTION fail");
    }
  }

  @Test
  void viewConflictsWithItsTableAndIsCounted() throws Exception {
    execute(production, "CREATE VIEW stock_view AS SELECT * FROM stock");
    try {
      JdbcRecorder.readCatalog(productionUrl);

      assertThat(recordRequest(production, UPDATE.replace("stock", "stock_view")))
          .flatMap(SqlFixture::describeAccesses)
          .contains("WRITE stock:id=7");
      assertThat(recorder.getUnwatched()).containsExactly("rows behind view stock_view");
    } finally {
      execute(production, "DROP VIEW stock_view");
    }
  }

  @Test
  void cascadeIsCounted() throws Exception {
    execute(
        production,
        "CREATE TABLE bins (sku VARCHAR(8), FOREIGN KEY (sku) REFERENCES stock (sku) ON DELETE CASCADE)");
    try {
      JdbcRecorder.readCatalog(productionUrl);
      recordRequest(production, "DELETE FROM stock WHERE id = 7");

      assertThat(recorder.getUnwatched()).containsExactly("rows that a cascade from stock changes");
    } finally {
      execute(production, "DROP TABLE bins");
      JdbcRecorder.readCatalog(productionUrl);
    }
  }

  @Test
  void truncatedResultIsCounted() {
    recordRequest(
        production,
        "WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 300) SELECT n, sku FROM s, stock");

    assertThat(recorder.getUnwatched())
        .singleElement()
        .asString()
        .startsWith("row beyond a result's first 500");
  }

  @Test
  void routineOutsideARequestIsCounted() throws SQLException {
    recorder.getUnwatched().clear();
    execute(production, "SELECT abs(-1)", "DROP TABLE IF EXISTS absent");

    assertThat(recorder.getUnwatched()).containsExactly("unparsed SQL: SELECT abs(-?)");
  }

  @Test
  void partitionAndUpperCaseUuidNameTheRootsRow() throws Exception {
    assumeTrue(product.equals("postgresql"));
    String id = "3f2a9c1e-7b4d-4e8a-9abc-def000000001";
    for (Connection connection : List.of(production, sandbox)) {
      execute(
          connection,
          "CREATE TABLE cards (id UUID PRIMARY KEY, n INT) PARTITION BY HASH (id)",
          "CREATE TABLE cards_0 PARTITION OF cards FOR VALUES WITH (MODULUS 1, REMAINDER 0)");
    }
    try {
      execute(production, "INSERT INTO cards VALUES ('" + id + "', 5)");
      JdbcRecorder.readCatalog(productionUrl);
      String[] statements = {
        "SELECT n FROM cards WHERE id = '" + id + "'",
        "UPDATE cards_0 SET n = 6 WHERE id = '" + id.toUpperCase(Locale.ROOT) + "'"
      };
      List<Event> recorded = recordRequest(production, statements);
      Seed seed = deriveSeed(recorded);

      assertThat(describeAccesses(recorded.get(1))).contains("WRITE cards:id=" + id);
      assertThat(describeAccesses(seed.resolveAccesses(recordRequest(sandbox, statements)).get(1)))
          .containsExactly("WRITE cards:id=" + id + " n");
    } finally {
      execute(production, "DROP TABLE cards");
      execute(sandbox, "DROP TABLE cards");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE stock SET quantity = quantity + 1 WHERE id IN (7, 8)",
        "UPDATE stock SET quantity = quantity + 1 WHERE id IN (6, 7, 8)",
        "SELECT quantity FROM stock WHERE id IN (7, 8) ORDER BY quantity"
      })
  void keyListSeedsDistinctRows(String statement) throws IOException {
    List<Event> recorded = recordRequest(production, statement);
    deriveSeed(recorded);

    assertThat(recordRequest(sandbox, statement).get(0).operation().response())
        .isEqualTo(recorded.get(0).operation().response());
  }

  @Test
  void counterIsAPlaceholderUnlessItIsRead() throws IOException {
    String update = "UPDATE stock SET quantity = quantity - 1 WHERE id = 7";
    String query = "SELECT quantity FROM stock WHERE id = 7";

    assertThat(deriveSeed(recordRequest(production, update)).collectPlaceholders())
        .map(cell -> cell.key() + " " + cell.field())
        .contains("stock:id=7 quantity");
    assertThat(deriveSeed(recordRequest(production, query, update)).collectPlaceholders())
        .map(Resource::field)
        .doesNotContain("quantity");
  }

  @Test
  void queryIntoAVariableReadsUnknownRows() throws IOException {
    assumeFalse(product.equals("postgresql"));
    String statement = "SET @quantity = (SELECT quantity FROM stock WHERE id = 7)";
    List<Event> recorded = recordRequest(production, statement);
    assertThat(recorded).hasSize(1);

    assertThat(deriveSeed(recorded).findUnknownReads(recordRequest(sandbox, statement)))
        .map(UnknownRead::reason)
        .singleElement()
        .asString()
        .contains("are unknown");
  }

  @Test
  void qualifiedKeyOfASandboxHasTheRecordedPattern() {
    assertThat(
            new SqlDriver()
                .getPattern(new Resource(identity.toString(), "billing.wallet:id=1.5", "")))
        .isEqualTo("wallet");
  }
}
