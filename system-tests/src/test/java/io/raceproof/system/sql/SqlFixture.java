package io.raceproof.system.sql;

import io.raceproof.agent.hook.jdbc.JdbcRecorder;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRoute;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.system.LocalServers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * A production server and a sandbox's private server of one engine, each with a recorded
 * connection.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class SqlFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE customers (id BIGINT PRIMARY KEY, email VARCHAR(40) NOT NULL UNIQUE,
        password VARCHAR(40), premium BOOLEAN NOT NULL, joined_at TIMESTAMP(6) NOT NULL,
        tier VARCHAR(8) NOT NULL CHECK (tier IN ('gold', 'basic')));
      CREATE TABLE orders (id SERIAL PRIMARY KEY, customer_id BIGINT NOT NULL,
        amount DECIMAL(10, 2) NOT NULL, status VARCHAR(8) NOT NULL, archived BOOLEAN DEFAULT false,
        FOREIGN KEY (customer_id) REFERENCES customers (id));
      CREATE TABLE stock (id SERIAL PRIMARY KEY, sku VARCHAR(8) NOT NULL UNIQUE,
        quantity INT NOT NULL CHECK (quantity >= 0), reserved INT NOT NULL);
      CREATE TABLE notes (customer_id BIGINT, body VARCHAR(40));
      CREATE TABLE rates (country CHAR(2) PRIMARY KEY, percent INT);
      """;

  final String product;
  JdbcRecorder recorder;
  StoreSet sandboxStores;
  String productionUrl;
  Connection production;
  Connection sandbox;
  SqlIdentity identity;
  private StoreSet productionStores;

  SqlFixture(String product) {
    this.product = product;
  }

  @BeforeAll
  void startServers(@TempDir Path directory) throws Exception {
    recorder = new JdbcRecorder(directory);
    Files.writeString(directory.resolve("V2__tables.sql"), "\uFEFF" + SCHEMA.replace("\n", "\r\n"));
    Files.writeString(
        directory.resolve("V10__rates.sql"), "INSERT INTO rates VALUES ('DE', 19), ('FR', 20);");
    identity = LocalServers.createIdentity(product);
    productionStores = createStores(directory);
    sandboxStores = createStores(directory);
    productionUrl = LocalServers.startDatabase(productionStores, product);
    production = JdbcRecorder.openConnection(productionUrl);
    JdbcRecorder.readCatalog(productionUrl);
    sandbox = JdbcRecorder.openConnection(LocalServers.startDatabase(sandboxStores, product));
  }

  @BeforeEach
  void loadProductionRows() throws SQLException {
    production.setAutoCommit(true);
    execute(
        production,
        "DELETE FROM orders",
        "DELETE FROM customers",
        "DELETE FROM stock",
        "DELETE FROM notes",
        "INSERT INTO customers VALUES (5, 'ann@shop', 'hunter22', true, '2027-01-02 03:04:05.25', 'gold')",
        "INSERT INTO orders VALUES (1001, 5, 10.50, 'open', false), (1002, 5, 20, 'open', false), (1003, 5, 7, 'void', true)",
        "INSERT INTO stock VALUES (7, 'A', 4, 1), (8, 'B', 9, 0)");
  }

  @AfterAll
  void stopServers() throws IOException {
    productionStores.close();
    sandboxStores.close();
  }

  /**
   * Returns the commands of one request, as if every server had the address of {@link #identity}.
   */
  List<Event> recordRequest(Connection connection, String... statements) {
    recorder.setRedaction(connection.equals(production));
    return recorder.recordCommands(() -> execute(connection, statements)).stream()
        .map(event -> event.withOperation(relocateOperation(event.operation())))
        .toList();
  }

  private Operation relocateOperation(Operation operation) {
    SqlSession session = SqlSession.fromBytes(operation.seedHints());
    return new Operation(
        operation.protocol(),
        identity.toString(),
        operation.request(),
        operation.response(),
        operation.completion(),
        new SqlSession(
                session.server().withRoute(SqlRoute.DIRECT),
                session.transactionId(),
                session.snapshotReads())
            .toBytes());
  }

  static List<String> describeAccesses(Event event) {
    return event.accesses().stream()
        .map(
            access ->
                (access.type() + " " + access.resource().key() + " " + access.resource().field())
                    .strip())
        .toList();
  }

  /** Ignores duplicate keys. */
  static void execute(Connection connection, String... statements) throws SQLException {
    for (String sql : statements) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      } catch (SQLException e) {
        if (!e.getMessage().toLowerCase(Locale.ROOT).contains("duplicate")) {
          throw e;
        }
      }
    }
  }

  /** The scripts in {@code directory} are the schema. */
  public static StoreSet createStores(Path directory) {
    var service =
        new ServiceEntry(
            List.of(),
            Map.of(),
            directory.toString(),
            null,
            null,
            Duration.ZERO,
            Map.of(),
            Map.of("sh*", "."));
    return new StoreSet(new StoreEnvironment(directory, Map.of("shop", service)));
  }
}
