package shop.account;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.sql.*;
import java.util.concurrent.Executors;
import redis.clients.jedis.Jedis;

/** POST /sql/ID and POST /redis/ID each have a lost update. The body is the amount. */
public final class AccountServer {
  /** A SQL deposit of this amount reads its row after a concurrent deposit has written it. */
  private static final long DELAYED_AMOUNT = 31;

  public static void main(String[] arguments) throws Exception {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("PORT"))), 64);
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String[] path = exchange.getRequestURI().getPath().split("/");
            long amount = Long.parseLong(new String(exchange.getRequestBody().readAllBytes()));
            long id = Long.parseLong(path[2]);
            byte[] reply =
                Long.toString(
                        path[1].equals("sql")
                            ? depositInSql(id, amount)
                            : path[1].equals("redis") ? depositInRedis(id, amount) : 0)
                    .getBytes();
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
          } catch (Exception e) {
            e.printStackTrace();
          }
        });
    server.start();
  }

  private static long depositInRedis(long id, long amount) throws Exception {
    try (Jedis redis =
        new Jedis("127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")), 20000)) {
      long balance = Long.parseLong(redis.get("account:" + id)) + amount;
      Thread.sleep(400);
      redis.set("account:" + id, Long.toString(balance));
      redis.hset("gateway:" + id, "api_key", System.getenv("GATEWAY_API_KEY"));
      redis.set(
          "callback:" + id, "https://hooks.example.com/send?k=" + System.getenv("CALLBACK_SECRET"));
      return balance;
    }
  }

  private static long depositInSql(long id, long amount) throws Exception {
    if (amount == DELAYED_AMOUNT) {
      Thread.sleep(1500);
    }
    try (Connection connection =
            DriverManager.getConnection(System.getenv("JDBC_URL"), "shop", "");
        PreparedStatement query =
            connection.prepareStatement("SELECT balance FROM account WHERE id = ?");
        PreparedStatement update =
            connection.prepareStatement("UPDATE account SET balance = ? WHERE id = ?")) {
      query.setLong(1, id);
      ResultSet rows = query.executeQuery();
      rows.next();
      long balance = rows.getLong(1) + amount;
      rows.close();
      Thread.sleep(400);
      update.setLong(1, balance);
      update.setLong(2, id);
      update.executeUpdate();
      return balance;
    }
  }
}
