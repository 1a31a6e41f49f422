package io.raceproof.emitter;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The one bound on the bytes that an emitter and the instrumentation around it retain. Thread-safe.
 */
public final class MemoryBudget {
  private final AtomicLong usedBytes = new AtomicLong();
  private final long capacityBytes;

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns false, and reserves nothing, if {@code bytes} exceeds what is left. */
  public boolean tryReserveBytes(long bytes) {
    if (usedBytes.addAndGet(bytes) <= capacityBytes) {
      return true;
    }
    releaseBytes(bytes);
    return false;
  }

  /** Counts {@code bytes} that are already allocated, even past the capacity. */
  public void addBytes(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  public void releaseBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }
}
