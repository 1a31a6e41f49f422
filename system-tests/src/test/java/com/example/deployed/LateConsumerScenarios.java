package com.example.deployed;

import com.example.scenario.ScenarioServer;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandTimeoutException;
import io.lettuce.core.api.StatefulRedisConnection;
import java.io.IOException;
import java.nio.channels.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import redis.clients.jedis.Jedis;

/**
 * Requests that race with their own consumer. Arguments: the ports of the service and of Redis, and
 * a file with the real time in milliseconds that passes before the consumer's first poll. If a
 * fourth argument names a file with a command timeout in milliseconds, the consumer polls through
 * Lettuce.
 */
public final class LateConsumerScenarios {
  private static final long OVERLAP_MILLIS = 1000;

  private LateConsumerScenarios() {}

  public static void main(String[] arguments) throws IOException {
    int redisPort = Integer.parseInt(arguments[1]);
    long delayMillis = Long.parseLong(Files.readString(Path.of(arguments[2])));
    if (arguments.length > 3) {
      Duration timeout = Duration.ofMillis(Long.parseLong(Files.readString(Path.of(arguments[3]))));
      new Thread(() -> consumeWithTimeout(redisPort, timeout)).start();
    } else {
      new Thread(() -> consumeCredits(redisPort, delayMillis)).start();
    }
    ScenarioServer.startServer(
        Integer.parseInt(arguments[0]),
        (scenario, key) -> {
          try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
            redis.incrBy(key + ":ledger", 170);
            long balance = Long.parseLong(redis.get(key));
            Thread.sleep(OVERLAP_MILLIS);
            redis.set(key, Long.toString(balance + 170));
            redis.rpush("credits", key);
          }
        });
  }

  private static void consumeCredits(int redisPort, long delayMillis) {
    try (Selector realTimer = Selector.open();
        Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      realTimer.select(delayMillis);
      while (true) {
        repairBalance(redis, redis.blpop(0, "credits").get(1));
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void consumeWithTimeout(int redisPort, Duration timeout) {
    try (StatefulRedisConnection<String, String> connection =
            RedisClient.create("redis://127.0.0.1:" + redisPort).connect();
        Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      connection.setTimeout(timeout);
      while (true) {
        try {
          repairBalance(redis, connection.sync().blpop(0, "credits").getValue());
        } catch (RedisCommandTimeoutException e) {
          System.err.println("BLPOP timed out after " + timeout);
        }
      }
    }
  }

  /** Repairs the balance of a twin from its ledger. */
  private static void repairBalance(Jedis redis, String key) {
    redis.eval(
        "redis.call('SET', KEYS[1], redis.call('GET', KEYS[2]))",
        2,
        key,
        key.contains("-fixed") ? key + ":ledger" : key);
  }
}
