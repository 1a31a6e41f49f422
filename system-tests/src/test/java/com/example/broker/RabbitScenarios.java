package com.example.broker;

import com.example.scenario.ScenarioServer;
import com.rabbitmq.client.AMQP;
import com.rabbitmq.client.Channel;
import com.rabbitmq.client.Connection;
import com.rabbitmq.client.ConnectionFactory;
import com.rabbitmq.client.DeliverCallback;
import com.rabbitmq.client.Delivery;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;

/**
 * The scenarios on RabbitMQ, with one queue for each. The arguments are the ports of RabbitMQ,
 * Redis and this service.
 */
public final class RabbitScenarios {
  public static final List<String> BUGS = List.of("spread", "pooled", "premature", "shared");
  public static final List<String> TWINS =
      List.of("ordered", "retried", "transacted", "single", "limited", "serial");
  private static final String EXCHANGE = "events";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ScenarioService service;
  private final Connection connection;
  private final Connection singleThreadedConnection;

  private RabbitScenarios(ConnectionFactory factory, ScenarioService service)
      throws IOException, TimeoutException {
    connection = factory.newConnection();
    singleThreadedConnection = factory.newConnection(Executors.newSingleThreadExecutor());
    this.service = service;
  }

  public static void main(String[] arguments) throws Exception {
    ConnectionFactory factory = new ConnectionFactory();
    factory.setHost("127.0.0.1");
    factory.setPort(Integer.parseInt(arguments[0]));
    new RabbitScenarios(factory, new ScenarioService(Integer.parseInt(arguments[1])))
        .startService(Integer.parseInt(arguments[2]));
  }

  private void startService(int port) throws IOException {
    for (List<String> queues :
        List.of(
            BUGS,
            TWINS,
            List.of("serial"),
            ScenarioService.FIXED ? List.of("shared") : List.of("spread", "shared"))) {
      for (String queue : queues) {
        startConsumer(queue);
      }
    }
    ScenarioServer.startServer(port, Runnable::run, this::runScenario);
  }

  private void runScenario(String scenario, String key) throws Exception {
    try (Channel channel = connection.createChannel()) {
      if (scenario.equals("transacted")) {
        channel.txSelect();
      } else {
        channel.confirmSelect();
      }
      for (String value : ScenarioService.listValues(scenario)) {
        AMQP.BasicProperties properties =
            new AMQP.BasicProperties.Builder()
                .headers(Map.of("key", key, "Authorization", "Bearer opensesame"))
                .build();
        channel.basicPublish(
            EXCHANGE, scenario, properties, (key + "=" + value).getBytes(StandardCharsets.UTF_8));
      }
      service.writeAfterPublish(scenario, key);
      if (scenario.equals("transacted")) {
        channel.txCommit();
      } else {
        channel.waitForConfirmsOrDie(60_000);
      }
    }
  }

  private void startConsumer(String queue) throws IOException {
    Channel channel =
        (queue.equals("serial") ? singleThreadedConnection : connection).createChannel();
    channel.exchangeDeclare(EXCHANGE, "direct");
    channel.queueDeclare(queue, true, false, false, null);
    channel.queueBind(queue, EXCHANGE, queue);
    boolean limited = queue.equals("limited");
    boolean pooled = queue.equals("pooled");
    channel.basicQos(1, /* global= */ limited);
    DeliverCallback callback =
        (tag, delivery) -> {
          if (pooled || limited) {
            var unused =
                threads.submit(
                    () -> {
                      handleDelivery(pooled ? null : channel, queue, delivery);
                      return null;
                    });
          } else {
            handleDelivery(channel, queue, delivery);
          }
        };
    for (int index = 0; index < (limited ? 2 : 1); index++) {
      channel.basicConsume(queue, pooled, callback, tag -> {});
    }
  }

  /** {@code channel} is null if the broker expects no acknowledgement. */
  private void handleDelivery(Channel channel, String queue, Delivery delivery) throws IOException {
    String key = delivery.getProperties().getHeaders().get("key").toString();
    String value =
        new String(delivery.getBody(), StandardCharsets.UTF_8).substring(key.length() + 1);
    boolean handled = service.handleMessage(queue, key, value);
    if (channel != null && handled) {
      channel.basicAck(delivery.getEnvelope().getDeliveryTag(), false);
    } else if (channel != null) {
      channel.basicNack(delivery.getEnvelope().getDeliveryTag(), false, true);
    }
  }
}
