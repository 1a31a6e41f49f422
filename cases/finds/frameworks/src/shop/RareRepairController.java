package shop;

import static shop.Application.sleepMillis;

import java.time.*;
import java.util.*;
import net.javacrumbs.shedlock.core.*;
import net.javacrumbs.shedlock.provider.redis.spring.RedisLockProvider;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.*;
import org.springframework.context.annotation.Profile;
import org.springframework.data.redis.connection.RedisConnectionFactory;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.*;

/** Real cache-aside races: each cache is cleared at most once an hour. */
@RestController
@Profile("rare-repairs")
public class RareRepairController {
  private final JdbcTemplate jdbc;
  private final CacheManager caches;
  private final LockProvider locks;
  private long tickCount;
  private Instant nextClearTime = Instant.MIN;

  RareRepairController(JdbcTemplate jdbc, CacheManager caches, RedisConnectionFactory connections) {
    this.jdbc = jdbc;
    this.caches = caches;
    locks = new RedisLockProvider(connections);
  }

  private Long readPrice(String table, long id) {
    Long price =
        jdbc.queryForObject("select amount from " + table + " where id = ?", Long.class, id);
    sleepMillis(200);
    return price;
  }

  private Object writePrice(String table, long id, Map<String, Long> body) {
    sleepMillis(70);
    jdbc.update("update " + table + " set amount = ? where id = ?", body.get("price"), id);
    return Map.of("status", "saved");
  }

  @GetMapping("/hourly/{id}")
  @Cacheable("hourly")
  public Long getHourly(@PathVariable long id) {
    return readPrice("hourly_prices", id);
  }

  @PostMapping("/hourly/{id}")
  @CacheEvict(value = "hourly", key = "#id")
  public Object setHourly(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writePrice("hourly_prices", id, body);
  }

  @GetMapping("/throttled/{id}")
  @Cacheable("throttled")
  public Long getThrottled(@PathVariable long id) {
    return readPrice("throttled_prices", id);
  }

  @PostMapping("/throttled/{id}")
  @CacheEvict(value = "throttled", key = "#id")
  public Object setThrottled(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writePrice("throttled_prices", id, body);
  }

  @GetMapping("/counted/{id}")
  @Cacheable("counted")
  public Long getCounted(@PathVariable long id) {
    return readPrice("counted_prices", id);
  }

  @PostMapping("/counted/{id}")
  @CacheEvict(value = "counted", key = "#id")
  public Object setCounted(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writePrice("counted_prices", id, body);
  }

  @GetMapping("/once/{id}")
  @Cacheable("once")
  public Long getOnce(@PathVariable long id) {
    return readPrice("once_prices", id);
  }

  @PostMapping("/once/{id}")
  @CacheEvict(value = "once", key = "#id")
  public Object setOnce(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writePrice("once_prices", id, body);
  }

  @GetMapping("/expired/{id}")
  @Cacheable("expired")
  public Long getExpired(@PathVariable long id) {
    return readPrice("expired_prices", id);
  }

  @PostMapping("/expired/{id}")
  @CacheEvict(value = "expired", key = "#id")
  public Object setExpired(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writePrice("expired_prices", id, body);
  }

  @Scheduled(initialDelay = 12_000, fixedDelay = 3_600_000)
  public void clearHourly() {
    caches.getCache("hourly").clear();
  }

  @Scheduled(initialDelay = 12_000)
  public void clearOnce() {
    caches.getCache("once").clear();
  }

  @Scheduled(initialDelay = 12_000, fixedDelay = 10_000)
  public void clearUnderHourlyLock() {
    var configuration =
        new LockConfiguration(Instant.now(), "throttled", Duration.ofHours(1), Duration.ofHours(1));
    new DefaultLockingTaskExecutor(locks)
        .executeWithLock((Runnable) () -> caches.getCache("throttled").clear(), configuration);
  }

  @Scheduled(initialDelay = 12_000, fixedDelay = 10_000)
  public void clearEvery360Ticks() {
    if (tickCount++ % 360 == 0) caches.getCache("counted").clear();
  }

  @Scheduled(initialDelay = 12_000, fixedDelay = 10_000)
  public void clearWhenDue() {
    if (Instant.now().isBefore(nextClearTime)) return;
    caches.getCache("expired").clear();
    nextClearTime = Instant.now().plus(Duration.ofHours(1));
  }
}
