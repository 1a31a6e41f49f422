package io.raceproof.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.ConstraintReader;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sandbox whose schema accepts more than production's proves nothing, on every engine. */
abstract class ConstraintContract extends SeedingContract {
  private static final String INSERT = "INSERT INTO notes VALUES (5, 'a')";

  ConstraintContract(String product) {
    super(product);
  }

  @Test
  void equalSchemasRaiseNoDoubt() throws Exception {
    assertThat(
            listDoubts(
                readConstraints(),
                "UPDATE stock SET quantity = 3 WHERE id = 7",
                "UPDATE customers SET tier = 'basic' WHERE id = 5",
                "DELETE FROM orders WHERE id = 1001"))
        .isEmpty();
    assertThat(readConstraints().byTable().get("stock"))
        .containsExactly("CHECK (quantity>=0)", "UNIQUE (id)", "UNIQUE (sku)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UNIQUE (customer_id, body) | UNIQUE (customer_id,body)
          CHECK (customer_id > 0) | CHECK (customer_id>0)
          FOREIGN KEY (customer_id) REFERENCES customers (id) | FOREIGN KEY (customer_id references customers
          """)
  void missingConstraintIsNamed(String definition, String expected) throws Exception {
    execute(production, "ALTER TABLE notes ADD CONSTRAINT added " + definition);
    SchemaConstraints constraints = readConstraints();
    execute(production, "ALTER TABLE notes DROP CONSTRAINT added");

    assertThat(listDoubts(constraints, INSERT))
        .singleElement()
        .asString()
        .contains("notes has " + expected, "not in the sandbox");
    assertThat(listDoubts(constraints, "UPDATE customers SET tier = 'basic' WHERE id = 5"))
        .isEmpty();
  }

  @Test
  void missingTriggerIsNamed() throws Exception {
    boolean postgresql = product.equals("postgresql");
    execute(
        production,
        "CREATE TRIGGER guard BEFORE UPDATE ON notes FOR EACH ROW "
            + (postgresql
                ? "EXECUTE FUNCTION suppress_redundant_updates_trigger()"
                : "SET NEW.body = 'b'"));
    SchemaConstraints constraints = readConstraints();
    execute(production, "DROP TRIGGER guard" + (postgresql ? " ON notes" : ""));

    assertThat(listDoubts(constraints, INSERT))
        .containsExactly("table notes has TRIGGER (guard) in production, but not in the sandbox");
  }

  @Test
  void indexesOfPartitionsAreDescribed() throws SQLException {
    Assumptions.assumeTrue(product.equals("postgresql"));
    execute(
        production,
        "CREATE TABLE claims (region INT, customer_id INT) PARTITION BY LIST (region)",
        "CREATE TABLE east PARTITION OF claims FOR VALUES IN (1)",
        "CREATE TABLE west PARTITION OF claims DEFAULT",
        "CREATE UNIQUE INDEX ON east (customer_id)");
    SchemaConstraints one = readConstraints();
    execute(production, "CREATE UNIQUE INDEX ON west (customer_id)");
    SchemaConstraints both = readConstraints();
    execute(production, "DROP TABLE claims");

    assertThat(one.byTable().get("claims"))
        .containsExactly("INDIRECT UNIQUE (customer_id) on partition east");
    assertThat(both.byTable().get("claims"))
        .containsExactly("INDIRECT UNIQUE (customer_id) on every partition");
  }

  @Test
  void triggerThatTheUserCannotSeeRaisesADoubt() throws Exception {
    Assumptions.assumeFalse(product.equals("postgresql"));
    execute(
        production,
        "CREATE TRIGGER guard BEFORE INSERT ON notes FOR EACH ROW SET NEW.body = 'b'",
        "CREATE USER app",
        "GRANT SELECT, INSERT ON shop.* TO app");
    SchemaConstraints hidden = readConstraintsAs("app");
    execute(production, "GRANT TRIGGER ON shop.* TO app");
    SchemaConstraints visible = readConstraintsAs("app");
    execute(production, "DROP TRIGGER guard", "DROP USER app");

    assertThat(listDoubts(hidden, INSERT))
        .singleElement()
        .asString()
        .contains("whether a trigger guards table notes");
    assertThat(listDoubts(visible, INSERT))
        .singleElement()
        .asString()
        .contains("has TRIGGER (guard) in production");
    assertThat(listDoubts(visible, "UPDATE stock SET quantity = 3 WHERE id = 7")).isEmpty();
  }

  private SchemaConstraints readConstraintsAs(String user) throws SQLException {
    try (Connection connection = DriverManager.getConnection(productionUrl, user, "")) {
      return ConstraintReader.readConstraints(connection, identity, "");
    }
  }

  @Test
  void unreadConstraintsRaiseADoubt() throws Exception {
    assertThat(listDoubts(SchemaConstraints.UNKNOWN, INSERT))
        .containsExactly("the recording does not show production's constraints on table notes");
  }

  @ParameterizedTest
  @CsvSource({"false, error 23505", "true, 0 rows"})
  void refusalThatTheSandboxDoesNotRepeatRaisesADoubt(boolean ignoresDuplicates, String result)
      throws Exception {
    String conditional =
        product.equals("postgresql")
            ? INSERT + " ON CONFLICT DO NOTHING"
            : INSERT.replace("INTO", "IGNORE INTO");
    String insert = ignoresDuplicates ? conditional : INSERT;
    execute(production, "ALTER TABLE notes ADD CONSTRAINT added UNIQUE (customer_id)");
    List<Event> recorded = recordRequest(production, insert, insert);
    execute(production, "ALTER TABLE notes DROP CONSTRAINT added");

    assertThat(deriveSeed(recorded).findUnknownReads(recordRequest(sandbox, insert, insert)))
        .map(UnknownRead::reason)
        .containsExactly(
            "production refused `" + insert + "` (" + result + "), but the sandbox accepts it");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE RULE added AS ON INSERT TO notes DO ALSO NOTHING | RULE (added)
          ALTER DOMAIN label ADD CHECK (VALUE <> 'z') | DOMAIN (label check value<>'z')
          CREATE POLICY added ON notes USING (true) | POLICY (added)
          """)
  void missingRuleDomainCheckOrPolicyIsNamed(String definition, String expected) throws Exception {
    Assumptions.assumeTrue(product.equals("postgresql"));
    execute(
        production,
        "BEGIN",
        "CREATE DOMAIN label AS TEXT",
        "ALTER TABLE notes ADD label label, ENABLE ROW LEVEL SECURITY",
        definition);
    SchemaConstraints constraints = readConstraints();
    execute(production, "ROLLBACK");

    assertThat(listDoubts(constraints, INSERT))
        .containsExactly("table notes has " + expected + " in production, but not in the sandbox");
    assertThat(constraints.digest()).startsWith(readConstraints().digest().split("\\.", -1)[0]);
  }

  @Test
  void lockOfARowThatTheSeedLacksRaisesADoubt() throws Exception {
    assertThat(listDoubts(readConstraints(), "SELECT id FROM stock WHERE id = 7 FOR UPDATE"))
        .isEmpty();
    assertThat(
            listDoubts(
                readConstraints(),
                "WITH locked AS (SELECT id FROM stock WHERE id = 7 FOR UPDATE) SELECT 1 FROM locked"))
        .anyMatch(
            reason -> reason.endsWith("locked a row in production, but finds none in the sandbox"));
  }

  @Test
  void routineOrTriggerOnUnknownRowsRaisesADoubt() throws Exception {
    String update = "UPDATE stock SET quantity = quantity - 1 WHERE id = 7";
    boolean postgresql = product.equals("postgresql");
    String trigger = "CREATE TRIGGER taking BEFORE INSERT ON notes FOR EACH ROW ";
    executeOnBoth(
        postgresql
            ? List.of(
                "CREATE FUNCTION take() RETURNS void LANGUAGE sql AS '" + update + "'",
                "CREATE FUNCTION taking() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM take(); RETURN NEW; END'",
                trigger + "EXECUTE FUNCTION taking()")
            : List.of("CREATE PROCEDURE take() " + update, trigger + "CALL take()"));
    try {
      assertThat(listDoubts(readConstraints(), INSERT))
          .singleElement()
          .asString()
          .contains("the rows of stock that a routine or trigger uses");
      assertThat(listDoubts(readConstraints(), postgresql ? "SELECT take()" : "CALL take()"))
          .anyMatch(reason -> reason.contains("the rows of stock that a routine or trigger uses"));
      assertThat(listDoubts(readConstraints(), "SELECT * FROM stock WHERE id = 7", INSERT))
          .isEmpty();
    } finally {
      executeOnBoth(
          postgresql
              ? List.of("DROP FUNCTION take, taking CASCADE")
              : List.of("DROP TRIGGER taking", "DROP PROCEDURE take"));
    }
  }

  @Test
  void filterThatAPolicyCompletesRaisesADoubt() throws Exception {
    Assumptions.assumeTrue(product.equals("postgresql"));
    executeOnBoth(
        List.of(
            "ALTER TABLE orders ENABLE ROW LEVEL SECURITY",
            "CREATE POLICY own ON orders USING (customer_id = current_setting('app.customer')::int)"));
    try {
      String query = "SELECT id FROM orders WHERE ";
      assertThat(listDoubts(readConstraints(), query + "status = 'open'"))
          .singleElement()
          .asString()
          .startsWith("row-level security decides");
      assertThat(listDoubts(readConstraints(), query + "id = 1001", query + "customer_id = 5"))
          .isEmpty();
    } finally {
      executeOnBoth(
          List.of("DROP POLICY own ON orders", "ALTER TABLE orders DISABLE ROW LEVEL SECURITY"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          reserved = reserved - 1 WHERE id = 7 AND reserved > 0 | true
          reserved = reserved + 1 WHERE id = 7 AND reserved < 2 | true
          reserved = reserved + 1 WHERE id = 7 AND reserved < quantity | true
          reserved = reserved - abs(1) WHERE id = 7 AND reserved > 0 | true
          quantity = quantity - 3 WHERE id = 7 | true
          quantity = quantity + 3 WHERE id = 7 | false
          reserved = reserved + 1 WHERE id = 7 AND reserved > 0 | false
          reserved = reserved - 1 WHERE id = 7 | false
          """)
  void guardOnAnUnknownCounterHoldsOnlyAsFarAsRecorded(String clauses, boolean guarded)
      throws Exception {
    String update = "UPDATE stock SET " + clauses;
    List<Event> recorded = recordRequest(production, update);

    assertThat(deriveSeed(recorded).findUnknownReads(recordRequest(sandbox, update))).isEmpty();
    assertThat(deriveSeed(recorded).findUnknownReads(recordRequest(sandbox, update, update)))
        .hasSize(guarded ? 1 : 0)
        .allMatch(read -> read.placeholders().isEmpty());
  }

  @Test
  void guardThatProductionPassedTwiceOrOnAKnownValueRaisesNoDoubt() throws Exception {
    String update = "UPDATE stock SET quantity = quantity - 1 WHERE id = 8 AND quantity > 0";
    for (String first : List.of(update, "SELECT quantity FROM stock WHERE id = 8")) {
      assertThat(
              deriveSeed(recordRequest(production, first, update))
                  .findUnknownReads(recordRequest(sandbox, update, update)))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "*"})
  void unrecordedQueryRequiresACopyOfEachUnknownValue(String columns) throws Exception {
    List<Event> recorded = recordRequest(production, "SELECT amount FROM orders WHERE id = 1001");

    assertThat(
            deriveSeed(recorded)
                .findUnknownReads(
                    recordRequest(sandbox, "SELECT " + columns + " FROM orders WHERE id = 1001")))
        .singleElement()
        .satisfies(
            read ->
                assertThat(read.placeholders()).isNotEmpty().allMatch(Placeholder::copyRequired));
  }

  private void executeOnBoth(List<String> statements) throws SQLException {
    execute(production, statements.toArray(String[]::new));
    execute(sandbox, statements.toArray(String[]::new));
  }

  private SchemaConstraints readConstraints() throws SQLException {
    return ConstraintReader.readConstraints(production, identity, "public");
  }

  private List<String> listDoubts(SchemaConstraints constraints, String... statements)
      throws IOException {
    List<Event> recorded =
        recordRequest(production, statements).stream()
            .map(event -> addConstraints(event, constraints))
            .toList();
    return deriveSeed(recorded).findUnknownReads(recordRequest(sandbox, statements)).stream()
        .map(UnknownRead::reason)
        .toList();
  }

  private static Event addConstraints(Event event, SchemaConstraints constraints) {
    Operation operation = event.operation();
    SqlSession session =
        new SqlSession(SqlSession.fromBytes(operation.seedHints()).server(), 0, false, constraints);
    return event.withOperation(
        new Operation(
            operation.protocol(),
            operation.target(),
            operation.request(),
            operation.response(),
            operation.completion(),
            session.toBytes()));
  }
}
