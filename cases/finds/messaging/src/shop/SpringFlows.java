package shop;

import static shop.KafkaFlows.*;
import static shop.ShopService.*;

import java.time.Duration;
import org.apache.kafka.common.serialization.*;
import org.json.JSONObject;
import org.springframework.context.annotation.*;
import org.springframework.kafka.annotation.*;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.*;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.retry.annotation.Backoff;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

/** Correct annotated listeners, which retry a failed compare-and-set. */
public class SpringFlows {
  @EnableKafka
  public static class Settings {
    @Bean
    ThreadPoolTaskScheduler taskScheduler() {
      return new ThreadPoolTaskScheduler();
    }

    @Bean
    KafkaTemplate<String, String> kafkaTemplate() {
      return new KafkaTemplate<>(
          new DefaultKafkaProducerFactory<>(
              createSettings(), new StringSerializer(), new StringSerializer()));
    }

    @Bean
    ConcurrentKafkaListenerContainerFactory<String, String> kafkaListenerContainerFactory() {
      var factory = new ConcurrentKafkaListenerContainerFactory<String, String>();
      factory.setConsumerFactory(
          new DefaultKafkaConsumerFactory<>(
              createSettings("auto.offset.reset", "earliest"),
              new StringDeserializer(),
              new StringDeserializer()));
      factory.getContainerProperties().setPollTimeout(500);
      if (Boolean.getBoolean("shop.manual"))
        factory.getContainerProperties().setAckMode(ContainerProperties.AckMode.MANUAL);
      return factory;
    }
  }

  static boolean applyEvent(String value) {
    JSONObject event = new JSONObject(value);
    return tryAdd(event.getString("wallet"), event.getLong("amount"), 500);
  }

  public static class RetryTopicListener {
    @RetryableTopic(attempts = "3", backoff = @Backoff(delay = 1000), autoCreateTopics = "false")
    @KafkaListener(topics = "${shop.name}-events", groupId = "${shop.name}")
    public void handleEvent(String value) {
      if (!applyEvent(value)) throw new IllegalStateException("the wallet has changed");
    }
  }

  public static class NackListener {
    @KafkaListener(topics = "${shop.name}-events", groupId = "${shop.name}")
    public void handleEvent(String value, Acknowledgment acknowledgment) {
      if (applyEvent(value)) acknowledgment.acknowledge();
      else acknowledgment.nack(Duration.ofMillis(300));
    }
  }

  public static class KafkaListeners extends Publisher {
    public KafkaListeners() {
      new AnnotationConfigApplicationContext(
          Settings.class,
          Boolean.getBoolean("shop.manual") ? NackListener.class : RetryTopicListener.class);
    }

    public String deposit(String id, long amount) {
      while (!tryAdd(id, amount, 0)) sleepFor(10);
      return "deposited";
    }
  }
}
