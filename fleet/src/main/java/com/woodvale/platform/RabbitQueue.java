package com.woodvale.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rabbitmq.client.Channel;
import com.rabbitmq.client.Connection;
import com.rabbitmq.client.ConnectionFactory;
import com.woodvale.util.Address;
import com.woodvale.util.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** A RabbitMQ queue with publisher confirms. The queues of a process share one connection. */
final class RabbitQueue implements MessageQueue {
  private static final Map<Address, Connection> CONNECTIONS = new ConcurrentHashMap<>();

  private final Address broker;
  private final String queueName;
  private final Queue<Channel> idleChannels = new ConcurrentLinkedQueue<>();

  RabbitQueue(Address broker, String queueName) {
    this.broker = broker;
    this.queueName = queueName;
  }

  @Override
  public void publishMessage(String message) {
    try {
      Channel channel = idleChannels.poll();
      if (channel == null) {
        channel = openChannel();
        channel.confirmSelect();
      }
      channel.basicPublish("", queueName, null, message.getBytes(UTF_8));
      channel.waitForConfirmsOrDie();
      idleChannels.add(channel);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot publish to " + queueName, e);
    } catch (InterruptedException e) {
      throw Threads.wrapInterrupt(e);
    }
  }

  @Override
  public void startConsumer(String consumerName, Consumer<String> handler) {
    try {
      Channel channel = openChannel();
      channel.queueDeclare(
          queueName,
          /* durable= */ true,
          /* exclusive= */ false,
          /* autoDelete= */ false,
          Map.of());
      channel.basicQos(1);
      channel.basicConsume(
          queueName,
          /* autoAck= */ false,
          consumerName,
          (tag, delivery) -> {
            handler.accept(new String(delivery.getBody(), UTF_8));
            channel.basicAck(delivery.getEnvelope().getDeliveryTag(), /* multiple= */ false);
          },
          tag -> System.err.println("the broker cancelled consumer " + tag));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot consume " + queueName, e);
    }
  }

  private Channel openChannel() throws IOException {
    return CONNECTIONS.computeIfAbsent(broker, RabbitQueue::openConnection).createChannel();
  }

  private static Connection openConnection(Address broker) {
    ConnectionFactory factory = new ConnectionFactory();
    factory.setHost(broker.host());
    factory.setPort(broker.port());
    try {
      return factory.newConnection(Executors.newCachedThreadPool());
    } catch (IOException | TimeoutException e) {
      throw new IllegalStateException("cannot connect to RabbitMQ at " + broker, e);
    }
  }
}
