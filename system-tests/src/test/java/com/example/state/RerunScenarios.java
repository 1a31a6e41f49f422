package com.example.state;

import com.example.scenario.ScenarioServer;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.channels.Selector;
import java.nio.file.Files;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.params.SetParams;

/**
 * Three races, of which the environment variable {@code BUILD} selects a variant. Arguments: the
 * ports of Redis and of the service.
 */
public final class RerunScenarios {
  public static final List<String> BUGS = List.of("coupon", "sale", "wallet");

  /** Covers many debits, so no recorded pair is near the limit. */
  public static final int INITIAL_BALANCE = 1000;

  /** Two sales from this stock are correct in any order, and two from one less are not. */
  public static final int INITIAL_STOCK = 5;

  private static final String BUILD = System.getenv().getOrDefault("BUILD", "");
  private static final long WORK_MILLIS = 120;
  private static final long DEBIT_AMOUNT = 40;
  private static final Set<String> USED_COUPONS = ConcurrentHashMap.newKeySet();

  private static final Map<String, Lock> CACHED_LOCKS = new ConcurrentHashMap<>();

  private static final AtomicInteger ACTIVE_REQUEST_COUNT = new AtomicInteger();

  private static final ExecutorService POLLERS = Executors.newCachedThreadPool();

  private RerunScenarios() {}

  public static void main(String[] arguments) throws IOException {
    ScenarioServer.startServer(
        Integer.parseInt(arguments[1]),
        (scenario, key) -> {
          try (Jedis redis = new Jedis("127.0.0.1", Integer.parseInt(arguments[0]), 0)) {
            redis.incr("requests");
            Runnable release = BUILD.equals("cached-lock") ? takeCachedLock(redis, key) : () -> {};
            if (scenario.equals("sale")) {
              sellUnit(redis, key);
            } else if (scenario.equals("wallet")) {
              debitWallet(redis, key);
            } else if (BUILD.equals("synchronized")) {
              synchronized (RerunScenarios.class) {
                redeemCoupon(redis, key);
              }
            } else if (BUILD.startsWith("lock")
                && !(BUILD.equals("lock-unless-exempt") && redis.exists("exempt"))) {
              redeemUnderLock(redis, key);
            } else if (BUILD.equals("file-lock")) {
              redeemUnderFileLock(redis, key);
            } else if (BUILD.startsWith("retry")) {
              redeemOptimistically(redis, key);
            } else if (BUILD.equals("timed-wait")) {
              redeemAfterTimedWait(redis, key);
            } else if (BUILD.equals("backoff")) {
              redeemAfterBackoff(redis, key);
            } else if (!BUILD.equals("idle")) {
              redeemCoupon(redis, key);
            }
            release.run();
          }
        });
  }

  /** Returns its release. Two requests that both miss the cache get different locks. */
  private static Runnable takeCachedLock(Jedis redis, String key) {
    Lock lock = CACHED_LOCKS.get(key);
    if (lock == null) {
      lock = new ReentrantLock(redis.exists("fair-locks"));
      CACHED_LOCKS.put(key, lock);
    }
    lock.lock();
    return lock::unlock;
  }

  private static void sellUnit(Jedis redis, String key) throws InterruptedException {
    if (Long.parseLong(redis.get(key)) < INITIAL_STOCK - 1 && !BUILD.equals("unchecked")) {
      throw new ScenarioServer.Refusal();
    }
    Thread.sleep(WORK_MILLIS);
    redis.decr(key);
  }

  private static void debitWallet(Jedis redis, String key) throws InterruptedException {
    // The recorded build does not test this word, so minimization replaces it.
    String funding = redis.get("funding:" + key);
    long balance = Long.parseLong(redis.get(key));
    if (balance < DEBIT_AMOUNT || (BUILD.endsWith("-only-voucher") && !funding.equals("voucher"))) {
      throw new ScenarioServer.Refusal();
    }
    Thread.sleep(WORK_MILLIS);
    if (!BUILD.startsWith("decrement")
        || (BUILD.endsWith("-unless-voucher") && funding.equals("voucher"))
        || (BUILD.endsWith("-unless-prefix") && funding.startsWith("vouch"))) {
      redis.set(key, Long.toString(balance - DEBIT_AMOUNT));
    } else if (redis.decrBy(key, DEBIT_AMOUNT) < 0 && BUILD.startsWith("decrement-checked")) {
      redis.incrBy(key, DEBIT_AMOUNT);
      throw new ScenarioServer.Refusal();
    }
  }

  private static void redeemUnderLock(Jedis redis, String key)
      throws InterruptedException, UnknownHostException {
    SetParams lease =
        SetParams.setParams().nx().px(BUILD.equals("lock-expires") ? WORK_MILLIS / 4 : 600_000);
    String lockKey = "lock:" + key + getLockSuffix();
    boolean locked = false;
    for (int attempt = 0; attempt < 3 && !locked; attempt++) {
      Thread.sleep(attempt);
      locked = redis.set(lockKey, "held", lease) != null;
    }
    if (locked || BUILD.equals("lock-ignored")) {
      redeemCoupon(redis, key);
    }
    if (locked || BUILD.equals("lock-released-by-loser")) {
      redis.del(lockKey);
    }
  }

  private static void redeemUnderFileLock(Jedis redis, String key)
      throws IOException, InterruptedException {
    File lock = new File(System.getProperty("java.io.tmpdir"), key + ".lock");
    if (lock.createNewFile()) {
      redeemCoupon(redis, key);
      Files.delete(lock.toPath());
    }
  }

  /** Another task polls for the lock, and the request continues without it after a timeout. */
  private static void redeemAfterTimedWait(Jedis redis, String key) throws InterruptedException {
    AtomicBoolean expired = new AtomicBoolean();
    Future<Boolean> locked =
        POLLERS.submit(
            () -> {
              while (!expired.get()) {
                if (redis.setnx("lock:" + key, "held") == 1) {
                  return true;
                }
                Thread.sleep(WORK_MILLIS / 12);
              }
              return false;
            });
    try {
      try {
        locked.get(WORK_MILLIS / 3, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        expired.set(true);
      }
      boolean held = locked.get();
      redeemCoupon(redis, key);
      if (held) {
        redis.del("lock:" + key);
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String getLockSuffix() throws UnknownHostException {
    return switch (BUILD) {
      case "lock-of-host" -> ":" + InetAddress.getLocalHost().getHostName();
      case "lock-of-pod" -> ":" + Objects.hashCode(System.getenv("POD_NAME"));
      case "lock-of-slot" -> ":" + System.getenv("SLOT");
      case "lock-in-namespace" -> ":" + System.getenv("LOCK_NAMESPACE");
      case "lock-of-second" -> ":" + System.currentTimeMillis() / 1000;
      case "lock-of-day" -> ":" + System.currentTimeMillis() / TimeUnit.DAYS.toMillis(1);
      case "lock-of-local-day" -> ":" + LocalDate.now(ZoneOffset.ofHoursMinutes(5, 45));
      case "lock-of-month" -> ":" + YearMonth.now(ZoneOffset.ofHours(-7));
      case "lock-of-monotonic-minute" -> ":" + TimeUnit.NANOSECONDS.toMinutes(System.nanoTime());
      default -> "";
    };
  }

  /** Two requests cannot exhaust the attempts. */
  private static void redeemOptimistically(Jedis redis, String key) throws InterruptedException {
    for (int attempt = 0; attempt < 4; attempt++) {
      redis.watch(key);
      if (redis.get(key) != null) {
        return;
      }
      Transaction transaction = redis.multi();
      transaction.set(key, "used");
      transaction.incrBy(key + ":credit", 25);
      if (transaction.exec() != null) {
        return;
      }
    }
    if (BUILD.equals("retry-then-refuse")) {
      throw new ScenarioServer.Refusal();
    }
    redeemCoupon(redis, key);
  }

  /** A request that overlaps another waits on a timer which the sandbox does not control. */
  private static void redeemAfterBackoff(Jedis redis, String key) throws InterruptedException {
    try (Selector selector = Selector.open()) {
      if (ACTIVE_REQUEST_COUNT.incrementAndGet() > 1) {
        selector.select(2000);
      }
      redeemCoupon(redis, key);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      ACTIVE_REQUEST_COUNT.decrementAndGet();
    }
  }

  private static void redeemCoupon(Jedis redis, String key) throws InterruptedException {
    if (USED_COUPONS.contains(key)) {
      return;
    }
    if ((BUILD.equals("atomic") ? redis.setGet(key, "used") : redis.get(key)) != null
        && !BUILD.equals("unchecked")) {
      if (BUILD.equals("remembering")) {
        USED_COUPONS.add(key);
      }
      return;
    }
    Thread.sleep(WORK_MILLIS);
    redis.set(key, "used");
    redis.incrBy(key + (BUILD.equals("undeclared") ? ":bonus" : ":credit"), 25);
  }
}
