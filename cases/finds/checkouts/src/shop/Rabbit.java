package shop;

import com.rabbitmq.client.*;
import org.json.JSONObject;

final class Rabbit {
  private static Connection connection;

  static synchronized Channel openChannel() throws Exception {
    if (connection == null) {
      ConnectionFactory factory = new ConnectionFactory();
      factory.setHost("127.0.0.1");
      factory.setPort(Shop.getPort("RABBIT"));
      connection = factory.newConnection();
    }
    return connection.createChannel();
  }

  static void publishMessage(String queue, Object body) throws Exception {
    try (Channel channel = openChannel()) {
      channel.basicPublish("", queue, null, body.toString().getBytes());
    }
  }

  static void startConsumer(String queue, Kafka.Handler handler) throws Exception {
    Channel channel = openChannel();
    channel.queueDeclare(queue, true, false, false, null);
    channel.basicConsume(
        queue,
        false,
        (tag, delivery) -> {
          try {
            handler.handleMessage(new JSONObject(new String(delivery.getBody())));
          } catch (Exception failure) {
            failure.printStackTrace();
          }
          channel.basicAck(delivery.getEnvelope().getDeliveryTag(), false);
        },
        tag -> {});
  }
}
