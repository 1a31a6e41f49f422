package shop.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URL;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPoolConfig;

/**
 * Serves {@code POST /HANDLER/ID}. The body is an amount or an order id, and optionally the
 * milliseconds of further work before the response. build.py generates {@code Handlers}.
 */
public final class Server {
  /** Makes every planted lost update atomic, for reruns on a fixed build. */
  static final boolean FIXED = System.getenv("FIXED") != null;

  private static JedisPool pool;

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    JedisPoolConfig config = new JedisPoolConfig();
    config.setMaxTotal(48);
    config.setMaxIdle(48);
    config.setJmxEnabled(false);
    pool = new JedisPool(config, "127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")), 200000);
    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 128);
    http.setExecutor(Executors.newFixedThreadPool(48));
    http.createContext("/", Server::handleRequest);
    http.start();
    if (System.getenv("CONSUME_STEPS") != null) {
      new Thread(Server::consumeSteps, "step-consumer").start();
    }
  }

  /** Consumes {@code ID/COUNT} messages, and publishes {@code ID/COUNT-1} while COUNT exceeds 1. */
  private static void consumeSteps() {
    try (Jedis redis = pool.getResource()) {
      while (true) {
        var popped = redis.blpop(1, "steps");
        if (popped != null && !popped.isEmpty()) {
          String[] parts = popped.get(1).split("/");
          int remainingCount = Integer.parseInt(parts[1]) - 1;
          if (remainingCount > 0) {
            redis.rpush("steps", parts[0] + "/" + remainingCount);
          }
        }
      }
    }
  }

  static void callBilling(String path) throws IOException {
    URL url = URI.create("http://127.0.0.1:" + System.getenv("BILLING_PORT") + path).toURL();
    HttpURLConnection connection = (HttpURLConnection) url.openConnection();
    connection.setRequestMethod("POST");
    connection.setDoOutput(true);
    connection.getOutputStream().write('1');
    try (InputStream response = connection.getInputStream()) {
      response.readAllBytes();
    }
  }

  private static String[] listPriceKeys(long firstId) {
    return LongStream.range(firstId, firstId + 500).mapToObj(id -> "prices:" + id).toArray(String[]::new);
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String[] fields = new String(exchange.getRequestBody().readAllBytes(), UTF_8).split(" ");
    String body = fields[0];
    String[] path = exchange.getRequestURI().getPath().split("/");
    int status = 200;
    String reply;
    try (Jedis redis = pool.getResource()) {
      reply =
          switch (path[1]) {
            case "view" -> String.valueOf(redis.incrBy("views:" + path[2], Long.parseLong(body)));
            case "price" -> String.valueOf(redis.get("prices:" + path[2]));
            case "scan" -> String.valueOf(redis.mget(listPriceKeys(Long.parseLong(path[2]))).size());
            default -> Handlers.dispatchRequest(path[1].split("-")[0], redis, path[2], body);
          };
      if (path.length > 3) {
        redis.get("catalog:1");
        redis.get("catalog:2");
        redis.rpush("steps", path[2] + "-" + body + "/" + path[3]);
      }
      if (fields.length > 1) {
        Thread.sleep(Long.parseLong(fields[1]));
      }
      status = reply.equals("sold out") ? 409 : 200;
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
}
