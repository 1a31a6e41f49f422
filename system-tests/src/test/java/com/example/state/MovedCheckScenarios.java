package com.example.state;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import redis.clients.jedis.Jedis;

/**
 * A voucher that is credited twice. The environment variable {@code CHECKED_SUFFIX} selects the key
 * that is checked. Arguments: the ports of Redis and of the service.
 */
public final class MovedCheckScenarios {
  private static final String CHECKED_SUFFIX =
      System.getenv().getOrDefault("CHECKED_SUFFIX", ":status");
  private static final long WORK_MILLIS = 120;

  private MovedCheckScenarios() {}

  public static void main(String[] arguments) throws IOException {
    ScenarioServer.startServer(
        Integer.parseInt(arguments[1]),
        (scenario, key) -> {
          try (Jedis redis = new Jedis("127.0.0.1", Integer.parseInt(arguments[0]), 0)) {
            if (redis.get(key + CHECKED_SUFFIX) == null) {
              Thread.sleep(WORK_MILLIS);
              redis.set(key + ":receipt", "issued");
              redis.set(key + ":status", "used");
              redis.incrBy(key + ":credit", 25);
            }
          }
        });
  }
}
