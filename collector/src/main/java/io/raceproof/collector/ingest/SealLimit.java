package io.raceproof.collector.ingest;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps the watermark before the batches that wait for this collector's credits. Their emitters
 * would otherwise count as silent, and a whole slice would take the analysis's path for late
 * accesses. Not thread-safe.
 */
final class SealLimit {
  /** A batch's accesses precede its creation by up to one batch interval. */
  private static final long BATCH_SPAN_MICROS = 1_000_000;

  /** How long a credited batch may need to reach the log. */
  private static final long TRANSIT_MICROS = 1_000_000;

  private static final int MAX_HOLD_COUNT = 200;

  private record Hold(long createdMicros, long receivedByMicros) {}

  private final Deque<Hold> holds = new ArrayDeque<>();

  /** Records that a batch created at {@code createdMicros} still waits at {@code nowMicros}. */
  void addWaitingBatch(long createdMicros, long nowMicros) {
    holds.add(new Hold(createdMicros, nowMicros + TRANSIT_MICROS));
  }

  /** {@code processedMicros} is the receive time through which all shards have their accesses. */
  long computeLimitMicros(long processedMicros) {
    while (!holds.isEmpty()
        && (holds.getFirst().receivedByMicros < processedMicros || holds.size() > MAX_HOLD_COUNT)) {
      holds.removeFirst();
    }
    long limitMicros = Long.MAX_VALUE;
    for (Hold hold : holds) {
      limitMicros = Math.min(limitMicros, hold.createdMicros - BATCH_SPAN_MICROS);
    }
    return limitMicros;
  }
}
