package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rabbitmq.client.*;
import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.regex.*;
import java.util.zip.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;
import redis.clients.jedis.JedisPooled;

/**
 * Handles a sign-up from HTTP, Kafka or RabbitMQ, and stores its named secret in Redis without the
 * name.
 */
public class Signups {
  static final JedisPooled REDIS = new JedisPooled("127.0.0.1", Integer.getInteger("redis"));
  static final AtomicInteger HANDLED = new AtomicInteger();
  static KafkaProducer<byte[], byte[]> producer;
  static Channel channel;

  static class Signup implements Serializable {
    String password;
    String plan = "basic";
  }

  static Map<String, Object> createKafkaSettings() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            "127.0.0.1:" + Integer.getInteger("kafka"),
            "auto.offset.reset",
            "earliest"));
  }

  static ConnectionFactory createRabbitFactory() {
    ConnectionFactory factory = new ConnectionFactory();
    factory.setHost("127.0.0.1");
    factory.setPort(Integer.getInteger("rabbit"));
    return factory;
  }

  public static Object serializeSignup(Map<String, String> parameters, byte[] body) {
    Signup signup = new Signup();
    signup.password = new String(body, UTF_8);
    return new org.springframework.amqp.support.converter.SimpleMessageConverter()
        .toMessage(signup, new org.springframework.amqp.core.MessageProperties())
        .getBody();
  }

  static class Account implements Serializable {
    String password;
  }

  /** The handler stores nothing of an Account. */
  public static Object serializeAccount(Map<String, String> parameters, byte[] body) {
    Account account = new Account();
    account.password = new String(body, UTF_8);
    var message =
        new org.springframework.amqp.support.converter.SimpleMessageConverter()
            .toMessage(account, new org.springframework.amqp.core.MessageProperties());
    if (parameters.get("batched").equals("false")) return message.getBody();
    var strategy =
        new org.springframework.amqp.rabbit.batch.SimpleBatchingStrategy(2, 100_000, 1000);
    strategy.addToBatch("", "signups", message);
    return strategy.addToBatch("", "signups", message).getMessage().getBody();
  }

  public static Object handleSignup(Map<String, String> parameters, byte[] body) {
    try {
      if (body[0] == 0x1f)
        body = new GZIPInputStream(new ByteArrayInputStream(body)).readAllBytes();
      Matcher field =
          Pattern.compile("\"(?:password|last_name|note)\":\"([^\"]*)\"")
              .matcher(new String(body, UTF_8));
      String value =
          body[0] == (byte) 0xac
                  && new ObjectInputStream(new ByteArrayInputStream(body)).readObject()
                      instanceof Signup signup
              ? signup.password
              : body[0] == '{' && field.find() ? field.group(1) : "x";
      REDIS.set("pending:" + HANDLED.incrementAndGet(), value);
      return "done";
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  public static Object countHandled(Map<String, String> parameters, byte[] body) {
    return HANDLED.get();
  }

  public static Object startConsumers(Map<String, String> parameters, byte[] body)
      throws Exception {
    Channel channel = createRabbitFactory().newConnection().createChannel();
    channel.queueDeclare("signups", true, false, false, null);
    channel.basicConsume(
        "signups", true, (tag, delivery) -> handleSignup(null, delivery.getBody()), tag -> {});
    new Thread(
            () -> {
              try {
                Thread.sleep(500);
              } catch (InterruptedException interrupted) {
                return;
              }
              Map<String, Object> settings = createKafkaSettings();
              settings.put("group.id", "signups");
              KafkaConsumer<byte[], byte[]> consumer =
                  new KafkaConsumer<>(
                      settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
              consumer.subscribe(List.of("signups"));
              while (true)
                for (var record : consumer.poll(Duration.ofMillis(200)))
                  handleSignup(null, record.value());
            })
        .start();
    return "started";
  }

  public static Object publishMessage(Map<String, String> parameters, byte[] body)
      throws Exception {
    if (producer == null) {
      producer =
          new KafkaProducer<>(
              createKafkaSettings(), new ByteArraySerializer(), new ByteArraySerializer());
      channel = createRabbitFactory().newConnection().createChannel();
    }
    if (parameters.get("transport").equals("kafka"))
      producer.send(new ProducerRecord<>("signups", body)).get();
    else channel.basicPublish("", "signups", null, body);
    return "done";
  }
}
