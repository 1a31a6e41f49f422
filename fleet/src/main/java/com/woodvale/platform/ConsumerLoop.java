package com.woodvale.platform;

import com.woodvale.util.Document;
import com.woodvale.util.Threads;

/** Consumes a flow's queue on the calling thread, and reconnects after an error. */
public record ConsumerLoop(Shop shop, Component.Subscriber subscriber) implements Runnable {
  private static final long RETRY_DELAY_MILLIS = 200;

  @Override
  public void run() {
    QueueKind kind = shop.traits().queueKind();
    while (!Thread.currentThread().isInterrupted()) {
      try {
        kind.createQueue(shop.redis(), shop.getQueueKey());
        while (!Thread.currentThread().isInterrupted()) {
          kind.consumeMessage(shop.redis(), shop.getQueueKey(), this::handleMessage);
        }
      } catch (RuntimeException e) {
        System.err.println("consumer of " + shop.getQueueKey() + " failed: " + e);
        Threads.sleepMillis(RETRY_DELAY_MILLIS);
      }
    }
  }

  private void handleMessage(String body) {
    Document message = shop.traits().decodeMessage(Document.parse(body));
    subscriber.handler().accept(shop, message);
    shop.countFinishedTask(message);
  }
}
