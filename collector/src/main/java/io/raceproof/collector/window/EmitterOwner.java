package io.raceproof.collector.window;

import io.raceproof.analysis.window.SealAggregator;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.Retirement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Owns the seals of the emitters in this collector's partitions, and probes the silent ones for
 * evidence of death. Confined to the collector's thread.
 */
public final class EmitterOwner {
  private static final long PROBE_AFTER_MICROS = 1_500_000;
  private static final long MIN_VIEW_LIFETIME_MICROS = 100_000;
  private static final int VIEW_LIFETIME_FACTOR = 10;

  private final Peers peers;
  private final Platform platform;
  private final long deadlineMicros;
  private final Map<Long, Retirement> refusals = new LinkedHashMap<>();

  /**
   * When a probe was refused right after a disconnect. It dates a death only if silence follows.
   */
  private final Map<Long, Long> earlyRefusalMicros = new HashMap<>();

  private SealAggregator seals;
  private WindowView view = WindowView.NONE;
  private long viewExpiryMicros;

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
      seals.setReplaying(peers.isReplaying());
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
    boolean replaying = peers.isReplaying() || seals.isReplaying();
    return getView(fromMicros).filterDefects(defect -> defect.permanent() || !replaying);
  }

  /**
   * During a replay the analyzed events are unknown and reported as 0. The controller keeps the
   * maximum.
   */
  public List<EmitterProgress> listProgress() {
    boolean replaying = peers.isReplaying();
    return seals.listProgress().stream()
        .map(progress -> replaying ? progress.withAnalyzedEvents(0) : progress)
        .toList();
  }

  public void probeDisconnectedEmitter(long emitterId) {
    seals
        .findRunningEmitter(emitterId)
        .map(EmitterRegistration::probeAddress)
        .filter(address -> !address.isEmpty())
        .ifPresent(
            address ->
                platform
                    .probe()
                    .probeAddress(
                        address,
                        () ->
                            earlyRefusalMicros.put(
                                emitterId, platform.scheduler().getWallMicros())));
  }

  public void probeSilentEmitters() {
    long expiredMicros = getDeliveredMicros() - deadlineMicros;
    earlyRefusalMicros
        .entrySet()
        .removeIf(
            refusal ->
                refusal.getValue() < expiredMicros
                    || seals.hasSealed(refusal.getKey(), refusal.getValue()));
    for (EmitterRegistration emitter :
        seals.listUnsealed(getProcessedMicros() - PROBE_AFTER_MICROS)) {
      long emitterId = emitter.origin().emitterId();
      if (!emitter.probeAddress().isEmpty() && !refusals.containsKey(emitterId)) {
        platform
            .probe()
            .probeAddress(
                emitter.probeAddress(),
                () ->
                    refusals.putIfAbsent(
                        emitterId,
                        new Retirement(
                            emitterId,
                            Retirement.Cause.PROBE_REFUSED,
                            earlyRefusalMicros.getOrDefault(
                                emitterId, platform.scheduler().getWallMicros()))));
      }
    }
  }

  public List<Retirement> listRetirements() {
    return Stream.concat(seals.listShutdowns().stream(), refusals.values().stream()).toList();
  }

  public void confirmRetirements(List<Retirement> retirements) {
    retirements.forEach(retirement -> refusals.remove(retirement.emitterId()));
  }

  private long getProcessedMicros() {
    return peers.getMinimum(PeerMessage.Progress::processedMicros);
  }

  /** Returns the receive time before which no receipt is outstanding. */
  private long getDeliveredMicros() {
    return Math.min(getProcessedMicros(), peers.getReplayedMicros());
  }
}
