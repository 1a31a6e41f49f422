package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.memory.MemoryAccount;
import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The writes of one open transaction. Confined to the connection's current user. */
final class Transaction {
  static final int MAX_STATEMENT_COUNT = 1000;
  private static final AtomicLong LAST_ID = new AtomicLong();
  private final long id = LAST_ID.incrementAndGet();
  private final List<Execution> writes = new ArrayList<>();
  private final Map<Object, Integer> writeCountsBySavepoint = new HashMap<>();

  private final MemoryAccount account = new MemoryAccount();
  private long writtenBytes;
  private boolean incomplete;

  /** Notes a write that {@link #getWrites} lacks. */
  void markIncomplete() {
    incomplete = true;
  }

  /**
   * Returns the writes' memory to the budget, and declares a gap if a commit settles unknown
   * writes.
   */
  void endTransaction(boolean committed) {
    account.releaseAllBytes();
    if (incomplete && committed) {
      AgentRuntime.getBackend().reportLoss(Gap.Cause.BUFFER_FULL);
    }
  }

  long getId() {
    return id;
  }

  List<Execution> getWrites() {
    return writes;
  }

  void addExecution(Execution execution) {
    if (!execution.model().kind().isWrite()) {
      return;
    }
    if (writes.size() >= MAX_STATEMENT_COUNT) {
      SqlCommand.countUnwatched("write beyond a transaction's first " + MAX_STATEMENT_COUNT);
      return;
    }
    long sizeBytes = SqlContent.estimateBytes(execution);
    writtenBytes += sizeBytes;
    if (writtenBytes > EventBuffer.MAX_EVENT_BYTES) {
      // The commit's event could not be sent, and building it would exceed the budget.
      writes.clear();
      account.releaseAllBytes();
      markIncomplete();
    } else if (account.tryReserveBytes(sizeBytes)) {
      writes.add(execution);
    } else {
      markIncomplete();
    }
  }

  /** Notes that the server rolled the transaction back. */
  void failWrites() {
    writes.replaceAll(write -> write.withResult(SqlResult.ofError(SqlResult.TRANSACTION_ROLLBACK)));
  }

  /** {@code savepoint} is a name or a {@link Savepoint}. */
  void addSavepoint(Object savepoint) {
    if (writeCountsBySavepoint.size() < MAX_STATEMENT_COUNT) {
      writeCountsBySavepoint.put(savepoint, writes.size());
    }
  }

  List<Execution> removeWritesAfter(Object savepoint) {
    List<Execution> tail =
        writes.subList(
            Math.min(writes.size(), writeCountsBySavepoint.getOrDefault(savepoint, writes.size())),
            writes.size());
    List<Execution> removed = List.copyOf(tail);
    tail.clear();
    return removed;
  }
}
