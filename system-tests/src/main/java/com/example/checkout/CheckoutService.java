package com.example.checkout;

import com.example.accounts.AccountService;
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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.params.SetParams;

/**
 * One service of a checkout, {@code POST /NAME/OPERATION/AMOUNT}. The services form a binary tree,
 * in which index i calls 2i + 1 and 2i + 2, in parallel if i is even. All checkouts share a counter
 * in each service, a session, a cached price and a log. The deepest service with two callees, the
 * coordinator, has the first read a balance and the second write it.
 *
 * <p>The operation {@code rewrite} can lose an update. {@code increment} cannot. {@code locked}
 * runs the code of {@code rewrite} under a lock that only the root holds.
 */
public final class CheckoutService {
  /** The test has its own network namespace, so fixed ports are free. */
  public static final int FIRST_PORT = 8100;

  /** Each service increments its key with this prefix once for each checkout. */
  public static final String COUNTER_PREFIX = "requests:";

  /** The response's body is then the index of the service that gave no response. */
  public static final int CALLEE_FAILED_STATUS = 502;

  private static final int SESSION_INDEX = 1;
  private static final int PRICE_INDEX = 2;
  private static final int LOG_INDEX = 5;
  private static final long PROCESSING_MILLIS = 400;
  private static final long LOCK_RETRY_MILLIS = 200;

  private final int index;
  private final int serviceCount;
  private final boolean dense;
  private final UnifiedJedis redis;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private record Order(
      String name, String operation, long amount, String authorization, String body) {
    Order withAmount(long newAmount) {
      return new Order(name, operation, newAmount, authorization, body);
    }
  }

  /** {@code number} is the balance if this subtree has the coordinator, and otherwise 0. */
  private record Reply(int status, long number) {
    static Reply createSuccess(long number) {
      return new Reply(200, number);
    }

    boolean isFailure() {
      return status != 200;
    }

    Reply mergeWith(Reply other) {
      return isFailure() ? this : other.isFailure() ? other : createSuccess(number + other.number);
    }
  }

  private CheckoutService(int index, int serviceCount, boolean dense, UnifiedJedis redis) {
    this.dense = dense;
    this.index = index;
    this.serviceCount = serviceCount;
    this.redis = redis;
  }

  /**
   * Takes the listening port, Redis's port, the number of services, and whether each shares a key.
   */
  public static void main(String[] arguments) throws IOException {
    int port = Integer.parseInt(arguments[0]);
    CheckoutService service =
        new CheckoutService(
            port - FIRST_PORT,
            Integer.parseInt(arguments[2]),
            Boolean.parseBoolean(arguments[3]),
            RedisClient.create(new HostAndPort("127.0.0.1", Integer.parseInt(arguments[1]))));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", service::handleRequest);
    server.start();
  }

  /** Returns the index of the service that reads the balance. The next one writes it. */
  public static int getReaderIndex(int serviceCount) {
    return 2 * getCoordinatorIndex(serviceCount) + 1;
  }

  private static int getCoordinatorIndex(int serviceCount) {
    return (serviceCount - 3) / 2;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String requestBody =
          new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      String[] segments = exchange.getRequestURI().getPath().split("/", -1);
      Reply reply =
          exchange.getRequestMethod().equals("GET")
              ? Reply.createSuccess(readBalance(segments[1]))
              : handleOrder(
                  new Order(
                      segments[1],
                      segments[2],
                      Long.parseLong(segments[3]),
                      exchange.getRequestHeaders().getFirst("Authorization"),
                      requestBody));
      byte[] body = Long.toString(reply.number).getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(reply.status, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Reply handleOrder(Order order) throws InterruptedException {
    redis.incr(COUNTER_PREFIX + index);
    if (dense) {
      updateDenseKeys();
    } else {
      updateSharedKeys(order);
    }
    int readerIndex = getReaderIndex(serviceCount);
    if (index == readerIndex) {
      return Reply.createSuccess(readBalance(order.name));
    }
    if (index == readerIndex + 1) {
      return Reply.createSuccess(writeBalance(order));
    }
    if (index == getCoordinatorIndex(serviceCount)) {
      return coordinateDeposit(order, readerIndex);
    }
    return index == 0 && order.operation.equals("locked")
        ? callUnderLock(order)
        : callSubtrees(order);
  }

  /** Gives every service a session, a cached price or a log. */
  private void updateDenseKeys() {
    switch (index % 3) {
      case 0 -> redis.set("session:" + index, "open", SetParams.setParams().ex(600));
      case 1 -> {
        if (redis.get("price:" + index) == null) {
          redis.set("price:" + index, "1999", SetParams.setParams().ex(30));
        }
      }
      default -> {
        redis.lpush("log:" + index, "checkout");
        redis.ltrim("log:" + index, 0, 9);
      }
    }
  }

  /** The values are short numbers, which a bundle keeps as they were recorded. */
  private void updateSharedKeys(Order order) {
    if (index == SESSION_INDEX) {
      redis.set("session", "1", SetParams.setParams().ex(600));
    } else if (index == PRICE_INDEX && redis.get("price") == null) {
      redis.set("price", "1999", SetParams.setParams().ex(30));
    } else if (index == LOG_INDEX) {
      redis.lpush("log", Long.toString(order.amount));
      redis.ltrim("log", 0, 9);
    }
  }

  private Reply coordinateDeposit(Order order, int readerIndex) throws InterruptedException {
    Reply balance = callService(readerIndex, order).join();
    if (balance.isFailure()) {
      return balance;
    }
    Thread.sleep(PROCESSING_MILLIS);
    long operand = order.amount + (order.operation.equals("increment") ? 0 : balance.number);
    return callService(readerIndex + 1, order.withAmount(operand)).join();
  }

  private Reply callUnderLock(Order order) throws InterruptedException {
    String lockKey = "lock:" + order.name + "balance";
    while (redis.setnx(lockKey, "held") == 0) {
      Thread.sleep(LOCK_RETRY_MILLIS);
    }
    try {
      return callSubtrees(order);
    } finally {
      redis.del(lockKey);
    }
  }

  private Reply callSubtrees(Order order) {
    Stream<Integer> callees =
        Stream.of(2 * index + 1, 2 * index + 2).filter(callee -> callee < serviceCount);
    List<Reply> replies =
        index % 2 == 0
            ? callees.map(callee -> callService(callee, order)).toList().stream()
                .map(CompletableFuture::join)
                .toList()
            : callees.map(callee -> callService(callee, order).join()).toList();
    return replies.stream().reduce(Reply.createSuccess(0), Reply::mergeWith);
  }

  private CompletableFuture<Reply> callService(int calleeIndex, Order order) {
    URI uri =
        URI.create(
            "http://127.0.0.1:%d/%s/%s/%d"
                .formatted(FIRST_PORT + calleeIndex, order.name, order.operation, order.amount));
    return client
        .sendAsync(
            HttpRequest.newBuilder(uri)
                .header("Authorization", order.authorization)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(order.body))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) ->
                response == null
                    ? new Reply(CALLEE_FAILED_STATUS, calleeIndex)
                    : new Reply(response.statusCode(), Long.parseLong(response.body())));
  }

  private long readBalance(String name) {
    return Long.parseLong(
        Objects.requireNonNullElse(redis.get(AccountService.formatKey(name)), "0"));
  }

  private long writeBalance(Order order) {
    String key = AccountService.formatKey(order.name);
    if (order.operation.equals("increment")) {
      return redis.incrBy(key, order.amount);
    }
    redis.set(key, Long.toString(order.amount));
    return order.amount;
  }
}
