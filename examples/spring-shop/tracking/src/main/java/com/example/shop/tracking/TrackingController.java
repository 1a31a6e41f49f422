package com.example.shop.tracking;

import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.http.ResponseEntity;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

@RestController
class TrackingController {
  private final StringRedisTemplate redis;

  TrackingController(StringRedisTemplate redis) {
    this.redis = redis;
  }

  @KafkaListener(topics = "order-status")
  void updateStatus(StatusChanged event) {
    redis.opsForValue().set("tracking:" + event.orderId(), event.status());
  }

  @GetMapping("/tracking/{orderId}")
  ResponseEntity<String> getStatus(@PathVariable long orderId) {
    return ResponseEntity.ofNullable(redis.opsForValue().get("tracking:" + orderId));
  }
}
