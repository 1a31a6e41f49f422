package io.raceproof.collector.window;

import io.raceproof.analysis.window.SealAggregator;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;

/**
 * Owns the seals of the emitters in this collector's partitions. Confined to the collector's
 * thread.
 */
public final class EmitterOwner {

  private static final long MIN_VIEW_LIFETIME_MICROS = 100_000;
  private static final int VIEW_LIFETIME_FACTOR = 10;

  private final Peers peers;
  private final Platform platform;
  private final long deadlineMicros;
  private SealAggregator seals;
  private WindowView view = WindowView.NONE;
  private long viewExpiryMicros;
  private boolean viewFromReplay;

  public EmitterOwner(Peers peers, Platform platform, long deadlineMicros) {
    this.peers = peers;
    this.platform = platform;
    this.deadlineMicros = deadlineMicros;
    this.seals = new SealAggregator(deadlineMicros);
  }

  /** Discards all receipts: they say nothing about the shards of the new epoch. */
  public void startEpoch() {
    viewExpiryMicros = 0;
    seals = new SealAggregator(deadlineMicros);
  }

  /** Returns the current epoch's seals. */
  public SealAggregator getSeals() {
    return seals;
  }

  public long getSealedMicros() {
    return seals.getSealedThroughMicros(getProcessedMicros());
  }

  /** Returns the windows from {@code fromMicros} on, as far as the owned emitters decide them. */
  public WindowView getView(long fromMicros) {
    long now = platform.scheduler().getMonotonicMicros();
    if (now >= viewExpiryMicros || fromMicros < view.coverage().fromMicros()) {
      long processedMicros = getProcessedMicros();
      viewFromReplay = peers.isReplaying();
      view =
          new WindowView(
              seals.getCoverage(fromMicros, processedMicros),
              getDeliveredMicros() - deadlineMicros);
      // An older view only covers less. Reuse keeps many defects from taking the collector's CPU.
      viewExpiryMicros =
          now
              + Math.max(
                  MIN_VIEW_LIFETIME_MICROS,
                  VIEW_LIFETIME_FACTOR
                      * Math.min(
                          MIN_VIEW_LIFETIME_MICROS,
                          platform.scheduler().getMonotonicMicros() - now));
    }
    return view;
  }

  /** Returns the view without the batches that may be absent only because a replay is running. */
  public WindowView getStatusView(long fromMicros) {
    boolean replaying = peers.isReplaying() || viewFromReplay;
    return getView(fromMicros).filterDefects(defect -> defect.permanent() || !replaying);
  }

  private long getProcessedMicros() {
    return peers.getMinimum(PeerMessage.Progress::processedMicros);
  }

  /** Returns the receive time before which no receipt is outstanding. */
  private long getDeliveredMicros() {
    return Math.min(getProcessedMicros(), peers.getReplayedMicros());
  }
}
