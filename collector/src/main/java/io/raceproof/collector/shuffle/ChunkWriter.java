package io.raceproof.collector.shuffle;

import io.raceproof.analysis.window.BatchReceipt;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.batch.AccessCursor;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Splits batches by the collectors of one map. Each collector gets one chunk per batch that has
 * accesses for it. Confined to the collector's thread.
 *
 * <pre>
 * chunk = emitter id (int64), sequence, shuffled epoch, receive time, access count (varints),
 *         accesses
 * </pre>
 */
final class ChunkWriter {
  /** Reading and skipping a batch costs about as much as delivering this many partitions. */
  private static final int MIN_COST_PARTITION_COUNT = 32;

  private final Map<Long, Long> movedCountsByEpoch = new HashMap<>();
  private final ClusterMap map;
  private final int[] ownerIndexes = new int[ClusterMap.PARTITION_COUNT];
  private final long[] partitionEpochs = new long[ClusterMap.PARTITION_COUNT];
  private final ByteWriter[] chunks;
  private final ByteWriter[] accesses;
  private final int[] accessCounts;

  ChunkWriter(ClusterMap map) {
    this.map = map;
    List<String> ids = map.collectors().stream().map(Member::id).toList();
    for (int partition = 0; partition < map.partitionOwners().size(); partition++) {
      ownerIndexes[partition] = ids.indexOf(map.partitionOwners().get(partition));
      partitionEpochs[partition] = map.partitionEpochs().get(partition);
    }
    chunks = ids.stream().map(id -> new ByteWriter(1024)).toArray(ByteWriter[]::new);
    accesses = ids.stream().map(id -> new ByteWriter(1024)).toArray(ByteWriter[]::new);
    accessCounts = new int[ids.size()];
  }

  long getEpoch() {
    return map.epoch();
  }

  /** Returns the length of {@code entry}, scaled by the share of the partitions that need it. */
  long estimateCostBytes(LogEntry entry) {
    long movedCount =
        movedCountsByEpoch.computeIfAbsent(
            entry.getShuffledEpoch(),
            shuffledEpoch ->
                Arrays.stream(partitionEpochs).filter(epoch -> epoch > shuffledEpoch).count());
    return entry.getLength()
        * Math.max(MIN_COST_PARTITION_COUNT, movedCount)
        / ClusterMap.PARTITION_COUNT;
  }

  /**
   * Adds the accesses whose partitions have moved after {@code shuffledEpoch}, and returns the
   * patterns of all accesses. A malformed batch throws and adds nothing.
   */
  Set<Long> addBatch(Batch batch, long shuffledEpoch, long receivedMicros) {
    Arrays.fill(accessCounts, 0);
    for (ByteWriter writer : accesses) {
      writer.clear();
    }
    LongPredicate hasMoved =
        keyHash -> partitionEpochs[ClusterMap.getPartition(keyHash)] > shuffledEpoch;
    for (AccessCursor cursor = new AccessCursor(batch.sections()); cursor.moveToNext(hasMoved); ) {
      int ownerIndex = ownerIndexes[ClusterMap.getPartition(cursor.getAccess().getKeyHash())];
      cursor.getAccess().writeTo(accesses[ownerIndex]);
      accessCounts[ownerIndex]++;
    }
    for (int index = 0; index < chunks.length; index++) {
      if (accessCounts[index] > 0) {
        ByteWriter chunk = chunks[index];
        chunk.writeLong(batch.header().id().emitterId());
        chunk.writeVarLong(batch.header().id().sequence());
        chunk.writeVarLong(shuffledEpoch);
        chunk.writeVarLong(receivedMicros);
        chunk.writeVarLong(accessCounts[index]);
        chunk.writeRaw(accesses[index].array(), 0, accesses[index].length());
      }
    }
    Set<Long> patternIds = new HashSet<>();
    for (AccessSite site : batch.sections().sites()) {
      patternIds.add(site.patternId());
    }
    return patternIds;
  }

  /**
   * Returns the added chunks and {@code receipts} by receiving incarnation, and starts a new round.
   */
  Map<Long, PeerMessage.ShuffleRequest> createRequests(long roundId, List<BatchReceipt> receipts) {
    Map<Integer, List<BatchReceipt>> receiptsByOwner =
        receipts.stream()
            .collect(
                Collectors.groupingBy(
                    receipt ->
                        ownerIndexes[ClusterMap.getPartition(receipt.header().id().emitterId())]));
    Map<Long, PeerMessage.ShuffleRequest> requests = new HashMap<>();
    for (int index = 0; index < chunks.length; index++) {
      if (chunks[index].length() > 0 || receiptsByOwner.containsKey(index)) {
        requests.put(
            map.collectors().get(index).incarnation(),
            new PeerMessage.ShuffleRequest(
                map.epoch(),
                roundId,
                chunks[index].toBytes(),
                receiptsByOwner.getOrDefault(index, List.of())));
        chunks[index].clear();
      }
    }
    return requests;
  }
}
