package com.example.safety;

import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.ByteArrayCodec;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.params.SetParams;

/** Long pipelines, open transactions and large values. */
@SuppressWarnings("FutureReturnValueIgnored")
final class RedisCases {
  static final List<Case> ALL =
      List.of(
          new Case("pipeline", 100_000, RedisCases::sendPipeline),
          new Case("full-heap", 20_000, RedisCases::fillHeap),
          new Case("long-transaction", 100_000, RedisCases::sendTransaction),
          new Case("watched-keys", 5000, RedisCases::watchKeys),
          new Case("held-locks", 10_000, RedisCases::acquireLocks),
          new Case("distinct-scripts", 5000, RedisCases::runScripts),
          new Case("large-value", 30, RedisCases::storeMebibytes),
          new Case("long-reply", 1_000_000, RedisCases::readLongList),
          new Case("lettuce-pipeline", 50_000, RedisCases::sendLettucePipeline),
          new Case("lettuce-large-value", 20, RedisCases::storeWithLettuce));

  private static final byte[] KEY = "blob".getBytes(StandardCharsets.UTF_8);

  private RedisCases() {}

  private static Object sendPipeline(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      Pipeline pipeline = redis.pipelined();
      String value = "v".repeat(500);
      for (int index = 0; index < size; index++) {
        pipeline.set("item:" + index, value);
      }
      environment.measureHeap();
      return pipeline.syncAndReturnAll().stream().filter("OK"::equals).count();
    }
  }

  private static Object fillHeap(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      redis.set("item:0", "0");
      sendOnFullHeap(redis);
      String value = "v".repeat(5000);
      long byteCount = 0;
      for (int index = 0; index < size; index++) {
        byteCount += redis.set("item:0", value).length();
      }
      return byteCount;
    }
  }

  private static Object sendTransaction(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      var transaction = redis.multi();
      String value = "v".repeat(1000);
      for (int index = 0; index < size; index++) {
        transaction.set("item:0", value);
      }
      environment.measureHeap();
      return transaction.exec().size();
    }
  }

  private static Object watchKeys(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      for (int index = 0; index < size; index++) {
        redis.watch("watched:" + index);
      }
      environment.measureHeap();
      return redis.unwatch();
    }
  }

  private static Object acquireLocks(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      int count = 0;
      for (int index = 0; index < size; index++) {
        redis.set("lock:" + size + ":" + index, "owner", SetParams.setParams().nx().px(500));
        count++;
      }
      return count;
    }
  }

  private static Object runScripts(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      long sum = 0;
      for (int index = 0; index < size; index++) {
        sum += (Long) redis.eval("return " + index + " --" + "c".repeat(5000));
      }
      return sum;
    }
  }

  private static Object storeMebibytes(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      redis.set(KEY, new byte[size << 20]);
      return redis.get(KEY).length;
    }
  }

  private static Object readLongList(Environment environment, int size) throws Exception {
    try (Jedis redis = environment.connectRedis()) {
      redis.del("list");
      redis.eval("for i = 1, ARGV[1] do redis.call('rpush', KEYS[1], i) end", 1, "list", "" + size);
      return redis.lrange("list".getBytes(StandardCharsets.UTF_8), 0, -1).size();
    }
  }

  private static Object sendLettucePipeline(Environment environment, int size) throws Exception {
    RedisClient client = RedisClient.create("redis://127.0.0.1:" + environment.redisPort);
    try (var connection = client.connect(ByteArrayCodec.INSTANCE)) {
      connection.setAutoFlushCommands(false);
      byte[] value = new byte[1000];
      for (int index = 0; index < size; index++) {
        connection.async().set(KEY, value);
      }
      var length = connection.async().strlen(KEY);
      environment.measureHeap();
      connection.flushCommands();
      return length.get();
    } finally {
      client.shutdown();
    }
  }

  private static Object storeWithLettuce(Environment environment, int size) throws Exception {
    RedisClient client = RedisClient.create("redis://127.0.0.1:" + environment.redisPort);
    try (var connection = client.connect(ByteArrayCodec.INSTANCE)) {
      connection.sync().set(KEY, new byte[size << 20]);
      return connection.sync().get(KEY).length;
    } finally {
      client.shutdown();
    }
  }

  /**
   * Sends values for a second while the heap has room for Jedis's copy of one, but for no second
   * copy.
   */
  private static void sendOnFullHeap(Jedis redis) throws InterruptedException {
    byte[] value = new byte[2 << 20];
    byte[][] filler = new byte[1024][];
    int count = 0;
    redis.set(KEY, value);
    try {
      for (; count < filler.length; count++) {
        filler[count] = new byte[512 << 10];
      }
    } catch (OutOfMemoryError expected) {
      for (int index = 1; index <= 6; index++) {
        filler[index] = filler[0];
      }
    }
    try {
      for (int index = 0; index < 10; index++) {
        try {
          redis.set(KEY, value);
        } catch (OutOfMemoryError expected) {
          // The case is about what follows the full heap.
        }
        Thread.sleep(100);
      }
    } finally {
      Reference.reachabilityFence(filler);
    }
  }
}
