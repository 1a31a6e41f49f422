package com.example.accounts;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.faulttest.load.UninstrumentedSleep;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.UnifiedJedis;

/**
 * The real service of the fault test: {@code /NAME/OPERATION/AMOUNT} on balances in Redis. The
 * agent distinguishes 1,024 first segments but only 32 later ones, so the name comes first to give
 * each race its own code sites.
 */
public final class AccountService {
  /** If true, SIGTERM lets the requests in progress finish, as an application server does. */
  public static final String GRACEFUL_SHUTDOWN_PROPERTY = "accounts.graceful-shutdown";

  /** A name with this prefix is that of a view counter, and not of a balance. */
  public static final String VIEW_NAME_PREFIX = "v";

  /** Longer than a batch interval, so that one request's events span several batches. */
  private static final long PROCESSING_MILLIS = 400;

  private final UnifiedJedis redis;

  private AccountService(UnifiedJedis redis) {
    this.redis = redis;
  }

  /** Takes the listening port and Redis's port. */
  public static void main(String[] arguments) throws IOException {
    AccountService service =
        new AccountService(
            RedisClient.create(new HostAndPort("127.0.0.1", Integer.parseInt(arguments[1]))));
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
            0);
    ExecutorService executor = Executors.newCachedThreadPool();
    server.setExecutor(executor);
    server.createContext("/", service::handleRequest);
    server.start();
    if (Boolean.getBoolean(GRACEFUL_SHUTDOWN_PROPERTY)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> service.shutDownGracefully(executor)));
    }
  }

  /** The name is no word of its own in the key, so Raceproof does not take it for an id. */
  public static String formatKey(String name) {
    return name.startsWith(VIEW_NAME_PREFIX)
        ? "views:" + name + "count"
        : "account:" + name + "balance";
  }

  public static String parseName(String key) {
    return key.replaceAll("^(account|views):|(balance|count)$", "");
  }

  private void shutDownGracefully(ExecutorService executor) {
    executor.shutdown();
    try {
      executor.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    redis.incr("shutdown-count");
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      String[] segments = exchange.getRequestURI().getPath().split("/", -1);
      String key = formatKey(segments[1]);
      long balance =
          switch (segments[2]) {
            case "rewrite" -> depositByRewrite(key, Long.parseLong(segments[3]));
            case "increment" -> depositByIncrement(key, Long.parseLong(segments[3]));
            default -> readBalance(key);
          };
      byte[] body = Long.toString(balance).getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private long depositByRewrite(String key, long amount) throws IOException {
    long balance = readBalance(key) + amount;
    simulateProcessing(key);
    redis.set(key, Long.toString(balance));
    return balance;
  }

  private long depositByIncrement(String key, long amount) throws IOException {
    long balance = readBalance(key);
    simulateProcessing(key);
    return balance < 0 ? balance : redis.incrBy(key, amount);
  }

  /** Half of the keys sleep in code that the agent rewrites, and half in code that it does not. */
  private static void simulateProcessing(String key) throws InterruptedIOException {
    try {
      if (key.hashCode() % 2 == 0) {
        Thread.sleep(PROCESSING_MILLIS);
      } else {
        UninstrumentedSleep.sleepMillis(PROCESSING_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the deposit was interrupted");
    }
  }

  private long readBalance(String key) {
    return Long.parseLong(Objects.requireNonNullElse(redis.get(key), "0"));
  }
}
