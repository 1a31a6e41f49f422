package webflux;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.data.redis.core.*;
import org.springframework.http.*;
import org.springframework.scheduling.annotation.*;
import org.springframework.web.bind.annotation.*;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.server.ResponseStatusException;
import reactor.core.publisher.*;
import reactor.util.retry.Retry;

@SpringBootApplication
@EnableScheduling
@RestController
public class Application {
  private static final boolean CONTROL = Boolean.parseBoolean(System.getenv("CONTROL"));
  private static final Duration WORK_TIME = Duration.ofMillis(300);
  private final ReactiveStringRedisTemplate redis;
  private final ReactiveValueOperations<String, String> values;
  private final WebClient provider =
      WebClient.create("http://127.0.0.1:" + System.getenv("PROVIDER_PORT"));
  private final Sinks.Many<String> paidOrders = Sinks.many().unicast().onBackpressureBuffer();
  private final Sinks.Many<String> changedPrices = Sinks.many().unicast().onBackpressureBuffer();

  Application(ReactiveStringRedisTemplate redis) {
    this.redis = redis;
    values = redis.opsForValue();
    if (System.getenv("FLOWS").contains("SinkCharge"))
      paidOrders
          .asFlux()
          .bufferTimeout(50, Duration.ofSeconds(5))
          .flatMapIterable(batch -> batch)
          .concatMap(this::postCharge)
          .subscribe();
    if (System.getenv("FLOWS").contains("SinkEvict"))
      changedPrices
          .asFlux()
          .bufferTimeout(50, Duration.ofSeconds(5))
          .concatMap(keys -> redis.delete(keys.toArray(String[]::new)))
          .subscribe();
  }

  public static void main(String[] arguments) {
    SpringApplication application = new SpringApplication(Application.class);
    application.setDefaultProperties(
        Map.of(
            "server.port",
            System.getenv("WEBFLUX_PORT"),
            "server.address",
            "127.0.0.1",
            "spring.data.redis.host",
            "127.0.0.1",
            "spring.data.redis.port",
            System.getenv("REDIS_PORT")));
    application.run(arguments);
  }

  private static Map<String, Object> createReply(Object result) {
    return Map.of("result", result);
  }

  private Mono<String> postCharge(String order) {
    return provider
        .post()
        .uri("/v1/charges")
        .bodyValue(Map.of("order", order, "amount", 2500))
        .retrieve()
        .bodyToMono(String.class);
  }

  private Mono<Object> payOnce(
      String flow, String id, java.util.function.Function<String, Mono<?>> charge) {
    return redis
        .hasKey(flow + ":paid:" + id)
        .flatMap(
            isPaid ->
                isPaid
                    ? Mono.empty()
                    : Mono.delay(WORK_TIME)
                        .then(Mono.defer(() -> charge.apply(flow + "-" + id)))
                        .then(values.set(flow + ":paid:" + id, "yes")))
        .thenReturn(createReply("paid"));
  }

  @GetMapping("/ping")
  String answerPing() {
    return "up";
  }

  @PostMapping("/fluxcharge/payOrder/{id}")
  Mono<Object> payWithRetry(@PathVariable String id) {
    return payOnce(
        "fluxcharge",
        id,
        order ->
            postCharge(order)
                .timeout(Duration.ofSeconds(5))
                .retryWhen(Retry.backoff(2, Duration.ofMillis(50))));
  }

  @PostMapping("/detachedcharge/payOrder/{id}")
  Mono<Object> payDetached(@PathVariable String id) {
    return payOnce(
        "detachedcharge",
        id,
        order ->
            Mono.just(
                Mono.delay(Duration.ofSeconds(CONTROL ? 0 : 8))
                    .then(postCharge(order))
                    .subscribe()));
  }

  @PostMapping("/sinkcharge/payOrder/{id}")
  Mono<Object> payThroughSink(@PathVariable String id) {
    return payOnce(
        "sinkcharge",
        id,
        order ->
            CONTROL
                ? postCharge(order)
                : Mono.fromRunnable(
                    () ->
                        paidOrders.emitNext(
                            order, Sinks.EmitFailureHandler.busyLooping(Duration.ofSeconds(1)))));
  }

  @PostMapping("/lockedcharge/payOrder/{id}")
  Mono<Object> payUnderLock(@PathVariable String id) {
    String key = "lockedcharge:lock:" + id;
    Mono<Boolean> lock =
        values
            .setIfAbsent(key, UUID.randomUUID().toString(), Duration.ofSeconds(30))
            .filter(isLocked -> isLocked)
            .switchIfEmpty(Mono.error(new IllegalStateException("locked")))
            .retryWhen(Retry.fixedDelay(20, Duration.ofMillis(100)));
    return Mono.usingWhen(
        lock, unused -> payOnce("lockedcharge", id, this::postCharge), unused -> redis.delete(key));
  }

  @GetMapping("/{flow}/readPrice/{id}")
  Mono<Object> readPrice(@PathVariable String flow, @PathVariable String id) {
    return values
        .get(flow + ":price:" + id)
        .switchIfEmpty(
            Mono.defer(
                () ->
                    values
                        .get(flow + ":source:" + id)
                        .delayElement(Duration.ofMillis(400))
                        .flatMap(
                            price ->
                                values
                                    .set(flow + ":price:" + id, price, Duration.ofHours(1))
                                    .thenReturn(price))))
        .map(Application::createReply);
  }

  private Mono<Object> storePrice(String flow, String id, Map<String, Long> body) {
    return values
        .set(flow + ":source:" + id, body.get("amount").toString())
        .then(redis.delete(flow + ":price:" + id))
        .thenReturn(createReply("updated"));
  }

  @PostMapping("/fluxevict/updatePrice/{id}")
  Mono<Object> updateAndEvictLater(@PathVariable String id, @RequestBody Map<String, Long> body) {
    return storePrice("fluxevict", id, body)
        .doOnSuccess(
            reply ->
                Mono.delay(Duration.ofSeconds(CONTROL ? 2 : 10))
                    .then(redis.delete("fluxevict:price:" + id))
                    .subscribe());
  }

  @PostMapping("/sinkevict/updatePrice/{id}")
  Mono<Object> updateAndEvictInBatch(@PathVariable String id, @RequestBody Map<String, Long> body) {
    return storePrice("sinkevict", id, body)
        .doOnSuccess(
            reply -> {
              if (CONTROL)
                Mono.delay(Duration.ofSeconds(2))
                    .then(redis.delete("sinkevict:price:" + id))
                    .subscribe();
              else changedPrices.tryEmitNext("sinkevict:price:" + id);
            });
  }

  @PostMapping("/fluxsale/placeOrder/{id}")
  Mono<Object> placeOrder(@PathVariable String id, @RequestBody Map<String, String> body) {
    return values
        .get("fluxsale:available:" + id)
        .filter(quantity -> Long.parseLong(quantity) > 0)
        .switchIfEmpty(Mono.error(new ResponseStatusException(HttpStatus.CONFLICT)))
        .delayElement(WORK_TIME)
        .then(
            Mono.zip(
                values.decrement("fluxsale:available:" + id),
                values.set("fluxsale:order:" + body.get("order"), "placed"),
                values.increment("fluxsale:requests")))
        .thenReturn(createReply("placed"));
  }

  @PostMapping("/fluxsaga/placeOrder/{id}")
  Mono<Object> placeOrderAndVerify(@PathVariable String id, @RequestBody Map<String, String> body) {
    String stockKey = "fluxsaga:available:" + id, orderKey = "fluxsaga:order:" + body.get("order");
    return values
        .get(stockKey)
        .filter(quantity -> Long.parseLong(quantity) > 0)
        .switchIfEmpty(Mono.error(new ResponseStatusException(HttpStatus.CONFLICT)))
        .delayElement(WORK_TIME)
        .then(values.decrement(stockKey))
        .flatMap(quantity -> values.set(orderKey, "pending").thenReturn(quantity))
        .doOnNext(
            quantity ->
                Mono.delay(Duration.ofSeconds(1))
                    .thenReturn(quantity)
                    .filter(left -> left >= 0)
                    .flatMap(left -> values.set(orderKey, "confirmed"))
                    .switchIfEmpty(
                        values.increment(stockKey).then(values.set(orderKey, "cancelled")))
                    .subscribe())
        .thenReturn(createReply("pending"));
  }
}
