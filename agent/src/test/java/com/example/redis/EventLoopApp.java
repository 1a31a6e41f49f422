package com.example.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.concurrent.TimeUnit;

/** Reads the key {@code stock} from a Netty event loop until it is killed. Argument: the URI. */
public final class EventLoopApp {
  private EventLoopApp() {}

  public static void main(String[] arguments) {
    RedisAsyncCommands<String, String> redis = RedisClient.create(arguments[0]).connect().async();
    var unused =
        new DefaultEventExecutor()
            .scheduleWithFixedDelay(
                () -> redis.get("stock").toCompletableFuture().isDone(),
                0,
                200,
                TimeUnit.MILLISECONDS);
  }
}
