package shop;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.event.EventListener;
import org.springframework.data.redis.connection.ReactiveRedisConnectionFactory;
import org.springframework.data.redis.connection.RedisConnectionFactory;
import org.springframework.data.redis.connection.stream.StreamOffset;
import org.springframework.data.redis.core.ReactiveStringRedisTemplate;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.data.redis.stream.StreamReceiver;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Mono;

/**
 * A request queues a deposit in Redis, and a consumer applies several deposits at once without a
 * lock. The flows differ only in their consumers.
 */
@RestController
public class ConsumerController {
  private static final List<String> FLOWS =
      List.of(System.getenv().getOrDefault("FLOWS", "").split(","));
  private final ReactiveStringRedisTemplate redis;
  private final ReactiveRedisConnectionFactory factory;

  ConsumerController(ReactiveStringRedisTemplate redis, ReactiveRedisConnectionFactory factory) {
    this.redis = redis;
    this.factory = factory;
  }

  @PostMapping("/stream/run/{id}")
  Mono<String> appendToStream(@PathVariable String id, @RequestParam long amount) {
    return redis
        .opsForStream()
        .add("stream:deposits", Map.of("deposit", id + ":" + amount))
        .thenReturn("done");
  }

  @PostMapping("/list/run/{id}")
  Mono<String> pushForSubscription(@PathVariable String id, @RequestParam long amount) {
    return redis.opsForList().leftPush("list:deposits", id + ":" + amount).thenReturn("done");
  }

  @PostMapping("/threads/run/{id}")
  Mono<String> pushForThreads(@PathVariable String id, @RequestParam long amount) {
    return redis.opsForList().leftPush("threads:deposits", id + ":" + amount).thenReturn("done");
  }

  private Mono<Boolean> applyDeposit(String flow, String deposit) {
    String[] parts = deposit.split(":");
    return redis
        .opsForValue()
        .get(flow + ":total:" + parts[0])
        .delayElement(Duration.ofMillis(120))
        .flatMap(
            total ->
                redis
                    .opsForValue()
                    .set(
                        flow + ":total:" + parts[0],
                        Long.toString(Long.parseLong(total) + Long.parseLong(parts[1]))));
  }

  private void consumeOnThread() {
    StringRedisTemplate blocking = new StringRedisTemplate((RedisConnectionFactory) factory);
    while (true) {
      String deposit = blocking.opsForList().rightPop("threads:deposits", Duration.ofSeconds(1));
      if (deposit != null) {
        applyDeposit("threads", deposit).block();
      }
    }
  }

  @EventListener(ApplicationReadyEvent.class)
  void startConsumers() {
    if (FLOWS.contains("stream")) {
      StreamReceiver.create(factory)
          .receive(StreamOffset.fromStart("stream:deposits"))
          .flatMap(entry -> applyDeposit("stream", entry.getValue().get("deposit")))
          .subscribe();
    }
    if (FLOWS.contains("list")) {
      Mono.defer(() -> redis.opsForList().rightPop("list:deposits", Duration.ofSeconds(1)))
          .repeat()
          .flatMap(deposit -> applyDeposit("list", deposit))
          .subscribe();
    }
    for (int index = 0; index < 2 && FLOWS.contains("threads"); index++) {
      new Thread(this::consumeOnThread).start();
    }
  }
}
