package io.raceproof.collector.ingest;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.protocol.cluster.Member;
import java.util.HashMap;
import java.util.Map;

/**
 * Sums the traffic that the active collectors report, and estimates their capacity. Reports outlast
 * a change of epoch. Confined to the collector's thread.
 */
final class ClusterLoad {
  private static final long REPORT_TIMEOUT_MICROS = 3_000_000;

  /** A smaller backlog is explained by latency, which sampling would not reduce. */
  private static final long NEGLIGIBLE_BYTES_PER_COLLECTOR = 64 << 10;

  /**
   * Analysis follows storage by seconds, so a congestion at first shows only the speed of storage.
   * This share of it is assumed to be sustainable until the congestion has lasted long enough.
   */
  private static final double MIN_SUSTAINED_SHARE = 1.0 / 3;

  private static final long SETTLED_MICROS = 8_000_000;
  private static final double STALL_SHARE = 0.1;

  /** Outlasts the wait for a zone that is down. A longer stall counts as a lack of capacity. */
  private static final long MAX_STALL_MICROS = 12_000_000;

  /** Assumed of a briefly congested collector, so that a burst at an idle one starts no pause. */
  private static final long MIN_BYTES_PER_SECOND = 512 << 10;

  private static final long BRIEF_CONGESTION_MICROS = 3_000_000;

  /** About the length of a batch without events. Sampling does not remove it. */
  static final int EMPTY_BATCH_BYTES = 256;

  private record Report(PeerMessage.Traffic traffic, int connectionCount, long monotonicMicros) {}

  private final Peers peers;
  private final Map<Long, Report> reports = new HashMap<>();

  /** Bytes per second while most collectors are congested, or the fleet samples. */
  private final DecayingRatio congestedThroughput = new DecayingRatio(20_000_000);

  /** Bytes per second at any load, which is a lower bound on the capacity. */
  private final DecayingRatio meanThroughput = new DecayingRatio(30_000_000);

  private long updatedMicros;
  private long uncongestedMicros;
  private long unstalledMicros;
  private long analyzedMicros;
  private long backlogBytes;
  private long maxBacklogBytes;
  private long blockingBytes;
  private long offeredBytesPerSecond;
  private int reportCount;
  private boolean coordinator;

  ClusterLoad(Peers peers) {
    this.peers = peers;
    this.updatedMicros = peers.getClock().getMonotonicMicros();
  }

  void addReport(long incarnation, PeerMessage.Traffic traffic, int connectionCount) {
    reports.put(
        incarnation, new Report(traffic, connectionCount, peers.getClock().getMonotonicMicros()));
  }

  /** Call it at every tick. */
  void updateTotals(boolean sampling) {
    long now = peers.getClock().getMonotonicMicros();
    reports.values().removeIf(report -> now - report.monotonicMicros > REPORT_TIMEOUT_MICROS);
    backlogBytes = 0;
    maxBacklogBytes = 0;
    blockingBytes = 0;
    offeredBytesPerSecond = 0;
    long storedBytesPerSecond = 0;
    reportCount = 0;
    int connectedCount = 0;
    int congestedCount = 0;
    coordinator = false;
    analyzedMicros = Long.MAX_VALUE;
    for (Member member : peers.getMap().collectors()) {
      Report report = reports.get(member.incarnation());
      if (report != null && peers.isActive(member.incarnation())) {
        coordinator |= reportCount++ == 0 && member.equals(peers.getSelf());
        connectedCount += report.connectionCount > 0 ? 1 : 0;
        congestedCount += report.traffic.congested() ? 1 : 0;
        backlogBytes += report.traffic.backlogBytes();
        maxBacklogBytes = Math.max(maxBacklogBytes, report.traffic.backlogBytes());
        blockingBytes += report.traffic.blockingBytes();
        offeredBytesPerSecond += report.traffic.offeredBytesPerSecond();
        storedBytesPerSecond += report.traffic.storedBytesPerSecond();
        if (report.traffic.analyzedMicros() != 0) {
          analyzedMicros = Math.min(analyzedMicros, report.traffic.analyzedMicros());
        }
      }
    }
    if (backlogBytes < NEGLIGIBLE_BYTES_PER_COLLECTOR * reportCount) {
      backlogBytes = 0;
    }
    long elapsedMicros = now - updatedMicros;
    updatedMicros = now;
    boolean congested = congestedCount > 0 && 2 * congestedCount >= connectedCount;
    boolean stalled =
        congested && !sampling && storedBytesPerSecond <= STALL_SHARE * meanThroughput.getRatio();
    if (!stalled) {
      unstalledMicros = now;
    }
    // Neither a stall nor a pause for the analysis says anything about the capacity after it.
    if ((stalled && now - unstalledMicros < MAX_STALL_MICROS)
        || (sampling && !congested && analyzedMicros != Long.MAX_VALUE)) {
      uncongestedMicros = now;
      return;
    }
    if (!stalled) {
      meanThroughput.decayTerms(elapsedMicros);
      meanThroughput.addTerms((double) storedBytesPerSecond * elapsedMicros, elapsedMicros);
    }
    congestedThroughput.decayTerms(elapsedMicros);
    if (congested || sampling) {
      congestedThroughput.addTerms((double) storedBytesPerSecond * elapsedMicros, elapsedMicros);
    }
    if (!congested) {
      uncongestedMicros = now;
    }
  }

  /**
   * Returns the time that the slowest overloaded analysis has reached, or {@link Long#MAX_VALUE}.
   */
  long getAnalyzedMicros() {
    return analyzedMicros;
  }

  /** Whether this is the first collector of the map that reports its traffic. */
  boolean isCoordinator() {
    return coordinator;
  }

  /** Returns for how long at least half of the collectors with emitters have been congested. */
  long getCongestedMicros() {
    return updatedMicros - uncongestedMicros;
  }

  /** Returns the offered load as a multiple of the capacity. */
  double getLoadFactor() {
    return offeredBytesPerSecond / getCapacity();
  }

  /** Returns how long the collectors need for the timely batches that are not yet stored. */
  double getDrainMicros() {
    return 1e6 * backlogBytes / getCapacity();
  }

  /** Returns the largest backlog of one collector. */
  long getMaxBacklogBytes() {
    return maxBacklogBytes;
  }

  /** Returns how long they need for the late batches that leave no room to record a slice. */
  double getBlockingMicros() {
    return 1e6 * blockingBytes / getCapacity();
  }

  private double getCapacity() {
    double capacity = congestedThroughput.getRatio();
    if (offeredBytesPerSecond > capacity) {
      double confidence = Math.min(1, congestedThroughput.getWeight() / SETTLED_MICROS);
      capacity *= MIN_SUSTAINED_SHARE + (1 - MIN_SUSTAINED_SHARE) * confidence * confidence;
    }
    if (congestedThroughput.getWeight() < BRIEF_CONGESTION_MICROS) {
      capacity = Math.max(capacity, (double) MIN_BYTES_PER_SECOND * reportCount);
    }
    return Math.max(1, Math.max(capacity, meanThroughput.getRatio()));
  }
}
