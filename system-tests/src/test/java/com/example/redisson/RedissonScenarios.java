package com.example.redisson;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.redisson.Redisson;
import org.redisson.api.RBucket;
import org.redisson.api.RLock;
import org.redisson.api.RMap;
import org.redisson.api.RedissonClient;
import org.redisson.client.codec.LongCodec;
import org.redisson.config.Config;

/** Deposits under each kind of locking. Arguments: the ports of Redis and of the service. */
@SuppressWarnings("LockNotBeforeTry")
public final class RedissonScenarios {
  public static final List<String> BUGS =
      List.of("unlocked", "wronglock", "readoutside", "readlock", "expired", "unchecked", "map");
  public static final List<String> TWINS =
      List.of("locked", "waiting", "reentrant", "fair", "writelock");

  /** Makes two requests that start together overlap, and exceeds the short lease and wait. */
  private static final long WORK_MILLIS = 120;

  private static final long SHORT_MILLIS = 30;

  private final RedissonClient client;

  private RedissonScenarios(RedissonClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    Config config = new Config().setCodec(LongCodec.INSTANCE).setNettyThreads(2);
    config
        .useSingleServer()
        .setAddress("redis://127.0.0.1:" + arguments[0])
        .setConnectionMinimumIdleSize(2)
        .setTimeout(120_000);
    ScenarioServer.startServer(
        Integer.parseInt(arguments[1]),
        new RedissonScenarios(Redisson.create(config))::runScenario);
  }

  private void runScenario(String scenario, String key) throws InterruptedException {
    String lockName = "lock:" + key;
    RLock lock = client.getLock(lockName);
    RBucket<Long> balance = client.getBucket(key);
    switch (scenario) {
      case "unlocked" -> balance.set(addDeposit(balance.get()));
      case "wronglock" -> depositUnderLock(client.getLock(lockName + ":" + UUID.randomUUID()), key);
      case "readoutside" -> {
        long sum = addDeposit(balance.get());
        lock.lock();
        balance.set(sum);
        lock.unlock();
      }
      case "readlock" -> {
        RLock shared = client.getReadWriteLock(lockName).readLock();
        shared.lock();
        balance.set(addDeposit(balance.get()));
        shared.unlock();
      }
      case "expired" -> {
        lock.lock(SHORT_MILLIS, TimeUnit.MILLISECONDS);
        balance.set(addDeposit(balance.get()));
        unlockIfHeld(lock);
      }
      case "unchecked" -> {
        var unused = lock.tryLock(SHORT_MILLIS, TimeUnit.MILLISECONDS);
        balance.set(addDeposit(balance.get()));
        unlockIfHeld(lock);
      }
      case "map" -> {
        RMap<Long, Long> balances = client.getMap(key);
        balances.put(7L, addDeposit(balances.get(7L)));
      }
      case "locked" -> depositUnderLock(lock, key);
      case "waiting" -> {
        // Only a wait that expired in replay alone would make this deposit unprotected.
        var unused = lock.tryLock(2, TimeUnit.MINUTES);
        balance.set(addDeposit(balance.get()));
        unlockIfHeld(lock);
      }
      case "reentrant" -> {
        lock.lock();
        lock.lock();
        lock.unlock();
        balance.set(addDeposit(balance.get()));
        lock.unlock();
      }
      case "fair" -> depositUnderLock(client.getFairLock(lockName), key);
      case "writelock" -> depositUnderLock(client.getReadWriteLock(lockName).writeLock(), key);
      default -> throw new IllegalArgumentException("unknown scenario " + scenario);
    }
  }

  private void depositUnderLock(RLock lock, String key) throws InterruptedException {
    RBucket<Long> balance = client.getBucket(key);
    lock.lock();
    try {
      balance.set(addDeposit(balance.get()));
    } finally {
      lock.unlock();
    }
  }

  private static void unlockIfHeld(RLock lock) {
    if (lock.isHeldByCurrentThread()) {
      lock.unlock();
    }
  }

  private static long addDeposit(Long balance) throws InterruptedException {
    Thread.sleep(WORK_MILLIS);
    return Objects.requireNonNullElse(balance, 0L) + 170;
  }
}
