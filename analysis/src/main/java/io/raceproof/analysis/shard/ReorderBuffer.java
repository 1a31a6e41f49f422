package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Holds accesses until the watermark passes them, then releases them by end time. Not thread-safe.
 */
final class ReorderBuffer {
  /** Buckets of 4 ms are small enough to sort in the cache. */
  private static final int BUCKET_SHIFT = 12;

  private static final Comparator<AccessRecord> END_ORDER =
      (left, right) -> Long.compare(left.position().endMicros(), right.position().endMicros());

  private final Map<Long, List<AccessRecord>> buckets = new HashMap<>();
  private final PriorityQueue<Long> bucketIds = new PriorityQueue<>();
  private long size;

  void addAccess(AccessRecord access) {
    Long bucketId = access.position().endMicros() >> BUCKET_SHIFT;
    List<AccessRecord> bucket = buckets.computeIfAbsent(bucketId, id -> new ArrayList<>());
    if (bucket.isEmpty()) {
      bucketIds.add(bucketId);
    }
    bucket.add(access);
    size++;
  }

  long getSize() {
    return size;
  }

  /** Releases the buckets that end at or before {@code micros}. */
  void drainBefore(long micros, Consumer<AccessRecord> consumer) {
    while (!bucketIds.isEmpty() && bucketIds.element() < micros >> BUCKET_SHIFT) {
      drainOldestBucket(consumer);
    }
  }

  void drainOldestBucket(Consumer<AccessRecord> consumer) {
    List<AccessRecord> bucket = Objects.requireNonNull(buckets.remove(bucketIds.remove()));
    size -= bucket.size();
    bucket.sort(END_ORDER);
    bucket.forEach(consumer);
  }
}
