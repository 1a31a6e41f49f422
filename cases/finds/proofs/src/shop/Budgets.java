package shop;

import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;

/** Spending loses updates. A job polls every 2 s, and refills all budgets once a day. */
final class Budgets extends Flow {
  private static final long DAY_SECONDS = 86_400;

  @Override
  void startJobs() {
    if (Build.hasFeature("daily-job")) {
      Executors.newSingleThreadScheduledExecutor()
          .scheduleWithFixedDelay(Budgets::refillBudgets, 8, 2, TimeUnit.SECONDS);
    }
  }

  private static void refillBudgets() {
    try (Jedis redis = Server.POOL.getResource()) {
      if (redis.set("refilled", "true", new SetParams().nx().ex(DAY_SECONDS)) != null) {
        redis.smembers("budgets").forEach(id -> redis.set("budget:" + id, "1000"));
      }
    }
  }

  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = "budget:" + id;
    switch (action) {
      case "create" -> {
        redis.set(key, "1000");
        redis.sadd("budgets", id);
      }
      case "spend" -> {
        long left = Long.parseLong(redis.get(key));
        simulateWork();
        redis.set(key, Long.toString(left - getNumber(body, "amount")));
      }
      default -> {
        return createResponse("left", redis.get(key));
      }
    }
    return OK;
  }
}
