package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Hashing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * Holds accesses until the watermark passes them, then releases them by end time. Not thread-safe.
 */
final class ReorderBuffer {
  /** Buckets of 4 ms are small enough to sort in the cache. */
  private static final int BUCKET_SHIFT = 12;

  private static final int LABEL_CACHE_SIZE = 1 << 14;

  private final Map<Long, PackedAccesses> buckets = new HashMap<>();
  private final PriorityQueue<Long> bucketIds = new PriorityQueue<>();

  /** Requests of one endpoint repeat their labels, so accesses share the instances. */
  private final Label[] labelCache = new Label[LABEL_CACHE_SIZE];

  private long size;

  void addAccess(AccessRecord access, AccessSite sharedSite) {
    Long bucketId = access.position().endMicros() >> BUCKET_SHIFT;
    PackedAccesses bucket = buckets.computeIfAbsent(bucketId, id -> new PackedAccesses(2));
    if (bucket.getSize() == 0) {
      bucketIds.add(bucketId);
    }
    bucket.addAccess(access, sharedSite, internLabel(access.position().label()));
    size++;
  }

  long getSize() {
    return size;
  }

  boolean hasBucketBefore(long micros) {
    return !bucketIds.isEmpty() && bucketIds.element() < micros >> BUCKET_SHIFT;
  }

  /** Removes the oldest bucket and returns it sorted. */
  PackedAccesses removeOldestBucket() {
    PackedAccesses bucket = Objects.requireNonNull(buckets.remove(bucketIds.remove()));
    size -= bucket.getSize();
    long[] timesAndIndexes = new long[bucket.getSize()];
    Arrays.setAll(
        timesAndIndexes,
        index -> ((bucket.getEndMicros(index) & ((1 << BUCKET_SHIFT) - 1)) << 32) | index);
    Arrays.sort(timesAndIndexes);
    PackedAccesses sorted = new PackedAccesses(bucket.getSize());
    for (long timeAndIndex : timesAndIndexes) {
      sorted.addCopy(bucket, (int) timeAndIndex);
    }
    return sorted;
  }

  private Label internLabel(Label label) {
    int slot = (int) Hashing.mixBits(label.hashCode()) & (LABEL_CACHE_SIZE - 1);
    if (!label.equals(labelCache[slot])) {
      labelCache[slot] = label;
    }
    return labelCache[slot];
  }
}
