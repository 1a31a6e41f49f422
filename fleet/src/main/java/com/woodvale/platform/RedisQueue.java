package com.woodvale.platform;

import com.woodvale.store.Key;
import com.woodvale.store.Redis;
import com.woodvale.util.Threads;
import java.util.function.Consumer;

/** A queue in a Redis key. Each consumer has its own thread, and reconnects after an error. */
record RedisQueue(QueueKind kind, Redis redis, Key key) implements MessageQueue {
  private static final long RETRY_DELAY_MILLIS = 200;

  @Override
  public void publishMessage(String message) {
    kind.publishMessage(redis, key, message);
  }

  @Override
  public void startConsumer(String consumerName, Consumer<String> handler) {
    new Thread(() -> consumeMessages(handler), consumerName).start();
  }

  private void consumeMessages(Consumer<String> handler) {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        kind.createQueue(redis, key);
        while (!Thread.currentThread().isInterrupted()) {
          kind.consumeMessage(redis, key, handler);
        }
      } catch (RuntimeException e) {
        System.err.println("consumer of " + key + " failed: " + e);
        Threads.sleepMillis(RETRY_DELAY_MILLIS);
      }
    }
  }
}
