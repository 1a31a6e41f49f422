package io.raceproof.stores.redis.model;

import io.raceproof.protocol.event.AccessType;
import java.util.List;

/**
 * The commands that stand for Redisson's lock and map scripts in events. No server receives them.
 * They omit the process, thread and request ids, which differ between production and a sandbox.
 */
public final class RedissonCommands {
  /** {@code key lease-millis [READ]}. Replies nil if acquired, and else with a time to wait. */
  public static final String LOCK = "RLOCK.LOCK";

  /**
   * {@code key [READ]}. Replies 1 if the lock is free, 0 if still held, and nil to a non-holder.
   */
  public static final String UNLOCK = "RLOCK.UNLOCK";

  /** {@code key}. Replies 0 or nil to a non-holder. */
  public static final String IS_HELD = "RLOCK.ISHELD";

  /** {@code key field value}. Each map command replies with the field's previous value. */
  public static final String PUT = "RMAP.PUT";

  /** {@code key field value}. */
  public static final String PUT_IF_ABSENT = "RMAP.PUTIFABSENT";

  /** {@code key field}. */
  public static final String REMOVE = "RMAP.REMOVE";

  /** Marks the shared side of a read-write lock. */
  public static final String READ_MODE = "READ";

  /** Parts of the names of the keys in which locks keep waiters, readers and unlock results. */
  private static final List<String> AUXILIARY_KEY_MARKERS =
      List.of(
          "redisson_unlock_latch:",
          "redisson_lock_queue:",
          "redisson_lock_timeout:",
          ":rwlock_timeout");

  private RedissonCommands() {}

  /** Whether {@code key} holds a lock's internal state, which is neither recorded nor compared. */
  public static boolean isAuxiliaryKey(String key) {
    for (String marker : AUXILIARY_KEY_MARKERS) {
      if (key.contains(marker)) {
        return true;
      }
    }
    return false;
  }

  static void interpretLock(Exchange exchange) {
    boolean acquired = exchange.reply().isNil();
    addLockAccess(exchange, acquired ? LockOutcome.ACQUIRED : LockOutcome.REFUSED);
    if (acquired) {
      exchange.addEffect(
          new KeyEffect.TtlWrite(exchange.getKey(), exchange.command().getLong(1), false));
    }
  }

  static void interpretUnlock(Exchange exchange) {
    if (exchange.reply().isNil()) {
      addLockAccess(exchange, LockOutcome.LOST);
    } else {
      // A read lock also replies 0 while other readers hold it.
      boolean released =
          exchange.reply().asLong() != 0 || exchange.command().isKeyword(1, READ_MODE);
      addLockAccess(exchange, released ? LockOutcome.RELEASED : LockOutcome.STILL_HELD);
    }
  }

  static void interpretIsHeld(Exchange exchange) {
    addLockAccess(exchange, LockOutcome.INSPECTED);
  }

  /** Callers of {@code Map.put} seldom use its result, so it counts as a blind write. */
  static void interpretPut(Exchange exchange) {
    addMapAccess(exchange, AccessType.WRITE, Cell.of(exchange.command().getArgument(2)));
  }

  static void interpretPutIfAbsent(Exchange exchange) {
    if (exchange.reply().isNil()) {
      addMapAccess(exchange, AccessType.CLAIM, Cell.of(exchange.command().getArgument(2)));
    } else {
      addMapAccess(exchange, AccessType.FAILED_CLAIM, Cell.ofReply(exchange.reply()));
    }
  }

  static void interpretRemove(Exchange exchange) {
    addMapAccess(exchange, AccessType.DELETE, Cell.ABSENT);
  }

  private static void addLockAccess(Exchange exchange, LockOutcome outcome) {
    exchange.addEffect(new KeyEffect.LockAccess(exchange.getKey(), outcome));
  }

  private static void addMapAccess(Exchange exchange, AccessType type, Cell after) {
    exchange.addFieldAccess(
        exchange.command().getArgument(1), type, Cell.ofReply(exchange.reply()), after);
  }
}
