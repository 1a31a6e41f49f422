package io.raceproof.collector.log;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import java.util.zip.CRC32C;

/**
 * The index entry of one durable copy of a batch. The location is immutable and may be read by any
 * thread; the rest is confined to the collector's thread.
 */
public final class LogEntry {
  /** The partner of a copy that has none, or whose partner was forgotten in a restart. */
  public static final long NO_PARTNER = 0;

  final long segmentId;
  final int offset;

  /** The extent and checksum of the part of the batch that a shuffle reads. */
  final int prefixLength;

  final int prefixChecksum;
  private final int length;
  private final long receivedMicros;
  private final BatchId batchId;
  private final long createdMicros;
  private final int eventCount;

  private boolean owned;
  private boolean deleted;
  private boolean unreadable;
  private long partnerIncarnation = NO_PARTNER;
  private long shuffledEpoch;

  LogEntry(long segmentId, int offset, LogRecord record, Batch batch) {
    this.segmentId = segmentId;
    this.offset = offset;
    this.prefixLength = batch.getPrefixLength();
    this.prefixChecksum = computeChecksum(batch.bytes().unwrap(), prefixLength);
    this.length = record.getLength();
    this.receivedMicros = record.receivedMicros();
    this.batchId = batch.header().id();
    this.createdMicros = batch.header().createdMicros();
    this.eventCount = batch.header().eventCount();
  }

  static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  public BatchId getBatchId() {
    return batchId;
  }

  public int getLength() {
    return length;
  }

  public int getEventCount() {
    return eventCount;
  }

  public long getReceivedMicros() {
    return receivedMicros;
  }

  public long getCreatedMicros() {
    return createdMicros;
  }

  /**
   * Whether this collector shuffles the batch and serves its lookups. Otherwise its partner does.
   */
  public boolean isOwned() {
    return owned;
  }

  public void markOwned() {
    owned = true;
  }

  /** Whether retention has removed the copy. */
  public boolean isDeleted() {
    return deleted;
  }

  /** Whether a read of this copy has failed. */
  public boolean isUnreadable() {
    return unreadable;
  }

  void markUnreadable() {
    unreadable = true;
  }

  void markDeleted() {
    deleted = true;
  }

  /** Returns the incarnation of the collector that holds the other copy. */
  public long getPartnerIncarnation() {
    return partnerIncarnation;
  }

  public void setPartnerIncarnation(long incarnation) {
    partnerIncarnation = incarnation;
  }

  /** Returns the last epoch whose shards confirmed all of the batch's accesses, or 0. */
  public long getShuffledEpoch() {
    return shuffledEpoch;
  }

  public void setShuffledEpoch(long epoch) {
    shuffledEpoch = epoch;
  }
}
