package io.raceproof.collector.shuffle;

import io.raceproof.collector.CollectorSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides half of the heap among a collector's exact shards. Each can always use its partitions'
 * share, and also what the others leave unused, because one hot key can fill a shard with few
 * partitions. Thread-safe.
 */
final class ShardMemory {
  private final long totalBytes;
  private final Map<ShardSet, Long> usedBytesBySet = new HashMap<>();

  ShardMemory(CollectorSettings settings) {
    totalBytes = settings.memoryBytes() / 2;
  }

  /** Returns the share of {@code partitionCount} of the collector's {@code ownedCount}. */
  long getShareBytes(int partitionCount, int ownedCount) {
    return totalBytes * partitionCount / ownedCount;
  }

  /** Sets the limits of {@code shards}, the exact ones of {@code set}. Call it on their thread. */
  void updateLimits(ShardSet set, List<Shard> shards) {
    long freeBytes =
        totalBytes
            - recordUsage(
                set, shards.stream().mapToLong(shard -> shard.resources.getBytes()).sum());
    shards.forEach(shard -> shard.borrowMemory(freeBytes));
  }

  /** Returns the usage of all sets. */
  private synchronized long recordUsage(ShardSet set, long byteCount) {
    usedBytesBySet.put(set, byteCount);
    return usedBytesBySet.values().stream().mapToLong(Long::longValue).sum();
  }
}
