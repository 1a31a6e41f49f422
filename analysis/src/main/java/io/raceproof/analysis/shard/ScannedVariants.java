package io.raceproof.analysis.shard;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Hashing;

/**
 * The variants that one scan of a pruned list has met, newest first. Each keeps the entries of two
 * traces, so that an access finds a partner outside its own. It does so for several sets of fields,
 * because those decide whether a read is represented by its request's write. Not thread-safe.
 */
final class ScannedVariants {
  static final int MAX_VARIANT_COUNT = 256;

  /** With the variants of frequent sites, which must not hide two rare ones from each other. */
  static final int MAX_PASSED_VARIANT_COUNT = 2048;

  /** Per variant. Field names may be ids, and a few sets contain a partner for any other set. */
  private static final int MAX_FIELD_SET_COUNT = 8;

  private static final int MAX_SLOT_COUNT = MAX_PASSED_VARIANT_COUNT * MAX_FIELD_SET_COUNT;
  private static final int BUCKET_COUNT = 1024;

  enum Retention {
    PAIR,
    KEEP,
    REMOVE,
    PAST_LIMIT
  }

  private final AccessLog log;
  private final ParticipantCursor cursor;
  private final int[] variantDigests = new int[MAX_SLOT_COUNT];
  private final long[] fieldDigests = new long[MAX_SLOT_COUNT];
  private final long[] traceIds = new long[MAX_SLOT_COUNT];
  private final boolean[] full = new boolean[MAX_SLOT_COUNT];

  // A hash table of the slots by variant digest. A link is a slot plus 1, or 0 for none.
  private final int[] bucketLinks = new int[BUCKET_COUNT];
  private final int[] nextLinks = new int[MAX_SLOT_COUNT];

  private int slotCount;
  private int variantCount;
  private int passedVariantCount;
  private boolean passesFrequentSites;

  ScannedVariants(AccessLog log) {
    this.log = log;
    cursor = new ParticipantCursor(log);
  }

  /** With {@code passesFrequentSites}, only rare sites count against {@link #MAX_VARIANT_COUNT}. */
  void startScan(boolean passesFrequentSites) {
    for (int slot = 0; slot < slotCount; slot++) {
      bucketLinks[getBucket(variantDigests[slot])] = 0;
    }
    slotCount = 0;
    variantCount = 0;
    passedVariantCount = 0;
    this.passesFrequentSites = passesFrequentSites;
  }

  boolean isEmpty() {
    return slotCount == 0;
  }

  Retention decideRetention(long index, long currentTraceId) {
    int variantDigest = cursor.loadVariantDigest(index) + (log.getFieldHash(index) == 0 ? 0 : 1);
    long fieldDigest = digestFields(index);
    long traceId = log.getTraceId(index);
    int fieldSetCount = 0;
    int bucket = getBucket(variantDigest);
    for (int slot = bucketLinks[bucket] - 1; slot >= 0; slot = nextLinks[slot] - 1) {
      if (variantDigests[slot] != variantDigest) {
        continue;
      }
      if (fieldDigests[slot] == fieldDigest) {
        if (full[slot] || traceIds[slot] == traceId) {
          return Retention.REMOVE;
        }
        full[slot] = true;
        return traceIds[slot] == currentTraceId ? Retention.PAIR : Retention.KEEP;
      }
      fieldSetCount++;
    }
    if (fieldSetCount == MAX_FIELD_SET_COUNT) {
      return Retention.REMOVE;
    }
    if (fieldSetCount == 0) {
      if (variantCount == MAX_VARIANT_COUNT || passedVariantCount == MAX_PASSED_VARIANT_COUNT) {
        return Retention.PAST_LIMIT;
      }
      passedVariantCount++;
      variantCount += passesFrequentSites && !log.getOperation(index).isRarelyPaired() ? 0 : 1;
    }
    nextLinks[slotCount] = bucketLinks[bucket];
    bucketLinks[bucket] = slotCount + 1;
    variantDigests[slotCount] = variantDigest;
    fieldDigests[slotCount] = fieldDigest;
    traceIds[slotCount] = traceId;
    full[slotCount++] = false;
    return traceId == currentTraceId ? Retention.KEEP : Retention.PAIR;
  }

  /** The two low bits of a digest are flags. */
  private static int getBucket(int variantDigest) {
    return (variantDigest >> 2) & (BUCKET_COUNT - 1);
  }

  /** Hashes the entry's field and, for a read, the fields of its request's later writes. */
  private long digestFields(long index) {
    long digest = log.getFieldHash(index);
    long laterIndex =
        log.isWrite(index) ? AccessLog.NONE : log.getLink(index, AccessLog.Link.NEXT_IN_TRACE);
    for (int count = 0;
        count < ParticipantCursor.MAX_NEIGHBOR_COUNT && laterIndex != AccessLog.NONE;
        count++) {
      if (log.isWrite(laterIndex) && log.compareLabels(index, laterIndex) == Label.Order.BEFORE) {
        digest = Hashing.combineHashes(digest + 1, log.getFieldHash(laterIndex));
      }
      laterIndex = log.getLink(laterIndex, AccessLog.Link.NEXT_IN_TRACE);
    }
    return digest;
  }
}
