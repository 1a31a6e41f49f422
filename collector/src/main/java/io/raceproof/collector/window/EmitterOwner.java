package io.raceproof.collector.window;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.SealAggregator;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the seals of the emitters in this collector's partitions. A worker lists and encodes their
 * defects, once for all peers. Confined to the collector's thread.
 */
public final class EmitterOwner {
  private static final Logger LOGGER = LoggerFactory.getLogger(EmitterOwner.class);
  private static final long MIN_REPLY_LIFETIME_MICROS = 100_000;
  private static final long MAX_REPLY_LIFETIME_MICROS = 1_000_000;

  /** An older reply only covers less. Reuse keeps many defects from taking a whole core. */
  private static final int REPLY_LIFETIME_FACTOR = 5;

  private record CachedReply(PeerMessage.CoverageReply reply, long fromMicros, long expiryMicros) {}

  private final Peers peers;
  private final Scheduler scheduler;
  private final Worker worker;
  private final long deadlineMicros;

  /** The start of each peer's last request. One reply covers them all. */
  private final Map<Member, Long> requestedMicros = new HashMap<>();

  private final Set<Member> waitingPeers = new LinkedHashSet<>();
  private SealAggregator seals;
  private long epochStartMicros;
  private @Nullable CachedReply cached;
  private boolean computingReply;
  private WindowView statusView = WindowView.NONE;
  private boolean computingStatus;

  public EmitterOwner(Peers peers, Worker worker, long deadlineMicros) {
    this.peers = peers;
    this.scheduler = peers.getClock();
    this.worker = worker;
    this.deadlineMicros = deadlineMicros;
    this.seals = new SealAggregator(deadlineMicros);
  }

  /** Discards all receipts: they say nothing about the shards of the new epoch. */
  public void startEpoch() {
    requestedMicros.clear();
    waitingPeers.clear();
    cached = null;
    epochStartMicros = scheduler.getWallMicros();
    seals = new SealAggregator(deadlineMicros);
  }

  /** Returns the current epoch's seals. */
  public SealAggregator getSeals() {
    return seals;
  }

  public long getSealedMicros() {
    return seals.getSealedThroughMicros(getProcessedMicros());
  }

  /** Answers with the requested windows, as far as the owned emitters decide them. */
  public void handleRequest(Member sender, PeerMessage.CoverageRequest request) {
    requestedMicros.put(sender, request.fromMicros());
    waitingPeers.add(sender);
    if (cached != null && scheduler.getMonotonicMicros() >= cached.expiryMicros) {
      cached = null;
    }
    answerRequests();
  }

  /** Starts to compute the next {@link #getStatusView}, unless the last one is unfinished. */
  public void refreshStatusView(long fromMicros) {
    if (computingStatus) {
      return;
    }
    computingStatus = true;
    boolean replaying = peers.isReplaying();
    Supplier<WindowView> snapshot = createSnapshot(fromMicros);
    worker.submitTask(
        () -> snapshot.get().filterDefects(defect -> defect.permanent() || !replaying),
        view -> {
          computingStatus = false;
          statusView = view;
        },
        failure -> {
          computingStatus = false;
          LOGGER.error("Listing the defects from {} failed", fromMicros, failure);
        });
  }

  /** Returns a view without the batches that may be absent only because a replay is running. */
  public WindowView getStatusView() {
    return statusView;
  }

  private void answerRequests() {
    for (Member peer : List.copyOf(waitingPeers)) {
      if (cached != null && cached.fromMicros <= requestedMicros.getOrDefault(peer, 0L)) {
        waitingPeers.remove(peer);
        peers.sendMessage(peer, cached.reply);
      }
    }
    if (!waitingPeers.isEmpty() && !computingReply) {
      computeReply();
    }
  }

  private void computeReply() {
    computingReply = true;
    long epoch = peers.getEpoch();
    long startMicros = scheduler.getMonotonicMicros();
    long fromMicros = Collections.min(requestedMicros.values());
    Supplier<WindowView> snapshot = createSnapshot(fromMicros);
    worker.submitTask(
        () -> PeerMessage.CoverageReply.of(epoch, snapshot.get()),
        reply -> {
          computingReply = false;
          if (epoch == peers.getEpoch()) {
            cached = new CachedReply(reply, fromMicros, computeExpiryMicros(startMicros));
          }
          answerRequests();
        },
        failure -> {
          computingReply = false;
          LOGGER.error("Encoding the defects from {} failed", fromMicros, failure);
        });
  }

  private long computeExpiryMicros(long startMicros) {
    long elapsedMicros = scheduler.getMonotonicMicros() - startMicros;
    return startMicros
        + Math.max(
            MIN_REPLY_LIFETIME_MICROS,
            elapsedMicros
                + Math.min(MAX_REPLY_LIFETIME_MICROS, REPLY_LIFETIME_FACTOR * elapsedMicros));
  }

  /** The result may run on any thread. */
  private Supplier<WindowView> createSnapshot(long fromMicros) {
    boolean knowsAllEmitters = peers.isEveryCollector(progress -> !progress.announcingEmitters());
    Supplier<Coverage> coverage =
        seals.snapshotCoverage(fromMicros, knowsAllEmitters ? getProcessedMicros() : 0);
    // No receipt from before this receive time is outstanding.
    long deliveredMicros = Math.min(getProcessedMicros(), peers.getReplayedMicros());
    // The replay has no batch of a window that began in this epoch.
    long fromEpochMicros = epochStartMicros;
    long expiredMicros = getProcessedMicros() - deadlineMicros;
    return () ->
        new WindowView(coverage.get(), deliveredMicros - deadlineMicros)
            .expireWindows(fromEpochMicros, expiredMicros);
  }

  private long getProcessedMicros() {
    return peers.getMinimum(PeerMessage.Progress::processedMicros);
  }
}
