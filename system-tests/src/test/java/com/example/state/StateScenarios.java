package com.example.state;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;

/**
 * Flows that depend on their process's memory. Arguments: the ports of Redis and of the service.
 */
public final class StateScenarios {
  public static final List<String> BUGS =
      List.of("cached", "forked", "limited", "latched", "guarded");
  public static final List<String> TWINS = List.of("numbered");

  private static final long WORK_MILLIS = 120;

  private final int redisPort;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Map<String, CountDownLatch> latches = new ConcurrentHashMap<>();
  private final AtomicLong requestCount = new AtomicLong();
  private volatile String cachedAmount;

  private StateScenarios(int redisPort) {
    this.redisPort = redisPort;
  }

  public static void main(String[] arguments) throws IOException {
    ScenarioServer.startServer(
        Integer.parseInt(arguments[1]),
        new StateScenarios(Integer.parseInt(arguments[0]))::runScenario);
  }

  private void runScenario(String scenario, String key) throws InterruptedException {
    switch (scenario) {
      case "configure" -> {
        runCommand(redis -> redis.set("amount", "25"));
        getAmount();
      }
      case "cached" -> addAmount(key, getAmount());
      case "forked" -> {
        long amount = getAmount();
        String ownKey = key + ":" + runCommand(redis -> redis.incr("sequence"));
        Callable<String> deposit = () -> addAmount(ownKey, amount);
        executor.invokeAll(List.of(deposit, deposit));
      }
      case "limited" -> {
        runCommand(redis -> redis.eval("return redis.call('INCR', KEYS[1])", 1, key + ":requests"));
        addAmount(key, 25);
      }
      case "latched" -> {
        CountDownLatch latch = latches.computeIfAbsent(key, unused -> new CountDownLatch(2));
        latch.countDown();
        var unused = latch.await(1, TimeUnit.SECONDS);
        latches.remove(key);
        addAmount(key, 25);
      }
      case "guarded" -> {
        String balance;
        synchronized (this) {
          balance = runCommand(redis -> redis.get(key));
        }
        Thread.sleep(WORK_MILLIS);
        synchronized (this) {
          runCommand(redis -> redis.get("amount"));
          runCommand(redis -> redis.set(key, balance + "+25"));
        }
      }
      case "numbered" -> {
        long number = requestCount.incrementAndGet();
        if (runCommand(redis -> redis.get(key)) == null) {
          Thread.sleep(WORK_MILLIS);
          runCommand(
              redis -> redis.set(key, "cancelled by r-" + number + " of r-" + requestCount.get()));
        }
      }
      default -> throw new IllegalArgumentException("unknown scenario " + scenario);
    }
  }

  private long getAmount() {
    if (cachedAmount == null) {
      cachedAmount = runCommand(redis -> redis.get("amount"));
    }
    return Long.parseLong(cachedAmount);
  }

  /** The environment variable {@code FIXED} selects a build that takes a lock. */
  private String addAmount(String key, long amount) throws InterruptedException {
    if (System.getenv("FIXED") == null) {
      return writeBack(key, amount);
    }
    while (runCommand(
            redis -> redis.set("lock:" + key, "held", SetParams.setParams().nx().px(5000)))
        == null) {
      Thread.sleep(10);
    }
    try {
      return writeBack(key, amount);
    } finally {
      runCommand(redis -> redis.get("lock:" + key) == null ? 0 : redis.del("lock:" + key));
    }
  }

  private String writeBack(String key, long amount) throws InterruptedException {
    long balance =
        Long.parseLong(Objects.requireNonNullElse(runCommand(redis -> redis.get(key)), "0"));
    Thread.sleep(WORK_MILLIS);
    return runCommand(redis -> redis.set(key, Long.toString(balance + amount)));
  }

  private <T> T runCommand(Function<Jedis, T> command) {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort, 0)) {
      return command.apply(redis);
    }
  }
}
