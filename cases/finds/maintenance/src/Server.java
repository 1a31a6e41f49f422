package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPooled;
import redis.clients.jedis.params.SetParams;

/** Serves {@code POST /SERVICE/ID[/ACTION]} with the generated class Handler. */
public final class Server {
  record Request(long id, String action, String user, long amount) {}

  record Reply(int status, String body) {}

  static final Reply OK = new Reply(200, "{\"status\":\"ok\"}");
  static final Reply REFUSED = new Reply(409, "{\"status\":\"refused\"}");
  static final Reply BUSY = new Reply(503, "{\"status\":\"busy\"}");
  static JedisPooled redis;
  static JedisPool pool;

  public static void main(String[] arguments) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    int redisPort = Integer.parseInt(System.getenv("REDIS_PORT"));
    redis = new JedisPooled("127.0.0.1", redisPort);
    pool = new JedisPool("127.0.0.1", redisPort);
    Class.forName("shop.Handler");
    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.createContext("/", Server::handleRequest);
    server.start();
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String text = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String[] path = exchange.getRequestURI().getPath().split("/");
    Reply reply = OK;
    try {
      if (path.length > 2) {
        JsonObject body = JsonParser.parseString(text).getAsJsonObject();
        reply =
            Handler.handleRequest(
                new Request(
                    Long.parseLong(path[2]),
                    path.length > 3 ? path[3] : "",
                    body.get("user").getAsString(),
                    body.get("amount").getAsLong()));
      }
    } catch (Exception e) {
      e.printStackTrace();
      reply = new Reply(500, "{\"status\":\"error\"}");
    }
    try (exchange) {
      byte[] bytes = reply.body().getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(reply.status(), bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  /** Stands for the validation between a read and its write. */
  static void validateRequest() throws InterruptedException {
    Thread.sleep(200);
  }

  static long readNumber(String key) {
    String stored = redis.get(key);
    return stored == null ? 0 : Long.parseLong(stored);
  }

  /** Returns the lock's token, or null if another request holds {@code key}. */
  static String tryLock(String key) {
    String token = UUID.randomUUID().toString();
    return redis.set(key, token, SetParams.setParams().nx().px(30_000)) == null ? null : token;
  }

  static String acquireLock(String key) throws InterruptedException {
    String token;
    while ((token = tryLock(key)) == null) {
      Thread.sleep(50);
    }
    return token;
  }

  static void releaseLock(String key, String token) {
    redis.eval(
        "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0",
        List.of(key),
        List.of(token));
  }

  static Connection openConnection() throws SQLException {
    return DriverManager.getConnection(System.getenv("JDBC_URL"));
  }

  private static PreparedStatement prepareStatement(Connection db, String sql, Object... values)
      throws SQLException {
    PreparedStatement statement = db.prepareStatement(sql);
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
    return statement;
  }

  /** Returns the first row's columns, or null without a row. */
  static Object[] queryRow(Connection db, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = prepareStatement(db, sql, values);
        ResultSet rows = statement.executeQuery()) {
      if (!rows.next()) {
        return null;
      }
      Object[] row = new Object[rows.getMetaData().getColumnCount()];
      for (int index = 0; index < row.length; index++) {
        row[index] = rows.getObject(index + 1);
      }
      return row;
    }
  }

  static long queryNumber(Connection db, String sql, Object... values) throws SQLException {
    Object[] row = queryRow(db, sql, values);
    return row == null ? 0 : ((Number) row[0]).longValue();
  }

  static int executeUpdate(Connection db, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = prepareStatement(db, sql, values)) {
      return statement.executeUpdate();
    }
  }

  static Reply callNext(Request request, String action, long amount) throws IOException {
    return sendPost(
        System.getenv("NEXT_URL") + "/" + request.id() + (action.isEmpty() ? "" : "/" + action),
        "{\"user\":\"" + request.user() + "\",\"amount\":" + amount + "}",
        null);
  }

  static long parseAmount(Reply reply) {
    return JsonParser.parseString(reply.body()).getAsJsonObject().get("amount").getAsLong();
  }

  static void chargeCard(Request request, String idempotencyKey) throws IOException {
    sendPost(
        System.getenv("GATEWAY_URL") + "/v1/charges",
        "{\"order\":" + request.id() + ",\"amount\":" + request.amount() + "}",
        idempotencyKey);
  }

  private static Reply sendPost(String url, String body, String idempotencyKey) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", "application/json");
    if (idempotencyKey != null) {
      connection.setRequestProperty("Idempotency-Key", idempotencyKey);
    }
    connection.getOutputStream().write(body.getBytes(UTF_8));
    int status = connection.getResponseCode();
    try (InputStream input =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Reply(status, new String(input.readAllBytes(), UTF_8));
    }
  }
}
