package com.example.deployed;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Races whose result depends on work that no trace follows, or on the database's clock. Arguments:
 * the service's port and the database's URL. In a statement, {@code @} stands for the scenario's
 * table. A scenario's twin {@code NAME-fixed} claims its row atomically.
 */
public final class OutsideWorkScenarios {
  private static final long OVERLAP_MILLIS = 500;

  /** Ends a {@code BUILD} whose lease is tested by a routine. */
  private static final String ROUTINE_SUFFIX = " by routine";

  private static final String BUILD = Objects.toString(System.getenv("BUILD"), "");
  private static final Queue<String> QUEUED_IDS = new ConcurrentLinkedQueue<>();

  private final List<String> pendingIds = Collections.synchronizedList(new ArrayList<>());

  private final Map<UUID, String> idsByAttempt = new ConcurrentHashMap<>();
  private final Set<String> dueIds = ConcurrentHashMap.newKeySet();
  private final Map<String, String> cachedStatuses = new ConcurrentHashMap<>();
  private final Queue<StringReader> idleReaders = new ConcurrentLinkedQueue<>();
  private final ScheduledExecutorService timers = Executors.newSingleThreadScheduledExecutor();
  private final int port;

  private OutsideWorkScenarios(int port) {
    this.port = port;
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    DriverManager.getConnection(arguments[1], "root", "").close();
    OutsideWorkScenarios service = new OutsideWorkScenarios(Integer.parseInt(arguments[0]));
    ScenarioServer.startServer(
        service.port,
        (scenario, key) -> {
          try (Connection connection = DriverManager.getConnection(arguments[1], "root", "")) {
            Row row = new Row(connection, "t_" + scenario.replace('-', '_'), key.split(":", -1)[1]);
            if (scenario.equals("lease")) {
              sellUnderLease(row);
            } else {
              service.payOrder(row, scenario);
            }
          }
        });
  }

  private void payOrder(Row row, String scenario) throws SQLException, InterruptedException {
    if (!row.execute("SELECT status FROM @ WHERE id = #").equals("open")) {
      return;
    }
    Thread.sleep(OVERLAP_MILLIS);
    row.connection.setAutoCommit(false);
    if (scenario.startsWith("notify")) {
      row.execute("SELECT pg_notify('charges', '#')");
    }
    if (scenario.startsWith("logged")) {
      row.execute("INSERT INTO @_events (order_id) VALUES (#)");
      row.execute("DELETE FROM @_events WHERE order_id = #");
    }
    String guard = scenario.endsWith("-fixed") ? " AND status = 'open'" : "";
    if (row.execute("UPDATE @ SET status = 'paid' WHERE id = #" + guard).equals("0")) {
      row.connection.rollback();
      return;
    }
    row.connection.commit();
    switch (scenario) {
      case "list", "list-fixed" -> pendingIds.add(row.id);
      case "queue" -> QUEUED_IDS.add(row.id);
      case "map" -> idsByAttempt.put(UUID.randomUUID(), row.id);
      case "set" -> dueIds.add(row.id);
      case "cache" -> cachedStatuses.merge(row.id, "paid", (cached, status) -> status);
      case "timer" -> {
        var unused = timers.schedule(this::sendWithoutHook, 1, TimeUnit.HOURS);
      }
      case "socket" -> sendWithoutHook();
      case "file" -> exportDebit(row.id);
      case "pool" -> idleReaders.add(new StringReader(""));
      default -> new Receipt(new ArrayList<>()).lines().add(row.id);
    }
  }

  private static void exportDebit(String id) {
    try {
      Path file = Files.createTempFile("debit-", ".csv");
      Files.delete(Files.writeString(file, id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lists what a job would charge. */
  List<String> listPendingIds() {
    List<String> ids = new ArrayList<>(dueIds);
    ids.addAll(idsByAttempt.values());
    return ids;
  }

  /** Nothing listens on this port of the test's range, so the request ignores a failure. */
  private void sendWithoutHook() {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
      socket
          .getOutputStream()
          .write(
              "POST /charges HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      socket.getInputStream().read();
    } catch (IOException refused) {
      // The charge is not part of the response.
    }
  }

  /**
   * {@code BUILD} is unset, a lease's length, or {@code minute} for a lock that is named after the
   * database's.
   */
  private static void sellUnderLease(Row row) throws SQLException, InterruptedException {
    String name =
        BUILD.equals("minute") ? "to_char(current_timestamp, 'YYYYMMDDHH24MI')::bigint" : "#";
    if (!BUILD.isEmpty()
        && row.execute(
                "INSERT INTO leases VALUES (%s, now() + interval '%s') ON CONFLICT (id) DO UPDATE SET expires = excluded.expires WHERE %s"
                    .formatted(
                        name,
                        BUILD.equals("minute") ? "1 hour" : BUILD.replace(ROUTINE_SUFFIX, ""),
                        BUILD.endsWith(ROUTINE_SUFFIX)
                            ? "has_ended(leases.expires)"
                            : "leases.expires < now()"))
            .equals("0")) {
      throw new ScenarioServer.Refusal();
    }
    long quantity = Long.parseLong(row.execute("SELECT quantity FROM @ WHERE id = #"));
    Thread.sleep(6 * OVERLAP_MILLIS);
    row.execute("UPDATE @ SET quantity = " + (quantity - 3) + " WHERE id = #");
    if (!BUILD.isEmpty()) {
      row.execute("DELETE FROM leases WHERE id = " + name);
    }
  }

  /** Ends with its request. */
  private record Receipt(List<String> lines) {}

  private record Row(Connection connection, String table, String id) {
    /** Returns the first cell or the update count. {@code #} stands for the row's id. */
    String execute(String sql) throws SQLException {
      try (Statement statement = connection.createStatement()) {
        if (!statement.execute(sql.replace("@", table).replace("#", id))) {
          return Integer.toString(statement.getUpdateCount());
        }
        ResultSet rows = statement.getResultSet();
        return rows.next() ? rows.getString(1) : "";
      }
    }
  }
}
