package com.woodvale.shop;

import com.woodvale.store.Key;
import com.woodvale.store.Redis;
import com.woodvale.util.Threads;
import java.time.Duration;
import java.util.UUID;

/** One holder's handle on a lock in Redis. Only the holder's token releases the lock. */
final class RedisLock {
  static final Duration LONG_LEASE = Duration.ofMinutes(10);
  static final long SPIN_DELAY_MILLIS = 20;
  private static final String RELEASE_SCRIPT =
      "if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end return 0";

  private final Redis redis;
  private final Key key;
  private final Duration lease;
  private final String token = UUID.randomUUID().toString();

  RedisLock(Redis redis, Key key, Duration lease) {
    this.redis = redis;
    this.key = key;
    this.lease = lease;
  }

  boolean tryLock() {
    return redis.setIfAbsent(key, token, lease);
  }

  void lock() {
    while (!tryLock()) {
      Threads.sleepMillis(SPIN_DELAY_MILLIS);
    }
  }

  void unlock() {
    redis.execute("EVAL", RELEASE_SCRIPT, 1, key, token);
  }
}
