package io.raceproof.collector.window;

import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tracks the batches that no member holds, because an absent collector may return with them. Until
 * then, the logs must retain the accesses that they may conflict with. The shards have passed those
 * by the time of the return, so it needs a rebuild of all shards. A batch that no absent collector
 * can hold was never acknowledged, and is late if its emitter sends it. Confined to the collector's
 * thread.
 */
public final class MissingBatchTracker {
  private static final long MAX_PIN_MICROS = TimeUnit.HOURS.toMicros(1);

  /** A copy may go to a collector whose departure another one has already seen. */
  private static final long MARGIN_MICROS = 5_000_000;

  private final Peers peers;
  private final long horizonMicros;
  private final long deadlineMicros;
  private final Runnable requestRebuild;
  private final Departures departures;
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
    this.departures = new Departures(settings.copyCount());
    this.horizonMicros = TimeUnit.MICROSECONDS.convert(settings.horizon());
    this.deadlineMicros = settings.getWindowDeadlineMicros();
    this.requestRebuild = requestRebuild;
  }

  public void startEpoch() {
    ClusterMap next = peers.getMap();
    boolean rebuildsAll = next.partitionEpochs().stream().allMatch(epoch -> epoch == next.epoch());
    collectorJoined =
        !rebuildsAll && (collectorJoined || !map.collectors().containsAll(next.collectors()));
    replayingMicros = peers.getClock().getWallMicros();
    departures.addMap(next, replayingMicros);
    map = next;
    epochChecked = false;
    rebuildRequested = false;
  }

  /** Returns the earliest time that the logs must retain, or {@link Long#MAX_VALUE}. */
  public long getPinnedMicros() {
    return earliestMissingMicros;
  }

  public PeerMessage.Absences getAbsences() {
    return departures.getAbsences(peers.getClock().getWallMicros());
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
    if (collectorJoined && hasOverdueArrival(current, view)) {
      rebuildRequested = true;
      requestRebuild.run();
      return;
    }
    long heldMicros =
        Math.max(
            peers.getMinimum(progress -> progress.absences().knownFromMicros()),
            peers.getMaximum(progress -> progress.absences().heldThroughMicros()));
    missingBatches =
        current.stream()
            .filter(defect -> defect.startMicros() - MARGIN_MICROS <= heldMicros)
            .toList();
    earliestMissingMicros =
        missingBatches.stream().mapToLong(WindowDefect::startMicros).min().orElse(Long.MAX_VALUE);
    epochChecked = true;
    collectorJoined = false;
  }

  /**
   * Whether an overdue batch was missing, and is neither in {@code current} nor late. A late one
   * came from its emitter, or else has no complete windows to restore.
   */
  private boolean hasOverdueArrival(List<WindowDefect> current, WindowView view) {
    Map<Long, List<MissingEvidence>> rangesByEmitter =
        Stream.concat(
                current.stream(),
                view.coverage().defects().stream()
                    .filter(
                        defect -> defect.evidence().cause() == MissingEvidence.Cause.LATE_BATCH))
            .map(WindowDefect::evidence)
            .sorted(Comparator.comparingLong(MissingEvidence::firstSequence))
            .collect(Collectors.groupingBy(MissingEvidence::emitterId));
    return missingBatches.stream()
        .filter(defect -> defect.startMicros() < view.expiredBeforeMicros())
        .map(WindowDefect::evidence)
        .anyMatch(
            former ->
                !coversRange(rangesByEmitter.getOrDefault(former.emitterId(), List.of()), former));
  }

  /** Whether {@code ranges}, by ascending first sequence, have every batch of {@code target}. */
  private static boolean coversRange(List<MissingEvidence> ranges, MissingEvidence target) {
    long nextSequence = target.firstSequence();
    for (MissingEvidence range : ranges) {
      if (range.equals(target)) {
        return true;
      }
      if (range.firstSequence() <= nextSequence) {
        nextSequence = Math.max(nextSequence, range.lastSequence() + 1);
      }
    }
    return target.lastSequence() >= 0 && nextSequence > target.lastSequence();
  }

  /** Returns the time from which retention explains no missing batch. */
  private long getEdgeMicros() {
    return Math.min(
        peers.getMaximum(PeerMessage.Progress::deletedThroughMicros) + deadlineMicros,
        replayingMicros - horizonMicros - deadlineMicros);
  }
}
