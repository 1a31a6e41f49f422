package com.example.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rabbitmq.client.Address;
import com.rabbitmq.client.Channel;
import com.rabbitmq.client.Connection;
import com.rabbitmq.client.ConnectionFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Publishes each cart to two competing consumers in this process. */
final class CartQueues {
  private static final int CONSUMER_COUNT = 2;

  private CartQueues() {}

  static CartHandler connectKafka(String address, String topic, CartHandler receiver) {
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      new Thread(() -> pollTopic(address, topic, receiver)).start();
    }
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", address),
            new StringSerializer(),
            new StringSerializer());
    return cart -> {
      // This key spreads one user's carts over the partitions.
      var unused =
          producer.send(new ProducerRecord<>(topic, cart.get("total").asText(), cart.toString()));
    };
  }

  static CartHandler connectRabbit(String address, String queue, CartHandler receiver)
      throws IOException, TimeoutException {
    Connection connection = new ConnectionFactory().newConnection(Address.parseAddresses(address));
    Channel publisher = connection.createChannel();
    publisher.queueDeclare(queue, true, false, false, Map.of());
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      connection
          .createChannel()
          .basicConsume(
              queue,
              true,
              (tag, delivery) -> receiveCart(new String(delivery.getBody(), UTF_8), receiver),
              tag -> {});
    }
    return cart -> publisher.basicPublish("", queue, null, cart.toString().getBytes(UTF_8));
  }

  private static void pollTopic(String address, String topic, CartHandler receiver) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", address, "group.id", topic, "auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (true) {
        for (var message : consumer.poll(Duration.ofSeconds(1))) {
          receiveCart(message.value(), receiver);
        }
      }
    }
  }

  private static void receiveCart(String document, CartHandler receiver) {
    try {
      receiver.handleCart(StackService.parseCart(document));
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }
}
