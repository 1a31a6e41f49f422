package shop;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import redis.clients.jedis.Jedis;

/** Deposits that lose updates, because they read a balance and write it back. */
public final class Wallets {
  private static final class Database {
    static final HikariDataSource POOL = createPool();

    private static HikariDataSource createPool() {
      HikariConfig config = new HikariConfig();
      config.setJdbcUrl(System.getProperty("shop.jdbc"));
      config.setMaximumPoolSize(Integer.getInteger("shop.pool", 2));
      return new HikariDataSource(config);
    }
  }

  private static Jedis connectRedis() {
    return new Jedis("127.0.0.1", Integer.getInteger("shop.redis"), 10_000);
  }

  public static String depositInRedis(HttpServletRequest request, HttpServletResponse response)
      throws InterruptedException {
    String key = "wallet:" + request.getParameter("id");
    try (Jedis redis = connectRedis()) {
      long balance =
          Long.parseLong(redis.get(key)) + Long.parseLong(request.getParameter("amount"));
      Thread.sleep(Long.parseLong(request.getParameter("delay")));
      redis.set(key, Long.toString(balance));
      return "deposited";
    }
  }

  /** Spends one credit, and lets two concurrent requests spend the last one. */
  public static String spendInRedis(HttpServletRequest request, HttpServletResponse response)
      throws InterruptedException {
    String key = "wallet:" + request.getParameter("id");
    try (Jedis redis = connectRedis()) {
      if (Long.parseLong(redis.get(key)) < 1) {
        response.setStatus(409);
        return "empty";
      }
      Thread.sleep(400);
      redis.decr(key);
      return "spent";
    }
  }

  public static String writeRedis(HttpServletRequest request, HttpServletResponse response) {
    try (Jedis redis = connectRedis()) {
      return redis.set("banner:1", "sale");
    }
  }

  public static String readRedis(HttpServletRequest request, HttpServletResponse response) {
    try (Jedis redis = connectRedis()) {
      return String.valueOf(redis.get("banner:1"));
    }
  }

  public static String depositInSql(HttpServletRequest request, HttpServletResponse response)
      throws SQLException, InterruptedException {
    return depositInPool(Database.POOL, request);
  }

  static String depositInPool(HikariDataSource pool, HttpServletRequest request)
      throws SQLException, InterruptedException {
    int id = Integer.parseInt(request.getParameter("id"));
    try (Connection connection = pool.getConnection();
        PreparedStatement select =
            connection.prepareStatement("SELECT balance FROM wallet WHERE id = ?");
        PreparedStatement update =
            connection.prepareStatement("UPDATE wallet SET balance = ? WHERE id = ?")) {
      select.setInt(1, id);
      ResultSet row = select.executeQuery();
      row.next();
      long balance = row.getLong(1) + Long.parseLong(request.getParameter("amount"));
      Thread.sleep(Long.parseLong(request.getParameter("delay")));
      update.setLong(1, balance);
      update.setInt(2, id);
      update.executeUpdate();
      return "deposited";
    }
  }

  /** Has the pool replace its connections now, as it does at the end of their lifetime. */
  public static String renewConnections(HttpServletRequest request, HttpServletResponse response) {
    Database.POOL.getHikariPoolMXBean().softEvictConnections();
    return "evicted";
  }

  public static String logVisit(HttpServletRequest request, HttpServletResponse response)
      throws SQLException {
    try (Connection connection = Database.POOL.getConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO visit (id) VALUES (?)")) {
      insert.setLong(1, Long.parseLong(request.getParameter("id")));
      return "logged " + insert.executeUpdate();
    }
  }
}
