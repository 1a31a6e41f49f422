package io.raceproof.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.gate.GateConnection;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.api.PrivateServer;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.server.SqlDriver;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A seed reproduces the recorded results, and every read beyond them is reported, on every engine.
 */
abstract class SeedingContract extends RecordingContract {
  SeedingContract(String product) {
    super(product);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE regions SET code = 3 - code WHERE id < 3",
        "UPDATE regions SET name = 'NULL' WHERE name IS NULL",
        "UPDATE regions SET name = 'A' WHERE id = 1",
        "UPDATE regions SET name = 'a1', code = 0 WHERE id = 10",
        "DELETE FROM regions WHERE id = 4",
        "TRUNCATE TABLE regions"
      })
  void resetUndoesEveryChangeToASnapshotTable(String change) throws IOException, SQLException {
    execute(
        sandbox,
        "CREATE TABLE regions (id INT PRIMARY KEY, name VARCHAR(8), code INT)",
        "INSERT INTO regions VALUES (99, NULL, 0)");
    try {
      for (int id = 1; id <= 20; id++) {
        execute(sandbox, "INSERT INTO regions VALUES (" + id + ", 'a', " + id + ")");
      }
      Seed seed = deriveSeed(recordRequest(production, "SELECT * FROM stock WHERE id = 7"));
      seed.resetStores();
      var expected = describeResults(recordRequest(sandbox, "SELECT * FROM regions"));
      execute(sandbox, change);
      assertThat(describeResults(recordRequest(sandbox, "SELECT * FROM regions")))
          .isNotEqualTo(expected);

      seed.resetStores();

      assertThat(describeResults(recordRequest(sandbox, "SELECT * FROM regions")))
          .isEqualTo(expected);
    } finally {
      execute(sandbox, "DROP TABLE regions");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM customers WHERE email = 'ann@shop'",
        "SELECT id, quantity FROM stock WHERE sku = 'A'; UPDATE stock SET quantity = 3 WHERE id = 7; SELECT * FROM stock WHERE id = 7",
        "UPDATE stock SET quantity = quantity - 3 WHERE sku = 'A'; SELECT quantity FROM stock WHERE sku = 'A'",
        "UPDATE stock SET quantity = quantity - 3 WHERE sku = 'A' AND quantity >= 3",
        "UPDATE stock SET reserved = reserved + 1 WHERE sku = 'A' AND reserved + 1 <= quantity",
        "SELECT count(*) FROM orders WHERE customer_id = 5 AND status <> 'void'",
        "SELECT sum(amount) FROM orders WHERE customer_id = 5; SELECT * FROM orders WHERE id = 1001",
        "SELECT status, count(*), sum(amount) FROM orders WHERE customer_id = 5 GROUP BY status",
        "SELECT quantity - reserved AS available, reserved FROM stock WHERE id = 7",
        "SELECT tier, (SELECT count(*) FROM orders o WHERE o.customer_id = c.id) AS n FROM customers c WHERE email = 'ann@shop'",
        "SELECT c.tier, count(o.id) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE c.id = 5 GROUP BY c.tier",
        "SELECT sum(CASE WHEN status = 'open' THEN amount ELSE -amount END) AS total FROM orders WHERE customer_id = 5",
        "SELECT count(*) FROM customers WHERE id = 5 AND joined_at > now() - INTERVAL '40' YEAR",
        "SELECT count(*) FROM orders WHERE customer_id = 5; SELECT * FROM orders WHERE customer_id = 5 ORDER BY id LIMIT 1",
        "SELECT amount FROM orders WHERE customer_id = 5; SELECT id FROM orders WHERE customer_id = 5 AND status = 'open'",
        "SELECT avg(quantity) FROM stock",
        "UPDATE orders SET status = 'void' WHERE customer_id = 5 AND amount = 20 AND status = 'open'; UPDATE orders SET status = 'void' WHERE customer_id = 5 AND amount = 10.50 AND status = 'open'",
        "SELECT count(password) FROM customers",
        "SELECT coalesce(max(quantity), 0) + 1 AS n FROM stock",
        "SELECT coalesce(max(quantity), 0) + 1 AS n FROM stock WHERE sku = 'Z'; SELECT count(*) + 1 AS n FROM stock WHERE sku = 'Z'",
        "SELECT sum(CASE WHEN status = 'open' THEN 1 ELSE 0 END) AS n FROM orders WHERE customer_id = 5",
        "SELECT count(DISTINCT status) FROM orders WHERE customer_id = 5",
        "SELECT count(*) FROM customers WHERE extract(YEAR FROM joined_at) = 2027; INSERT INTO customers VALUES (6, 'bob@shop', NULL, true, '2027-03-04 05:06:07', 'gold')",
        "SELECT count(*) FROM customers WHERE email LIKE 'ann%'; INSERT INTO customers VALUES (6, 'anna@shop', NULL, true, '2027-03-04 05:06:07', 'gold')",
        "SELECT s.quantity - count(o.id) AS n FROM stock s LEFT JOIN orders o ON o.customer_id = 5 WHERE s.id = 7 GROUP BY s.quantity",
        "SELECT quantity - (SELECT count(*) FROM orders WHERE customer_id = 5) AS n FROM stock WHERE id = 7; SELECT * FROM stock WHERE id = 7",
        "SELECT c.id, a.amount, b.amount FROM customers c LEFT JOIN orders a ON a.customer_id = c.id AND a.status = 'open' LEFT JOIN orders b ON b.customer_id = c.id AND b.status = 'void' WHERE c.id = 5 ORDER BY a.amount",
        "SELECT quantity FROM stock WHERE id = 7; SELECT count(*), avg(quantity) FROM stock",
        "SELECT id FROM customers WHERE email = 'ANN@shop'; SELECT * FROM customers WHERE email = 'ann@shop'",
        "SELECT count(*) FROM stock WHERE sku = 'a'; SELECT count(id) FROM stock WHERE sku = 'A'",
        "INSERT INTO notes VALUES (5, 'bob'); SELECT * FROM notes WHERE body = 'Bob'",
        "SELECT max(amount) FROM orders WHERE customer_id = 5",
        "SELECT EXISTS (SELECT 1 FROM orders WHERE customer_id = 5) AS found",
        "SELECT count(*) FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.email = 'ann@shop'",
        "SELECT c.tier, o.amount FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE c.email = 'ann@shop'",
        "BEGIN; INSERT INTO orders (customer_id, amount, status) VALUES (5, 1, 'open'); SELECT count(*), sum(amount) FROM orders WHERE customer_id = 5; COMMIT",
        "SELECT amount FROM orders WHERE customer_id = 5; DELETE FROM orders WHERE customer_id = 5; SELECT count(*) FROM orders WHERE customer_id = 5",
        "INSERT INTO stock (sku, quantity, reserved) VALUES ('A', 1, 0); SELECT id FROM stock WHERE sku = 'A'",
        "INSERT INTO notes VALUES (5, 'a'); SELECT * FROM notes",
        "SELECT id FROM orders WHERE customer_id = 5 AND archived = false; UPDATE orders SET archived = true WHERE customer_id = 5; SELECT id FROM orders WHERE customer_id = 5 AND archived = false",
        "SELECT count(*) FROM orders WHERE customer_id = 5; SELECT count(*) FROM orders WHERE customer_id = 5 AND archived = false",
        "SELECT count(id) FROM orders WHERE customer_id = 5; INSERT INTO orders (customer_id, amount, status) VALUES (5, 1, 'open'); SELECT count(*) FROM orders WHERE customer_id = 5 AND archived = false"
      })
  void everyResetReproducesTheRecordedResults(String script) throws IOException {
    String[] statements = script.split("; ", -1);
    List<Event> recorded = recordRequest(production, statements);
    Seed seed = deriveSeed(recorded);
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      seed.resetStores();
      List<Event> run = recordRequest(sandbox, statements);
      assertThat(describeResults(run)).isEqualTo(describeResults(recorded));
      assertThat(seed.findUnknownReads(run)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      SELECT quantity FROM stock WHERE id = 7 | SELECT reserved FROM stock WHERE id = 7 | column reserved
      SELECT quantity FROM stock WHERE id = 7 | SELECT quantity FROM stock WHERE id = 8 | rows stock:id=8
      SELECT quantity FROM stock WHERE id = 7 | UPDATE customers SET tier = 'gold' WHERE id = 5 | rows customers:id=5
      SELECT sum(amount) FROM orders WHERE customer_id = 5 | SELECT count(*) FROM orders WHERE customer_id = 5 | rows orders:customer_id=5
      SELECT count(*) FROM orders WHERE customer_id = 5 | SELECT sum(amount) FROM orders WHERE customer_id = 5 | column amount
      UPDATE stock SET quantity = quantity - 1 WHERE id = 7 | SELECT quantity FROM stock WHERE id = 7 | column quantity
      """)
  void readOfAPlaceholderOrOfUnrecordedRowsIsReported(
      String recorded, String replayed, String expectedReason) throws IOException {
    Seed seed = deriveSeed(recordRequest(production, recorded));
    assertThat(seed.findUnknownReads(recordRequest(sandbox, replayed)))
        .extracting(UnknownRead::reason)
        .singleElement()
        .asString()
        .contains(expectedReason);
  }

  /** {@code laterWrite} follows the INSERT, and is recorded if {@code writeRecorded}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      UPDATE stock SET quantity = 1 WHERE id = 7 | true | SELECT id FROM stock WHERE id = 7 | true
      UPDATE stock SET quantity = 1 WHERE id = 7 | true | SELECT amount FROM orders WHERE id = 77 | true
      UPDATE orders SET archived = true WHERE id = 77 | true | SELECT id FROM stock WHERE id = 7 | false
      DELETE FROM orders WHERE id = 77 | true | SELECT id FROM stock WHERE id = 7 | false
      UPDATE orders SET amount = 2, archived = true | false | SELECT amount FROM orders WHERE id = 77 | false
      UPDATE orders SET archived = true | false | UPDATE orders SET amount = 3 WHERE id = 77 AND archived = false | false
      """)
  void earlierInsertRevealsItsRowUnlessThatHasChanged(
      String laterWrite, boolean writeRecorded, String replayedStatement, boolean expectedKnown)
      throws IOException {
    List<Event> events =
        new ArrayList<>(
            recordRequest(
                production,
                "INSERT INTO orders (id, customer_id, amount, status) VALUES (77, 5, 1, 'open')"));
    List<Event> write = recordRequest(production, laterWrite);
    events.addAll(writeRecorded ? write : List.of());
    Seed seed = deriveSeed(events, recordRequest(production, replayedStatement));

    List<Event> run =
        recordRequest(sandbox, "SELECT status FROM orders WHERE id = 77 AND archived = false");
    assertThat(seed.findUnknownReads(run)).hasSize(expectedKnown ? 0 : 1);
    if (expectedKnown) {
      assertThat(describeResults(run)).containsExactly("(status='open')");
    } else {
      assertThat(seed.findUnknownReads(run).get(0).rowKey()).isEqualTo("orders:id=77");
    }
  }

  @Test
  void unknownCellNamesTheUniqueKeyOfItsRow() throws IOException {
    Seed seed =
        deriveSeed(recordRequest(production, "SELECT id FROM orders WHERE customer_id = 5"));
    seed.resetStores();

    List<Event> run = recordRequest(sandbox, "SELECT status FROM orders WHERE customer_id = 5");

    assertThat(seed.findUnknownReads(run).get(0).rowKey()).startsWith("orders:id=");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT customer_id, sum(amount) AS total FROM orders GROUP BY customer_id | SELECT total FROM shown WHERE customer_id = 5 | true",
        "SELECT id, quantity - reserved AS available FROM stock | SELECT s.available FROM shown s WHERE s.id = 7 | true",
        "SELECT id, customer_id, amount FROM orders WHERE status = 'open' | SELECT * FROM shown WHERE customer_id = 5 ORDER BY id | true",
        "SELECT id, customer_id FROM orders WHERE status = 'open' | SELECT count(*) FROM shown WHERE customer_id = 5 | true",
        "SELECT customer_id, sum(amount) AS total FROM orders GROUP BY customer_id | SELECT customer_id FROM shown WHERE total > 0 | false",
        "SELECT id, customer_id FROM orders ORDER BY id LIMIT 1 | SELECT id FROM shown WHERE customer_id = 5 | false"
      })
  void queryOfAViewSeedsItsTablesOrIsUnknown(String view, String query, boolean mergeable)
      throws IOException, SQLException {
    execute(production, "CREATE VIEW shown AS " + view);
    execute(sandbox, "CREATE VIEW shown AS " + view);
    try {
      List<Event> recorded = recordRequest(production, query);
      Seed seed = deriveSeed(recorded);
      seed.resetStores();

      List<Event> run = recordRequest(sandbox, query);

      assertThat(seed.findUnknownReads(run).isEmpty()).isEqualTo(mergeable);
      assertThat(describeResults(run).equals(describeResults(recorded))).isEqualTo(mergeable);
    } finally {
      execute(production, "DROP VIEW shown");
      execute(sandbox, "DROP VIEW shown");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES (77, 5, 1, 'open', length('a') = 1)",
        "SELECT 77, 5, 1, 'open', premium FROM customers WHERE id = 5"
      })
  void columnThatAnEarlierInsertComputedHasNoDefault(String source) throws IOException {
    Seed seed =
        deriveSeed(
            recordRequest(
                production,
                "INSERT INTO orders (id, customer_id, amount, status, archived) " + source),
            recordRequest(production, "SELECT id FROM stock WHERE id = 7"));

    assertThat(
            seed.findUnknownReads(
                recordRequest(sandbox, "SELECT archived FROM orders WHERE id = 77")))
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "AND c.premium, 1", "AND c.id = o.id, 1"})
  void joinWithAnUnfilteredParentShowsAllChildRows(String parentFilter, int expectedUnknownCount)
      throws IOException {
    Seed seed =
        deriveSeed(
            recordRequest(
                production,
                "SELECT o.id, c.tier FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.status = 'open' "
                    + parentFilter));

    assertThat(
            seed.findUnknownReads(
                recordRequest(sandbox, "SELECT id FROM orders WHERE status = 'open'")))
        .hasSize(expectedUnknownCount);
    assertThat(seed.findUnknownReads(recordRequest(sandbox, "SELECT tier FROM customers")))
        .hasSize(1);
  }

  @Test
  void conditionalSumInMysqlSyntaxIsReproduced() throws IOException {
    Assumptions.assumeFalse(product.equals("postgresql"));
    everyResetReproducesTheRecordedResults(
        "SELECT sum(IF(status = 'open', amount, 0)) AS n FROM orders WHERE customer_id = 5");
  }

  @Test
  void outerJoinShowsAllChildRowsOfItsParent() throws IOException {
    Seed seed =
        deriveSeed(
            recordRequest(
                production,
                "SELECT c.id, o.id FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE c.email = 'ann@shop'"));

    assertThat(
            seed.findUnknownReads(
                recordRequest(sandbox, "SELECT id FROM orders WHERE customer_id = 5")))
        .isEmpty();
    assertThat(
            seed.findUnknownReads(
                recordRequest(sandbox, "SELECT id FROM orders WHERE customer_id = 6")))
        .hasSize(1);
    assertThat(
            seed.findUnknownReads(
                recordRequest(
                    sandbox,
                    "INSERT INTO customers VALUES (6, 'bob@shop', NULL, true, now(), 'gold')",
                    "SELECT id FROM orders WHERE customer_id = 6")))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) > 0 FROM orders WHERE customer_id = 5 AND amount = 1 | 0
          SELECT count(*) > 3 FROM orders WHERE customer_id = 5 | 1
          SELECT customer_id FROM orders WHERE customer_id = 5 GROUP BY customer_id HAVING count(*) > 3 | 1
          SELECT id FROM customers c WHERE id = 5 AND 4 > (SELECT count(*) FROM orders o WHERE o.customer_id = c.id) | 1
          """)
  void limitOnAHiddenCountIsUnknownAfterAnInsert(String query, int expectedUnknownCount)
      throws IOException {
    String insert = "INSERT INTO orders (customer_id, amount, status) VALUES (5, 1, 'open')";
    Seed seed = deriveSeed(recordRequest(production, query, insert));

    assertThat(seed.findUnknownReads(recordRequest(sandbox, query, insert, query)))
        .hasSize(expectedUnknownCount);
  }

  @Test
  void cellsAreEqualInTextAndBinaryTransfer() throws SQLException {
    Assumptions.assumeTrue(product.equals("postgresql"));
    Set<List<String>> rows = new HashSet<>();
    try (PreparedStatement query =
        production.prepareStatement(
            "SELECT ARRAY['a', 'b c', '', 'null', NULL, 'd\"e'], ARRAY[1, 2], 0.3::real, 1e10::float8, TIME '09:30:00.25', DATE '2027-01-02'")) {
      for (int executionIndex = 0; executionIndex < 8; executionIndex++) {
        for (ResultSet result = query.executeQuery(); result.next(); ) {
          rows.add(
              JdbcValues.readRow(result, result.getMetaData()).stream()
                  .map(SqlValue::toKeyText)
                  .toList());
        }
      }
    }

    assertThat(rows).hasSize(1);
  }

  @Test
  void addedEntryYieldsToARowWithTheSameUniqueKey() throws IOException {
    deriveSeed(recordRequest(production, "SELECT * FROM stock"));
    StoreState example = sandboxStores.snapshotState();
    recordRequest(sandbox, "DELETE FROM stock", "INSERT INTO stock VALUES (1, 'A', 0, 0)");

    for (StoreState.Entry entry : example.entries()) {
      sandboxStores.addEntry(entry);
    }

    assertThat(describeResults(recordRequest(sandbox, "SELECT id FROM stock ORDER BY id")))
        .containsExactly("(id=1), (id=8)");
  }

  @Test
  void listOfRecordedAndGeneratedKeysIsKnown() throws IOException {
    Seed seed =
        deriveSeed(recordRequest(production, "SELECT amount FROM orders WHERE customer_id IN (5)"));

    assertThat(
            seed.findUnknownReads(
                recordRequest(
                    sandbox, "SELECT amount FROM orders WHERE customer_id IN (5, 909000001)")))
        .isEmpty();
    assertThat(
            seed.findUnknownReads(
                recordRequest(sandbox, "SELECT amount FROM orders WHERE customer_id IN (5, 6)")))
        .hasSize(1);
  }

  @Test
  void newlyDrawnValueIsUnused() throws IOException {
    Seed seed =
        deriveSeed(
            recordRequest(
                production,
                "SELECT count(*) FROM stock WHERE sku = 'X81723'",
                "INSERT INTO stock VALUES (9, 'X81723', 1, 0)"));

    assertThat(
            seed.findUnknownReads(
                recordRequest(sandbox, "SELECT count(*) FROM stock WHERE sku = 'X55190'")))
        .isEmpty();
    assertThat(
            seed.findUnknownReads(
                recordRequest(sandbox, "SELECT count(*) FROM stock WHERE sku = 'B'")))
        .hasSize(1);
  }

  @Test
  void rowThatOnlyALaterCountShowsIsNotSeeded() throws Exception {
    String count = "SELECT count(*) FROM orders WHERE customer_id = 5";
    List<Event> recorded = new ArrayList<>(recordRequest(production, count));
    execute(production, "INSERT INTO orders VALUES (1004, 5, 1, 'open', false)");
    recorded.addAll(
        recordRequest(production, "SELECT count(id) FROM orders WHERE customer_id = 5"));

    deriveSeed(recorded);

    assertThat(describeResults(recordRequest(sandbox, count)))
        .singleElement()
        .asString()
        .endsWith("=3)");
  }

  @Test
  void recordingOverridesTheSnapshotWhichSuppliesTheRest() throws Exception {
    execute(production, "UPDATE rates SET percent = 16 WHERE country = 'DE'");
    Seed seed =
        deriveSeed(recordRequest(production, "SELECT percent FROM rates WHERE country = 'DE'"));
    List<Event> run = recordRequest(sandbox, "SELECT percent FROM rates");
    assertThat(describeResults(run)).containsExactly("(percent=16), (percent=20)");
    assertThat(seed.findUnknownReads(run)).isEmpty();
  }

  @Test
  void resolvedWritesNameTheSnapshotsRows() throws IOException {
    String[] statements = {
      "SELECT id FROM stock WHERE sku = 'A'",
      "SELECT id FROM orders WHERE customer_id = 5 AND status = 'new'",
      "BEGIN",
      "UPDATE stock SET quantity = quantity - 1 WHERE sku = 'A'",
      "INSERT INTO orders (customer_id, amount, status) VALUES (5, 1, 'new')",
      "COMMIT"
    };
    Seed seed = deriveSeed(recordRequest(production, statements));
    List<Event> run = seed.resolveAccesses(recordRequest(sandbox, statements));
    List<String> keys =
        sandboxStores.snapshotState().entries().stream().map(entry -> entry.key().key()).toList();
    assertThat(keys)
        .map(GeneratedKeys::maskText)
        .containsExactly("customers:id=5", "orders:id=<id>", "stock:id=7");
    assertThat(describeAccesses(run.get(run.size() - 1)))
        .containsExactly(
            "INCREMENT stock:id=7 quantity",
            "APPEND " + keys.get(1),
            "APPEND orders:customer_id=5");
  }

  @Test
  void antiJoinConflictsWithAnInsertIntoItsOuterTable() throws IOException {
    String[] statements = {
      "SELECT c.tier FROM customers c LEFT JOIN orders o ON o.customer_id = c.id AND o.status = 'new' WHERE c.id = 5 AND o.id IS NULL",
      "INSERT INTO orders (customer_id, amount, status) VALUES (5, 1, 'new')"
    };
    Seed seed = deriveSeed(recordRequest(production, statements));

    List<Event> run = seed.resolveAccesses(recordRequest(sandbox, statements));

    assertThat(describeAccesses(run.get(0))).contains("READ orders:customer_id=5");
    assertThat(describeAccesses(run.get(1))).contains("APPEND orders:customer_id=5");
  }

  @Test
  void caseInsensitiveLookupReadsTheRowThatItFinds() throws IOException {
    String query = "SELECT id, email, tier FROM customers WHERE upper(email) = upper('Ann@shop')";
    Seed seed = deriveSeed(recordRequest(production, query));

    List<Event> run = seed.resolveAccesses(recordRequest(sandbox, query));

    assertThat(describeAccesses(run.get(0))).contains("READ customers:id=5 tier");
  }

  @Test
  void caseInsensitiveLookupConflictsWithAnInsertInAnotherCase() throws IOException {
    String[] statements = {
      "SELECT id FROM stock WHERE lower(sku) = lower('Cd')",
      "INSERT INTO stock (sku, quantity, reserved) VALUES ('cD', 1, 0)"
    };
    Seed seed = deriveSeed(recordRequest(production, statements));

    List<Event> run = seed.resolveAccesses(recordRequest(sandbox, statements));

    assertThat(describeAccesses(run.get(0))).contains("READ stock:sku=cd");
    assertThat(describeAccesses(run.get(1))).contains("APPEND stock:sku=cd");
  }

  @Test
  void emptySequenceTableGetsOneRow() throws IOException, SQLException {
    Assumptions.assumeFalse(product.equals("postgresql"));
    execute(sandbox, "CREATE TABLE entry_seq (next_val BIGINT)");
    try {
      deriveSeed(recordRequest(production, "SELECT id FROM stock WHERE id = 7")).resetStores();

      assertThat(describeResults(recordRequest(sandbox, "SELECT next_val FROM entry_seq")))
          .map(GeneratedKeys::maskText)
          .containsExactly("(next_val=<id>)");
    } finally {
      execute(sandbox, "DROP TABLE entry_seq");
    }
  }

  @Test
  void tokenThatOthersPassedOnIsSeededOnce() throws Exception {
    List<Event> recorded = new ArrayList<>();
    for (int token : List.of(11, 13)) {
      execute(
          production,
          "DELETE FROM stock",
          "INSERT INTO stock VALUES (" + token + ", 'T" + token + "', 0, 0)");
      recorded.addAll(
          recordRequest(
              production,
              "SELECT id FROM stock LIMIT 1",
              "DELETE FROM stock WHERE id = " + token,
              "INSERT INTO stock VALUES (" + (token + 1) + ", 'U" + token + "', 0, 0)"));
    }

    deriveSeed(recorded);
    assertThat(describeResults(recordRequest(sandbox, "SELECT id FROM stock")))
        .containsExactly("(id=11)");
  }

  @Test
  void serverClockIsEqualInAllRunsUnlessShifted() throws IOException {
    Assumptions.assumeFalse(product.equals("postgresql"));
    List<Event> recorded = recordRequest(production, "SELECT id FROM stock WHERE id = 7");
    Seed seed = deriveSeed(recorded);
    PrivateServer server = sandboxStores.getServer(recorded.get(0).operation());
    recorder.setSandbox(
        pending ->
            GateConnection.decodeOperation(
                GateConnection.encodeOperation(server.executeOperation(pending))));
    String query = "SELECT now(6) FROM stock";
    List<List<String>> times = new ArrayList<>();
    for (int shiftSeconds : List.of(0, 0, 1)) {
      seed.resetStores();
      sandboxStores.shiftClocks(Duration.ofSeconds(shiftSeconds));
      times.add(describeResults(recordRequest(sandbox, query, query)));
    }
    recorder.setSandbox(pending -> null);

    assertThat(times.get(0))
        .doesNotHaveDuplicates()
        .isEqualTo(times.get(1))
        .doesNotContainAnyElementsOf(times.get(2));
  }

  @Test
  void cellThatIsTooLargeToRecordGetsAPlaceholder() throws IOException, SQLException {
    String schema =
        "CREATE TABLE products (id INT PRIMARY KEY, stock INT, description %s NOT NULL)"
            .formatted(
                production.getMetaData().getURL().contains("postgresql") ? "TEXT" : "MEDIUMTEXT");
    execute(production, schema, "INSERT INTO products VALUES (1, 5, repeat('d', 300000))");
    execute(sandbox, schema);
    try {
      String query = "SELECT id, stock, description FROM products WHERE id = 1";
      List<Event> recorded = recordRequest(production, query);
      Seed seed = deriveSeed(recorded);
      Event replayed =
          recorded.get(0).withOperation(recordRequest(sandbox, query).get(0).operation());

      assertThat(seed.findUnknownReads(List.of(replayed)))
          .noneMatch(read -> read.placeholders().isEmpty());
    } finally {
      execute(production, "DROP TABLE products");
      execute(sandbox, "DROP TABLE products");
    }
  }

  @Test
  void deletedEntriesAreRecreated() throws IOException {
    deriveSeed(recordRequest(production, "SELECT * FROM customers", "SELECT * FROM orders"));
    recordRequest(sandbox, "INSERT INTO notes VALUES (5, 'a, b'), (5, NULL)");
    StoreState state = sandboxStores.snapshotState();
    assertThat(state.entries())
        .map(entry -> StoreDrivers.getPattern(entry.key()))
        .containsExactly("customers", "notes", "orders", "orders", "orders");

    for (StoreState.Entry entry : state.entries()) {
      sandboxStores.deleteEntry(entry.key());
    }
    assertThat(sandboxStores.snapshotState().entries()).isEmpty();
    for (StoreState.Entry entry : state.entries()) {
      sandboxStores.replaceEntry(entry);
    }
    assertThat(sandboxStores.snapshotState()).isEqualTo(state);
  }

  @Test
  void shiftedSequenceSkipsKeys() throws IOException {
    deriveSeed(recordRequest(production, "SELECT id FROM stock WHERE sku = 'C'"));
    recordRequest(sandbox, "INSERT INTO stock (sku, quantity, reserved) VALUES ('C', 1, 0)");
    sandboxStores.shiftSequences();
    recordRequest(sandbox, "INSERT INTO stock (sku, quantity, reserved) VALUES ('D', 1, 0)");

    assertThat(
            describeResults(
                recordRequest(
                    sandbox, "SELECT sku FROM stock WHERE id > (SELECT min(id) + 1 FROM stock)")))
        .containsExactly("(sku='D')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "true | INSERT INTO stock (id, sku, quantity, reserved) SELECT 5#, 'N#', 77, 0 WHERE NOT EXISTS (SELECT 1 FROM stock WHERE quantity = 77)",
        "true | INSERT INTO stock (id, sku, quantity, reserved) SELECT 5#, 'N#', 77, 0 WHERE NOT EXISTS (SELECT 1 FROM stock WHERE quantity = 77 FOR UPDATE)",
        "true | UPDATE stock SET quantity = (SELECT quantity FROM (SELECT quantity FROM stock WHERE id = 7) previous) + # WHERE id = 7 AND quantity >= 1",
        "false | UPDATE stock SET quantity = (SELECT quantity FROM (SELECT quantity FROM stock WHERE id = 7) previous) + # WHERE id = 7 AND quantity = 4",
        "false | UPDATE stock SET reserved = 3, quantity = (SELECT quantity FROM (SELECT quantity FROM stock WHERE id = 7) previous) + # WHERE id = 7 AND reserved < 3",
        "false | INSERT INTO stock (id, sku, quantity, reserved) SELECT 50, 'N#', 77, 0 WHERE NOT EXISTS (SELECT 1 FROM stock WHERE id = 50)",
        "false | INSERT INTO stock (id, sku, quantity, reserved) SELECT 5#, 'N#', 7#, 0 WHERE NOT EXISTS (SELECT 1 FROM stock WHERE quantity = 7#)"
      })
  void reportsSubqueriesThatMayMissAConcurrentWrite(boolean unguarded, String template)
      throws IOException, SQLException {
    String[] statements = {template.replace('#', '1'), template.replace('#', '2')};
    Seed seed = deriveSeed(recordRequest(production, statements));
    List<Event> run = recordRequest(sandbox, statements);

    assertThat(seed.findUnknownReads(run))
        .filteredOn(read -> run.get(0).getId().equals(read.concurrentWrite()))
        .hasSize(
            unguarded && sandbox.getTransactionIsolation() == Connection.TRANSACTION_READ_COMMITTED
                ? 1
                : 0);
  }

  @Test
  void seedsOnlyTheExtractedFieldsOfAJsonColumn() throws IOException, SQLException {
    String query =
        sandbox.getMetaData().getDatabaseProductName().equals("PostgreSQL")
            ? "SELECT doc -> 'wallet' ->> '%s' FROM documents WHERE id = 1"
            : "SELECT json_unquote(json_extract(doc, '$.wallet.%s')) FROM documents WHERE id = 1";
    String[] statements = {
      query.formatted("balance"), query.formatted("state"), query.formatted("absent")
    };
    String schema = "CREATE TABLE documents (id INT PRIMARY KEY, doc JSON NOT NULL)";
    execute(sandbox, schema);
    execute(
        production,
        schema,
        "INSERT INTO documents VALUES (1, '{\"wallet\": {\"balance\": 500, \"state\": \"open\", \"cap\": 9}}')");
    try {
      List<Event> recorded = recordRequest(production, statements);
      Seed seed = deriveSeed(recorded);
      List<Event> run = recordRequest(sandbox, statements);

      assertThat(describeResults(run)).isEqualTo(describeResults(recorded));
      assertThat(seed.findUnknownReads(run)).isEmpty();
      for (String other :
          List.of(
              query.formatted("cap"),
              "SELECT doc FROM documents WHERE id = 1",
              "SELECT * FROM documents WHERE id = 1")) {
        assertThat(seed.findUnknownReads(recordRequest(sandbox, other))).as(other).isNotEmpty();
      }
    } finally {
      execute(sandbox, "DROP TABLE documents");
      execute(production, "DROP TABLE documents");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"1 | now()", "0 | '2027-03-04 05:06:07'"})
  void testsAnOverwrittenTimeOnlyIfTheServerSuppliesIt(int placeholderCount, String time)
      throws IOException {
    String query = "SELECT joined_at FROM customers WHERE id = 5";
    Seed seed =
        deriveSeed(
            recordRequest(
                production, "UPDATE customers SET joined_at = " + time + " WHERE id = 5", query));

    assertThat(seed.findUnknownReads(recordRequest(sandbox, query)))
        .singleElement()
        .satisfies(read -> assertThat(read.placeholders()).hasSize(placeholderCount));
  }

  Seed deriveSeed(List<Event> recorded) throws IOException {
    return deriveSeed(List.of(), recorded);
  }

  private Seed deriveSeed(List<Event> context, List<Event> replayed) throws IOException {
    List<Event> recorded = new ArrayList<>(context);
    recorded.addAll(replayed);
    Seed seed =
        sandboxStores.deriveSeed(
            List.of(new Trace(recorded.get(0).position().traceId(), recorded)),
            event -> !context.contains(event));
    seed.resetStores();
    return seed;
  }

  private static List<String> describeResults(List<Event> commands) {
    return commands.stream().map(new SqlDriver()::describeResult).toList();
  }

  @Test
  void resetsADatabaseThatOnlyARunUses() throws IOException {
    Seed seed = sandboxStores.deriveSeed(List.of(), event -> true);
    seed.resetStores();
    recordRequest(sandbox, "INSERT INTO notes VALUES (1, 'x')");
    assertThat(sandboxStores.snapshotState().entries()).hasSize(1);

    seed.resetStores();
    recordRequest(sandbox, "SELECT * FROM notes");
    assertThat(sandboxStores.snapshotState().entries()).isEmpty();
  }
}
