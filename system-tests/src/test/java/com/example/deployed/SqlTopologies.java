package com.example.deployed;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.List;

/**
 * Credits a balance that it reads through one URL and writes through another. A scenario named
 * {@code NAME-fixed} increments instead of rewriting. Arguments: the service's port, and then each
 * scenario's name, read URL and write URL.
 */
public final class SqlTopologies {
  private static final long OVERLAP_MILLIS = 500;

  private SqlTopologies() {}

  public static void main(String[] arguments) throws IOException {
    ScenarioServer.startServer(
        Integer.parseInt(arguments[0]),
        (scenario, key) -> {
          int nameIndex = List.of(arguments).indexOf(scenario.replace("-fixed", ""));
          String table = scenario.replace('-', '_');
          String filter = " WHERE id = " + key.split(":", -1)[1];
          try (Connection reader = DriverManager.getConnection(arguments[nameIndex + 1]);
              Connection writer = DriverManager.getConnection(arguments[nameIndex + 2]);
              ResultSet row =
                  reader.createStatement().executeQuery("SELECT balance FROM " + table + filter)) {
            row.next();
            Thread.sleep(OVERLAP_MILLIS);
            String value =
                scenario.endsWith("-fixed") ? "balance + 170" : "" + (row.getLong(1) + 170);
            writer
                .createStatement()
                .execute("UPDATE " + table + " SET balance = " + value + filter);
          }
        });
  }
}
