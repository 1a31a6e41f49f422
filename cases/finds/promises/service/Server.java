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
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPoolConfig;

/**
 * Serves {@code POST /HANDLER/ID} for every service of the shop. deep_build.py generates Flows and
 * Release.
 */
public final class Server {
  static final String REFUSED = "refused";
  static final boolean FIXED = System.getenv("FIXED") != null;
  private static JedisPool pool;

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.http.retryPost", "false");
    System.out.println("release " + Release.getNumber());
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
  }

  /**
   * Returns the response body of the service whose port is in {@code SERVICE_PORT}, or REFUSED for
   * status 409.
   */
  static String callService(String service, String path, String body) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + System.getenv(service + "_PORT") + path)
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
    callService("GATEWAY", "/v1/refunds", "{\"charge\":\"" + chargeId + "\"}");
    return "refunded";
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String[] path = exchange.getRequestURI().getPath().split("/");
    int status;
    String reply;
    try (Jedis redis = pool.getResource()) {
      reply =
          switch (path[1]) {
            case "price" -> String.valueOf(redis.get("prices:" + path[2]));
            case "hit" -> String.valueOf(redis.incr("hits:" + path[2]));
            case "settle" -> settleCharge(redis, path[2], body);
            case "browse" -> callService("CART", "/list/" + path[2], body);
            case "list" -> callService("ORDERS", "/quote/" + path[2], body);
            case "quote" ->
                callService("INVENTORY", "/price/" + path[2], body)
                    + callService("PAYMENTS", "/price/" + path[2], body)
                    + callService("SHIPPING", "/price/" + path[2], body);
            default -> Flows.dispatchRequest(path[1], redis, path[2], body);
          };
      status = reply.equals(REFUSED) ? 409 : 200;
    } catch (Exception e) {
      status = 500;
      reply = e.toString();
    }
    try (exchange) {
      byte[] bytes = reply.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Connection", "close");
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
