package com.example.deployed;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Set;

/**
 * Races whose fixes read a column or a row that the racy build never touched. Arguments: the
 * service's port and the database's URL. {@code BUILD} is {@code fixed}, {@code broken} for fixes
 * that leave the race, {@code absent-row} for a lock that holds only while a row is absent, {@code
 * tier-*} for one that exempts a tier, {@code entity-*} or {@code copied-rank} for locks that read
 * it, of which only {@code entity-release} is wrong, or unset. In a statement, {@code @} stands for
 * the scenario's table.
 */
public final class SqlFixScenarios {
  private static final long OVERLAP_MILLIS = 500;
  private static final String BUILD = Objects.toString(System.getenv("BUILD"), "");

  private final Connection connection;
  private final String scenario;
  private final String entityId;
  private final String filter;

  private SqlFixScenarios(Connection connection, String scenario, String key) {
    this.connection = connection;
    this.scenario = scenario;
    entityId = key.split(":", -1)[1];
    filter = " WHERE id = " + entityId;
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    DriverManager.getConnection(arguments[1], "root", "").close();
    ScenarioServer.startServer(
        Integer.parseInt(arguments[0]),
        (scenario, key) -> {
          try (Connection connection = DriverManager.getConnection(arguments[1], "root", "")) {
            SqlFixScenarios flow = new SqlFixScenarios(connection, scenario, key);
            switch (scenario) {
              case "version" -> flow.sellWithVersion();
              case "guard" -> flow.reserveWithGuard();
              case "flag" -> flow.sellUnderConditionalLock();
              case "claim" -> flow.sellAfterClaim();
              case "subquery" -> flow.bookUnlessBooked();
              case "milestone", "serialized", "filtered" -> flow.rewardNinthOrder();
              case "rows", "unlimited", "distant" -> flow.bookBelowLimit();
              case "column", "guarded" -> flow.decrementAfterCheck();
              default -> flow.sellUnderLock();
            }
          }
        });
  }

  /** The broken fix never advances the version. */
  private void sellWithVersion() throws SQLException, InterruptedException {
    String version = BUILD.isEmpty() ? "" : execute("SELECT version FROM @" + filter);
    long quantity = readQuantity("quantity");
    String advance = BUILD.equals("fixed") ? ", version = version + 1" : "";
    String guard = BUILD.isEmpty() ? "" : " AND version = " + version;
    requireRow(execute("UPDATE @ SET quantity = " + (quantity - 3) + advance + filter + guard));
  }

  /** The broken fix accepts a reservation as long as one unit is left. */
  private void reserveWithGuard() throws SQLException, InterruptedException {
    readQuantity("on_hand - reserved");
    String guard =
        BUILD.isEmpty() ? "" : " AND on_hand - reserved >= " + (BUILD.equals("fixed") ? 3 : 1);
    requireRow(execute("UPDATE @ SET reserved = reserved + 3" + filter + guard));
  }

  /** The broken fix locks a row of a table that is empty in production. */
  private void sellUnderLock() throws SQLException, InterruptedException {
    connection.setAutoCommit(false);
    if (BUILD.equals("absent-row")) {
      execute("INSERT INTO product_locks VALUES (1000) ON CONFLICT DO NOTHING");
    } else if (!BUILD.isEmpty()) {
      String table = BUILD.equals("fixed") ? "products" : "product_locks";
      execute("SELECT id FROM " + table + filter + " FOR UPDATE");
    }
    execute("UPDATE @ SET quantity = " + (readQuantity("quantity") - 3) + filter);
    connection.commit();
  }

  /** The broken fix locks only a row whose flag has its default, which production's has not. */
  private void sellUnderConditionalLock() throws SQLException, InterruptedException {
    connection.setAutoCommit(false);
    if (BUILD.startsWith("tier-")) {
      if (!isExempt()) {
        execute("SELECT id FROM @" + filter + " FOR UPDATE");
      }
    } else if (BUILD.startsWith("entity-")) {
      long rank = Long.parseLong(execute("SELECT * FROM @" + filter + " FOR UPDATE"));
      if (BUILD.equals("entity-release") && rank == 37) {
        connection.commit();
      } else if (BUILD.equals("entity-refusal") && rank == 38) {
        throw new ScenarioServer.Refusal();
      }
    } else if (BUILD.equals("copied-rank")) {
      String rank = execute("SELECT rank FROM @" + filter + " FOR UPDATE");
      execute("INSERT INTO sales (rank) VALUES (" + rank + ")");
    } else if (!BUILD.isEmpty()) {
      String condition = BUILD.equals("fixed") ? "" : " AND exclusive = true";
      execute("SELECT exclusive FROM @" + filter + condition + " FOR UPDATE");
    }
    execute("UPDATE @ SET quantity = " + (readQuantity("quantity") - 3) + filter);
    connection.commit();
  }

  private boolean isExempt() throws SQLException {
    return switch (BUILD) {
      case "tier-filter" ->
          execute("SELECT id FROM @" + filter + " AND tier <> 'wholesale'").isEmpty();
      case "tier-text" -> execute("SELECT tier FROM @" + filter).equals("wholesale");
      case "tier-number" -> execute("SELECT rank FROM @" + filter).equals("37");
      case "tier-wildcard" -> execute("SELECT * FROM @" + filter).equals("37");
      case "tier-assigned" -> {
        String rank = execute("SELECT rank FROM @" + filter);
        execute("UPDATE @ SET rank = " + rank + " WHERE id = 0");
        yield Long.parseLong(rank) + 3 == 40;
      }
      case "tier-filtered" ->
          Set.of("wholesale", "staff")
              .contains(execute("SELECT tier FROM @" + filter + " AND tier <> 'closed'"));
      case "tier-table" -> execute("SELECT rank FROM ranks" + filter).equals("37");
      default -> {
        String rank = execute("SELECT rank FROM @" + filter + " FOR UPDATE");
        connection.commit();
        yield rank.equals("37");
      }
    };
  }

  /** The fix claims the row through a nullable column, and does no work on any sample but NULL. */
  private void sellAfterClaim() throws SQLException, InterruptedException {
    long quantity = readQuantity("quantity");
    if (!BUILD.isEmpty()) {
      requireRow(execute("UPDATE @ SET claimant = 'web'" + filter + " AND claimant IS NULL"));
    }
    execute("UPDATE @ SET quantity = " + (quantity - 3) + filter);
  }

  private void bookUnlessBooked() throws SQLException {
    if (!BUILD.isEmpty()) {
      connection.setAutoCommit(false);
      execute("SELECT id FROM products" + filter + " FOR UPDATE");
    }
    String rowCount =
        execute(
            "INSERT INTO @ (id) SELECT "
                + entityId
                + " WHERE NOT EXISTS (SELECT 1 FROM @"
                + filter
                + ") ON CONFLICT DO NOTHING");
    connection.setAutoCommit(true);
    requireRow(rowCount);
  }

  private void bookBelowLimit() throws SQLException, InterruptedException {
    long rowCount = Long.parseLong(execute("SELECT count(*) FROM @" + filter));
    if ((scenario.equals("rows") && rowCount >= 5)
        || (scenario.equals("distant") && rowCount >= 50_000)) {
      throw new ScenarioServer.Refusal();
    }
    Thread.sleep(OVERLAP_MILLIS);
    execute("INSERT INTO @ (id) VALUES (" + entityId + ")");
  }

  /** A transaction keeps the row locked until its count has been read. */
  private void rewardNinthOrder() throws SQLException, InterruptedException {
    connection.setAutoCommit(!scenario.equals("serialized"));
    execute("SELECT quantity FROM @" + filter);
    execute("UPDATE @ SET quantity = quantity + 1" + filter);
    Thread.sleep(OVERLAP_MILLIS);
    if (scenario.equals("filtered")
        ? !execute("SELECT id FROM @" + filter + " AND quantity = 30").isEmpty()
        : Long.parseLong(execute("SELECT quantity FROM @" + filter)) == 9) {
      execute("INSERT INTO gifts (id) VALUES (" + entityId + ")");
    }
    connection.setAutoCommit(true);
  }

  private void decrementAfterCheck() throws SQLException, InterruptedException {
    readQuantity("quantity");
    String guard = scenario.equals("guarded") ? " AND quantity >= 3" : "";
    requireRow(execute("UPDATE @ SET quantity = quantity - 3" + filter + guard));
  }

  private long readQuantity(String expression) throws SQLException, InterruptedException {
    long quantity = Long.parseLong(execute("SELECT " + expression + " FROM @" + filter));
    if (quantity < 3) {
      throw new ScenarioServer.Refusal();
    }
    Thread.sleep(OVERLAP_MILLIS);
    return quantity;
  }

  private static void requireRow(String updateCount) {
    if (updateCount.equals("0")) {
      throw new ScenarioServer.Refusal();
    }
  }

  /** Returns the first cell, the empty string if there is none, or the update count. */
  private String execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql.replace("@", "t_" + scenario))) {
        return "" + statement.getUpdateCount();
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    }
  }
}
