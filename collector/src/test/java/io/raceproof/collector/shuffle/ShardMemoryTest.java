package io.raceproof.collector.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.UnexplainedValueListener;
import io.raceproof.analysis.window.Completeness;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One hot key's shard has a single partition, and an idle shard has the others. */
class ShardMemoryTest {
  private static final long SECOND = 1_000_000;
  private static final long START_MICROS = 1000 * SECOND;
  private static final long KEY_HASH = 1;
  private static final AccessSite SITE = new AccessSite(1, 1, 1, 0, false, false);
  private static final CollectorSettings SETTINGS =
      CollectorSettings.DEFAULT.withMemoryBytes(16 << 20);

  @ParameterizedTest
  @CsvSource({"500, false", "10000, true"})
  void shardEvictsOnlyWhenAllShardsFillHalfOfTheHeap(
      int accessesPerSecond, boolean expectsEviction) {
    ShardSet shards =
        new ShardSet(SETTINGS, new LateAccesses(SETTINGS), new ShardMemory(SETTINGS), () -> 0);
    BitSet hot = new BitSet();
    hot.set(ClusterMap.getPartition(KEY_HASH));
    BitSet idle = (BitSet) hot.clone();
    idle.flip(0, ClusterMap.PARTITION_COUNT);
    shards.assignPartitions(
        Map.of(1L, idle, 2L, hot),
        ClusterMap.PARTITION_COUNT,
        epoch -> new Shard(SETTINGS, epoch, 0, 0));

    long evictedMicros = 0;
    for (int second = 0; second < 30; second++) {
      shards.addChunks(writeChunk(second, accessesPerSecond));
      long sealedMicros = START_MICROS + second * SECOND;
      evictedMicros =
          shards
              .advanceShards(
                  new ShardSet.Watermark(sealedMicros, 0, true, Long.MAX_VALUE, 0),
                  new IgnoredValues())
              .state()
              .evictedThroughMicros();
    }

    assertThat(evictedMicros != 0).isEqualTo(expectsEviction);
  }

  private static Bytes writeChunk(int second, int accessCount) {
    ChunkBuffer buffer = new ChunkBuffer();
    buffer.setParsed(true);
    buffer.startChunk();
    for (int index = 0; index < accessCount; index++) {
      long micros = START_MICROS + second * SECOND + index * SECOND / accessCount;
      buffer.addAccess(
          AccessView.of(
              new AccessRecord(
                  KEY_HASH,
                  0,
                  SITE,
                  AccessType.READ,
                  new Position(micros, Label.of(1), micros, micros, micros),
                  ValueSummary.ofNumber(1),
                  ValueSummary.ofNumber(1),
                  false)),
          0);
    }
    buffer.finishChunk(new BatchId(1, second), 0, START_MICROS + (second + 1) * SECOND);
    return buffer.finishRound(List.of(SITE));
  }

  private static final class IgnoredValues implements UnexplainedValueListener {
    @Override
    public Completeness.State judgeRange(AccessRecord access, long startMicros, long endMicros) {
      return Completeness.State.OPEN;
    }

    @Override
    public void onUnexplainedValue(AccessRecord access) {}
  }
}
