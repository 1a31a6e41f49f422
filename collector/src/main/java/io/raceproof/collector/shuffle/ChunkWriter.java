package io.raceproof.collector.shuffle;

import io.raceproof.analysis.window.BatchReceipt;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.batch.AccessCursor;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.LinkIds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Splits batches by the collectors of one map. Each collector gets one chunk per batch that has
 * accesses for it. Confined to the collector's thread.
 */
final class ChunkWriter {
  /** Reading and skipping a batch costs about as much as delivering this many partitions. */
  private static final int MIN_COST_PARTITION_COUNT = 32;

  private final Map<Long, Long> movedCountsByEpoch = new HashMap<>();
  private final ClusterMap map;
  private final int[] ownerIndexes = new int[ClusterMap.PARTITION_COUNT];
  private final long[] partitionEpochs = new long[ClusterMap.PARTITION_COUNT];
  private final ChunkBuffer[] buffers;

  /** Numbers the sites of the current round. */
  private final Map<AccessSite, Integer> siteIds = new LinkedHashMap<>();

  private long skippedThroughMicros;

  ChunkWriter(ClusterMap map) {
    this.map = map;
    List<String> ids = map.collectors().stream().map(Member::id).toList();
    for (int partition = 0; partition < map.partitionOwners().size(); partition++) {
      ownerIndexes[partition] = ids.indexOf(map.partitionOwners().get(partition));
      partitionEpochs[partition] = map.partitionEpochs().get(partition);
    }
    buffers = ids.stream().map(id -> new ChunkBuffer()).toArray(ChunkBuffer[]::new);
  }

  long getEpoch() {
    return map.epoch();
  }

  /** Adds no access of the batches received through {@code micros}. */
  void skipAccessesThrough(long micros) {
    skippedThroughMicros = micros;
  }

  boolean skipsAccesses(long receivedMicros) {
    return receivedMicros <= skippedThroughMicros;
  }

  /** {@code readsParsed} tells which collectors read the parsed form of an access. */
  void startRound(Predicate<Member> readsParsed) {
    for (int index = 0; index < buffers.length; index++) {
      buffers[index].setParsed(readsParsed.test(map.collectors().get(index)));
    }
  }

  /** Returns the length of {@code entry}, scaled by the share of the partitions that need it. */
  long estimateCostBytes(LogEntry entry) {
    long movedCount =
        skipsAccesses(entry.getReceivedMicros())
            ? 0
            : movedCountsByEpoch.computeIfAbsent(
                entry.getShuffledEpoch(),
                shuffledEpoch ->
                    Arrays.stream(partitionEpochs).filter(epoch -> epoch > shuffledEpoch).count());
    return entry.getLength()
        * Math.max(MIN_COST_PARTITION_COUNT, movedCount)
        / ClusterMap.PARTITION_COUNT;
  }

  /**
   * Adds the accesses whose partitions have moved after {@code shuffledEpoch}, and returns the
   * patterns of all accesses, destinations and callees. A malformed batch throws and adds nothing.
   */
  Set<Long> addBatch(Batch batch, long shuffledEpoch, long receivedMicros) {
    List<AccessSite> sites = batch.sections().sites();
    int[] batchSiteIds = new int[sites.size()];
    Set<Long> patternIds = new HashSet<>();
    for (int index = 0; index < batchSiteIds.length; index++) {
      batchSiteIds[index] = siteIds.computeIfAbsent(sites.get(index), site -> siteIds.size());
      patternIds.add(sites.get(index).patternId());
    }
    for (long id : batch.sections().messageIds()) {
      if (DestinationIds.isDestination(id)) {
        patternIds.add(id);
      } else if (LinkIds.isCalleeId(id)) {
        patternIds.add(DestinationIds.fromCallee(id));
      }
    }
    if (skipsAccesses(receivedMicros)) {
      return patternIds;
    }
    for (ChunkBuffer buffer : buffers) {
      buffer.startChunk();
    }
    LongPredicate hasMoved =
        keyHash -> partitionEpochs[ClusterMap.getPartition(keyHash)] > shuffledEpoch;
    for (AccessCursor cursor = new AccessCursor(batch.sections()); cursor.moveToNext(hasMoved); ) {
      AccessView access = cursor.getAccess();
      buffers[ownerIndexes[ClusterMap.getPartition(access.getKeyHash())]].addAccess(
          access, batchSiteIds[cursor.getSiteIndex()]);
    }
    for (ChunkBuffer buffer : buffers) {
      buffer.finishChunk(batch.header().id(), shuffledEpoch, receivedMicros);
    }
    return patternIds;
  }

  /** Returns the added chunks and {@code receipts} by receiving incarnation, and ends the round. */
  Map<Long, PeerMessage.ShuffleRequest> createRequests(long roundId, List<BatchReceipt> receipts) {
    Map<Integer, List<BatchReceipt>> receiptsByOwner =
        receipts.stream()
            .collect(
                Collectors.groupingBy(
                    receipt ->
                        ownerIndexes[ClusterMap.getPartition(receipt.header().id().emitterId())]));
    Map<Long, PeerMessage.ShuffleRequest> requests = new HashMap<>();
    List<AccessSite> sites = List.copyOf(siteIds.keySet());
    siteIds.clear();
    for (int index = 0; index < buffers.length; index++) {
      Bytes chunks = buffers[index].finishRound(sites);
      if (chunks.length() > 0 || receiptsByOwner.containsKey(index)) {
        requests.put(
            map.collectors().get(index).incarnation(),
            new PeerMessage.ShuffleRequest(
                map.epoch(), roundId, chunks, receiptsByOwner.getOrDefault(index, List.of())));
      }
    }
    return requests;
  }
}
