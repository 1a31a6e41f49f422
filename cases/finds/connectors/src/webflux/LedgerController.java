package shop;

import java.time.Duration;
import java.util.List;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.event.EventListener;
import org.springframework.data.redis.core.ReactiveStringRedisTemplate;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/**
 * A deposit appends to the ledger, which is the source of truth, and refreshes a cached total
 * without a lock. Every two seconds a job recomputes each total from its ledger, so a lost refresh
 * never lasts. The flows differ only in how that job is scheduled.
 */
@RestController
@EnableScheduling
public class LedgerController {
  private static final List<String> FLOWS =
      List.of(System.getenv().getOrDefault("FLOWS", "").split(","));
  private final ReactiveStringRedisTemplate redis;

  LedgerController(ReactiveStringRedisTemplate redis) {
    this.redis = redis;
  }

  private Mono<String> deposit(String flow, String id, long amount) {
    return redis
        .opsForList()
        .rightPush(flow + ":ledger:" + id, Long.toString(amount))
        .then(redis.opsForValue().get(flow + ":total:" + id))
        .delayElement(Duration.ofMillis(120))
        .flatMap(
            total ->
                redis
                    .opsForValue()
                    .set(flow + ":total:" + id, Long.toString(Long.parseLong(total) + amount)))
        .thenReturn("done");
  }

  private Mono<Void> recomputeTotals(String flow) {
    return !FLOWS.contains(flow)
        ? Mono.empty()
        : redis
            .opsForSet()
            .members(flow + ":accounts")
            .sort()
            .concatMap(
                id ->
                    redis
                        .opsForList()
                        .range(flow + ":ledger:" + id, 0, -1)
                        .map(Long::parseLong)
                        .reduce(0L, Long::sum)
                        .flatMap(
                            total ->
                                redis.opsForValue().set(flow + ":total:" + id, total.toString())))
            .then();
  }

  @PostMapping("/safeinterval/run/{id}")
  Mono<String> depositWithIntervalJob(@PathVariable String id, @RequestParam long amount) {
    return deposit("safeinterval", id, amount);
  }

  @EventListener(ApplicationReadyEvent.class)
  void startIntervalJob() {
    Flux.interval(Duration.ofSeconds(2))
        .onBackpressureDrop()
        .concatMap(tick -> recomputeTotals("safeinterval"))
        .retry()
        .subscribe();
  }

  @PostMapping("/safeblocking/run/{id}")
  Mono<String> depositWithBlockingJob(@PathVariable String id, @RequestParam long amount) {
    return deposit("safeblocking", id, amount);
  }

  @Scheduled(fixedDelay = 2000)
  void runBlockingJob() {
    recomputeTotals("safeblocking").block();
  }
}
