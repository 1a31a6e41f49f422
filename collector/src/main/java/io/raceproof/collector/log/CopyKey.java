package io.raceproof.collector.log;

import io.raceproof.protocol.batch.BatchId;

/** Identifies the copies of one receipt of a batch. A batch that was sent twice has two. */
public record CopyKey(BatchId batchId, long receivedMicros) {
  static CopyKey of(LogEntry entry) {
    return new CopyKey(entry.getBatchId(), entry.getReceivedMicros());
  }
}
