package io.raceproof.analysis.window;

import io.raceproof.protocol.batch.Seal;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one emitter, compacted to runs of contiguous sequence numbers. The content
 * depends on neither their order nor their duplicates. Not thread-safe.
 */
final class ReceivedBatches {
  /** Contiguous batches, from {@code first} through {@code last}. */
  record Run(BatchReceipt first, BatchReceipt last) {}

  /** A batch received after the deadline of a window that {@code previousSeal} had left open. */
  record LateBatch(Seal previousSeal, BatchReceipt receipt) {}

  private final long deadlineMicros;
  private final TreeMap<Long, Run> runs = new TreeMap<>();
  private final TreeMap<Long, LateBatch> lateBatches = new TreeMap<>();

  ReceivedBatches(long deadlineMicros) {
    this.deadlineMicros = deadlineMicros;
  }

  ReceivedBatches(ReceivedBatches source) {
    this(source.deadlineMicros);
    runs.putAll(source.runs);
    lateBatches.putAll(source.lateBatches);
  }

  /** Returns false for a duplicate, of which only an earlier receive time counts. */
  boolean addReceipt(BatchReceipt receipt) {
    long sequence = receipt.getSequence();
    Map.Entry<Long, Run> floor = runs.floorEntry(sequence);
    Run previous = floor == null ? null : floor.getValue();
    if (previous != null && previous.last.getSequence() >= sequence) {
      LateBatch late = lateBatches.get(sequence);
      if (late != null && receipt.receivedMicros() < late.receipt.receivedMicros()) {
        updateLateness(late.previousSeal, receipt);
      }
      if (previous.first.getSequence() == sequence
          && receipt.receivedMicros() < previous.first.receivedMicros()) {
        runs.put(sequence, new Run(receipt, previous.last));
      }
      return false;
    }
    BatchReceipt first = receipt;
    if (previous != null && previous.last.getSequence() == sequence - 1) {
      updateLateness(previous.last.header().seal(), receipt);
      first = previous.first;
    }
    Run next = runs.remove(sequence + 1);
    if (next != null) {
      updateLateness(receipt.header().seal(), next.first);
    }
    runs.put(first.getSequence(), new Run(first, next == null ? receipt : next.last));
    return true;
  }

  /** Returns the runs in sequence order. */
  Collection<Run> getRuns() {
    return runs.values();
  }

  /** Returns the late batches whose predecessor has arrived, in sequence order. */
  Collection<LateBatch> getLateBatches() {
    return lateBatches.values();
  }

  /** Returns null unless there is exactly one run. */
  @Nullable Run findOnlyRun() {
    return runs.size() == 1 ? runs.get(runs.firstKey()) : null;
  }

  @Nullable BatchReceipt findLatest() {
    return runs.isEmpty() ? null : runs.lastEntry().getValue().last;
  }

  /**
   * Returns the last microsecond whose window had passed its deadline when {@code receipt} arrived.
   */
  long getLateThroughMicros(BatchReceipt receipt) {
    return Windows.getStart(receipt.receivedMicros() - deadlineMicros) - 1;
  }

  void removeLateBatchesBefore(long micros) {
    lateBatches.values().removeIf(late -> late.receipt.receivedMicros() < micros);
  }

  private void updateLateness(Seal previousSeal, BatchReceipt receipt) {
    long openFromMicros = previousSeal.throughMicros();
    for (Seal.InFlightAccess access : previousSeal.inFlight()) {
      openFromMicros = Math.min(openFromMicros, previousSeal.getDueMicros(access));
    }
    if (openFromMicros <= getLateThroughMicros(receipt)) {
      lateBatches.put(receipt.getSequence(), new LateBatch(previousSeal, receipt));
    } else {
      lateBatches.remove(receipt.getSequence());
    }
  }
}
