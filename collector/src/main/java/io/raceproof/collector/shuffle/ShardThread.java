package io.raceproof.collector.shuffle;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.window.UnrecordedWriterReporter;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link ShardSet} on a worker. The worker takes its tasks in order, and an advance runs
 * in short slices between which rounds are added. Confined to the collector's thread.
 */
final class ShardThread {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardThread.class);

  private static final long MAX_BACKLOG_MICROS = 2_000_000;
  private static final long MAX_ADVANCE_MICROS = 1_000_000;

  private final Peers peers;
  private final Worker worker;
  private final ShardSet shards;
  private ShardSet.State state = ShardSet.State.IDLE;
  private long analyzedMicros;
  private boolean advancing;
  private long advanceStartMicros;

  /** From the request to the result, so it includes the rounds that were queued before it. */
  private long lastAdvanceMicros;

  /** Rises whenever the set gets other shards, which an earlier advance says nothing about. */
  private long assignmentVersion;

  ShardThread(Peers peers, Worker worker, ShardSet shards) {
    this.peers = peers;
    this.worker = worker;
    this.shards = shards;
  }

  /** Runs {@code task} on the shards. A failure is logged with {@code description}. */
  <T> void submitTask(
      String description, Function<ShardSet, T> task, Consumer<T> onSuccess, Runnable onFailure) {
    worker.submitTask(
        () -> task.apply(shards),
        onSuccess,
        failure -> {
          LOGGER.error("{} failed", description, failure);
          onFailure.run();
        });
  }

  /** Runs {@code change}, which gives the set other shards or partitions. */
  void changeShards(Consumer<ShardSet> change) {
    assignmentVersion++;
    state = state.clearProgress();
    submitTask(
        "Assigning the partitions of epoch " + peers.getEpoch(),
        target -> {
          change.accept(target);
          return true;
        },
        changed -> {},
        () -> {});
  }

  /** Forgets how far the shards have come, because the new epoch's replay may go further back. */
  void startEpoch() {
    assignmentVersion++;
    analyzedMicros = 0;
  }

  /** Starts a slice of analysis toward the cluster's watermark, unless the last one still runs. */
  void advanceShards(UnrecordedWriterReporter reporter, Consumer<ShardSet.Output> onOutput) {
    if (advancing) {
      return;
    }
    advancing = true;
    advanceStartMicros = peers.getClock().getMonotonicMicros();
    ShardSet.Watermark watermark =
        new ShardSet.Watermark(
            peers.getMinimum(PeerMessage.Progress::sealedMicros),
            peers.getMinimum(PeerMessage.Progress::formerWatermarkMicros),
            peers.isReplaying(),
            peers.getReplayedMicros(),
            peers.getClock().getMonotonicMicros());
    long version = assignmentVersion;
    UnrecordedWriterReporter.Check check = reporter.createCheck();
    submitTask(
        "Analyzing the accesses before " + watermark.sealedMicros(),
        target -> target.advanceShards(watermark, check),
        output -> {
          advancing = false;
          lastAdvanceMicros = measureAdvanceMicros();
          reporter.applyCheck(check);
          if (version == assignmentVersion) {
            state = output.state();
            analyzedMicros =
                Math.min(
                    state.unfinishedMicros(),
                    Math.min(watermark.sealedMicros(), watermark.replayedMicros()));
          }
          onOutput.accept(output);
        },
        () -> advancing = false);
  }

  ShardSet.State getState() {
    return state;
  }

  /** Whether accesses or rounds wait for this thread. */
  boolean isBehind() {
    return state.backlogMicros() > MAX_BACKLOG_MICROS
        || Math.max(lastAdvanceMicros, advancing ? measureAdvanceMicros() : 0) > MAX_ADVANCE_MICROS;
  }

  /** See {@link Worker#getCpuShare}. */
  double getCpuShare() {
    return worker.getCpuShare();
  }

  /** Returns the time since the latest advance was requested. */
  long measureAdvanceMicros() {
    return peers.getClock().getMonotonicMicros() - advanceStartMicros;
  }

  boolean isUnfinished() {
    return state.unfinishedMicros() != Long.MAX_VALUE;
  }

  /** Returns the time through which this epoch's witnesses have been passed on, or 0. */
  long getAnalyzedMicros() {
    return analyzedMicros;
  }

  long getPairedAccessCount() {
    return shards.getPairedAccessCount();
  }
}
