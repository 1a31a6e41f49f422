package com.woodvale.platform;

import java.util.function.Consumer;

/** A flow's queue, which delivers each message to one consumer, in order. Thread-safe. */
interface MessageQueue {
  /** Returns once the queue holds {@code message}. */
  void publishMessage(String message);

  /** Starts a consumer that passes one message at a time to {@code handler}. */
  void startConsumer(String consumerName, Consumer<String> handler);
}
