package com.example.state;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

/**
 * A lost deposit and a double charge, whose fix the environment variable {@code BUILD} selects.
 * Arguments: the ports of Redis, of the service and of the payment gateway.
 */
public final class IncompleteFixScenarios {
  private static final String BUILD = System.getenv().getOrDefault("BUILD", "");
  private static final long WORK_MILLIS = 500;
  private static final long AMOUNT = 40;
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static final AtomicLong SEQUENCE = new AtomicLong();
  private static final Map<String, Long> NUMBERS_BY_KEY = new ConcurrentHashMap<>();
  private static final Map<String, Object> MONITORS_BY_KEY = new ConcurrentHashMap<>();

  private IncompleteFixScenarios() {}

  public static void main(String[] arguments) throws IOException {
    ScenarioServer.startServer(
        Integer.parseInt(arguments[1]),
        (scenario, key) -> {
          try (Jedis redis = new Jedis("127.0.0.1", Integer.parseInt(arguments[0]), 0)) {
            if (scenario.equals("invoice")) {
              payInvoice(redis, key, URI.create("http://127.0.0.1:" + arguments[2] + "/charges"));
            } else if (BUILD.startsWith("wait")) {
              depositAfterWait(redis, key);
            } else if (BUILD.startsWith("monitor")) {
              depositUnderMonitor(redis, key);
            } else if (BUILD.startsWith("swap")) {
              depositByCompareAndSet(redis, key);
            } else if (BUILD.startsWith("rollout") && isInRollout()) {
              redis.incrBy(key, AMOUNT);
            } else {
              depositAmount(redis, key);
            }
          }
        });
  }

  private static boolean isInRollout() {
    int draw = ThreadLocalRandom.current().nextInt(1000);
    return switch (BUILD) {
      case "rollout-except-first" -> draw > 0;
      case "rollout-except-last" -> draw < 999;
      default -> draw < 1000;
    };
  }

  private static void depositAmount(Jedis redis, String key) throws InterruptedException {
    long balance = Long.parseLong(redis.get(key));
    Thread.sleep(WORK_MILLIS);
    redis.set(key, Long.toString(balance + AMOUNT));
  }

  /** The timeout is longer than one other request's work, and shorter than a queue's. */
  private static void depositAfterWait(Jedis redis, String key) throws InterruptedException {
    String lockKey = "lock:" + key;
    long deadlineMillis = System.currentTimeMillis() + 8 * WORK_MILLIS;
    boolean locked = redis.setnx(lockKey, "held") == 1;
    boolean released = false;
    while (!locked && !released && System.currentTimeMillis() < deadlineMillis) {
      Thread.sleep(WORK_MILLIS);
      if (BUILD.equals("wait-without-lock")) {
        released = !redis.exists(lockKey);
      } else {
        locked = redis.setnx(lockKey, "held") == 1;
      }
    }
    if (!locked && !released && !BUILD.equals("wait-then-proceed")) {
      throw new ScenarioServer.Refusal();
    }
    depositAmount(redis, key);
    if (locked) {
      redis.del(lockKey);
    }
  }

  private static void depositUnderMonitor(Jedis redis, String key) throws InterruptedException {
    synchronized (MONITORS_BY_KEY.computeIfAbsent(key, unused -> new Object())) {
      depositAmount(redis, key);
      if (BUILD.equals("monitor-removed")) {
        MONITORS_BY_KEY.remove(key);
      }
    }
  }

  /** Only a third request can interleave with the fallback. */
  private static void depositByCompareAndSet(Jedis redis, String key) throws InterruptedException {
    redis.watch(key);
    long balance = Long.parseLong(redis.get(key));
    Transaction transaction = redis.multi();
    transaction.set(key, Long.toString(balance + AMOUNT));
    if (transaction.exec() == null) {
      if (BUILD.equals("swap-then-refuse")) {
        throw new ScenarioServer.Refusal();
      }
      depositAmount(redis, key);
    }
  }

  private static void payInvoice(Jedis redis, String key, URI gateway)
      throws IOException, InterruptedException {
    if (!redis.get(key).equals("unpaid")) {
      throw new ScenarioServer.Refusal();
    }
    Thread.sleep(WORK_MILLIS);
    HttpRequest.Builder charge =
        HttpRequest.newBuilder(gateway)
            .POST(HttpRequest.BodyPublishers.ofString("{\"invoice\":\"" + key + "\"}"));
    if (BUILD.startsWith("key")) {
      charge.header("Idempotency-Key", key + getKeySuffix(key));
    }
    CLIENT.send(charge.build(), HttpResponse.BodyHandlers.ofString());
    redis.set(key, "paid");
  }

  private static String getKeySuffix(String key) {
    return switch (BUILD) {
      case "key-with-slot" -> ":" + System.getenv("SLOT");
      case "key-with-digest" -> ":" + System.getenv("SLOT").hashCode();
      case "key-with-sequence" ->
          ":" + NUMBERS_BY_KEY.computeIfAbsent(key, unused -> SEQUENCE.incrementAndGet());
      default -> "";
    };
  }
}
