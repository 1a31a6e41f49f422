package io.raceproof.collector.peer;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the differences between the collectors' clocks. A message's receive time minus its send
 * time is the receiver's lead plus the latency, so the recent minimum bounds that lead. Confined to
 * the collector's thread.
 */
public final class PeerClocks {
  /** A reading counts for one to two of these, which covers an emitter's probe interval. */
  private static final long PERIOD_MICROS = 10_000_000;

  private static final class Peer {
    long currentLeadMicros = Long.MAX_VALUE;
    long previousLeadMicros = Long.MAX_VALUE;
    long reportedLeadMicros;
  }

  private final Map<Long, Peer> peers = new HashMap<>();
  private long periodStartMicros;

  void addReading(long incarnation, PeerMessage.ClockReading reading, long wallMicros) {
    if (Math.abs(wallMicros - periodStartMicros) >= PERIOD_MICROS) {
      periodStartMicros = wallMicros;
      peers.values().removeIf(peer -> peer.currentLeadMicros == Long.MAX_VALUE);
      for (Peer peer : peers.values()) {
        peer.previousLeadMicros = peer.currentLeadMicros;
        peer.currentLeadMicros = Long.MAX_VALUE;
      }
    }
    Peer sender = peers.computeIfAbsent(incarnation, unused -> new Peer());
    sender.currentLeadMicros =
        Math.min(sender.currentLeadMicros, wallMicros - reading.wallMicros());
    sender.reportedLeadMicros = reading.leadMicros();
  }

  /** Returns how far this collector's clock can be ahead of any other. */
  public long getLeadMicros() {
    return peers.values().stream()
        .mapToLong(peer -> Math.min(peer.currentLeadMicros, peer.previousLeadMicros))
        .reduce(0, Math::max);
  }

  /** Returns how far any collector's clock can be ahead of any other. */
  public long getSpreadMicros() {
    return peers.values().stream()
        .mapToLong(peer -> peer.reportedLeadMicros)
        .reduce(getLeadMicros(), Math::max);
  }
}
