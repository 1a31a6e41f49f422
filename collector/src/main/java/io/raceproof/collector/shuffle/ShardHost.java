package io.raceproof.collector.shuffle;

import io.raceproof.analysis.shard.ResourceShard;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.window.UnrecordedWriterReporter;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ShardSet} on a thread of its own, so that analysis delays no acknowledgement and
 * no clock probe. That thread takes its tasks in order, and an advance runs in short slices between
 * which rounds are confirmed. Only a long backlog of analysis shows as lag at the senders. Confined
 * to the collector's thread.
 */
public final class ShardHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHost.class);
  private static final long MIN_LOGGED_PAUSE_MILLIS = 1000;

  private record RoundId(long senderIncarnation, long epoch, long roundId) {}

  private final Peers peers;
  private final CollectorSettings settings;
  private final Consumer<Witness> onWitness;
  private final BiConsumer<OccurrenceTally.Key, OccurrenceTally> onTally;
  private final Worker analysis;
  private final ShardSet shards;
  private final Set<RoundId> queuedRoundIds = new HashSet<>();
  private ShardSet.Output output =
      new ShardSet.Output(List.of(), Map.of(), List.of(), Long.MAX_VALUE, 0);
  private boolean advancing;
  private long watermarkMicros;
  private long advancedMicros;
  private long analyzedMicros;

  public ShardHost(
      Peers peers,
      CollectorSettings settings,
      Worker analysis,
      LateAccesses lateAccesses,
      Consumer<Witness> onWitness,
      BiConsumer<OccurrenceTally.Key, OccurrenceTally> onTally) {
    this.peers = peers;
    this.settings = settings;
    this.analysis = analysis;
    this.onWitness = onWitness;
    this.onTally = onTally;
    shards = new ShardSet(settings, lateAccesses, peers.getClock()::getMonotonicMicros);
  }

  public void startEpoch() {
    analyzedMicros = 0;
    ClusterMap map = peers.getMap();
    String selfId = peers.getSelf().id();
    long monotonicMicros = peers.getClock().getMonotonicMicros();
    analysis.submitTask(
        () -> {
          shards.assignPartitions(map, selfId, monotonicMicros);
          return true;
        },
        assigned -> {},
        failure ->
            LOGGER.error("Assigning the partitions of epoch {} failed", map.epoch(), failure));
  }

  /** Adds the accesses of a request of the current epoch, and then confirms it. */
  public void handleRequest(Member sender, PeerMessage.ShuffleRequest request) {
    RoundId id = new RoundId(sender.incarnation(), request.epoch(), request.roundId());
    if (!queuedRoundIds.add(id)) {
      return;
    }
    analysis.submitTask(
        () -> {
          shards.addChunks(request.chunks());
          return new PeerMessage.ShuffleReply(request.epoch(), request.roundId());
        },
        reply -> {
          queuedRoundIds.remove(id);
          peers.sendMessage(sender, reply);
        },
        failure -> {
          queuedRoundIds.remove(id);
          LOGGER.error("Adding round {} of {} failed", request.roundId(), sender.id(), failure);
        });
  }

  /** Analyzes the accesses that all emitters have sealed, unless the last advance still runs. */
  public void advanceWatermark(UnrecordedWriterReporter unrecordedWriters) {
    if (advancing) {
      return;
    }
    advancing = true;
    ShardSet.Watermark watermark =
        new ShardSet.Watermark(
            peers.getMinimum(PeerMessage.Progress::sealedMicros),
            peers.getMinimum(PeerMessage.Progress::formerWatermarkMicros),
            peers.isReplaying(),
            peers.getReplayedMicros(),
            peers.getClock().getMonotonicMicros());
    logPause(watermark);
    long epoch = peers.getEpoch();
    UnrecordedWriterReporter.Check check = unrecordedWriters.createCheck();
    analysis.submitTask(
        () -> shards.advanceShards(watermark, check),
        result -> {
          advancing = false;
          output = result;
          result.tallies().forEach(onTally);
          result.witnesses().forEach(onWitness);
          unrecordedWriters.applyCheck(check);
          if (epoch == peers.getEpoch()) {
            analyzedMicros =
                Math.min(
                    result.unfinishedMicros(),
                    Math.min(watermark.sealedMicros(), watermark.replayedMicros()));
          }
          if (result.unfinishedMicros() != Long.MAX_VALUE) {
            advanceWatermark(unrecordedWriters);
          }
        },
        failure -> {
          advancing = false;
          LOGGER.error(
              "Analyzing the accesses before {} failed", watermark.sealedMicros(), failure);
        });
  }

  /** Returns the time through which this epoch's witnesses have been passed on, or 0. */
  public long getAnalyzedMicros() {
    return analyzedMicros;
  }

  /** Returns the time in which accesses may miss a conflict because memory ran out, or null. */
  public @Nullable WindowDefect findEviction() {
    long evictedMicros = output.evictedThroughMicros();
    MissingEvidence evidence =
        new MissingEvidence(
            MissingEvidence.Cause.EVICTED,
            0,
            -1,
            -1,
            peers.getSelf().id()
                + " evicts accesses before the horizon; it needs a larger heap or more collectors");
    return evictedMicros == 0
        ? null
        : new WindowDefect(
            evidence,
            evictedMicros,
            evictedMicros + TimeUnit.MICROSECONDS.convert(settings.horizon()),
            WindowDefect.Scope.ALL,
            Set.of(),
            true);
  }

  /** Passes on the {@link ResourceShard#listLatestReads latest reads} of this collector's keys. */
  public void findLatestReads(List<Long> keyHashes, Consumer<List<AccessRecord>> onResult) {
    analysis.submitTask(
        () ->
            keyHashes.stream()
                .flatMap(keyHash -> shards.listLatestReads(keyHash).stream())
                .toList(),
        onResult,
        failure -> LOGGER.error("Listing the latest reads of {} failed", keyHashes, failure));
  }

  public List<CollectorStatus.HotKey> listHotKeys() {
    return output.hotKeys();
  }

  private void logPause(ShardSet.Watermark watermark) {
    if (watermark.sealedMicros() > watermarkMicros) {
      long pauseMillis =
          TimeUnit.MICROSECONDS.toMillis(watermark.monotonicMicros() - advancedMicros);
      if (watermarkMicros > 0 && pauseMillis >= MIN_LOGGED_PAUSE_MILLIS) {
        LOGGER.info("Analysis resumed after {} ms", pauseMillis);
      }
      watermarkMicros = watermark.sealedMicros();
      advancedMicros = watermark.monotonicMicros();
    }
  }
}
