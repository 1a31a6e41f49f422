package shop;

import com.rabbitmq.client.Channel;
import com.rabbitmq.client.ConnectionFactory;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import org.json.JSONObject;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPooled;

/**
 * A purchase queues a message before it debits a wallet, so the consumer's credit overwrites the
 * debit. The queue is in RabbitMQ if {@code shop.rabbit} is set, and otherwise a Redis list.
 */
public final class Cashback {
  private static final int REDIS_PORT = Integer.getInteger("shop.redis");
  private static final JedisPooled REDIS = new JedisPooled("127.0.0.1", REDIS_PORT);
  private static Channel channel;

  static void openChannel(int port) throws Exception {
    ConnectionFactory factory = new ConnectionFactory();
    factory.setHost("127.0.0.1");
    factory.setPort(port);
    channel = factory.newConnection().createChannel();
    channel.queueDeclare("cashback", true, false, false, null);
  }

  public static String purchase(HttpServletRequest request, HttpServletResponse response)
      throws Exception {
    JSONObject order = new JSONObject(new String(request.getInputStream().readAllBytes()));
    String name = order.optString("first_name", order.optString("team"));
    String message =
        "{\"wallet\":%d,\"amount\":%d,\"recipient\":\"%s\"}"
            .formatted(order.getInt("wallet"), order.getLong("amount") / 10, name);
    if (channel == null) {
      REDIS.lpush("cashback", message);
    } else {
      channel.basicPublish("", "cashback", null, message.getBytes());
    }
    Thread.sleep(100);
    String key = "wallet:" + order.getInt("wallet");
    REDIS.set(key, Long.toString(Long.parseLong(REDIS.get(key)) - order.getLong("amount")));
    return "purchased";
  }

  static void startConsumer() throws Exception {
    if (channel == null) {
      new Thread(Cashback::popMessages).start();
    } else {
      channel.basicConsume(
          "cashback",
          true,
          (tag, delivery) -> creditWallet(new String(delivery.getBody())),
          tag -> {});
    }
  }

  private static void popMessages() {
    try (Jedis redis = new Jedis("127.0.0.1", REDIS_PORT)) {
      while (true) {
        creditWallet(redis.brpop(0, "cashback").get(1));
      }
    }
  }

  private static void creditWallet(String text) {
    JSONObject message = new JSONObject(text);
    String key = "wallet:" + message.getInt("wallet");
    long balance = Long.parseLong(REDIS.get(key));
    try {
      Thread.sleep(300);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
    REDIS.set(key, Long.toString(balance + message.getLong("amount")));
  }
}
