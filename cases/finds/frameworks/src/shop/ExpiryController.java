package shop;

import static shop.Application.sleepMillis;

import java.sql.Timestamp;
import java.util.*;
import org.springframework.context.annotation.Profile;
import org.springframework.data.redis.core.*;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.*;

/**
 * Correct code: cache-aside races whose stale entry is out of use within 20 s. JOBS names the jobs
 * that run.
 */
@RestController
@Profile("expiry")
public class ExpiryController {
  private static final List<String> JOBS = List.of(System.getenv("JOBS").split(","));
  private static final Map<String, String> SAVED = Map.of("status", "saved");
  private final JdbcTemplate jdbc;
  private final StringRedisTemplate redis;

  ExpiryController(JdbcTemplate jdbc, StringRedisTemplate redis) {
    this.jdbc = jdbc;
    this.redis = redis;
  }

  private long readPrice(String flow, long id) {
    long price =
        jdbc.queryForObject("select amount from " + flow + "_prices where id = ?", Long.class, id);
    sleepMillis(200);
    return price;
  }

  private void writePrice(String flow, long id, Map<String, Long> body) {
    sleepMillis(70);
    jdbc.update("update " + flow + "_prices set amount = ? where id = ?", body.get("price"), id);
  }

  private long readThroughRedis(String flow, String key, long id) {
    String cached = redis.opsForValue().get(key);
    if (cached != null) return Long.parseLong(cached);
    long price = readPrice(flow, id);
    redis.opsForValue().set(key, Long.toString(price), java.time.Duration.ofHours(1));
    return price;
  }

  private long readThroughTable(String flow, long id, String filter) {
    var cached =
        jdbc.queryForList(
            "select price from " + flow + "_cache where id = ?" + filter, Long.class, id);
    if (!cached.isEmpty()) return cached.get(0);
    long price = readPrice(flow, id);
    jdbc.update(
        "insert into "
            + flow
            + "_cache(id, price, expires) values (?, ?, now() + interval '10 seconds')"
            + " on conflict (id) do update set price = excluded.price, expires = excluded.expires",
        id,
        price);
    return price;
  }

  private Object writeAndDeleteRow(String flow, long id, Map<String, Long> body) {
    writePrice(flow, id, body);
    jdbc.update("delete from " + flow + "_cache where id = ?", id);
    return SAVED;
  }

  @GetMapping("/generation/{id}")
  public long getByGeneration(@PathVariable long id) {
    return readThroughRedis(
        "generation", "price:" + redis.opsForValue().get("generation") + ":" + id, id);
  }

  @PostMapping("/generation/{id}")
  public Object setByGeneration(@PathVariable long id, @RequestBody Map<String, Long> body) {
    writePrice("generation", id, body);
    redis.delete("price:" + redis.opsForValue().get("generation") + ":" + id);
    return SAVED;
  }

  @Scheduled(fixedDelay = 15_000)
  public void advanceGeneration() {
    if (JOBS.contains("generation")) redis.opsForValue().increment("generation");
  }

  @GetMapping("/flushed/{id}")
  public long getFlushed(@PathVariable long id) {
    return readThroughRedis("flushed", "flushed:" + id, id);
  }

  @PostMapping("/flushed/{id}")
  public Object setFlushed(@PathVariable long id, @RequestBody Map<String, Long> body) {
    writePrice("flushed", id, body);
    redis.delete("flushed:" + id);
    return SAVED;
  }

  @Scheduled(fixedDelay = 15_000)
  public void flushCache() {
    if (JOBS.contains("flushed"))
      redis.execute(
          (RedisCallback<Object>)
              connection -> {
                connection.serverCommands().flushDb();
                return null;
              });
    if (JOBS.contains("deleted")) redis.delete(redis.keys("flushed:*"));
  }

  @GetMapping("/expiring/{id}")
  public long getExpiring(@PathVariable long id) {
    return readThroughTable("expiring", id, " and expires > now()");
  }

  @PostMapping("/expiring/{id}")
  public Object setExpiring(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writeAndDeleteRow("expiring", id, body);
  }

  @GetMapping("/swept/{id}")
  public long getSwept(@PathVariable long id) {
    return readThroughTable("swept", id, "");
  }

  @PostMapping("/swept/{id}")
  public Object setSwept(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writeAndDeleteRow("swept", id, body);
  }

  @Scheduled(fixedDelay = 5000)
  public void deleteExpiredRows() {
    if (JOBS.contains("swept")) jdbc.update("delete from swept_cache where expires < now()");
    if (JOBS.contains("swept-by-service-time"))
      jdbc.update(
          "delete from swept_cache where expires < ?", new Timestamp(System.currentTimeMillis()));
  }

  @GetMapping("/truncated/{id}")
  public long getTruncated(@PathVariable long id) {
    return readThroughTable("truncated", id, "");
  }

  @PostMapping("/truncated/{id}")
  public Object setTruncated(@PathVariable long id, @RequestBody Map<String, Long> body) {
    return writeAndDeleteRow("truncated", id, body);
  }

  @Scheduled(fixedDelay = 15_000)
  public void emptyTable() {
    if (JOBS.contains("truncated")) jdbc.execute("truncate table truncated_cache");
  }
}
