package io.raceproof.agent.context;

import io.raceproof.agent.memory.MemoryAccount;
import io.raceproof.protocol.batch.Gap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations of an open transaction or batch, within the memory budget. Past it, all of them
 * are dropped. Thread-safe.
 */
public final class QueuedOperations<T> {
  private static final long ELEMENT_BYTES = 128;

  private final MemoryAccount account = new MemoryAccount(this::dropOperations);
  private @Nullable List<T> operations = new ArrayList<>();

  /** {@code bytes} estimates the content that {@code operation} retains. */
  public synchronized void addOperation(T operation, long bytes) {
    if (operations != null && account.tryReserveBytes(ELEMENT_BYTES + bytes)) {
      operations.add(operation);
    } else {
      dropOperations();
    }
  }

  /** Declares that an operation is missing, so that the others must not be recorded without it. */
  public synchronized void dropOperations() {
    operations = null;
    account.releaseAllBytes();
  }

  public synchronized int countOperations() {
    return operations == null ? 0 : operations.size();
  }

  /**
   * Ends the queue, because its operations execute now. Returns null, having declared a gap, if
   * they were dropped.
   */
  public synchronized @Nullable List<T> takeOperations() {
    List<T> taken = operations;
    dropOperations();
    if (taken == null) {
      AgentRuntime.getBackend().reportLoss(Gap.Cause.BUFFER_FULL);
    }
    return taken;
  }
}
