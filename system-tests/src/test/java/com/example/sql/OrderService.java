package com.example.sql;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.Executors;

/** Serves {@code POST /FLOW/create|change/ID}. Its arguments are a JDBC URL and a port. */
public final class OrderService {
  private OrderService() {}

  public static void main(String[] arguments) throws IOException, SQLException {
    DriverManager.getConnection(arguments[0], "root", "").close();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1])),
            0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", exchange -> handleExchange(exchange, arguments[0]));
    server.start();
  }

  private static void handleExchange(HttpExchange exchange, String url) throws IOException {
    try (exchange;
        Connection connection = DriverManager.getConnection(url, "root", "")) {
      String[] path = exchange.getRequestURI().getPath().split("/", -1);
      Tables tables = new Tables(connection, OrderFlow.valueOf(path[1]));
      long id = Long.parseLong(path[3]);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      connection.setAutoCommit(false);
      if (path[2].equals("change")) {
        tables.flow().handleRequest(tables, id);
      } else {
        tables.execute(
            "INSERT INTO @orders (id, stage, total, address, version) VALUES (?, 10, 4250, 'Mill Lane', 0)",
            id);
        if (path[1].startsWith("LISTED")) {
          tables.execute("SELECT * FROM @rows WHERE parent = ?", -id);
        }
      }
      connection.commit();
      exchange.sendResponseHeaders(204, -1);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }
}
