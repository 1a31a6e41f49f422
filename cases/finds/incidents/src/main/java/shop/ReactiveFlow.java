package shop;

import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.core.env.Environment;
import org.springframework.data.redis.core.ReactiveStringRedisTemplate;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** Base class of the WebFlux flows. FIXED=true selects each flow's fixed twin. */
abstract class ReactiveFlow {
  @Value("${FIXED}")
  boolean fixed;

  @Autowired ReactiveStringRedisTemplate redis;
  WebClient accounts, orders, payments, gateway;

  @Autowired
  void createClients(WebClient.Builder builder, Environment environment) {
    accounts = builder.clone().baseUrl(environment.getRequiredProperty("ACCOUNTS_URL")).build();
    orders = builder.clone().baseUrl(environment.getRequiredProperty("ORDERS_URL")).build();
    payments = builder.clone().baseUrl(environment.getRequiredProperty("PAYMENTS_URL")).build();
    gateway = builder.clone().baseUrl(environment.getRequiredProperty("GATEWAY_URL")).build();
  }

  Mono<Long> incrementMetric(String action) {
    return redis.opsForValue().increment("metrics:" + action);
  }
}
