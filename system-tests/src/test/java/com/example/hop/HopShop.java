package com.example.hop;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.params.SetParams;

/**
 * Sells the stock at {@code /SCENARIO/ID} through an unwatched hop, which calls this service again.
 * The arguments are the ports of the service, Redis and the hop.
 */
public record HopShop(RedisClient redis, HttpClient client, int hopPort) {
  private static final String SOLD = "sold";
  private static final String REFUSED = "refused";
  private static final String REGISTERED = "registered";
  private static final String REPLAYED = "replayed";
  private static final String REPLAY_HEADER = "Idempotent-Replayed";
  private static final int WORK_MILLIS = 300;

  public static void main(String[] arguments) throws IOException {
    HopShop shop =
        new HopShop(
            RedisClient.create(new HostAndPort("127.0.0.1", Integer.parseInt(arguments[1]))),
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
            Integer.parseInt(arguments[2]));
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
            0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", shop::handleExchange);
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String[] path = exchange.getRequestURI().getPath().substring(1).split("/", -1);
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      String key = path[0] + ":" + path[path.length - 1];
      String result =
          path.length == 2 ? handleCheckout(path[0], key) : handleStep(path[1], key, body);
      if (result.equals(REPLAYED)) {
        exchange.getResponseHeaders().set(REPLAY_HEADER, "true");
        result = REGISTERED;
      }
      exchange.sendResponseHeaders(result.equals(REFUSED) ? 409 : 200, result.length());
      exchange.getResponseBody().write(result.getBytes(StandardCharsets.UTF_8));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private String handleCheckout(String scenario, String key)
      throws IOException, InterruptedException {
    return switch (scenario) {
      case "front" -> callHop("forward", "buy", key, "");
      case "front-fixed" -> callHop("lock", "buy", key, "");
      case "wrapped" -> callHop("wrap", "buy", key, "").contains(SOLD) ? SOLD : REFUSED;
      case "claimed" -> claimUnit("wrap", key);
      case "claimed-opaque" -> claimUnit("annotate", key);
      case "marked" -> shipUnlessReplayed(key);
      case "charged" -> chargeOnce(key);
      case "fan-out" -> callHop("parallel", "buy", key, "");
      case "fan-out-fixed" -> callHop("sequence", "buy", key, "");
      case "between" -> sellStock(key, callHop("forward", "level", key, ""));
      case "behind" -> sellStock(key, redis.get(key));
      case "beside" -> sellAtQuotedPrice(key);
      case "between-fixed" -> sellUnderLock(key);
      case "nested", "dropped", "dropped-rewritten" -> confirmOrder(scenario, key);
      case "split" -> sellThroughDroppingHop(key);
      default -> throw new IllegalArgumentException(scenario);
    };
  }

  private String handleStep(String step, String key, String body) throws InterruptedException {
    return switch (step) {
      case "level" -> redis.get(key);
      case "set" -> redis.set(key, body);
      case "quote" -> "12.50";
      case "buy" -> buyUnit(key);
      case "reserve" -> reserveUnit(key);
      case "register" -> registerOrder(key);
      case "authorize" -> authorizeOrder(key);
      default -> throw new IllegalArgumentException(step);
    };
  }

  private String buyUnit(String key) throws InterruptedException {
    int level = Integer.parseInt(redis.get(key));
    if (level < 1) {
      return REFUSED;
    }
    Thread.sleep(WORK_MILLIS);
    redis.set(key, Integer.toString(level - 1));
    return SOLD;
  }

  /** The stock check behind the hop is advisory, and an atomic claim admits one buyer. */
  private String claimUnit(String mode, String key) throws IOException, InterruptedException {
    return callHop(mode, "reserve", key, "").contains(SOLD) && redis.incr("claims:" + key) == 1
        ? SOLD
        : REFUSED;
  }

  /** Has lines of its own, so that its finding is not merged with that of {@link #buyUnit}. */
  private String reserveUnit(String key) throws InterruptedException {
    if (Integer.parseInt(redis.get(key)) < 1) {
      return REFUSED;
    }
    Thread.sleep(WORK_MILLIS);
    redis.decr(key);
    return SOLD;
  }

  /** Only a header of the callee's response marks the duplicate. */
  private String shipUnlessReplayed(String key) throws IOException, InterruptedException {
    if (sendToHop("forward", "register", key, "").headers().firstValue(REPLAY_HEADER).isPresent()) {
      return REFUSED;
    }
    callHop("outside", "ship", key, "");
    return SOLD;
  }

  private String registerOrder(String key) throws InterruptedException {
    if (redis.get(key).equals("0")) {
      return REPLAYED;
    }
    Thread.sleep(WORK_MILLIS);
    redis.set(key, "0");
    return REGISTERED;
  }

  /** The hop may charge before it passes the request on. A duplicate gets the same answer. */
  private String chargeOnce(String key) throws IOException, InterruptedException {
    if (redis.get(key).equals("1")) {
      Thread.sleep(WORK_MILLIS);
      callHop("forward", "set", key, "0");
    }
    return SOLD;
  }

  private String sellStock(String key, String level) throws IOException, InterruptedException {
    return sellStock("forward", key, level);
  }

  private String sellStock(String mode, String key, String level)
      throws IOException, InterruptedException {
    if (Integer.parseInt(level) < 1) {
      return REFUSED;
    }
    Thread.sleep(WORK_MILLIS);
    callHop(mode, "set", key, Integer.toString(Integer.parseInt(level) - 1));
    return SOLD;
  }

  private String sellThroughDroppingHop(String key) throws IOException, InterruptedException {
    return sellStock("drop", key, callHop("drop", "level", key, ""));
  }

  private String sellAtQuotedPrice(String key) throws IOException, InterruptedException {
    int level = Integer.parseInt(redis.get(key));
    if (level < 1) {
      return REFUSED;
    }
    callHop("wrap", "quote", key, "");
    Thread.sleep(WORK_MILLIS);
    redis.set(key, Integer.toString(level - 1));
    return SOLD;
  }

  private String sellUnderLock(String key) throws IOException, InterruptedException {
    // Both requests arrive before either takes the lock, so a replay also tries the other holder.
    Thread.sleep(WORK_MILLIS);
    while (redis.set("lock:" + key, "1", SetParams.setParams().nx()) == null) {
      Thread.sleep(50);
    }
    try {
      return sellStock(key, callHop("forward", "level", key, ""));
    } finally {
      redis.del("lock:" + key);
    }
  }

  /** One sequential workflow: the order goes from 1 to 2 in the callee, and then to 3. */
  private String confirmOrder(String scenario, String key)
      throws IOException, InterruptedException {
    String mode =
        switch (scenario) {
          case "nested" -> "forward";
          case "dropped" -> "drop";
          default -> "rewrite";
        };
    if (!redis.get(key).equals("1") || callHop(mode, "authorize", key, "").contains(REFUSED)) {
      return REFUSED;
    }
    redis.set(key, "3");
    redis.incrBy("shipped:" + key, 5);
    return SOLD;
  }

  private String authorizeOrder(String key) {
    if (!redis.get(key).equals("1")) {
      return REFUSED;
    }
    redis.decrBy("wallet:" + key, 100);
    redis.set(key, "2");
    return "authorized";
  }

  private String callHop(String mode, String step, String key, String body)
      throws IOException, InterruptedException {
    return sendToHop(mode, step, key, body).body();
  }

  private HttpResponse<String> sendToHop(String mode, String step, String key, String body)
      throws IOException, InterruptedException {
    String path = "/" + mode + "/" + key.replace(":", "/" + step + "/");
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + hopPort + path))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
