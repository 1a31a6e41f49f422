package io.raceproof.collector.window;

import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Tracks the batches that no member holds, because an absent collector may return with them. Until
 * then, the logs must retain the accesses that they may conflict with. The shards have passed those
 * by the time of the return, so it needs a rebuild of all shards. Confined to the collector's
 * thread.
 */
public final class MissingBatchTracker {
  private static final long MAX_PIN_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Peers peers;
  private final long horizonMicros;
  private final long deadlineMicros;
  private final Runnable requestRebuild;
  private ClusterMap map = ClusterMap.EMPTY;
  private List<WindowDefect> missingBatches = List.of();
  private long earliestMissingMicros = Long.MAX_VALUE;

  /** When this epoch's replay was last seen running. An earlier view lacks receipts. */
  private long replayingMicros;

  private boolean epochChecked;
  private boolean collectorJoined;
  private boolean rebuildRequested;

  public MissingBatchTracker(Peers peers, CollectorSettings settings, Runnable requestRebuild) {
    this.peers = peers;
    this.horizonMicros = TimeUnit.MICROSECONDS.convert(settings.horizon());
    this.deadlineMicros = settings.getWindowDeadlineMicros();
    this.requestRebuild = requestRebuild;
  }

  public void startEpoch() {
    ClusterMap next = peers.getMap();
    boolean rebuildsAll = next.partitionEpochs().stream().allMatch(epoch -> epoch == next.epoch());
    collectorJoined =
        !rebuildsAll && (collectorJoined || !map.collectors().containsAll(next.collectors()));
    map = next;
    replayingMicros = peers.getClock().getWallMicros();
    epochChecked = false;
    rebuildRequested = false;
  }

  /** Returns the earliest time that the logs must retain, or {@link Long#MAX_VALUE}. */
  public long getPinnedMicros() {
    return earliestMissingMicros;
  }

  /** Returns the earliest time that the next view must cover, or {@link Long#MAX_VALUE}. */
  public long getAwaitedMicros() {
    return epochChecked ? earliestMissingMicros : Math.min(earliestMissingMicros, getEdgeMicros());
  }

  /** Call it at every tick. */
  public void checkView(WindowView view) {
    long now = peers.getClock().getWallMicros();
    if (peers.isReplaying()) {
      replayingMicros = now;
    }
    long fromMicros = getAwaitedMicros();
    if (rebuildRequested
        || view.expiredBeforeMicros() + deadlineMicros <= replayingMicros
        || view.coverage().throughMicros() <= replayingMicros
        || view.coverage().fromMicros() > fromMicros) {
      return;
    }
    List<WindowDefect> current =
        view.coverage().defects().stream()
            .filter(defect -> defect.evidence().cause() == MissingEvidence.Cause.MISSING_BATCH)
            .filter(defect -> defect.startMicros() >= Math.max(fromMicros, now - MAX_PIN_MICROS))
            .toList();
    if (collectorJoined && hasOverdueArrival(current, view.expiredBeforeMicros())) {
      rebuildRequested = true;
      requestRebuild.run();
      return;
    }
    missingBatches = current;
    earliestMissingMicros =
        current.stream().mapToLong(WindowDefect::startMicros).min().orElse(Long.MAX_VALUE);
    epochChecked = true;
    collectorJoined = false;
  }

  /**
   * Whether a batch from before {@code expiredMicros} was missing and is not in {@code current}.
   */
  private boolean hasOverdueArrival(List<WindowDefect> current, long expiredMicros) {
    Set<MissingEvidence> stillMissing =
        current.stream().map(WindowDefect::evidence).collect(Collectors.toSet());
    return missingBatches.stream()
        .anyMatch(
            defect ->
                defect.startMicros() < expiredMicros && !stillMissing.contains(defect.evidence()));
  }

  /** Returns the time from which retention explains no missing batch. */
  private long getEdgeMicros() {
    return Math.min(
        peers.getMaximum(PeerMessage.Progress::deletedThroughMicros) + deadlineMicros,
        replayingMicros - horizonMicros - deadlineMicros);
  }
}
