package shop;

import java.sql.*;
import java.util.*;
import javax.sql.*;

public final class ConnectionWorkloads {
  /** Inserts the reverse of `marker` through the connection that `source` and `url` select. */
  public static String insertMarker(Map<String, String> parameters) throws Exception {
    String source = parameters.get("source");
    Connection connection;
    if (source.equals("driver")) {
      connection = DriverManager.getConnection(parameters.get("url"));
    } else {
      Object dataSource = Class.forName(source).getConstructor().newInstance();
      dataSource
          .getClass()
          .getMethod("setUrl", String.class)
          .invoke(dataSource, parameters.get("url"));
      connection =
          dataSource instanceof XADataSource xa
              ? xa.getXAConnection().getConnection()
              : dataSource instanceof ConnectionPoolDataSource pool
                  ? pool.getPooledConnection().getConnection()
                  : ((DataSource) dataSource).getConnection();
    }
    StringBuilder output = new StringBuilder();
    try (connection) {
      connection.setAutoCommit(false);
      try (PreparedStatement statement =
          connection.prepareStatement(
              "insert into markers (body) values (?)", Statement.RETURN_GENERATED_KEYS)) {
        statement.closeOnCompletion();
        statement.setString(1, new StringBuilder(parameters.get("marker")).reverse().toString());
        output.append(statement.executeUpdate());
        try (ResultSet keys = statement.getGeneratedKeys()) {
          output
              .append(keys.isBeforeFirst())
              .append(keys.next())
              .append(keys.getLong(1) > 0)
              .append(keys.next());
        }
        output.append(" closed=").append(statement.isClosed());
      }
      try (PreparedStatement statement =
          connection.prepareStatement(
              "insert into markers (body) values (?)", Statement.RETURN_GENERATED_KEYS)) {
        for (int round = 0; round < 2; round++) {
          for (int index = 0; index < 5; index++) {
            statement.setString(1, "x");
            statement.addBatch();
          }
          output.append(Arrays.toString(statement.executeBatch()));
          try (ResultSet keys = statement.getGeneratedKeys()) {
            while (keys.next()) output.append(keys.getRow());
          }
        }
      }
      for (int limit : new int[] {0, 1, 3, 5}) {
        for (int fetchSize : new int[] {0, 3}) {
          for (int maxRows : new int[] {0, 3}) {
            try (Statement statement = connection.createStatement()) {
              statement.setFetchSize(fetchSize);
              statement.setMaxRows(maxRows);
              statement.execute("select id from markers limit " + limit);
              ResultSet rows = statement.getResultSet();
              output
                  .append(" ")
                  .append(rows.isBeforeFirst() ? "B" : "b")
                  .append(rows.isAfterLast() ? "A" : "a")
                  .append(rows.getRow());
              while (rows.next())
                output
                    .append(rows.getRow())
                    .append(rows.isFirst() ? "F" : "")
                    .append(rows.isLast() ? "L" : "");
            }
          }
        }
      }
      connection.commit();
    }
    return output.toString();
  }
}
