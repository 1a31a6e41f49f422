package com.woodvale.platform;

import com.woodvale.store.Key;
import com.woodvale.store.Redis;
import java.util.List;
import java.util.function.Consumer;

/** The Redis structure behind a flow's message queue. */
public enum QueueKind {
  LIST {
    @Override
    void createQueue(Redis redis, Key queue) {}

    @Override
    void publishMessage(Redis redis, Key queue, String message) {
      redis.execute("RPUSH", queue, message);
    }

    @Override
    void consumeMessage(Redis redis, Key queue, Consumer<String> consumer) {
      List<String> reply = redis.execute("BLPOP", queue, BLOCK_SECONDS);
      if (!reply.isEmpty()) {
        consumer.accept(reply.get(1));
      }
    }
  },
  STREAM {
    @Override
    void createQueue(Redis redis, Key queue) {
      try {
        redis.execute("XGROUP", "CREATE", queue, GROUP, "0", "MKSTREAM");
      } catch (RuntimeException e) {
        if (!e.toString().contains("BUSYGROUP")) {
          throw e;
        }
      }
    }

    @Override
    void publishMessage(Redis redis, Key queue, String message) {
      redis.execute("XADD", queue, "*", "body", message);
    }

    @Override
    void consumeMessage(Redis redis, Key queue, Consumer<String> consumer) {
      // The reply is [stream, entry id, field, value].
      List<String> reply =
          redis.execute(
              "XREADGROUP",
              "GROUP",
              GROUP,
              Thread.currentThread().getName(),
              "COUNT",
              1,
              "BLOCK",
              BLOCK_SECONDS * 1000,
              "STREAMS",
              queue,
              ">");
      if (!reply.isEmpty()) {
        consumer.accept(reply.get(3));
        redis.execute("XACK", queue, GROUP, reply.get(1));
      }
    }
  };

  private static final int BLOCK_SECONDS = 2;
  private static final String GROUP = "workers";

  /** Idempotent. */
  abstract void createQueue(Redis redis, Key queue);

  abstract void publishMessage(Redis redis, Key queue, String message);

  /** Passes at most one message to {@code consumer}. */
  abstract void consumeMessage(Redis redis, Key queue, Consumer<String> consumer);
}
