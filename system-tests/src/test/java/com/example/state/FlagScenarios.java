package com.example.state;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

/**
 * Flows that depend on a flag which the service reads from Redis at start-up. With the flag, {@code
 * watched} is correct and {@code unwatched} loses updates. Without it, the reverse holds.
 * Arguments: the ports of Redis and of the service.
 */
public final class FlagScenarios {
  public static final String FLAG = "flag";

  private static final long WORK_MILLIS = 120;

  private FlagScenarios() {}

  public static void main(String[] arguments) throws IOException {
    int redisPort = Integer.parseInt(arguments[0]);
    boolean flag;
    try (Jedis redis = new Jedis("127.0.0.1", redisPort, 0)) {
      flag = redis.exists(FLAG);
    }
    ScenarioServer.startServer(
        Integer.parseInt(arguments[1]),
        (scenario, key) -> {
          try (Jedis redis = new Jedis("127.0.0.1", redisPort, 0)) {
            addAmount(redis, key, flag == scenario.equals("watched"));
          }
        });
  }

  private static void addAmount(Jedis redis, String key, boolean watches)
      throws InterruptedException {
    for (List<Object> replies = null; replies == null; ) {
      if (watches) {
        redis.watch(key);
      }
      long balance = Long.parseLong(Objects.requireNonNullElse(redis.get(key), "0"));
      Thread.sleep(WORK_MILLIS);
      Transaction transaction = redis.multi();
      transaction.set(key, Long.toString(balance + 25));
      replies = transaction.exec();
    }
  }
}
