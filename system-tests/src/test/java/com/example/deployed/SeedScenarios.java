package com.example.deployed;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.UUID;
import redis.clients.jedis.Jedis;

/**
 * Flows whose verdict depends on the seed or the schema. Arguments: the ports of the service and of
 * Redis, and the URLs of PostgreSQL and MariaDB. In a statement, {@code @} stands for the
 * scenario's table.
 */
public final class SeedScenarios {
  private static final long OVERLAP_MILLIS = 500;
  private static final int BOOKING_CONSUMER_COUNT = 2;

  private final String scenario;
  private final String key;
  private final long id;

  private SeedScenarios(String scenario, String key) {
    this.scenario = scenario;
    this.key = key;
    id = Long.parseLong(key.split(":", -1)[1]);
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    openConnection(arguments[2]).close();
    openConnection(arguments[3]).close();
    int redisPort = Integer.parseInt(arguments[1]);
    for (int index = 0; index < BOOKING_CONSUMER_COUNT; index++) {
      new Thread(() -> consumeBookings(redisPort, arguments[2])).start();
    }
    ScenarioServer.startServer(
        Integer.parseInt(arguments[0]),
        (scenario, key) -> {
          SeedScenarios flow = new SeedScenarios(scenario, key);
          if (scenario.startsWith("mutex")) {
            try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
              flow.creditUnderMutex(redis);
            }
            return;
          }
          boolean mariadb = scenario.startsWith("collation") || scenario.startsWith("rollback");
          try (Connection connection = openConnection(arguments[mariadb ? 3 : 2])) {
            switch (scenario.replace("-fixed", "")) {
              case "collation" -> flow.registerName(connection);
              case "rollback" -> flow.creditAndRollBack(connection);
              case "seat" -> flow.publishBooking(connection, redisPort);
              case "average" -> flow.addRating(connection);
              case "copy", "decision" -> flow.creditAndLabel(connection);
              default -> flow.claimOnce(connection);
            }
          }
        });
  }

  /** A list of one element is the mutex. The bug reads before taking it. */
  private void creditUnderMutex(Jedis redis) throws InterruptedException {
    String balance = redis.get(key);
    Thread.sleep(OVERLAP_MILLIS);
    redis.blpop(0, key + ":token");
    if (isFixed()) {
      balance = redis.get(key);
    }
    Thread.sleep(OVERLAP_MILLIS);
    redis.set(key, "" + (Long.parseLong(balance) + 170));
    redis.rpush(key + ":token", "free");
  }

  /** The twin's table has a unique index. */
  private void registerName(Connection connection) throws SQLException, InterruptedException {
    String name = id % 2 == 0 ? "'bob'" : "'Bob'";
    if (execute(connection, "SELECT name FROM @ WHERE name = " + name).isEmpty()) {
      Thread.sleep(OVERLAP_MILLIS);
      if (execute(connection, "INSERT IGNORE INTO @ (name, bonus) VALUES (" + name + ", 170)")
          .equals("1")) {
        return;
      }
    }
    throw new ScenarioServer.Refusal();
  }

  /** The bug's table is MyISAM, which keeps the write. */
  private void creditAndRollBack(Connection connection) throws SQLException, InterruptedException {
    connection.setAutoCommit(false);
    long balance = Long.parseLong(execute(connection, "SELECT balance FROM @ WHERE id = " + id));
    Thread.sleep(OVERLAP_MILLIS);
    execute(
        connection,
        "UPDATE @ SET balance = "
            + (isFixed() ? "balance + 170" : balance + 170)
            + " WHERE id = "
            + id);
    connection.rollback();
  }

  private void addRating(Connection connection) throws SQLException, InterruptedException {
    double average =
        Double.parseDouble(
            execute(connection, "SELECT avg(stars) FROM ratings WHERE product_id = " + id));
    long balance = Long.parseLong(execute(connection, "SELECT balance FROM @ WHERE id = " + id));
    long bonus = Math.round(average * 300);
    Thread.sleep(OVERLAP_MILLIS);
    execute(
        connection,
        "UPDATE @ SET balance = "
            + (isFixed() ? "balance + " + bonus : balance + bonus)
            + " WHERE id = "
            + id);
  }

  /**
   * An odd id reads the profile if it finds no balance. In production it comes late, and never
   * does.
   */
  private void creditAndLabel(Connection connection) throws SQLException, InterruptedException {
    String filter = " WHERE id = " + (id - id % 2);
    execute(connection, "SELECT id FROM profiles" + filter);
    Thread.sleep(id % 2 * 2 * OVERLAP_MILLIS);
    long balance = Long.parseLong(execute(connection, "SELECT balance FROM @" + filter));
    if (balance == 0 && id % 2 == 1) {
      if (scenario.equals("decision")) {
        balance = Long.parseLong(execute(connection, "SELECT level FROM profiles" + filter));
      } else {
        String address = execute(connection, "SELECT address FROM profiles" + filter);
        execute(connection, "UPDATE @ SET label = '" + address + "'" + filter);
      }
    }
    execute(connection, "UPDATE @ SET balance = " + (balance + 170) + filter);
  }

  /**
   * Correct only because of a unique index. An odd id comes late, so production refuses no insert.
   */
  private void claimOnce(Connection connection) throws SQLException, InterruptedException {
    long customerId = id / 2;
    // The first request must not write before the second has started.
    Thread.sleep((1 + id % 2 * 2) * OVERLAP_MILLIS);
    boolean claimed =
        execute(connection, "SELECT amount FROM @ WHERE customer_id = " + customerId).isEmpty()
            && execute(
                    connection,
                    "INSERT INTO @ (customer_id, amount) VALUES ("
                        + customerId
                        + ", 170) ON CONFLICT DO NOTHING")
                .equals("1");

    if (!claimed) {
      throw new ScenarioServer.Refusal();
    }
  }

  private void publishBooking(Connection connection, int redisPort) throws SQLException {
    String code = UUID.randomUUID().toString().substring(0, 8);
    execute(connection, "INSERT INTO bookings (code, status) VALUES ('" + code + "', 'confirmed')");
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      redis.rpush("bookings", scenario + " " + key + " " + code);
    }
  }

  private static void consumeBookings(int redisPort, String databaseUrl) {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      while (true) {
        String[] words = redis.blpop(0, "bookings").get(1).split(" ", -1);
        try (Connection connection = openConnection(databaseUrl)) {
          new SeedScenarios(words[0], words[1]).reserveSeat(connection, words[2]);
        }
      }
    } catch (SQLException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Only a refusal uses the publisher's row, and the bug refuses nothing in production. */
  private void reserveSeat(Connection connection, String code)
      throws SQLException, InterruptedException {
    long freeCount =
        Long.parseLong(execute(connection, "SELECT free_count FROM @ WHERE id = " + id));
    Thread.sleep(OVERLAP_MILLIS);
    String update =
        "UPDATE @ SET free_count = "
            + (freeCount - 1)
            + " WHERE id = "
            + id
            + (isFixed() ? " AND free_count = " + freeCount : "");
    if (freeCount == 0 || execute(connection, update).equals("0")) {
      execute(connection, "UPDATE bookings SET status = 'failed' WHERE code = '" + code + "'");
    }
  }

  private boolean isFixed() {
    return scenario.endsWith("-fixed");
  }

  /** Returns the first cell, the empty string if there is none, or the update count. */
  private String execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql.replace("@", "t_" + scenario.replace('-', '_')))) {
        return "" + statement.getUpdateCount();
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    }
  }

  private static Connection openConnection(String url) throws SQLException {
    return DriverManager.getConnection(url, "root", "");
  }
}
