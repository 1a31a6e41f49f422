package io.raceproof.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.hook.jdbc.JdbcRecorder;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.stores.api.PrivateStore;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the JDBC hook records, and that the application sees no difference, on every driver. */
abstract class RecordingContract extends SqlFixture {
  RecordingContract(String product) {
    super(product);
  }

  @Test
  void editsRowsAfterTheServerChangesItsIdentity() throws IOException {
    String renamed =
        new SqlIdentity(identity.dialect(), "promoted", identity.database()).toString();
    Event read = recordRequest(production, "SELECT * FROM stock WHERE id = 7").get(0);
    sandboxStores
        .deriveSeed(List.of(new Trace(read.position().traceId(), List.of(read))), event -> true)
        .resetStores();
    assertThat(sandboxStores.snapshotState().entries()).hasSize(1);

    ((PrivateStore) sandboxStores.getServer(read.operation()))
        .deleteEntry(new Resource(renamed, "stock:id=7", ""));

    assertThat(sandboxStores.snapshotState().entries()).isEmpty();
  }

  @Test
  void applicationStillReadsEveryCapturedRow() {
    List<Integer> quantities = new ArrayList<>();
    List<Event> commands =
        recorder.recordCommands(
            () -> {
              try (PreparedStatement query =
                  production.prepareStatement(
                      "SELECT id, quantity FROM stock WHERE sku IN (?, ?) ORDER BY id")) {
                query.setString(1, "A");
                query.setString(2, "B");

                // PostgreSQL's driver switches to binary transfer at the sixth execution.
                for (int execution = 0; execution < 7; execution++) {
                  quantities.clear();
                  for (ResultSet rows = query.executeQuery(); rows.next(); ) {
                    quantities.add(rows.getInt(2));
                  }
                  assertThat(quantities).containsExactly(4, 9);
                }
              }
            });
    assertThat(commands)
        .hasSize(7)
        .allSatisfy(
            command -> {
              assertThat(SqlResult.decodeAll(command.operation().response()))
                  .hasToString("[(id=7, quantity=4), (id=8, quantity=9)]");
              assertThat(describeAccesses(command))
                  .containsExactlyElementsOf(
                      List.of(
                          "READ stock:sku=A",
                          "READ stock:sku=B",
                          "READ stock:id=7",
                          "READ stock:id=8",
                          "READ stock:sku=a",
                          "READ stock:sku=b"));
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO customers VALUES (6, 'kept', 'opensesame', true, now(), 'gold')",
        "INSERT INTO customers VALUES (6, 'kept', NULL, true, now(), 'gold'), (7, concat('a', 'b'), lower('opensesame'), true, now(), 'gold')",
        "INSERT INTO customers SELECT 6, 'kept', 'opensesame', true, now(), 'gold' FROM stock WHERE sku = 'A'"
      })
  void positionalValueIsRedactedLikeANamedOne(String insert) {
    String token =
        SqlRequest.fromBytes(
                recordRequest(
                        production, "UPDATE customers SET password = 'opensesame' WHERE id = 0")
                    .get(0)
                    .operation()
                    .request())
            .statements()
            .get(0)
            .getValue(0)
            .text();
    assertThat(recordRequest(production, insert).get(0).operation().request().toUtf8())
        .contains("kept", token)
        .doesNotContain("opensesame");
  }

  @Test
  void insertWithoutAModelIsRedacted() {
    String rows =
        String.join(
            ", ", Collections.nCopies(4000, "(5, 'kept', 'opensesame', true, now(), 'gold')"));
    assertThat(
            recordRequest(
                    production,
                    "INSERT INTO customers (id, email, password, premium, joined_at, tier) VALUES "
                        + rows)
                .get(0)
                .operation()
                .request()
                .toUtf8())
        .contains("kept")
        .doesNotContain("opensesame");
  }

  @Test
  void textInATableOutsideTheCatalogIsRedacted() {
    assertThat(
            recordRequest(
                    production,
                    "CREATE TEMPORARY TABLE staged (id INT, password TEXT)",
                    "INSERT INTO staged VALUES (4711, 'opensesame')",
                    "DROP TABLE staged")
                .toString())
        .contains("4711")
        .doesNotContain("opensesame");
  }

  @Test
  void routineArgumentIsRedactedByItsParameterName() throws SQLException, IOException {
    execute(
        production,
        "CREATE PROCEDURE register(p_plan TEXT, p_password TEXT) "
            + (product.equals("postgresql") ? "LANGUAGE sql AS 'SELECT 1'" : "SET @unused = 1"));
    JdbcRecorder.readCatalog(productionUrl);
    assertThat(recordRequest(production, "CALL register('kept', 'opensesame')").toString())
        .contains("kept")
        .doesNotContain("opensesame");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT tier, concat(password, '!') AS c FROM customers",
        "SELECT tier, password AS c FROM customers UNION SELECT sku, sku FROM stock"
      })
  void computedResultIsRedactedByItsSourceColumn(String query) {
    assertThat(recordRequest(production, query).get(0).operation().response().toUtf8())
        .contains("gold")
        .doesNotContain("hunter22");
  }

  @Test
  void streamedResultIsCountedAndLeftIntact() {
    List<String> skus = new ArrayList<>();
    recorder.recordCommands(
        () -> {
          production.setAutoCommit(false);
          try (Statement query = production.createStatement()) {
            query.setFetchSize(product.equals("mysql") ? Integer.MIN_VALUE : 1);
            for (ResultSet rows = query.executeQuery("SELECT sku FROM stock ORDER BY id");
                rows.next(); ) {
              skus.add(rows.getString(1));
            }
          }
        });
    assertThat(skus).containsExactly("A", "B");
    assertThat(recorder.getUnwatched()).singleElement().asString().contains("streamed");
  }

  @Test
  void commitCarriesTheBatchButNotWritesAfterARolledBackSavepoint() {
    List<Event> commands =
        recorder.recordCommands(
            () -> {
              production.setAutoCommit(false);
              try (PreparedStatement update =
                  production.prepareStatement("UPDATE stock SET quantity = 0 WHERE id = ?")) {
                for (int id : new int[] {7, 99}) {
                  update.setInt(1, id);
                  update.addBatch();
                }
                update.executeBatch();
              }
              Savepoint savepoint = production.setSavepoint();
              execute(production, "DELETE FROM stock WHERE id = 8");
              production.rollback(savepoint);
              production.setAutoCommit(true);
            });
    assertThat(commands.stream().map(SqlFixture::describeAccesses))
        .containsExactly(
            List.of(),
            List.of(),
            List.of("FAILED_CLAIM stock:id=8"),
            List.of("WRITE stock:id=7", "FAILED_CLAIM stock:id=99"));
  }

  @Test
  void generatedKeyIsRecordedAndStillReturned() {
    AtomicLong key = new AtomicLong();
    List<Event> commands =
        recorder.recordCommands(
            () -> {
              try (Statement insert = production.createStatement()) {
                insert.executeUpdate(
                    "INSERT INTO orders (customer_id, amount, status) VALUES (5, 1, 'open')",
                    Statement.RETURN_GENERATED_KEYS);
                ResultSet keys = insert.getGeneratedKeys();
                assertThat(keys.next()).isTrue();
                key.set(keys.getLong(1));
              }
            });
    assertThat(describeAccesses(commands.get(0)))
        .containsExactly(
            "APPEND orders:customer_id=5", "APPEND orders:id=" + key, "APPEND orders:*");
  }

  @Test
  void writesInOneStringAreABatch() {
    List<Event> commands =
        recordRequest(
            production,
            "UPDATE stock SET quantity = quantity - 1 WHERE id = 7; UPDATE stock SET sku = ';' WHERE id = 8;");

    assertThat(commands)
        .map(SqlFixture::describeAccesses)
        .containsExactly(List.of("INCREMENT stock:id=7", "WRITE stock:id=8", "WRITE stock:sku=;"));
    assertThat(recorder.getUnwatched()).isEmpty();
  }

  @Test
  void duplicateKeyIsAFailedClaim() {
    Event insert = recordRequest(production, "INSERT INTO rates (country) VALUES ('DE')").get(0);
    assertThat(describeAccesses(insert))
        .containsExactlyElementsOf(
            List.of("FAILED_CLAIM rates:country=DE", "FAILED_CLAIM rates:country=de"));
    assertThat(SqlResult.decodeAll(insert.operation().response()))
        .containsExactly(SqlResult.ofError(SqlResult.UNIQUE_VIOLATION));
  }

  @Test
  void secretsAreRedactedInLiteralsResultsAndKeys() {
    List<Event> commands =
        recordRequest(
            production,
            "SELECT password AS p FROM customers WHERE password = 'hunter22'",
            "SELECT * FROM customers WHERE concat(password, '') = 'hunter22'",
            "INSERT INTO notes VALUES (5, 'card 4111111111111111') /* hunter22 */",
            "SELECT body FROM notes");
    assertThat(commands.toString())
        .contains("ann@shop", "card ")
        .doesNotContain("hunter22", "4111111111111111");
  }

  @Test
  void unparsedStatementIsCountedWithoutItsValues() {
    recordRequest(production, "SELECT abs(-12345)");
    assertThat(recorder.getUnwatched()).containsExactly("unparsed SQL: SELECT abs(-?)");
  }
}
