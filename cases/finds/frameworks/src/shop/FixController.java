package shop;

import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.*;

/** A double charge, and the attempts to fix it that the variable FIX selects. */
@RestController
public class FixController {
  private static final String FIX = System.getenv().getOrDefault("FIX", "none");
  private static final String INSTANCE_ID = UUID.randomUUID().toString();
  private final JdbcTemplate jdbc;
  private final TransactionTemplate transactions;
  private final StringRedisTemplate redis;
  private final Gateway gateway;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Long, String> attemptKeys = new ConcurrentHashMap<>();

  FixController(
      JdbcTemplate jdbc,
      TransactionTemplate transactions,
      StringRedisTemplate redis,
      Gateway gateway) {
    this.jdbc = jdbc;
    this.transactions = transactions;
    this.redis = redis;
    this.gateway = gateway;
  }

  @PostMapping("/invoices/{id}/pay")
  public ResponseEntity<?> payInvoice(@PathVariable long id) throws Exception {
    switch (FIX) {
      case "row-lock":
        return transactions.execute(
            status -> {
              jdbc.queryForList("select id from invoices where id = ? for update", id);
              return chargeInvoice(id, null);
            });
      case "pooled-advisory-lock":
        // Without a transaction each statement borrows any connection, and a session's lock is
        // reentrant.
        if (!jdbc.queryForObject("select pg_try_advisory_lock(?)", Boolean.class, id))
          return refuseRequest();
        try {
          return chargeInvoice(id, null);
        } finally {
          jdbc.queryForObject("select pg_advisory_unlock(?)", Boolean.class, id);
        }
      case "unlock-before-commit":
        return transactions.execute(
            status -> {
              synchronized (this) {
                return chargeInvoice(id, null);
              }
            });
      case "redis-unlock-before-commit":
        return transactions.execute(
            status -> {
              if (!redis
                  .opsForValue()
                  .setIfAbsent("lock:invoice:" + id, "1", Duration.ofSeconds(30)))
                return refuseRequest();
              try {
                return chargeInvoice(id, null);
              } finally {
                redis.delete("lock:invoice:" + id);
              }
            });
      case "instance-key":
        return chargeInvoice(id, INSTANCE_ID + "-" + id);
      case "setting-key":
        return chargeInvoice(id, System.getenv("POD_NAME") + "-" + id);
      case "memory-key":
        return chargeInvoice(
            id, attemptKeys.computeIfAbsent(id, key -> UUID.randomUUID().toString()));
      case "thread-key":
        return chargeInvoice(id, Thread.currentThread().getName() + "-" + id);
      case "service-time-key":
        return chargeInvoice(id, id + "-" + System.currentTimeMillis() / 10_000);
      case "nano-key":
        return chargeInvoice(id, id + "-" + System.nanoTime() / 1_000_000_000L);
      case "random-key":
        return chargeInvoice(id, UUID.randomUUID().toString());
      case "stable-key":
        return chargeInvoice(id, "invoice-" + id);
      case "database-time-key":
        return chargeInvoice(
            id,
            id
                + "-"
                + jdbc.queryForObject("select to_char(now(), 'YYYYMMDDHH24MI')", String.class));
      case "ignored-trylock":
        boolean locked = lock.tryLock(20, TimeUnit.MILLISECONDS);
        try {
          return chargeInvoice(id, null);
        } finally {
          if (locked) lock.unlock();
        }
      case "database-lease":
        // The lease of 1 s is shorter than a slow gateway's call.
        if (jdbc.update(
                "insert into leases(id, expires) values (?, now() + interval '1 second') on conflict (id)"
                    + " do update set expires = excluded.expires where leases.expires < now()",
                id)
            == 0) return refuseRequest();
        return chargeInvoice(id, null);
      case "routine-lease":
        if (jdbc.update(
                "insert into leases(id, expires) values (?, now() + interval '1 second') on conflict (id)"
                    + " do update set expires = excluded.expires where has_ended(leases.expires)",
                id)
            == 0) return refuseRequest();
        return chargeInvoice(id, null);
      case "database-lease-column":
        if (jdbc.update(
                "update invoices set locked_until = now() + interval '1 second'"
                    + " where id = ? and (locked_until is null or locked_until < now())",
                id)
            == 0) return refuseRequest();
        return chargeInvoice(id, null);
      case "redis-lease":
        if (!redis.opsForValue().setIfAbsent("lock:invoice:" + id, "1", Duration.ofSeconds(1)))
          return refuseRequest();
        return chargeInvoice(id, null);
      case "expiring-lock-table":
        jdbc.update("delete from leases where id = ? and expires < now()", id);
        if (jdbc.update(
                "insert into leases(id, expires) values (?, now() + interval '1 second') on conflict do nothing",
                id)
            == 0) return refuseRequest();
        return chargeInvoice(id, null);
      case "idle-timeout":
        return transactions.execute(
            status -> {
              jdbc.execute("set local idle_in_transaction_session_timeout = '1s'");
              jdbc.queryForList("select id from invoices where id = ? for update", id);
              return chargeInvoice(id, null);
            });
      case "file-lock":
        // Each instance has its own temporary directory, as a container has.
        var file =
            new java.io.File(System.getProperty("java.io.tmpdir"), "invoice-" + id + ".lock");
        if (!file.createNewFile()) return refuseRequest();
        try {
          return chargeInvoice(id, null);
        } finally {
          file.delete();
        }
      case "address-key":
        return chargeInvoice(id, java.net.InetAddress.getLocalHost().getHostAddress() + "-" + id);
      default:
        return chargeInvoice(id, null);
    }
  }

  private ResponseEntity<?> chargeInvoice(long id, String idempotencyKey) {
    Map<String, Object> invoice =
        jdbc.queryForMap("select status, amount from invoices where id = ?", id);
    if (!"open".equals(invoice.get("status"))) return refuseRequest();
    gateway.createCharge("invoice-" + id, (Long) invoice.get("amount"), idempotencyKey);
    jdbc.update("update invoices set status = 'paid' where id = ?", id);
    return ResponseEntity.ok(Map.of("status", "paid"));
  }

  private static ResponseEntity<?> refuseRequest() {
    return ResponseEntity.status(409).body(Map.of("error", "not open"));
  }
}
