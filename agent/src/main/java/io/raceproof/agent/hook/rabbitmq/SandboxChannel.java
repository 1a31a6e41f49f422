package io.raceproof.agent.hook.rabbitmq;

import com.rabbitmq.client.Envelope;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Command;
import io.raceproof.agent.util.AgentLog;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.rabbitmq.model.RabbitMessage;
import io.raceproof.stores.rabbitmq.model.RabbitOperation;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Delivers messages to one channel's consumers in replay mode. Its thread waits at a poll gate
 * whenever no handler runs and some consumer is below its own and the channel's prefetch count.
 * Thread-safe.
 */
final class SandboxChannel {
  private final long channelId;
  private final Map<String, TracedConsumer> consumersByTag = new LinkedHashMap<>();
  private final Map<Long, String> consumerTagsByDelivery = new HashMap<>();
  private final Map<String, Integer> prefetchCountsByTag = new HashMap<>();

  /** The limit of each consumer that is added from now on. */
  private int prefetchCount;

  private int channelPrefetchCount;
  private Executor executor = Runnable::run;
  private long lastDeliveryTag;
  private boolean handlerRunning;
  private boolean started;

  SandboxChannel(long channelId) {
    this.channelId = channelId;
  }

  synchronized void setPrefetchCount(int count, boolean global) {
    if (global) {
      channelPrefetchCount = count;
      notifyAll();
    } else {
      prefetchCount = count;
    }
  }

  /** Runs the handlers on the threads that the application gave the channel's connection. */
  synchronized void setExecutor(Executor consumerExecutor) {
    executor = consumerExecutor;
  }

  synchronized void addConsumer(String tag, TracedConsumer consumer) {
    consumersByTag.put(tag, consumer);
    prefetchCountsByTag.put(tag, prefetchCount);
    notifyAll();
    if (!started) {
      started = true;
      DaemonThreads.startThread("raceproof-rabbitmq", this::deliverMessages);
    }
  }

  synchronized void removeConsumer(String tag) {
    consumersByTag.remove(tag);
    prefetchCountsByTag.remove(tag);
  }

  synchronized void removeDeliveries(Set<Long> deliveryTags) {
    consumerTagsByDelivery.keySet().removeAll(deliveryTags);
    notifyAll();
  }

  synchronized void endHandler() {
    handlerRunning = false;
    notifyAll();
  }

  private void deliverMessages() {
    try {
      while (true) {
        Map<String, TracedConsumer> ready = awaitReadyConsumers();
        List<String> queues = ready.values().stream().map(TracedConsumer::getQueue).toList();
        Operation poll =
            new RabbitOperation(RabbitOperation.Type.POLL, channelId, queues, RabbitMessage.NONE)
                .toOperation(Completion.PENDING);
        Command.gatePoll(poll, List.of()).join();
        Operation reply = AgentRuntime.getBackend().executeOperation(poll);
        if (reply != null) {
          RabbitOperation delivery = RabbitOperation.fromOperation(reply);
          Map.Entry<String, TracedConsumer> consumer =
              List.copyOf(ready.entrySet()).get(queues.indexOf(delivery.queues().get(0)));
          deliverMessage(consumer.getKey(), consumer.getValue(), delivery);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized Map<String, TracedConsumer> awaitReadyConsumers()
      throws InterruptedException {
    while (true) {
      Map<String, TracedConsumer> ready = new LinkedHashMap<>(consumersByTag);
      ready.keySet().removeIf(this::isAtLimit);
      if (!handlerRunning && !ready.isEmpty()) {
        return ready;
      }
      wait();
    }
  }

  private boolean isAtLimit(String consumerTag) {
    int ownLimit = prefetchCountsByTag.getOrDefault(consumerTag, 0);
    return (channelPrefetchCount > 0 && consumerTagsByDelivery.size() >= channelPrefetchCount)
        || (ownLimit > 0
            && Collections.frequency(consumerTagsByDelivery.values(), consumerTag) >= ownLimit);
  }

  private void deliverMessage(
      String consumerTag, TracedConsumer consumer, RabbitOperation delivery) {
    long deliveryTag;
    Executor handlerExecutor;
    synchronized (this) {
      handlerExecutor = executor;
      handlerRunning = true;
      deliveryTag = ++lastDeliveryTag;
      if (!consumer.isAutoAck()) {
        consumerTagsByDelivery.put(deliveryTag, consumerTag);
      }
    }
    handlerExecutor.execute(() -> runHandler(consumerTag, consumer, deliveryTag, delivery));
  }

  private void runHandler(
      String consumerTag, TracedConsumer consumer, long deliveryTag, RabbitOperation delivery) {
    RabbitMessage message = delivery.message();
    Envelope envelope =
        new Envelope(
            deliveryTag,
            delivery.type() == RabbitOperation.Type.REDELIVERY,
            message.exchange(),
            message.routingKey());
    try {
      consumer.handleDelivery(
          consumerTag, envelope, Messages.decodeProperties(message), message.body().unwrap());
    } catch (IOException | RuntimeException failure) {
      // The library would close the channel, but later runs need it.
      AgentLog.logFailure("a RabbitMQ consumer failed", failure);
      removeDeliveries(Set.of(deliveryTag));
    }
  }
}
