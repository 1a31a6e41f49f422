package shop.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPoolConfig;

/**
 * Serves {@code POST /HANDLER[-CALLER]/ID}. The body holds the handler's integer arguments. Each
 * CALLER is another endpoint, and so another code site. harness.py generates {@code Races}.
 */
public final class Server {
  private static JedisPool pool;

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "2000");
    JedisPoolConfig config = new JedisPoolConfig();
    config.setMaxTotal(400);
    config.setMaxIdle(400);
    config.setJmxEnabled(false);
    pool = new JedisPool(config, "127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")), 20000);
    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1024);
    http.setExecutor(Executors.newCachedThreadPool());
    http.createContext("/", Server::handleRequest);
    http.start();
  }

  /** Correct: the read decides nothing, and the update is atomic. */
  private static String countSale(Jedis redis, String id, long delayMillis) throws Exception {
    redis.get("sales:" + id);
    Thread.sleep(delayMillis);
    redis.incrBy("sales:" + id, 2);
    return "ok";
  }

  /** Correct: reads a catalog document, and then updates the counter atomically. */
  private static String countSaleWithCatalog(Jedis redis, String id, long delayMillis)
      throws Exception {
    redis.get("catalog:1");
    return countSale(redis, id, delayMillis);
  }

  /** Loses the sales that are counted between its read and its write. */
  private static String restateSales(Jedis redis, String id, long amount) throws Exception {
    long total = Long.parseLong(redis.get("sales:" + id)) + amount;
    Thread.sleep(200);
    redis.set("sales:" + id, Long.toString(total));
    return "ok";
  }

  /** Pays a bonus twice if two requests pass the check. All other updates of the row are even. */
  private static String payBonus(Jedis redis, String id, long amount) throws Exception {
    if (Long.parseLong(redis.get("sales:" + id)) % 2 == 1) {
      return "already paid";
    }
    Thread.sleep(200);
    redis.incrBy("sales:" + id, 1);
    redis.incrBy("bonus:" + id, amount);
    return "paid";
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String[] fields = new String(exchange.getRequestBody().readAllBytes(), UTF_8).split(" ");
    long[] values = java.util.Arrays.stream(fields).mapToLong(Long::parseLong).toArray();
    String[] path = exchange.getRequestURI().getPath().split("/");
    String handler = path[1].split("-")[0];
    int status;
    String reply;
    try (Jedis redis = pool.getResource()) {
      reply =
          switch (handler) {
            case "price" -> String.valueOf(redis.get("prices:" + path[2]));
            case "count" -> countSale(redis, path[2], values[0]);
            case "catalog" -> countSaleWithCatalog(redis, path[2], values[0]);
            case "restate" -> restateSales(redis, path[2], values[0]);
            case "bonus" -> payBonus(redis, path[2], values[0]);
            default -> Races.dispatchRequest(handler, redis, path[2], values[0]);
          };
      status = 200;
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
