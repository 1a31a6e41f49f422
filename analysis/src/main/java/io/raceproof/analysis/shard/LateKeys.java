package io.raceproof.analysis.shard;

import io.raceproof.analysis.shard.PackedAccesses.Flag;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The keys on which even the ordered pass has met an access out of order. The pass forgets such a
 * key and receives its entries again, in time order. If that exceeds the budget, the key's pattern
 * gets an incomplete witness. Not thread-safe.
 */
final class LateKeys {
  /** The entries that one round may requeue. One key gets at most half of the remainder. */
  static final int MAX_ENTRY_COUNT = 1 << 18;

  private static final int MAX_KEY_COUNT = 1 << 14;
  private static final long ROUND_INTERVAL_MICROS = 5_000_000;

  private final AccessLog log;
  private final AccessLinker linker;
  private final ConflictFinder finder;
  private final ReorderBuffer pending;
  private final Map<Long, LateEntry> earliestByKey = new LinkedHashMap<>();
  private long nextRoundMicros;

  private record LateEntry(long index, long endMicros) {}

  /** All arguments belong to the ordered pass. */
  LateKeys(AccessLog log, AccessLinker linker, ConflictFinder finder, ReorderBuffer pending) {
    this.log = log;
    this.linker = linker;
    this.finder = finder;
    this.pending = pending;
  }

  /** Records that the entry at {@code index} is out of order. */
  void addEntry(long index) {
    long keyHash = log.getKeyHash(index);
    if (earliestByKey.size() < MAX_KEY_COUNT || earliestByKey.containsKey(keyHash)) {
      earliestByKey.merge(
          keyHash,
          new LateEntry(index, log.getEndMicros(index)),
          (known, added) -> known.endMicros <= added.endMicros ? known : added);
    } else {
      finder.reportLateness(index);
    }
  }

  /**
   * Runs a round if one is due at the ordered pass's {@code watermarkMicros}, and returns the
   * hashes of the requeued keys. The entries come from the first pass, which retains them longer,
   * and may take up to {@code availableBytes}.
   */
  Set<Long> requeueKeys(
      AccessLog sourceLog, AccessLinker sourceLinker, long watermarkMicros, long availableBytes) {
    // A pending entry behind the watermark would be requeued as a duplicate.
    if (earliestByKey.isEmpty()
        || watermarkMicros < nextRoundMicros
        || pending.hasBucketBefore(watermarkMicros)) {
      return Set.of();
    }
    nextRoundMicros = watermarkMicros + ROUND_INTERVAL_MICROS;
    long remainingCount =
        Math.min(MAX_ENTRY_COUNT, Math.max(0, availableBytes) / AccessLog.CONTENDED_ENTRY_BYTES);
    Set<Long> requeuedKeys = new HashSet<>();
    for (Map.Entry<Long, LateEntry> key : earliestByKey.entrySet()) {
      long maxCount = remainingCount / 2;
      long[] sourceIndexes = sourceLinker.streamKeyIndexes(key.getKey()).limit(maxCount).toArray();
      remainingCount -= sourceIndexes.length;
      if (sourceIndexes.length == maxCount) {
        finder.reportLateness(key.getValue().index);
      } else {
        requeueKey(key.getKey(), key.getValue().endMicros, sourceLog, sourceIndexes);
        requeuedKeys.add(key.getKey());
      }
    }
    earliestByKey.clear();
    return requeuedKeys;
  }

  private void requeueKey(
      long keyHash, long lateMicros, AccessLog sourceLog, long[] sourceIndexes) {
    long[] indexes = linker.streamKeyIndexes(keyHash).toArray();
    long throughMicros = lateMicros;
    for (long index : indexes) {
      throughMicros = Math.max(throughMicros, log.getEndMicros(index));
      log.setFlag(index, Flag.PARTNER_ONLY);
      linker.removeLists(index);
      finder.removeLists(index);
    }
    for (int offset = sourceIndexes.length - 1; offset >= 0; offset--) {
      long index = sourceIndexes[offset];
      if (sourceLog.hasFlag(index, Flag.COPIED) && sourceLog.getEndMicros(index) <= throughMicros) {
        sourceLog.updateFlag(
            index,
            Flag.PARTNER_ONLY,
            sourceLog.endsBefore(index, lateMicros - ResourceShard.LOOKAHEAD_MICROS));
        sourceLog.updateFlag(index, Flag.OUT_OF_ORDER, /* present= */ false);
        sourceLog.setFlag(index, Flag.COUNTED);
        sourceLog.copyEntry(index, pending);
      }
    }
  }
}
