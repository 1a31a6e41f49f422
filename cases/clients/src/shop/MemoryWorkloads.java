package shop;

import io.lettuce.core.*;
import io.lettuce.core.codec.*;
import java.util.*;
import java.util.concurrent.*;

public final class MemoryWorkloads {
  private static final BlockingQueue<byte[]> QUEUE = new LinkedBlockingQueue<>();

  /** Stores one 100 KB value under `count` keys in one pipeline. */
  public static String storeCopies(Map<String, String> parameters) throws Exception {
    RedisClient client = RedisClient.create("redis://127.0.0.1:" + parameters.get("port"));
    int count = Integer.parseInt(parameters.get("count"));
    return parameters.get("codec").equals("composed")
        ? storeCopies(
            client, RedisCodec.of(StringCodec.UTF8, ByteArrayCodec.INSTANCE), key -> key, count)
        : storeCopies(client, ByteArrayCodec.INSTANCE, String::getBytes, count);
  }

  private static <K> String storeCopies(
      RedisClient client,
      RedisCodec<K, byte[]> codec,
      java.util.function.Function<String, K> toKey,
      int count)
      throws Exception {
    byte[] value = new byte[100_000];
    try (var connection = client.connect(codec)) {
      connection.setAutoFlushCommands(false);
      List<RedisFuture<String>> futures = new ArrayList<>();
      for (int index = 0; index < count; index++) {
        futures.add(connection.async().set(toKey.apply("banner:" + index), value));
      }
      System.gc();
      long heapMib = (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
      connection.flushCommands();
      int storedCount = 0;
      for (RedisFuture<String> future : futures) {
        try {
          storedCount += future.get(30, TimeUnit.SECONDS).equals("OK") ? 1 : 0;
        } catch (ExecutionException failure) {
          // Counted by the difference between count and storedCount.
        }
      }
      return "stored=" + storedCount + " heap_mib=" + heapMib;
    }
  }

  public static long clearQueue(Map<String, String> parameters) throws Exception {
    for (int index = 0; index < 400; index++) {
      QUEUE.add(new byte[300_000]);
      QUEUE.clear();
    }
    return HostService.measureHeapMib(parameters);
  }
}
