package shop;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.data.redis.core.ReactiveStringRedisTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Mono;

@SpringBootApplication
@RestController
public class WebFluxShop {
  private final ReactiveStringRedisTemplate redis;
  private final LongAdder loadMillis = new LongAdder();

  WebFluxShop(ReactiveStringRedisTemplate redis) {
    this.redis = redis;
  }

  public static void main(String[] arguments) {
    SpringApplication application = new SpringApplication(WebFluxShop.class);
    application.setDefaultProperties(
        Map.of(
            "server.port",
            System.getenv("SHOP_PORT"),
            "server.address",
            "127.0.0.1",
            "spring.data.redis.host",
            "127.0.0.1",
            "spring.data.redis.port",
            System.getenv("REDIS_PORT")));
    application.run(arguments);
  }

  @GetMapping("/price/{id}")
  Mono<String> getPrice(@PathVariable String id) {
    return redis.opsForValue().get("price:" + id).defaultIfEmpty("100");
  }

  /** Has the form of an asynchronous cache's loader, which must return a future. */
  private CompletableFuture<String> loadPrice(String id) {
    long startMillis = System.currentTimeMillis();
    return getPrice(id)
        .doFinally(signal -> loadMillis.add(System.currentTimeMillis() - startMillis))
        .toFuture();
  }

  @GetMapping("/quote/{id}")
  Mono<String> getQuote(@PathVariable String id) {
    return Mono.fromFuture(loadPrice(id));
  }
}
