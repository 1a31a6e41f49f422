package shop;

import com.zaxxer.hikari.HikariDataSource;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPoolConfig;

/** Writes through a pool of two connections to "url", which is a JDBC or Redis URL. */
public final class FaultWorkloads {
  private static final int POOL_SIZE = 2;
  private static final int TIMEOUT_MILLIS = 90_000;
  private static final Map<String, HikariDataSource> SQL_POOLS = new ConcurrentHashMap<>();
  private static final Map<String, JedisPool> REDIS_POOLS = new ConcurrentHashMap<>();

  /** Stores "id" while it holds both of the pool's connections. */
  public static String addVisit(Map<String, String> parameters) throws SQLException {
    String url = parameters.get("url");
    if (url.startsWith("redis:")) {
      try (Jedis first = getRedisPool(url).getResource();
          Jedis second = getRedisPool(url).getResource()) {
        first.scard("visits");
        return "added " + second.sadd("visits", parameters.get("id"));
      }
    }
    try (Connection first = getSqlPool(url).getConnection();
        Connection second = getSqlPool(url).getConnection();
        Statement query = first.createStatement();
        Statement insert = second.createStatement()) {
      query.executeQuery("SELECT count(*) FROM visits").close();
      return "added "
          + insert.executeUpdate("INSERT INTO visits (id) VALUES (" + parameters.get("id") + ")");
    }
  }

  /** Uses one connection. */
  public static String countVisits(Map<String, String> parameters) throws SQLException {
    String url = parameters.get("url");
    if (url.startsWith("redis:")) {
      try (Jedis redis = getRedisPool(url).getResource()) {
        return "count " + redis.scard("visits");
      }
    }
    try (Connection connection = getSqlPool(url).getConnection();
        ResultSet rows = connection.createStatement().executeQuery("SELECT count(*) FROM visits")) {
      return rows.next() ? "count " + rows.getLong(1) : "no row";
    }
  }

  /** Has the pool replace its connections, as it does at the end of their lifetime. */
  public static String renewConnections(Map<String, String> parameters) {
    String url = parameters.get("url");
    if (url.startsWith("redis:")) {
      getRedisPool(url).clear();
    } else {
      getSqlPool(url).getHikariPoolMXBean().softEvictConnections();
    }
    return "renewed";
  }

  private static HikariDataSource getSqlPool(String url) {
    return SQL_POOLS.computeIfAbsent(
        url,
        unused -> {
          HikariDataSource pool = new HikariDataSource();
          pool.setJdbcUrl(url);
          pool.setMaximumPoolSize(POOL_SIZE);
          pool.setConnectionTimeout(TIMEOUT_MILLIS);
          pool.setValidationTimeout(TIMEOUT_MILLIS / 2);
          return pool;
        });
  }

  private static JedisPool getRedisPool(String url) {
    return REDIS_POOLS.computeIfAbsent(
        url,
        unused -> {
          JedisPoolConfig settings = new JedisPoolConfig();
          settings.setMaxTotal(POOL_SIZE);
          settings.setTestOnBorrow(true);
          return new JedisPool(settings, URI.create(url), TIMEOUT_MILLIS);
        });
  }
}
