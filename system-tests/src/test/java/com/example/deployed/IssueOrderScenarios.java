package com.example.deployed;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Races whose harm equals the result of a serial order that their code does not expect. Arguments:
 * the service's port, before that of its gateway, and the database's URL. A test controls the
 * timing by delaying the gateway's replies.
 */
public final class IssueOrderScenarios {
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final int port;
  private final String url;

  private IssueOrderScenarios(int port, String url) {
    this.port = port;
    this.url = url;
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    IssueOrderScenarios service =
        new IssueOrderScenarios(Integer.parseInt(arguments[0]), arguments[1]);
    service.execute("SELECT 1");
    var unused =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleWithFixedDelay(service::relayRows, 0, 500, TimeUnit.MILLISECONDS);
    ScenarioServer.startServer(
        service.port, (scenario, key) -> service.runScenario(scenario, key.split(":", -1)[1]));
  }

  private void runScenario(String scenario, String id)
      throws SQLException, IOException, ExecutionException, InterruptedException {
    switch (scenario) {
      case "unawaited" -> placeOrder("t_unawaited", id, /* awaitsWrite= */ false);
      case "awaited" -> placeOrder("t_awaited", id, /* awaitsWrite= */ true);
      case "generated" -> insertAndCall("t_generated", "(status) VALUES ('open')");
      case "chosen" -> insertAndCall("t_chosen", "VALUES (" + id + ", 'open')");
      case "retried" -> insertAndCall("t_retried", "(status) VALUES ('open')");
      case "outbox" -> insertAndCall("t_outbox", "(status) VALUES ('row" + id + "')");
      default -> markPaid(scenario, id);
    }
  }

  private void placeOrder(String table, String id, boolean awaitsWrite)
      throws SQLException, ExecutionException, InterruptedException {
    Callable<List<String>> payment =
        () -> {
          callGateway("/payments/" + id);
          return execute("UPDATE " + table + " SET status = 'paid' WHERE id = " + id);
        };
    Future<List<String>> write = executor.submit(payment);
    if (awaitsWrite) {
      write.get();
    }
    if (execute("SELECT status FROM " + table + " WHERE id = " + id).contains("paid")) {
      execute("INSERT INTO " + table + "_orders VALUES (" + id + ", 'placed')");
    }
  }

  private void insertAndCall(String table, String values) throws SQLException, IOException {
    try (Connection connection = DriverManager.getConnection(url, "root", "")) {
      connection.setAutoCommit(false);
      String id =
          execute(connection, "INSERT INTO " + table + " " + values + " RETURNING id").get(0);
      callGateway("/" + table + "/" + id);
      if (!table.equals("t_outbox")) {
        callGateway("/audit/" + table);
      }
      connection.commit();
    }
  }

  /** The webhook of {@code t_retried} asks for its own repetition if the row is absent. */
  private void markPaid(String table, String id) throws SQLException {
    if (!execute("SELECT status FROM " + table + " WHERE id = " + id).isEmpty()) {
      execute("UPDATE " + table + " SET status = 'paid' WHERE id = " + id);
    } else if (table.equals("t_retried")) {
      throw new ScenarioServer.Refusal();
    }
  }

  private void relayRows() {
    try {
      String cursor = execute("SELECT status FROM t_cursor WHERE id = 1").get(0);
      for (String id : execute("SELECT id FROM t_outbox WHERE id > " + cursor + " ORDER BY id")) {
        execute("INSERT INTO t_relayed VALUES (" + id + ", 'sent')");
        execute("UPDATE t_cursor SET status = '" + id + "' WHERE id = 1");
      }
    } catch (SQLException | IndexOutOfBoundsException e) {
      System.getLogger("scenarios").log(System.Logger.Level.ERROR, "the relay failed", e);
    }
  }

  private void callGateway(String path) throws IOException {
    HttpURLConnection call =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + (port + 1) + path).toURL().openConnection();
    call.setRequestMethod("POST");
    call.getInputStream().close();
  }

  private List<String> execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url, "root", "")) {
      return execute(connection, sql);
    }
  }

  /** Returns the first column of the result. */
  private static List<String> execute(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      while (rows != null && rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
