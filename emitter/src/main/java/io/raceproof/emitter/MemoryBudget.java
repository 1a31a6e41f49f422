package io.raceproof.emitter;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The one bound on the bytes that an emitter and the instrumentation around it retain. Thread-safe.
 */
public final class MemoryBudget {
  private final AtomicLong usedBytes = new AtomicLong();
  private final long capacityBytes;

  private final @Nullable MemoryBudget parent;

  public MemoryBudget(long capacityBytes) {
    this(capacityBytes, null);
  }

  private MemoryBudget(long capacityBytes, @Nullable MemoryBudget parent) {
    this.capacityBytes = capacityBytes;
    this.parent = parent;
  }

  /** Returns a budget of at most {@code shareBytes}, whose bytes also count in this one. */
  MemoryBudget createShare(long shareBytes) {
    return new MemoryBudget(shareBytes, this);
  }

  /** Returns false, and reserves nothing, if {@code bytes} exceeds what is left. */
  public boolean tryReserveBytes(long bytes) {
    if (usedBytes.addAndGet(bytes) <= capacityBytes
        && (parent == null || parent.tryReserveBytes(bytes))) {
      return true;
    }
    usedBytes.addAndGet(-bytes);
    return false;
  }

  /** Counts {@code bytes} that are already allocated, even past the capacity. */
  public void addBytes(long bytes) {
    usedBytes.addAndGet(bytes);
    if (parent != null) {
      parent.addBytes(bytes);
    }
  }

  public void releaseBytes(long bytes) {
    addBytes(-bytes);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }
}
