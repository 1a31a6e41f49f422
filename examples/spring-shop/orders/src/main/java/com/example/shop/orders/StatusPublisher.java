package com.example.shop.orders;

import java.util.UUID;
import org.apache.kafka.clients.admin.NewTopic;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.config.TopicBuilder;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.stereotype.Component;

@Component
@SuppressWarnings("FutureReturnValueIgnored") // KafkaTemplate logs a failed send.
class StatusPublisher {
  private static final String TOPIC = "order-status";

  private final KafkaTemplate<String, StatusChanged> kafka;

  StatusPublisher(KafkaTemplate<String, StatusChanged> kafka) {
    this.kafka = kafka;
  }

  @Bean
  static NewTopic createTopic() {
    return TopicBuilder.name(TOPIC).partitions(3).build();
  }

  void publishStatus(long orderId, String status) {
    kafka.send(TOPIC, UUID.randomUUID().toString(), new StatusChanged(orderId, status));
  }
}
