package com.example.slice;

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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.params.SetParams;

/**
 * One of six services, which serve {@code /SCENARIO/STEP/ID} with an amount as the body. Each step
 * appends to a trimmed log, so every service shares a key. The arguments are the first service's
 * port, this service's index and Redis's port. With {@code BROKEN} set, it answers 500. {@code FIX}
 * selects a change to the scenarios {@code lost} and {@code chain-lost}.
 */
public record CheckoutShop(RedisClient redis, HttpClient client, int firstPort, int index) {
  public static final List<String> SERVICES =
      List.of("gateway", "pricing", "fraud", "turns", "ledger", "wallet");

  /** A request with this amount waits in the fraud service, so it misses the other's window. */
  public static final int SLOW_AMOUNT = 45;

  /** A request with this amount waits before the wallet, so that a later one overtakes it. */
  public static final int OVERTAKEN_AMOUNT = 61;

  /** A search index without the agent listens this far above the first port. */
  public static final int INDEX_PORT_OFFSET = 7;

  private static final String DONE = "done";
  private static final String REFUSED = "refused";
  private static final String QUEUE = "log:screened";
  private static final String SOLD_OUT = "sold out";
  private static final String LIMITED = "limited";
  private static final String FIX = System.getenv().getOrDefault("FIX", "");
  private static final String COMPARE_AND_SET =
      "if redis.call('get', KEYS[1]) == ARGV[1] then redis.call('set', KEYS[1], ARGV[2]) return 1 end return 0";
  private static final int WORK_MILLIS = 300;
  private static final Semaphore TURN = new Semaphore(1);
  private static final Map<String, Integer> AMOUNTS_BY_ID = new ConcurrentHashMap<>();
  private static final Map<String, String> SETTINGS = new ConcurrentHashMap<>();

  private record Order(String scenario, String id, int amount) {
    String getKey(String suffix) {
      return scenario + suffix + ":" + id;
    }

    String getLastStep() {
      return switch (scenario) {
        case "chain-lost" -> "withdraw";
        case "chain-pushed" -> "store";
        case "chain-overtaken" -> "allot";
        default -> "reserve";
      };
    }
  }

  public static void main(String[] arguments) throws IOException {
    CheckoutShop shop =
        new CheckoutShop(
            RedisClient.create(new HostAndPort("127.0.0.1", Integer.parseInt(arguments[2]))),
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]));
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), shop.firstPort + shop.index),
            0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", shop::handleExchange);
    server.start();
    if (SERVICES.get(shop.index).equals("ledger")) {
      new Thread(shop::countScreenedOrders).start();
    }
  }

  /** Shares only a counter, so it need not run in a slice that omits its publisher. */
  private void countScreenedOrders() {
    while (true) {
      if (redis.blpop(1, QUEUE) != null) {
        redis.incr("log:screened-count");
      }
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (System.getenv("BROKEN") != null) {
        exchange.sendResponseHeaders(500, -1);
        return;
      }
      String[] path = exchange.getRequestURI().getPath().substring(1).split("/", -1);
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      redis.rpush("log:" + SERVICES.get(index), path[1]);
      redis.ltrim("log:" + SERVICES.get(index), -100, -1);
      String result = handleStep(path[1], new Order(path[0], path[2], Integer.parseInt(body)));
      if (result.equals(LIMITED)) {
        exchange.getResponseHeaders().set("Retry-After", "3600");
      }
      exchange.sendResponseHeaders(
          result.equals(REFUSED) ? 409 : result.equals(LIMITED) ? 429 : 200, result.length());
      exchange.getResponseBody().write(result.getBytes(StandardCharsets.UTF_8));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private String handleStep(String step, Order order) throws IOException, InterruptedException {
    return switch (step) {
      case "checkout" -> checkOut(order);
      case "relay" ->
          callService(SERVICES.get(index + 1), index == 4 ? order.getLastStep() : "relay", order);
      case "price" -> readPriceThroughCache(order);
      case "screen" -> screenOrder(order);
      case "debit" -> debitWallet(order);
      case "validate" -> validateBalance(order);
      case "withdraw" -> withdrawAmount(order);
      case "take" -> takeUnit(order);
      case "reserve" -> reserveUnit(order);
      case "allot" -> allotUnit(order);
      case "rank" -> redis.incr(order.getKey("-claims")) == 1 ? DONE : SOLD_OUT;
      case "ship" -> queueShipment(order);
      case "claim" ->
          AMOUNTS_BY_ID.computeIfAbsent(order.id, id -> order.amount) == order.amount
              ? DONE
              : SOLD_OUT;
      case "tax" -> SETTINGS.computeIfAbsent("tax-rate", redis::get);
      case "rate" -> storeRate(order);
      case "admit" -> admitOnce(order);
      case "enter" -> enterTurn();
      case "leave" -> leaveTurn();
      case "copy" -> storeAmount(order, "-copy");
      case "store" -> storeAmount(order, "");
      default -> DONE;
    };
  }

  private String checkOut(Order order) throws IOException, InterruptedException {
    if (order.scenario.startsWith("chain")) {
      return relayOrder(order);
    }
    callService("pricing", order.scenario.equals("rated") ? "rate" : "price", order);
    callService("ledger", "note", order);
    callService("turns", "note", order);
    callService("fraud", "screen", order);
    return switch (order.scenario) {
      case "oversold" -> callService("wallet", "take", order);
      case "ranked" ->
          callService("wallet", "take", order).equals(REFUSED)
              ? REFUSED
              : callService("turns", "rank", order);
      case "shipped" ->
          callService("wallet", "admit", order).equals(DONE)
              ? callService("ledger", "ship", order)
              : DONE;
      case "claimed" ->
          callService("wallet", "take", order).equals(REFUSED)
              ? REFUSED
              : callService("turns", "claim", order);
      case "taxed" -> {
        callService("ledger", "tax", order);
        yield callService("wallet", "debit", order);
      }
      case "stored" -> storeRank(order);
      case "lost" ->
          callService("fraud", "validate", order).equals(REFUSED)
              ? REFUSED
              : callService("wallet", "debit", order);
      case "guarded" ->
          callService("turns", "admit", order).equals(DONE)
              ? callService("wallet", "debit", order)
              : DONE;
      case "serialized" -> debitInTurn(order);
      case "copied" -> storeWithCopy(order);
      case "reversed" -> takeOrRestore(order);
      default -> callService("wallet", "debit", order);
    };
  }

  /** If it overrides a refusal, every order of the requests ends alike. */
  private String relayOrder(Order order) throws IOException, InterruptedException {
    Thread.sleep(order.amount == OVERTAKEN_AMOUNT ? WORK_MILLIS / 2 : 0);
    String result = callService("pricing", "relay", order);
    if (result.equals(REFUSED) && order.scenario.equals("chain-forced")) {
      redis.decrBy(order.getKey(""), order.amount);
      return DONE;
    }
    return switch (order.scenario) {
      case "chain-lost" -> DONE;
      case "chain-pushed" -> pushToIndex(order);
      case "chain-limited" -> result.equals(REFUSED) ? LIMITED : result;
      default -> result;
    };
  }

  private String pushToIndex(Order order) throws IOException, InterruptedException {
    Thread.sleep(WORK_MILLIS);
    URI uri = URI.create("http://127.0.0.1:" + (firstPort + INDEX_PORT_OFFSET) + "/" + order.id);
    client.send(
        HttpRequest.newBuilder(uri)
            .PUT(HttpRequest.BodyPublishers.ofString(Integer.toString(order.amount)))
            .build(),
        HttpResponse.BodyHandlers.discarding());
    return DONE;
  }

  /** Ignores the request's idempotency key. */
  private String queueShipment(Order order) {
    redis.rpush(order.getKey("-parcels"), order.id);
    return DONE;
  }

  /** The stock check is advisory, and both clients get one reply. */
  private String storeRank(Order order) throws IOException, InterruptedException {
    if (callService("wallet", "take", order).equals(REFUSED)) {
      return REFUSED;
    }
    String status = callService("turns", "rank", order).equals(DONE) ? "confirmed" : "rejected";
    redis.set(order.getKey("-status-" + order.amount), status);
    return DONE;
  }

  private String storeRate(Order order) {
    redis.set(
        order.getKey("-rate"),
        SETTINGS.computeIfAbsent(
            "rate", name -> Objects.requireNonNullElse(redis.get("tax-rate"), "0")));
    return DONE;
  }

  private String validateBalance(Order order) {
    return FIX.equals("moved-check") && Integer.parseInt(redis.get(order.getKey(""))) < order.amount
        ? REFUSED
        : DONE;
  }

  private String readPriceThroughCache(Order order) throws InterruptedException {
    String price = redis.get(order.getKey("-cache"));
    if (price == null) {
      price = redis.get("price");
      Thread.sleep(WORK_MILLIS);
      redis.set(order.getKey("-cache"), price, SetParams.setParams().ex(600));
    }
    return price;
  }

  private String screenOrder(Order order) throws InterruptedException {
    if (order.scenario.equals("oversold")) {
      redis.rpush(QUEUE, order.id + "-" + order.amount);
    }
    Thread.sleep(order.amount == SLOW_AMOUNT ? 3 * WORK_MILLIS : 0);
    return DONE;
  }

  private String debitWallet(Order order) throws InterruptedException {
    if (!FIX.isEmpty()) {
      redis.decrBy(order.getKey(""), order.amount);
      return DONE;
    }
    int balance = Integer.parseInt(redis.get(order.getKey("")));
    Thread.sleep(WORK_MILLIS);
    redis.set(order.getKey(""), Integer.toString(balance - order.amount));
    return DONE;
  }

  /** Has lines of its own, so that its report is not merged with that of {@link #debitWallet}. */
  private String withdrawAmount(Order order) throws InterruptedException {
    if (FIX.equals("decrement")) {
      redis.decrBy(order.getKey(""), order.amount);
      return DONE;
    }
    int remainder = Integer.parseInt(redis.get(order.getKey(""))) - order.amount;
    Thread.sleep(WORK_MILLIS);
    if (FIX.equals("ignored-conflict")) {
      List<String> values = List.of("" + (remainder + order.amount), "" + remainder);
      return redis.eval(COMPARE_AND_SET, List.of(order.getKey("")), values).equals(1L)
          ? DONE
          : REFUSED;
    }
    redis.set(order.getKey(""), Integer.toString(remainder));
    return DONE;
  }

  private String takeUnit(Order order) throws InterruptedException {
    if (Integer.parseInt(redis.get(order.getKey(""))) < order.amount) {
      return REFUSED;
    }
    Thread.sleep(WORK_MILLIS);
    redis.decrBy(order.getKey(""), order.amount);
    return DONE;
  }

  /** Has lines of its own, so that its report is not merged with that of {@link #takeUnit}. */
  private String reserveUnit(Order order) throws InterruptedException {
    boolean available = Integer.parseInt(redis.get(order.getKey(""))) >= order.amount;
    if (available) {
      Thread.sleep(WORK_MILLIS);
      redis.decrBy(order.getKey(""), order.amount);
    }
    return available ? DONE : REFUSED;
  }

  /** The two requests write from different lines, so that their order shows in the commands. */
  private String allotUnit(Order order) throws InterruptedException {
    if (Integer.parseInt(redis.get(order.getKey(""))) < order.amount) {
      return REFUSED;
    }
    Thread.sleep(WORK_MILLIS);
    if (order.amount == OVERTAKEN_AMOUNT) {
      redis.decrBy(order.getKey(""), order.amount);
    } else {
      redis.incrBy(order.getKey(""), -order.amount);
    }
    return DONE;
  }

  /** Two requests can both pass, and the lost update behind this then leaves the right balance. */
  private String admitOnce(Order order) throws InterruptedException {
    if (redis.get(order.getKey("-seen")) != null) {
      return REFUSED;
    }
    redis.get("price");
    Thread.sleep(WORK_MILLIS);
    redis.set(order.getKey("-seen"), "1", SetParams.setParams().ex(600));
    return DONE;
  }

  /** No command shows this lock. */
  private String debitInTurn(Order order) throws IOException, InterruptedException {
    callService("turns", "enter", order);
    String result = callService("wallet", "debit", order);
    callService("turns", "leave", order);
    return result;
  }

  private static String enterTurn() throws InterruptedException {
    TURN.acquire();
    return DONE;
  }

  private static String leaveTurn() {
    TURN.release();
    return DONE;
  }

  /** Each write is atomic by itself. */
  private String storeWithCopy(Order order) throws IOException, InterruptedException {
    Thread.sleep(order.amount % 2 == 1 ? WORK_MILLIS : 0);
    callService("wallet", "store", order);
    Thread.sleep(order.amount % 2 == 1 ? 0 : 2 * WORK_MILLIS);
    return callService("ledger", "copy", order);
  }

  private String storeAmount(Order order, String suffix) {
    redis.set(order.getKey(suffix), Integer.toString(order.amount));
    return DONE;
  }

  private String takeOrRestore(Order order) throws IOException, InterruptedException {
    if (callService("wallet", "take", order).equals(REFUSED)) {
      return REFUSED;
    }
    if (Integer.parseInt(redis.get(order.getKey(""))) >= 0) {
      return DONE;
    }
    redis.incrBy(order.getKey(""), order.amount);
    return REFUSED;
  }

  private String callService(String service, String step, Order order)
      throws IOException, InterruptedException {
    // One of these hop numbers equals the argument count in the encoding of the wallet's commands.
    URI uri =
        URI.create(
            "http://127.0.0.1:%d/%s/%s/%s?hop=%d"
                .formatted(
                    firstPort + SERVICES.indexOf(service),
                    order.scenario,
                    step,
                    order.id,
                    SERVICES.indexOf(service)));
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    return client
        .send(
            (step.equals("ship") ? request.header("Idempotency-Key", order.id) : request)
                .POST(HttpRequest.BodyPublishers.ofString(Integer.toString(order.amount)))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
