package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPoolConfig;

/** Serves {@code POST /HANDLER/ID} with an amount as the body. The flows are model-labelled. */
public final class ShopServer {
  private static final long PAUSE_MILLIS = 200;
  private static JedisPool pool;

  public static void main(String[] arguments) throws Exception {
    Thread.sleep(1000 * Long.parseLong(System.getenv().getOrDefault("STARTUP_SECONDS", "0")));
    System.setProperty("sun.net.httpserver.nodelay", "true");
    JedisPoolConfig config = new JedisPoolConfig();
    config.setMaxTotal(32);
    config.setMaxIdle(32);
    config.setJmxEnabled(false);
    pool = new JedisPool(config, "127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")), 20000);
    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 128);
    server.setExecutor(Executors.newFixedThreadPool(32));
    server.createContext("/", ShopServer::handleRequest);
    server.start();
    String period = System.getenv("RECONCILE_SECONDS");
    if (period != null) {
      long seconds = Long.parseLong(period);
      Executors.newSingleThreadScheduledExecutor()
          .scheduleAtFixedRate(ShopServer::reconcileBalances, seconds, seconds, TimeUnit.SECONDS);
    }
  }

  /** A lost update of an amount. */
  static long depositAmount(Jedis redis, String key, long amount) throws InterruptedException {
    long balance = Long.parseLong(redis.get(key)) + amount;
    Thread.sleep(PAUSE_MILLIS);
    redis.set(key, Long.toString(balance));
    return balance;
  }

  /** A lost update that {@link #reconcileBalances} repairs from the ledger. */
  static long creditAccount(Jedis redis, String id, long amount) throws InterruptedException {
    redis.incrBy("ledger:" + id, amount);
    long balance = Long.parseLong(redis.get("account:" + id)) + amount;
    Thread.sleep(PAUSE_MILLIS);
    redis.set("account:" + id, Long.toString(balance));
    return amount;
  }

  /** A lost update of the balance. A first deposit also grants loyalty points. */
  static long topUpWallet(Jedis redis, String id, long amount) throws Exception {
    String stored = redis.get("wallet:" + id);
    long balance = stored == null ? 0 : Long.parseLong(stored);
    Thread.sleep(PAUSE_MILLIS);
    redis.set("wallet:" + id, Long.toString(balance + amount));
    if (stored == null) {
      callGateway("/v1/charges", "{\"customer\":\"" + id + "\",\"amount\":5}");
    }
    return 0;
  }

  /** Correct: a lock on the owner's address guards the card. {@code id} is CARD,ADDRESS. */
  static long depositUnderLock(Jedis redis, String id, long amount) throws Exception {
    String[] parts = id.split(",");
    while (redis.setnx("lock:" + parts[1], "1") == 0) {
      Thread.sleep(50);
    }
    try {
      return depositAmount(redis, "card:" + parts[0], amount);
    } finally {
      redis.del("lock:" + parts[1]);
    }
  }

  /**
   * Correct for equal requests: each adds its address to an order's recipients unless it is there.
   */
  static long addRecipient(Jedis redis, String id) throws Exception {
    String[] parts = id.split(",");
    String stored = redis.get("recipients:" + parts[0]);
    Thread.sleep(PAUSE_MILLIS);
    if (!stored.contains(parts[1])) {
      redis.set("recipients:" + parts[0], stored + ";" + parts[1]);
    }
    return 0;
  }

  /** Makes an acceptance depend on the balance. */
  static long reserveAmount(Jedis redis, String id, long amount) {
    if (Long.parseLong(redis.get("account:" + id)) < amount) {
      return -1;
    }
    redis.set("reservation:" + id, Long.toString(amount));
    return 0;
  }

  static void reconcileBalances() {
    try (Jedis redis = pool.getResource()) {
      for (String id : redis.smembers("accounts")) {
        String total = redis.get("ledger:" + id);
        if (total != null && !total.equals(redis.get("account:" + id))) {
          redis.set("account:" + id, total);
        }
      }
    }
  }

  /** A lost increment of one. */
  static long countView(Jedis redis, String key) throws InterruptedException {
    long count = Long.parseLong(redis.get(key)) + 1;
    Thread.sleep(PAUSE_MILLIS);
    redis.set(key, Long.toString(count));
    return 0;
  }

  /** Two requests can exceed the upper limit of 101. */
  static long bookSeat(Jedis redis, String key) throws InterruptedException {
    if (Long.parseLong(redis.get(key)) >= 101) {
      return -1;
    }
    Thread.sleep(PAUSE_MILLIS);
    redis.incr(key);
    return 0;
  }

  /** Two requests can take the stock below zero. */
  static long buyUnits(Jedis redis, String key, long amount) throws InterruptedException {
    if (Long.parseLong(redis.get(key)) < amount) {
      return -1;
    }
    Thread.sleep(PAUSE_MILLIS);
    redis.decrBy(key, amount);
    return 0;
  }

  /** Two requests can both read the unpaid state, and charge. The last charge id is stored. */
  static long payInvoice(Jedis redis, String id, long amount) throws Exception {
    if (!"100".equals(redis.get("invoice:" + id))) {
      return -1;
    }
    Thread.sleep(PAUSE_MILLIS);
    String reply =
        callGateway("/v1/charges", "{\"invoice\":\"" + id + "\",\"amount\":" + amount + "}");
    redis.set("charge:" + id, reply.split("\"")[3]);
    redis.set("invoice:" + id, "paid");
    return 0;
  }

  /** Calls the gateway about the invoice's stored charge. A null {@code body} sends a GET. */
  static long accessCharge(Jedis redis, String id, String suffix, String body) throws Exception {
    callGateway("/v1/charges/" + redis.get("charge:" + id) + suffix, body);
    return 0;
  }

  /** Two requests can both charge: loyalty points for an amount below 100, and a card otherwise. */
  static long chargeOrder(Jedis redis, String id, long amount) throws Exception {
    if (!"100".equals(redis.get("order:" + id))) {
      return -1;
    }
    Thread.sleep(PAUSE_MILLIS);
    String body = "{\"customer\":\"" + id + "\",\"amount\":" + amount + "}";
    if (amount < 100) {
      callThirdParty("POINTS_PORT", System.getenv("POINTS_PATH"), body);
    } else {
      callThirdParty("GATEWAY_PORT", "/v1/charges", body);
    }
    redis.set("order:" + id, "sent");
    return 0;
  }

  private static String callGateway(String path, String body) throws IOException {
    return callThirdParty("GATEWAY_PORT", path, body);
  }

  private static String callThirdParty(String portVariable, String path, String body)
      throws IOException {
    var connection =
        (java.net.HttpURLConnection)
            java.net
                .URI
                .create("http://127.0.0.1:" + System.getenv(portVariable) + path)
                .toURL()
                .openConnection();
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      connection.getOutputStream().write(body.getBytes(UTF_8));
    }
    try (var input = connection.getInputStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String[] path = exchange.getRequestURI().getPath().split("/");
    int status = 200;
    String reply;
    try (Jedis redis = pool.getResource()) {
      long amount = Long.parseLong(body);
      long result =
          switch (path[1]) {
            case "price" -> redis.strlen("prices:" + path[2]);
            case "locked" -> depositUnderLock(redis, path[2], amount);
            case "subscribe" -> addRecipient(redis, path[2]);
            case "topup" -> topUpWallet(redis, path[2], amount);
            case "credit" -> creditAccount(redis, path[2], amount);
            case "reserve" -> reserveAmount(redis, path[2], amount);
            case "pay" -> payInvoice(redis, path[2], amount);
            case "receipt" -> accessCharge(redis, path[2], "", null);
            case "refund" -> accessCharge(redis, path[2], "/refunds", "{}");
            case "order" -> chargeOrder(redis, path[2], amount);
            case "annotate" -> accessCharge(redis, path[2], "", "{\"description\":\"shipped\"}");
            case "view" -> countView(redis, "views:" + path[2]);
            case "seat" -> bookSeat(redis, "seats:" + path[2]);
            case "buy" -> buyUnits(redis, "stock:" + path[2], amount);
            default -> Handlers.dispatchRequest(path[1], redis, path[2], amount);
          };
      status = result < 0 ? 409 : 200;
      reply = result < 0 ? "refused" : "ok " + result;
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
