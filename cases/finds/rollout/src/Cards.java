package cards;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.concurrent.Executors;
import redis.clients.jedis.JedisPooled;
import redis.clients.jedis.params.SetParams;

/**
 * Gift card balances in Redis, or in PostgreSQL if JDBC_URL is set. With UPSTREAM_URL it is a
 * gateway. The generated class Build selects how a top-up is written.
 */
public final class Cards {
  private static final Properties SETTINGS = new Properties(System.getProperties());
  private static JedisPooled redis;

  public static void main(String[] arguments) throws IOException {
    for (String file : System.getenv().getOrDefault("SETTINGS_FILES", "").split(",")) {
      if (Files.isRegularFile(Path.of(file))) {
        try (InputStream input = Files.newInputStream(Path.of(file))) {
          SETTINGS.load(input);
        }
      }
    }
    String requiredFile = System.getenv("REQUIRED_FILE");
    if (requiredFile != null) {
      Files.readAllBytes(Path.of(requiredFile));
    }
    String forbiddenFile = System.getenv("FORBIDDEN_FILE");
    if (forbiddenFile != null && Path.of(forbiddenFile).toFile().length() > 0) {
      throw new IllegalStateException(
          "read " + Files.readAllBytes(Path.of(forbiddenFile)).length + " bytes of FORBIDDEN_FILE");
    }
    redis = new JedisPooled("127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")));
    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.createContext("/", Cards::handleRequest);
    server.start();
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8).strip();
    String[] path = exchange.getRequestURI().getPath().split("/");
    String response = path.length == 2 && path[1].equals("mode") ? Build.getMode() : "ok";
    if (path.length > 2 && System.getenv("UPSTREAM_URL") != null) {
      boolean takesLock = Build.getMode().equals("locking-gateway") && path.length > 3;
      String lockKey = "lock:card:" + path[2];
      while (takesLock && redis.set(lockKey, "1", SetParams.setParams().nx().ex(60)) == null) {
        sleepMillis(50);
      }
      try {
        response = forwardRequest(exchange, body);
      } finally {
        if (takesLock) {
          redis.del(lockKey);
        }
      }
    } else if (path.length > 2 && System.getenv("JDBC_URL") != null) {
      response = handleSqlRequest(exchange.getRequestMethod(), Integer.parseInt(path[2]), body);
    } else if (path.length > 2) {
      String key = "card:" + path[2];
      response =
          switch (exchange.getRequestMethod()) {
            case "PUT" -> redis.set(key, body);
            case "POST" -> Long.toString(addFunds(key, Long.parseLong(body)));
            default -> String.valueOf(redis.get(key));
          };
    }
    try (exchange) {
      byte[] bytes = response.getBytes(UTF_8);
      exchange.sendResponseHeaders(200, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private static String forwardRequest(HttpExchange exchange, String body) throws IOException {
    URI uri = URI.create(System.getenv("UPSTREAM_URL") + exchange.getRequestURI().getPath());
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setRequestMethod(exchange.getRequestMethod());
    if (!body.isEmpty()) {
      connection.setDoOutput(true);
      connection.getOutputStream().write(body.getBytes(UTF_8));
    }
    try (InputStream input = connection.getInputStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static String handleSqlRequest(String method, int cardId, String body)
      throws IOException {
    try (Connection connection = DriverManager.getConnection(System.getenv("JDBC_URL"));
        Statement statement = connection.createStatement()) {
      if (method.equals("PUT")) {
        statement.executeUpdate(
            "INSERT INTO cards VALUES (" + cardId + ", " + Long.parseLong(body) + ")");
      }
      ResultSet row = statement.executeQuery("SELECT balance FROM cards WHERE id = " + cardId);
      long balance = row.next() ? row.getLong(1) : 0;
      if (method.equals("POST")) {
        balance += Long.parseLong(body);
        sleepMillis(300);
        statement.executeUpdate("UPDATE cards SET balance = " + balance + " WHERE id = " + cardId);
      }
      return Long.toString(balance);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** With POLICY_URL, that service's build selects how a top-up is written. */
  private static String getMode() throws IOException {
    String url = System.getenv("POLICY_URL");
    if (url == null) {
      return SETTINGS.getProperty("cards.mode", Build.getMode());
    }
    try (InputStream input = URI.create(url + "/mode").toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static long addFunds(String key, long amount) throws IOException {
    switch (getMode()) {
      case "atomic":
        sleepMillis(100);
        return redis.incrBy(key, amount);
      case "monitor":
        synchronized (Cards.class) {
          return updateBalance(key, amount);
        }
      case "lock":
        return updateUnderLock("lock:" + key, key, amount);
      case "renamed-lock":
        return updateUnderLock("mutex:" + key, key, amount);
      case "instance-lock":
        String instance = SETTINGS.getProperty("node.id", System.getenv("POD_INDEX"));
        return updateUnderLock("lock:" + instance + ":" + key, key, amount);
      default:
        return updateBalance(key, amount);
    }
  }

  private static long updateUnderLock(String lockKey, String key, long amount) {
    while (redis.set(lockKey, "1", SetParams.setParams().nx().ex(60)) == null) {
      sleepMillis(50);
    }
    try {
      return updateBalance(key, amount);
    } finally {
      redis.del(lockKey);
    }
  }

  private static long updateBalance(String key, long amount) {
    String stored = redis.get(key);
    long balance = (stored == null ? 0 : Long.parseLong(stored)) + amount;
    sleepMillis(300);
    redis.set(key, Long.toString(balance));
    return balance;
  }

  private static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
