package shop;

import static shop.Server.*;

import com.rabbitmq.client.*;
import java.net.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Debits by two consumers or behind outside calls. A flow with "safe" in its name always ends at
 * 850.
 */
final class Consumers {
  interface MessageHandler {
    void handleMessage(Channel channel, Delivery message) throws Exception;
  }

  static String formatMessage(Request r) {
    return "{\"account\":"
        + r.id
        + ",\"amount\":"
        + r.getAmount()
        + ",\"order\":\""
        + r.getText("order")
        + "\"}";
  }

  /** Returns whether the write applied, which it always does without {@code checksVersion}. */
  static boolean applyDebit(String flow, String message, boolean checksVersion) throws Exception {
    try (Request r =
        new Request(flow, new Request(flow, "0", message).getText("account"), message)) {
      int balance = r.delayValue(r.queryNumber("select quantity from # where id = ?", r.id));
      return 1
          == (checksVersion
              ? r.queryNumber(
                  "update # set quantity = ? where id = ? and quantity = ?",
                  balance - r.getAmount(),
                  r.id,
                  balance)
              : r.queryNumber(
                  "update # set quantity = ? where id = ?", balance - r.getAmount(), r.id));
    }
  }

  static void addPublisher(String flow, Task publish) {
    Races.addSqlDebit(flow, Races::readRow, null);
    addCommand(
        flow,
        "order",
        r -> {
          Races.readRow(r);
          publish.runTask(r);
        });
  }

  static void publishMessage(String queue, AMQP.BasicProperties properties, String body)
      throws Exception {
    try (Channel channel = Request.getRabbit().createChannel()) {
      channel.basicPublish("", queue, properties, body.getBytes());
    }
  }

  static void consumeQueue(String flow, MessageHandler handler) throws Exception {
    Channel channel = Request.getRabbit().createChannel();
    channel.queueDeclare(
        flow,
        true,
        false,
        false,
        Map.of("x-dead-letter-exchange", "", "x-dead-letter-routing-key", flow + "_retry"));
    channel.queueDeclare(
        flow + "_retry",
        true,
        false,
        false,
        Map.of(
            "x-message-ttl",
            8000,
            "x-dead-letter-exchange",
            "",
            "x-dead-letter-routing-key",
            flow));
    channel.basicQos(1);
    channel.basicConsume(
        flow,
        false,
        (tag, message) -> runLogged(flow, r -> handler.handleMessage(channel, message)),
        tag -> {});
  }

  static void startConsumers(String flow, MessageHandler handler) {
    startThread(
        flow,
        r -> {
          consumeQueue(flow, handler);
          consumeQueue(flow, handler);
        });
  }

  static void addRabbitDebit(String flow, MessageHandler onConflict) {
    addPublisher(flow, r -> publishMessage(flow, null, formatMessage(r)));
    startConsumers(
        flow,
        new MessageHandler() {
          @Override
          public void handleMessage(Channel channel, Delivery message) throws Exception {
            if (applyDebit(flow, new String(message.getBody()), onConflict != null)) {
              channel.basicAck(message.getEnvelope().getDeliveryTag(), false);
            } else {
              onConflict.handleMessage(channel, message);
              if (!channel.isOpen()) {
                consumeQueue(flow, this);
              }
            }
          }
        });
  }

  static void startKafkaConsumer(String flow, String topic, int partition, Caches.Writer handler) {
    startThread(
        flow,
        r -> {
          String deserializer = "org.apache.kafka.common.serialization.StringDeserializer";
          var consumer =
              new KafkaConsumer<String, String>(
                  Map.of(
                      "bootstrap.servers",
                      System.getenv("KAFKA_ADDRESS"),
                      "group.id",
                      topic,
                      "auto.offset.reset",
                      "earliest",
                      "key.deserializer",
                      deserializer,
                      "value.deserializer",
                      deserializer));
          consumer.assign(List.of(new TopicPartition(topic, partition)));
          while (true) {
            for (var message : consumer.poll(Duration.ofMillis(500))) {
              runLogged(flow, job -> handler.writeValue(job, message.value()));
            }
          }
        });
  }

  static void addKafkaDebit(String flow, Caches.Writer handler) {
    addPublisher(
        flow,
        r ->
            Request.getProducer()
                .send(
                    new ProducerRecord<>(
                        flow, r.getAmount() / 10 % 2, r.getText("order"), formatMessage(r)))
                .get());
    startKafkaConsumer(flow, flow, 0, handler);
    startKafkaConsumer(flow, flow, 1, handler);
  }

  static void callGateway(Request r, String action) throws Exception {
    var connection =
        (HttpURLConnection)
            new URL(System.getenv("GATEWAY_URL") + "/" + action + "/" + r.flow + "-" + r.id)
                .openConnection();
    connection.setRequestMethod("PUT");
    connection.setDoOutput(true);
    connection.getOutputStream().write("{}".getBytes());
    connection.getInputStream().close();
  }

  static void registerFlows() {
    addRabbitDebit("pgrabbitplain", null);
    addRabbitDebit(
        "pgrabbitsaferequeue",
        (channel, message) ->
            channel.basicNack(message.getEnvelope().getDeliveryTag(), false, true));
    addRabbitDebit(
        "pgrabbitsafedeadletter",
        (channel, message) ->
            channel.basicNack(message.getEnvelope().getDeliveryTag(), false, false));
    addRabbitDebit("pgrabbitsaferecover", (channel, message) -> channel.basicRecover());
    addRabbitDebit("pgrabbitsafeclose", (channel, message) -> channel.close());
    addRabbitDebit(
        "pgrabbitsafedelay",
        (channel, message) -> {
          channel.basicPublish("", "pgrabbitsafedelay_retry", null, message.getBody());
          channel.basicAck(message.getEnvelope().getDeliveryTag(), false);
        });
    addPublisher(
        "pgrabbitheaders",
        r ->
            publishMessage(
                r.flow,
                new AMQP.BasicProperties.Builder()
                    .headers(Map.of("debit", formatMessage(r)))
                    .build(),
                ""));
    startConsumers(
        "pgrabbitheaders",
        (channel, message) -> {
          applyDebit(
              "pgrabbitheaders",
              message.getProperties().getHeaders().get("debit").toString(),
              false);
          channel.basicAck(message.getEnvelope().getDeliveryTag(), false);
        });
    addKafkaDebit("pgkafkaplain", (r, message) -> applyDebit(r.flow, message, false));
    addKafkaDebit(
        "pgkafkasafetopic",
        (r, message) -> {
          if (!applyDebit(r.flow, message, true)) {
            Request.getProducer()
                .send(new ProducerRecord<>("pgkafkasafetopic-retry", 0, null, message))
                .get();
          }
        });
    startKafkaConsumer(
        "pgkafkasafetopic",
        "pgkafkasafetopic-retry",
        0,
        (r, message) -> {
          Thread.sleep(2000);
          while (!applyDebit(r.flow, message, true)) {}
        });

    for (String flow : List.of("pglockstep", "pglockstepsafe")) {
      Races.addSqlDebit(flow, Races::readRow, null);
      addCommand(
          flow,
          "order",
          r -> {
            callGateway(r, flow.endsWith("safe") ? "acquire" : "begin");
            int balance = r.queryNumber("select quantity from # where id = ?", r.id);
            callGateway(r, "audit");
            Races.writeRow(r, balance - r.getAmount());
            callGateway(r, flow.endsWith("safe") ? "release" : "end");
          });
    }
  }
}
