package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessView;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds accesses until the watermark passes them, then releases them by end time. Not thread-safe.
 */
final class ReorderBuffer {
  private static final int DIGIT_BITS = 6;

  /** Buckets of 4 ms are small enough to sort in the cache, by two radix digits. */
  private static final int BUCKET_SHIFT = 2 * DIGIT_BITS;

  static final long BUCKET_MICROS = 1L << BUCKET_SHIFT;

  /** The typical size of an access, with its share of the unused capacity. */
  private static final int PENDING_ACCESS_BYTES = 108;

  private static final int CACHE_SIZE = 1024;
  private static final int MAX_FREE_BUCKET_COUNT = 128;
  private static final int MAX_REUSED_BUCKET_SIZE = 4096;

  private final SiteOperations operations;
  private final TreeMap<Long, PackedAccesses> buckets = new TreeMap<>();
  private final Deque<PackedAccesses> freeBuckets = new ArrayDeque<>();

  // A direct-mapped cache of `buckets`.
  private final long[] cachedBucketIds = new long[CACHE_SIZE];
  private final @Nullable PackedAccesses[] cachedBuckets = new PackedAccesses[CACHE_SIZE];

  private final int[] digitOffsets = new int[(1 << DIGIT_BITS) + 1];

  // The low half of each element is a time within the bucket, and the high half its slot.
  private long[] sortKeys = new long[0];
  private long[] scratchKeys = new long[0];
  private long size;

  ReorderBuffer(SiteOperations operations) {
    this.operations = operations;
  }

  /** Takes over one reference to {@code operation}. */
  void addAccess(AccessView access, SiteOperation operation) {
    long endMicros = access.getEndMicros();
    obtainBucket(endMicros).addAccess(access, endMicros, operation);
    size++;
  }

  void addCopy(PackedAccesses source, int sourceSlot) {
    obtainBucket(source.getEndMicros(sourceSlot)).addCopy(source, sourceSlot);
    operations.retainOperation(source.getOperationId(sourceSlot));
    size++;
  }

  private PackedAccesses obtainBucket(long endMicros) {
    long bucketId = endMicros >> BUCKET_SHIFT;
    int slot = getCacheSlot(bucketId);
    PackedAccesses bucket = cachedBuckets[slot];
    if (bucket == null || cachedBucketIds[slot] != bucketId) {
      bucket =
          buckets.computeIfAbsent(
              bucketId,
              unused ->
                  freeBuckets.isEmpty() ? new PackedAccesses(2, 0) : freeBuckets.removeLast());
      cachedBuckets[slot] = bucket;
      cachedBucketIds[slot] = bucketId;
    }
    return bucket;
  }

  long getBytes() {
    return size * PENDING_ACCESS_BYTES;
  }

  /** Returns the start of the oldest bucket, or {@link Long#MAX_VALUE}. */
  long getOldestMicros() {
    return buckets.isEmpty() ? Long.MAX_VALUE : buckets.firstKey() << BUCKET_SHIFT;
  }

  boolean hasBucketBefore(long micros) {
    return !buckets.isEmpty() && buckets.firstKey() < micros >> BUCKET_SHIFT;
  }

  /** Moves the oldest bucket to {@code log}, in the order of end times and then of arrival. */
  void moveOldestBucket(AccessLog log) {
    Map.Entry<Long, PackedAccesses> oldest = buckets.pollFirstEntry();
    cachedBuckets[getCacheSlot(oldest.getKey())] = null;
    PackedAccesses bucket = oldest.getValue();
    int count = bucket.getSize();
    size -= count;
    sortBucket(bucket);
    for (int index = 0; index < count; index++) {
      log.appendAccess(bucket, (int) (sortKeys[index] >> Integer.SIZE));
    }
    if (freeBuckets.size() < MAX_FREE_BUCKET_COUNT && count <= MAX_REUSED_BUCKET_SIZE) {
      bucket.clear();
      freeBuckets.addLast(bucket);
    }
  }

  private void sortBucket(PackedAccesses bucket) {
    int count = bucket.getSize();
    if (sortKeys.length < count) {
      sortKeys = new long[2 * count];
      scratchKeys = new long[2 * count];
    }
    for (int slot = 0; slot < count; slot++) {
      sortKeys[slot] =
          ((long) slot << Integer.SIZE) | (bucket.getEndMicros(slot) & ((1 << BUCKET_SHIFT) - 1));
    }
    sortByDigit(sortKeys, scratchKeys, count, 0);
    sortByDigit(scratchKeys, sortKeys, count, DIGIT_BITS);
  }

  /** A stable counting sort. */
  private void sortByDigit(long[] source, long[] target, int count, int shift) {
    int mask = (1 << DIGIT_BITS) - 1;
    Arrays.fill(digitOffsets, 0);
    for (int index = 0; index < count; index++) {
      digitOffsets[(((int) source[index] >> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit <= mask; digit++) {
      digitOffsets[digit] += digitOffsets[digit - 1];
    }
    for (int index = 0; index < count; index++) {
      target[digitOffsets[((int) source[index] >> shift) & mask]++] = source[index];
    }
  }

  private static int getCacheSlot(long bucketId) {
    return (int) bucketId & (CACHE_SIZE - 1);
  }
}
