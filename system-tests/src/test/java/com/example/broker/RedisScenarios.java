package com.example.broker;

import com.example.scenario.ScenarioServer;
import io.lettuce.core.RedisClient;
import io.lettuce.core.pubsub.RedisPubSubAdapter;
import io.lettuce.core.pubsub.StatefulRedisPubSubConnection;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPubSub;

/**
 * Races through Redis consumers, key listings and times to live. Arguments: the ports of Redis and
 * of the service.
 */
public record RedisScenarios(int redisPort) {
  public static final List<String> BUGS = List.of("job", "jedis", "lettuce", "listing", "ttl");
  public static final List<String> TWINS =
      List.of("job-fixed", "jedis-fixed", "lettuce-fixed", "listing-unused", "ttl-floor");

  private static final long OVERLAP_MILLIS = 100;

  public static void main(String[] arguments) throws IOException {
    RedisScenarios scenarios = new RedisScenarios(Integer.parseInt(arguments[0]));
    scenarios.startConsumers();
    ScenarioServer.startServer(Integer.parseInt(arguments[1]), scenarios::runScenario);
  }

  private void runScenario(String scenario, String key) throws InterruptedException {
    try (Jedis redis = openConnection()) {
      switch (scenario) {
        case "listing", "listing-unused" -> {
          boolean first = redis.keys(key + ":*").isEmpty();
          Thread.sleep(OVERLAP_MILLIS);
          if (first || scenario.equals("listing-unused")) {
            redis.set(key + ":" + UUID.randomUUID(), "playing");
            redis.incrBy(key + "-fees", 170);
          }
        }
        case "ttl", "ttl-floor" -> {
          long seconds = Math.max(0, redis.ttl(key));
          Thread.sleep(OVERLAP_MILLIS);
          long floor = ThreadLocalRandom.current().nextLong(600, 6000);
          redis.setex(
              key, scenario.equals("ttl") ? seconds + 3600 : Math.max(seconds, floor), "paid");
        }
        default -> placeOrder(scenario, key);
      }
    }
  }

  /** Announces an order before storing it, or in the twins after. */
  private void placeOrder(String scenario, String key) {
    String order = key + ":" + UUID.randomUUID();
    String consumer = scenario.split("-", 2)[0];
    try (Jedis redis = openConnection()) {
      if (TWINS.contains(scenario)) {
        redis.set(order, "170");
      }
      if (consumer.equals("job")) {
        redis.rpush("orders", order);
      } else {
        redis.publish(consumer, order);
      }
      if (BUGS.contains(scenario)) {
        redis.set(order, "170");
      }
    }
  }

  private void writeInvoice(String order) {
    try (Jedis redis = openConnection()) {
      String amount = redis.get(order);
      if (amount != null) {
        redis.set(order + ":invoice", amount);
      }
    }
  }

  private void drainQueue() {
    try (Jedis redis = openConnection()) {
      for (String order; (order = redis.lpop("orders")) != null; ) {
        writeInvoice(order);
      }
    }
  }

  private void startConsumers() {
    var unused =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleWithFixedDelay(this::drainQueue, 0, 50, TimeUnit.MILLISECONDS);
    JedisPubSub subscriber =
        new JedisPubSub() {
          @Override
          public void onMessage(String channel, String order) {
            writeInvoice(order);
          }
        };
    new Thread(() -> openConnection().subscribe(subscriber, "jedis")).start();
    ExecutorService pool = Executors.newCachedThreadPool();
    StatefulRedisPubSubConnection<String, String> connection =
        RedisClient.create("redis://127.0.0.1:" + redisPort).connectPubSub();
    connection.addListener(
        new RedisPubSubAdapter<>() {
          @Override
          public void message(String pattern, String channel, String order) {
            pool.execute(() -> writeInvoice(order));
          }
        });
    connection.sync().psubscribe("lett*");
  }

  private Jedis openConnection() {
    return new Jedis("127.0.0.1", redisPort);
  }
}
