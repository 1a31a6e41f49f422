package io.raceproof.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.ConstraintReader;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlSession;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
