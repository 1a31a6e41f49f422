package io.raceproof.collector.shuffle;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the accesses that a replay resends. Waiting witnesses retain the log for minutes beyond
 * what the shards need. Resending that part only recovers the witnesses of a departed collector, so
 * a replay includes its newest bytes, and reports the rest as a gap. It omits no time from which an
 * unsampled anomaly waits. See journal/backfill.md. Confined to the collector's thread.
 */
final class BackfillLimit {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackfillLimit.class);

  /** The budget beyond the retention, as a multiple of a queue's limit. */
  private static final int QUEUE_BYTES_FACTOR = 2;

  private static final long GAP_RETENTION_MICROS = 600_000_000;

  private final Peers peers;
  private final CollectorSettings settings;
  private final AnalyzedTimeFile file;
  private final long restoredMicros;

  /** The latest time through which all shards of some epoch have passed on their witnesses. */
  private long analyzedMicros;

  /** The same, but before the anomalies whose candidates the controller may lack. */
  private long submittedMicros;

  /** That time without the times that must be analyzed again. A restart keeps it. */
  private long settledMicros;

  private List<WindowDefect> gaps = List.of();
  private long gapExpiryMicros;

  /** Reads a file, which blocks. */
  BackfillLimit(Platform platform, Peers peers, CollectorSettings settings) {
    this.peers = peers;
    this.settings = settings;
    file = new AnalyzedTimeFile(platform);
    restoredMicros = file.readMicros();
    analyzedMicros = restoredMicros;
    settledMicros = restoredMicros;
  }

  /**
   * Call it at every tick.
   *
   * @param pinnedMicros the earliest time that must be analyzed again, or {@link Long#MAX_VALUE}
   */
  void updateProgress(long pinnedMicros) {
    analyzedMicros =
        Math.max(analyzedMicros, peers.getMinimum(PeerMessage.Progress::analyzedMicros));
    submittedMicros =
        Math.max(
            submittedMicros,
            peers.getMinimum(
                progress -> Math.min(progress.analyzedMicros(), progress.anomalyPinnedMicros())));
    settledMicros = Math.max(restoredMicros, Math.min(submittedMicros, pinnedMicros));
    file.writeMicros(settledMicros);
  }

  long getAnalyzedMicros() {
    return analyzedMicros;
  }

  /**
   * Returns the receive time through which a replay of {@code entries} sends only receipts, or 0.
   */
  long selectSkippedMicros(List<LogEntry> entries) {
    // The cluster time may have gone back.
    long neededMicros =
        Math.min(settledMicros, peers.getClock().getWallMicros()) - settings.getRetentionMicros();
    List<LogEntry> newestFirst =
        entries.stream()
            .filter(entry -> entry.getReceivedMicros() < neededMicros)
            .sorted(Comparator.comparingLong(LogEntry::getReceivedMicros).reversed())
            .toList();
    long remainingBytes = QUEUE_BYTES_FACTOR * settings.getQueueBytes();
    for (int index = 0; index < newestFirst.size(); index++) {
      remainingBytes -= newestFirst.get(index).getLength();
      if (remainingBytes < 0) {
        recordGap(newestFirst.subList(index, newestFirst.size()));
        return newestFirst.get(index).getReceivedMicros();
      }
    }
    return 0;
  }

  /** Returns the latest gap, if it is recent. */
  List<WindowDefect> listGaps() {
    return peers.getClock().getMonotonicMicros() < gapExpiryMicros ? gaps : List.of();
  }

  private void recordGap(List<LogEntry> newestFirst) {
    long startMicros = newestFirst.get(newestFirst.size() - 1).getReceivedMicros();
    long endMicros = newestFirst.get(0).getReceivedMicros();
    String detail =
        ("%s left %d analyzed events of %d s out of the rebuild of epoch %d,"
                + " so their sampled or harmless witnesses are lost if they waited on a departed collector")
            .formatted(
                peers.getSelf().id(),
                newestFirst.stream().mapToLong(LogEntry::getEventCount).sum(),
                TimeUnit.MICROSECONDS.toSeconds(endMicros - startMicros),
                peers.getEpoch());
    LOGGER.info("Collector {}", detail);
    // It names no key, because the log still has these events, and their windows stay complete.
    gaps =
        List.of(
            new WindowDefect(
                new MissingEvidence(MissingEvidence.Cause.EVICTED, 0, -1, -1, detail),
                startMicros,
                endMicros,
                WindowDefect.Scope.KEYS,
                Set.of(),
                true));
    gapExpiryMicros = peers.getClock().getMonotonicMicros() + GAP_RETENTION_MICROS;
  }
}
