package io.raceproof.collector.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.lookup.LookupClient;
import io.raceproof.collector.peer.ClusterClock;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.window.CoverageGaps;
import io.raceproof.collector.window.UnrecordedWriterReporter;
import io.raceproof.collector.window.WindowMonitor;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each reading of the clock advances it, as if every step of the analysis took that long. */
class ShardHostTest implements Scheduler, Worker {
  private static final long SECOND = 1_000_000;
  private static final long START_MICROS = 1000 * SECOND;
  private static final Member SELF = new Member("a", 1, Set.of(Role.COLLECTOR), "a", "", "a");

  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<PeerMessage> replies = new ArrayList<>();
  private final Peers peers =
      new Peers(SELF, (receiver, message) -> replies.add(message), new ClusterClock(this));
  private final ShardHost host =
      new ShardHost(
          peers,
          CollectorSettings.DEFAULT,
          name -> this,
          new LateAccesses(CollectorSettings.DEFAULT),
          witness -> {},
          (key, tally) -> {});
  private long nowMicros;

  @BeforeEach
  void analyzeThroughTheStart() {
    peers.setMap(ClusterMap.EMPTY.rebalancePartitions(List.of(SELF), Set.of()));
    host.startEpoch();
    // The second advance is the first of the rebuilt shard on the live thread.
    for (int count = 0; count < 2; count++) {
      advanceWatermark(START_MICROS);
      runAllTasks();
    }
  }

  @Test
  void roundIsConfirmedWhileTheShardsCatchUpWithAStalledWatermark() {
    advanceWatermark(START_MICROS + 20 * SECOND);
    host.handleRequest(
        SELF, new PeerMessage.ShuffleRequest(peers.getEpoch(), 1, Bytes.EMPTY, List.of()));

    tasks.remove().run();
    tasks.remove().run();

    assertThat(replies).containsExactly(new PeerMessage.ShuffleReply(peers.getEpoch(), 1));
    assertThat(host.getAnalyzedMicros()).isStrictlyBetween(START_MICROS, START_MICROS + SECOND);
    runAllTasks();
    assertThat(host.getAnalyzedMicros()).isEqualTo(START_MICROS + 20 * SECOND);
  }

  @Test
  void sliceStaysShortBehindAnyBacklog() {
    for (long second = 0; second < 100; second++) {
      addRound(second, writeChunk(second));
    }
    runAllTasks();
    advanceWatermark(START_MICROS + 100 * SECOND);

    tasks.remove().run();

    assertThat(host.getAnalyzedMicros()).isStrictlyBetween(START_MICROS, START_MICROS + SECOND);
  }

  @Test
  void accessThatFailsToBeAddedIsDeclaredAndBlocksNoRound() {
    byte[] chunk = writeChunk(0).unwrap().clone();
    // The last value no longer ends, which a reader of the parsed form does not check.
    Arrays.fill(chunk, chunk.length - 2, chunk.length, (byte) -1);
    addRound(1, Bytes.wrap(chunk));
    advanceWatermark(START_MICROS + SECOND);
    runAllTasks();

    assertThat(replies).containsExactly(new PeerMessage.ShuffleReply(peers.getEpoch(), 1));
    assertThat(host.listLosses())
        .singleElement()
        .matches(loss -> loss.evidence().detail().contains("failed to analyze"));
  }

  private void addRound(long roundId, Bytes chunks) {
    host.handleRequest(
        SELF, new PeerMessage.ShuffleRequest(peers.getEpoch(), roundId, chunks, List.of()));
  }

  private static Bytes writeChunk(long second) {
    long micros = START_MICROS + second * SECOND;
    AccessSite site = new AccessSite(1, 1, 1, 0, false, false);
    ChunkBuffer buffer = new ChunkBuffer();
    buffer.setParsed(true);
    buffer.startChunk();
    buffer.addAccess(
        AccessView.of(
            new AccessRecord(
                second,
                0,
                site,
                AccessType.WRITE,
                new Position(second, Label.of(1), micros, micros, micros),
                ValueSummary.ofNumber(1),
                ValueSummary.ofNumber(2),
                false)),
        0);
    buffer.finishChunk(new BatchId(1, second), 0, micros);
    return buffer.finishRound(List.of(site));
  }

  private void advanceWatermark(long sealedMicros) {
    peers.recordProgress(
        SELF,
        new PeerMessage.Progress(
            peers.getEpoch(),
            sealedMicros,
            Long.MAX_VALUE,
            sealedMicros,
            0,
            0,
            0,
            0,
            false,
            new PeerMessage.Load(0, 0, false, null, PeerMessage.SamplingSchedule.NONE),
            new PeerMessage.ClockReading(0, 0, 0, 0),
            PeerMessage.PROTOCOL_VERSION,
            PeerMessage.Absences.UNKNOWN,
            0,
            false,
            Long.MAX_VALUE));
    host.advanceWatermark(
        new UnrecordedWriterReporter(
            peers,
            new WindowMonitor(peers, this),
            new LookupClient(peers, this),
            new CoverageGaps(this)));
  }

  private void runAllTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    tasks.add(
        () -> {
          try {
            onSuccess.accept(task.call());
          } catch (Exception e) {
            throw new AssertionError(e);
          }
        });
  }

  @Override
  public long getWallMicros() {
    return START_MICROS;
  }

  @Override
  public long getMonotonicMicros() {
    nowMicros += 20_000;
    return nowMicros;
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {}
}
