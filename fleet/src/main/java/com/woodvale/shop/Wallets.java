package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import com.woodvale.util.Threads;
import java.time.Duration;

/** Debits wallets under distributed locks. */
public final class Wallets {
  public static final Duration SHORT_LEASE = Duration.ofMillis(80);
  private static final Document DEBITED = Document.of("status", "debited");
  private static final Document BUSY = Document.refuse("wallet is busy");
  private static final String FENCED_WRITE_SCRIPT =
      "if redis.call('GET', KEYS[1]) ~= ARGV[1] then return 0 end redis.call('SET', KEYS[2], ARGV[2]) return 1";

  private Wallets() {}

  public static Document openWallet(Shop shop, Document request) {
    shop.redis().set(shop.getKey("balance", request), request.getLong("amount"));
    return Document.of("status", "opened");
  }

  public static Document debitAtomically(Shop shop, Document request) {
    shop.processAttachment(request);
    shop.redis().decrementBy(shop.getKey("balance", request), request.getLong("amount"));
    return DEBITED;
  }

  public static Document readThenLockAndDebit(Shop shop, Document request) {
    Key key = shop.getKey("balance", request);
    long balance = shop.redis().getLong(key);
    RedisLock lock = acquireLock(shop, request, "lock", RedisLock.LONG_LEASE);
    try {
      shop.processAttachment(request);
      shop.redis().set(key, balance - request.getLong("amount"));
      return DEBITED;
    } finally {
      lock.unlock();
    }
  }

  public static Document debitUnderWalletLock(Shop shop, Document request) {
    RedisLock lock = acquireLock(shop, request, "lock", RedisLock.LONG_LEASE);
    try {
      return rewriteBalance(shop, request);
    } finally {
      lock.unlock();
    }
  }

  public static Document debitUnderBillingLock(Shop shop, Document request) {
    RedisLock lock = acquireLock(shop, request, "mutex", RedisLock.LONG_LEASE);
    try {
      return rewriteBalance(shop, request);
    } finally {
      lock.unlock();
    }
  }

  public static Document debitUnderShortLease(Shop shop, Document request) {
    Key key = shop.getKey("balance", request);
    RedisLock lock = acquireLock(shop, request, "lock", SHORT_LEASE);
    try {
      long balance = shop.redis().getLong(key);
      shop.processAttachment(request);
      shop.redis().set(key, balance - request.getLong("amount"));
      return DEBITED;
    } finally {
      lock.unlock();
    }
  }

  public static Document debitWithFencingToken(Shop shop, Document request) {
    Key key = shop.getKey("balance", request);
    Key fence = shop.getKey("fence", request);
    RedisLock lock = acquireLock(shop, request, "lock", SHORT_LEASE);
    try {
      long token = shop.redis().increment(fence);
      long remaining = shop.redis().getLong(key) - request.getLong("amount");
      shop.processAttachment(request);
      return shop.redis()
                  .executeForLong("EVAL", FENCED_WRITE_SCRIPT, 2, fence, key, token, remaining)
              == 1
          ? DEBITED
          : BUSY;
    } finally {
      lock.unlock();
    }
  }

  public static Document debitUnlessLocked(Shop shop, Document request) {
    RedisLock lock =
        new RedisLock(shop.redis(), shop.getKey("lock", request), RedisLock.LONG_LEASE);
    if (!lock.tryLock()) {
      return BUSY;
    }
    try {
      return rewriteBalance(shop, request);
    } finally {
      lock.unlock();
    }
  }

  public static Document debitUnderServiceLock(Shop shop, Document request) {
    while (!shop.services().call(BACK, "lock", request).isAccepted()) {
      Threads.sleepMillis(RedisLock.SPIN_DELAY_MILLIS);
    }
    try {
      return rewriteBalance(shop, request);
    } finally {
      shop.services().call(BACK, "unlock", request);
    }
  }

  public static Document grantLock(Shop shop, Document request) {
    return shop.redis().setIfAbsent(shop.getKey("lock", request), "held", RedisLock.LONG_LEASE)
        ? Document.of("status", "acquired")
        : BUSY;
  }

  public static Document releaseLock(Shop shop, Document request) {
    shop.redis().execute("DEL", shop.getKey("lock", request));
    return Document.of("status", "released");
  }

  public static Document debitUnderExternalLock(Shop shop, Document request) {
    while (!shop.gateway().post(GatewayPaths.LOCK, request).isAccepted()) {
      Threads.sleepMillis(RedisLock.SPIN_DELAY_MILLIS);
    }
    try {
      return rewriteBalance(shop, request);
    } finally {
      shop.gateway().post(GatewayPaths.UNLOCK, request);
    }
  }

  static RedisLock acquireLock(Shop shop, Document request, String noun, Duration lease) {
    RedisLock lock = new RedisLock(shop.redis(), shop.getKey(noun, request), lease);
    lock.lock();
    return lock;
  }

  static Document rewriteBalance(Shop shop, Document request) {
    Key key = shop.getKey("balance", request);
    long balance = shop.redis().getLong(key);
    shop.processAttachment(request);
    shop.redis().set(key, balance - request.getLong("amount"));
    return DEBITED;
  }
}
