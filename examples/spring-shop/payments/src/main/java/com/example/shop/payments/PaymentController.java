package com.example.shop.payments;

import org.springframework.beans.factory.annotation.Value;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

@RestController
class PaymentController {
  private final StringRedisTemplate redis;
  private final RestClient gateway;

  record Payment(long orderId, long amountCents) {}

  record Charge(String id) {}

  PaymentController(StringRedisTemplate redis, @Value("${shop.gateway-url}") String gatewayUrl) {
    this.redis = redis;
    gateway = RestClient.create(gatewayUrl);
  }

  @PostMapping("/payments")
  Charge payOrder(@RequestBody Payment payment) {
    String key = "payment:" + payment.orderId();
    String chargeId = redis.opsForValue().get(key);
    if (chargeId != null) {
      return new Charge(chargeId);
    }
    RestClient.RequestBodySpec request = gateway.post().uri("/v1/charges").body(payment);
    Charge charge = request.retrieve().body(Charge.class);
    redis.opsForValue().set(key, charge.id());
    return charge;
  }
}
