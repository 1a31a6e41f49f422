package io.raceproof.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.server.SqlDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
    recorder.setSandbox(sandboxStores.getServer(recorded.get(0).operation())::executeOperation);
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
}
