package com.example.redis;

import java.util.List;
import org.redisson.Redisson;
import org.redisson.api.RScript;
import org.redisson.api.RedissonClient;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.Config;

/**
 * Arguments: library, URI with database 2, and {@code script} to set and decrement {@code stock},
 * or {@code consume} to pop from {@code jobs} forever.
 */
public final class ScriptAndQueueApp {
  private ScriptAndQueueApp() {}

  public static void main(String[] arguments) throws InterruptedException {
    boolean consumes = arguments[2].equals("consume");
    if (arguments[0].equals("redisson")) {
      useRedisson(arguments[1], consumes);
    } else {
      StoreClient client =
          arguments[0].equals("jedis")
              ? new JedisStoreClient(arguments[1])
              : new LettuceStoreClient(arguments[1]);
      while (consumes) {
        client.executeCommand("BLPOP jobs 50");
      }
      client.executeCommand("SET stock 5");
      client.executeCommand("EVAL " + RedisApplication.SCRIPT + " 1 stock");
    }
    System.exit(0);
  }

  private static void useRedisson(String uri, boolean consumes) throws InterruptedException {
    Config config = new Config().setCodec(StringCodec.INSTANCE).setNettyThreads(2);
    config
        .useSingleServer()
        .setAddress(uri.substring(0, uri.lastIndexOf('/')))
        .setDatabase(2)
        .setConnectionMinimumIdleSize(1)
        .setTimeout(120_000)
        .setConnectTimeout(120_000);
    RedissonClient client = Redisson.create(config);
    while (consumes) {
      client.getBlockingQueue("jobs").take();
    }
    client.getBucket("stock").set("5");
    client
        .getScript()
        .eval(
            RScript.Mode.READ_WRITE,
            RedisApplication.SCRIPT,
            RScript.ReturnType.VALUE,
            List.of("stock"));
  }
}
