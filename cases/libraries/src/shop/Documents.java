package shop;

import java.util.*;
import java.util.concurrent.atomic.*;
import org.springframework.amqp.rabbit.connection.CachingConnectionFactory;
import org.springframework.amqp.rabbit.core.*;
import org.springframework.amqp.rabbit.listener.*;

/** A Spring AMQP listener that needs a minute for each document. */
public class Documents {
  static final AtomicInteger ACTIVE = new AtomicInteger();
  static final CachingConnectionFactory FACTORY =
      new CachingConnectionFactory("127.0.0.1", Integer.getInteger("rabbit"));

  public static Object startListener(Map<String, String> parameters, byte[] body) {
    new RabbitAdmin(FACTORY)
        .declareQueue(new org.springframework.amqp.core.Queue(parameters.get("queue")));
    var container = new SimpleMessageListenerContainer(FACTORY);
    container.setQueueNames(parameters.get("queue"));
    container.setConcurrentConsumers(30);
    container.setPrefetchCount(1);
    container.setMessageListener(
        message -> {
          ACTIVE.incrementAndGet();
          try {
            Thread.sleep(60_000);
          } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
          }
        });
    container.start();
    return "started";
  }

  public static Object publishDocument(Map<String, String> parameters, byte[] body) {
    byte[] content = new byte[Integer.parseInt(parameters.get("size"))];
    new Random(1).nextBytes(content);
    new RabbitTemplate(FACTORY).convertAndSend(parameters.get("queue"), content);
    return "done";
  }

  public static Object countActive(Map<String, String> parameters, byte[] body) {
    return ACTIVE;
  }
}
