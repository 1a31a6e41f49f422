package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPoolConfig;

/** Serves {@code POST /HANDLER/ID} for every service of the shop. shop_build.py generates Flows. */
public final class Server {
  static final String REFUSED = "refused";
  static final boolean FIXED = System.getenv("FIXED") != null;
  private static final java.util.concurrent.ExecutorService BACKGROUND =
      Executors.newCachedThreadPool();
  private static JedisPool pool;

  public static void main(String[] arguments) throws Exception {
    Thread.sleep(Long.parseLong(System.getenv().getOrDefault("STARTUP_MILLIS", "0")));
    System.setProperty("sun.net.httpserver.nodelay", "true");
    JedisPoolConfig config = new JedisPoolConfig();
    config.setMaxTotal(32);
    config.setMaxIdle(32);
    config.setJmxEnabled(false);
    pool = new JedisPool(config, "127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")), 60000);
    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 128);
    http.setExecutor(Executors.newFixedThreadPool(32));
    http.createContext("/", Server::handleRequest);
    http.start();
    if (System.getenv("QUEUE_CONSUMER") != null) {
      Thread consumer = new Thread(Server::consumeQueue);
      consumer.setDaemon(true);
      consumer.start();
    }
    if (System.getenv("RECOUNT_SECONDS") != null) {
      long seconds = Long.parseLong(System.getenv("RECOUNT_SECONDS"));
      Executors.newSingleThreadScheduledExecutor()
          .scheduleWithFixedDelay(Server::recountBalances, 1, seconds, TimeUnit.SECONDS);
    }
  }

  interface RedisTask {
    String runTask(Jedis redis) throws Exception;
  }

  static void runInBackground(RedisTask task) {
    BACKGROUND.submit(
        () -> {
          try (Jedis redis = pool.getResource()) {
            return task.runTask(redis);
          }
        });
  }

  private static void consumeQueue() {
    try (Jedis redis = pool.getResource()) {
      while (true) {
        String[] task = redis.blpop(0, "tasks").get(1).split(" ");
        switch (task[0]) {
          case "charge" ->
              callService(
                  "GATEWAY_PORT",
                  "/v1/charges",
                  "{\"invoice\":\"" + task[1] + "\",\"amount\":2500}");
          case "recount" ->
              redis.set(
                  "total:" + task[1],
                  Long.toString(
                      redis.hvals("items:" + task[1]).stream().mapToLong(Long::parseLong).sum()));
          default -> Thread.sleep(Long.parseLong(task[1]));
        }
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Sets the balance of each open tab to the sum of its entries. */
  private static void recountBalances() {
    try (Jedis redis = pool.getResource()) {
      for (String id : redis.smembers("tabs:open")) {
        long total = redis.lrange("entries:" + id, 0, -1).stream().mapToLong(Long::parseLong).sum();
        redis.set("tab:" + id, Long.toString(total));
      }
    }
  }

  /**
   * Returns the response body of the service whose port is in {@code portVariable}, or REFUSED for
   * status 409.
   */
  static String callService(String portVariable, String path, String body) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + System.getenv(portVariable) + path)
                .toURL()
                .openConnection();
    connection.setRequestMethod("POST");
    connection.setRequestProperty(
        "Content-Type", body.startsWith("{") ? "application/json" : "text/plain");
    connection.setDoOutput(true);
    connection.getOutputStream().write(body.getBytes(UTF_8));
    if (connection.getResponseCode() == 409) {
      connection.getErrorStream().readAllBytes();
      return REFUSED;
    }
    try (InputStream response = connection.getInputStream()) {
      return new String(response.readAllBytes(), UTF_8);
    }
  }

  /**
   * Handles the provider's notice of a charge. The first charge of an invoice stays, and any other
   * is refunded.
   */
  private static String settleCharge(Jedis redis, String id, String chargeId) throws IOException {
    if (redis.setnx("settled:" + id, chargeId) == 1) {
      return "kept";
    }
    callService("GATEWAY_PORT", "/v1/refunds", "{\"charge\":\"" + chargeId + "\"}");
    return "refunded";
  }

  private static String addToTab(Jedis redis, String id, String amount)
      throws InterruptedException {
    redis.rpush("entries:" + id, amount);
    long balance = Long.parseLong(redis.get("tab:" + id)) + Long.parseLong(amount);
    Thread.sleep(200);
    redis.set("tab:" + id, Long.toString(balance));
    redis.sadd("tabs:open", id);
    return "added";
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String[] path = exchange.getRequestURI().getPath().split("/");
    int status;
    String reply;
    try (Jedis redis = pool.getResource()) {
      reply =
          switch (path[1].split("-")[0]) {
            case "price" -> String.valueOf(redis.get("prices:" + path[2]));
            case "count" -> countSale(redis, path[2], body);
            case "hit" -> String.valueOf(redis.incr("hits:" + path[2]));
            case "report" -> String.valueOf(redis.rpush("tasks", "report " + body));
            case "settle" -> settleCharge(redis, path[2], body);
            case "tab" -> addToTab(redis, path[2], body);
            default -> Flows.dispatchRequest(path[1], redis, path[2], body);
          };
      status = reply.equals(REFUSED) ? 409 : 200;
    } catch (Exception e) {
      status = 500;
      reply = e.toString();
    }
    try (exchange) {
      byte[] bytes = reply.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  /** Correct: the read decides nothing. Each suffix of "count-" is another endpoint. */
  private static String countSale(Jedis redis, String id, String delayMillis) throws Exception {
    redis.get("sales:" + id);
    Thread.sleep(Long.parseLong(delayMillis));
    redis.incrBy("sales:" + id, 2);
    return "ok";
  }
}
