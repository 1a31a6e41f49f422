package com.example.state;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import redis.clients.jedis.Jedis;

/**
 * Two races, of which the environment variable {@code BUILD} selects a variant. Arguments: the
 * ports of Redis and of the service.
 */
public final class RerunScenarios {
  public static final List<String> BUGS = List.of("coupon", "sale");

  /** Two sales from this stock are correct in any order, and two from one less are not. */
  public static final int INITIAL_STOCK = 5;

  private static final String BUILD = System.getenv().getOrDefault("BUILD", "");
  private static final long WORK_MILLIS = 120;
  private static final Set<String> USED_COUPONS = ConcurrentHashMap.newKeySet();

  private RerunScenarios() {}

  public static void main(String[] arguments) throws IOException {
    ScenarioServer.startServer(
        Integer.parseInt(arguments[1]),
        (scenario, key) -> {
          try (Jedis redis = new Jedis("127.0.0.1", Integer.parseInt(arguments[0]), 0)) {
            redis.incr("requests");
            if (scenario.equals("sale")) {
              sellUnit(redis, key);
            } else if (BUILD.equals("synchronized")) {
              synchronized (RerunScenarios.class) {
                redeemCoupon(redis, key);
              }
            } else if (!BUILD.equals("idle")) {
              redeemCoupon(redis, key);
            }
          }
        });
  }

  private static void sellUnit(Jedis redis, String key) throws InterruptedException {
    if (Long.parseLong(redis.get(key)) < INITIAL_STOCK - 1) {
      throw new ScenarioServer.Refusal();
    }
    Thread.sleep(WORK_MILLIS);
    redis.decr(key);
  }

  private static void redeemCoupon(Jedis redis, String key) throws InterruptedException {
    if (USED_COUPONS.contains(key)) {
      return;
    }
    if ((BUILD.equals("atomic") ? redis.setGet(key, "used") : redis.get(key)) != null) {
      if (BUILD.equals("remembering")) {
        USED_COUPONS.add(key);
      }
      return;
    }
    Thread.sleep(WORK_MILLIS);
    redis.set(key, "used");
    redis.incrBy(key + (BUILD.equals("undeclared") ? ":bonus" : ":credit"), 25);
  }
}
