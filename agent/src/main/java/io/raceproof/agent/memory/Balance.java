package io.raceproof.agent.memory;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one account, which return to the budget if the account is collected. Thread-safe.
 */
final class Balance extends WeakReference<MemoryAccount> {
  private static final long LARGE_BYTES = 64 << 10;
  private static final AtomicInteger NEXT_HASH = new AtomicInteger();

  /** The identity hash of a locked object would inflate its monitor, which allocates natively. */
  private final int hash = NEXT_HASH.getAndIncrement();

  private long totalBytes;

  /**
   * The part of {@code totalBytes} that is presumed to be garbage, and that the budget does not
   * count.
   */
  private long exemptBytes;

  private boolean collectionSeen;

  Balance(MemoryAccount account) {
    super(account);
  }

  synchronized boolean tryReserveBytes(long bytes, boolean optional) {
    if (totalBytes == 0) {
      AgentMemory.BALANCES.add(this);
    }
    int demotion = (optional ? 1 : 0) + (totalBytes + bytes > LARGE_BYTES ? 1 : 0);
    boolean reserved = AgentMemory.tryReserveBytes(bytes, demotion);
    setTotal(reserved ? totalBytes + bytes : totalBytes);
    return reserved;
  }

  synchronized void releaseBytes(long maxBytes) {
    long bytes = Math.min(maxBytes, totalBytes);
    if (bytes > 0) {
      long countedBytes = Math.min(bytes, totalBytes - exemptBytes);
      exemptBytes -= bytes - countedBytes;
      AgentMemory.addBytes(-countedBytes);
      setTotal(totalBytes - bytes);
    }
  }

  synchronized void exemptBytes() {
    if (totalBytes > exemptBytes) {
      AgentMemory.addBytes(exemptBytes - totalBytes);
      exemptBytes = totalBytes;
    }
  }

  /** The first collection that this method sees may have preceded the exemption. */
  synchronized void updateAfterCollection() {
    if (refersTo(null)) {
      releaseBytes(totalBytes);
    } else if (collectionSeen) {
      AgentMemory.addBytes(exemptBytes);
      exemptBytes = 0;
    }
    collectionSeen = exemptBytes > 0;
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  private void setTotal(long bytes) {
    totalBytes = bytes;
    if (bytes == 0) {
      AgentMemory.BALANCES.remove(this);
    }
  }
}
