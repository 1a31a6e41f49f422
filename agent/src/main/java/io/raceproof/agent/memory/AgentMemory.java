package io.raceproof.agent.memory;

import io.raceproof.agent.util.WeakKey;
import io.raceproof.emitter.MemoryBudget;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The process's memory budget, and the part of it that {@link MemoryAccount}s hold. Accounts get at
 * most half, so that finished events find room. Thread-safe.
 */
public final class AgentMemory {
  /** Leaves 6 of 32 MiB to fixed tables, the encoder's buffers and errors of estimates. */
  public static final long BUDGET_BYTES = 26 << 20;

  private static final AtomicLong ACCOUNT_BYTES = new AtomicLong();

  /** The balances that are not zero. */
  static final Set<Balance> BALANCES = ConcurrentHashMap.newKeySet();

  /** Unlimited in a sandbox, where a run must not depend on earlier ones. */
  private static MemoryBudget budget = new MemoryBudget(Long.MAX_VALUE);

  /** Cleared by the next garbage collection. */
  private static WeakReference<Object> collectionMarker = new WeakReference<>(new Object());

  private AgentMemory() {}

  /** Call it before anything is reserved. */
  public static void setBudget(MemoryBudget processBudget) {
    budget = processBudget;
  }

  public static MemoryBudget getBudget() {
    return budget;
  }

  /** Returns to the budget what garbage collections have freed since the previous call. */
  public static synchronized void reclaimCollected() {
    WeakKey.cleanUpKeys(Integer.MAX_VALUE);
    if (collectionMarker.refersTo(null)) {
      collectionMarker = new WeakReference<>(new Object());
      BALANCES.forEach(Balance::updateAfterCollection);
    }
  }

  /** Frees every cache, and all that accounts can give up. */
  public static void releaseAll() {
    for (Balance balance : BALANCES) {
      MemoryAccount account = balance.get();
      if (account != null) {
        account.revokeContent();
      }
    }
    BoundedCache.clearAll();
  }

  /** Whether tables should evict their oldest entries. */
  static boolean isScarce() {
    return ACCOUNT_BYTES.get() > budget.getCapacityBytes() / 4;
  }

  /**
   * Each {@code demotion} lowers the accounts' limit by an eighth of the budget, which stays free
   * for other requests.
   */
  static boolean tryReserveBytes(long bytes, int demotion) {
    long limitBytes = budget.getCapacityBytes() / 8 * (4 - demotion);
    if (ACCOUNT_BYTES.addAndGet(bytes) <= limitBytes && budget.tryReserveBytes(bytes)) {
      return true;
    }
    ACCOUNT_BYTES.addAndGet(-bytes);
    return false;
  }

  static void addBytes(long bytes) {
    ACCOUNT_BYTES.addAndGet(bytes);
    budget.addBytes(bytes);
  }
}
