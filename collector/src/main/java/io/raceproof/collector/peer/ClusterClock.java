package io.raceproof.collector.peer;

import io.raceproof.collector.peer.PeerMessage.ClockReading;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.clock.HybridClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * A scheduler whose wall clock is the cluster's time: the monotonic clock, plus an offset that
 * follows the median of the collectors. One wrong or jumping system clock therefore moves nothing.
 * Each correction is the smallest that the readings prove necessary. Confined to the collector's
 * thread, except the methods of {@link Scheduler}.
 */
public final class ClusterClock implements Scheduler {
  private static final long PEER_TIMEOUT_MICROS = 10_000_000;
  private static final long SYNCHRONIZATION_TIMEOUT_MICROS = 5_000_000;

  /** A clock this far from its only peer's waits longer for a third to decide between them. */
  private static final long MIN_DISPUTED_SPREAD_MICROS = 10_000_000;

  private static final long DISPUTE_TIMEOUT_MICROS = 600_000_000;
  private static final long MAX_DRIFT_PARTS_PER_MILLION = 100;

  /**
   * A peer's latest reading.
   *
   * @param transitMicros the least recent difference between a reading's receive time and its send
   *     time: this monotonic clock's lead over the peer's, plus the latency
   */
  private record Peer(String id, ClockReading reading, long transitMicros, long receivedMicros) {}

  /** The offsets that the readings cannot tell from a reference clock's. */
  private record OffsetRange(long minMicros, long maxMicros) {
    long clampOffset(long offsetMicros, long slackMicros) {
      return Math.max(minMicros - slackMicros, Math.min(maxMicros + slackMicros, offsetMicros));
    }
  }

  private final Scheduler system;
  private final Map<Long, Peer> peers = new HashMap<>();
  private long joinedMicros;
  private volatile long offsetMicros;

  private long spreadMicros;
  private boolean agreed;
  private boolean hasHadPeers;

  public ClusterClock(Scheduler system) {
    this.system = system;
    joinedMicros = system.getMonotonicMicros();
    // A preemption between the two clock readings can only lower their difference.
    offsetMicros = LongStream.generate(this::measureSystemOffset).limit(5).max().orElseThrow();
  }

  @Override
  public long getWallMicros() {
    return system.getMonotonicMicros() + offsetMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return system.getMonotonicMicros();
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    system.scheduleTask(delayMicros, task);
  }

  /**
   * Whether this clock has agreed with a majority of the collectors, or has timed out after joining
   * them.
   */
  public boolean isSynchronized() {
    return agreed;
  }

  /**
   * Returns twice the bound on this clock's distance from the collectors' median. Two collectors
   * differ by at most the mean of their spreads, and a slow peer widens only its own.
   */
  public long getSpreadMicros() {
    return spreadMicros;
  }

  public ClockReading createReading(long receiverIncarnation) {
    Peer receiver = peers.get(receiverIncarnation);
    return new ClockReading(
        offsetMicros,
        measureSystemOffset(),
        receiver == null ? ClockReading.UNKNOWN_TRANSIT : receiver.transitMicros,
        getMonotonicMicros());
  }

  void addReading(String senderId, long senderIncarnation, ClockReading reading) {
    long now = getMonotonicMicros();
    long transitMicros = now - reading.sentMicros();
    Peer previous = peers.get(senderIncarnation);
    if (previous != null) {
      long driftMicros = (now - previous.receivedMicros) * MAX_DRIFT_PARTS_PER_MILLION / 1_000_000;
      transitMicros = Math.min(transitMicros, previous.transitMicros + driftMicros);
    }
    // The earlier process of a restarted collector would give its system clock a second vote.
    peers.values().removeIf(peer -> peer.id.equals(senderId));
    peers.put(senderIncarnation, new Peer(senderId, reading, transitMicros, now));
  }

  /**
   * Applies the readings so far. The cluster has {@code collectorCount} collectors, or 0 until this
   * one is a member.
   */
  public void correctOffset(int collectorCount) {
    long now = getMonotonicMicros();
    peers.values().removeIf(peer -> now - peer.receivedMicros > PEER_TIMEOUT_MICROS);
    List<Peer> measured =
        peers.values().stream()
            .filter(peer -> peer.reading.transitMicros() != ClockReading.UNKNOWN_TRANSIT)
            .toList();
    int lowerIndex = measured.size() / 2;
    int upperIndex = (measured.size() + 1) / 2;

    // An even number of clocks has two medians. If they are near each other, the later one wins.
    OffsetRange lower = selectRange(measured, ClockReading::offsetMicros, offsetMicros, lowerIndex);
    OffsetRange upper = selectRange(measured, ClockReading::offsetMicros, offsetMicros, upperIndex);
    boolean near = upper.minMicros - lower.maxMicros <= HybridClock.MAX_DRAG_MICROS;
    offsetMicros =
        new OffsetRange((near ? upper : lower).minMicros, upper.maxMicros)
            .clampOffset(offsetMicros, 0);

    hasHadPeers |= collectorCount > 1;
    // While all peers are down, nothing would outvote a jump of this system clock.
    if (!hasHadPeers || !measured.isEmpty()) {
      followSystemClocks(measured, lowerIndex, upperIndex);
    }

    OffsetRange other = near ? upper : lower;
    spreadMicros =
        Math.max(
            2 * offsetMicros - other.minMicros - upper.minMicros,
            other.maxMicros + upper.maxMicros - 2 * offsetMicros);
    joinedMicros = collectorCount == 0 ? now : joinedMicros;
    boolean disputed = measured.size() == 1 && spreadMicros >= MIN_DISPUTED_SPREAD_MICROS;
    agreed |=
        now - joinedMicros >= (disputed ? DISPUTE_TIMEOUT_MICROS : SYNCHRONIZATION_TIMEOUT_MICROS)
            || (collectorCount > 0
                && measured.stream().filter(this::agreesWith).count() >= collectorCount / 2);
  }

  private void followSystemClocks(List<Peer> measured, int lowerIndex, int upperIndex) {
    // The slack keeps the time from stepping when a change of members moves the system clocks'
    // median.
    long systemOffsetMicros = measureSystemOffset();
    offsetMicros =
        new OffsetRange(
                selectRange(
                        measured, ClockReading::systemOffsetMicros, systemOffsetMicros, lowerIndex)
                    .minMicros,
                selectRange(
                        measured, ClockReading::systemOffsetMicros, systemOffsetMicros, upperIndex)
                    .maxMicros)
            .clampOffset(offsetMicros, HybridClock.MAX_DRAG_MICROS);
  }

  private boolean agreesWith(Peer peer) {
    long differenceMicros = offsetMicros - peer.reading.offsetMicros();
    return Math.max(
            peer.transitMicros + differenceMicros, peer.reading.transitMicros() - differenceMicros)
        <= HybridClock.MAX_DRAG_MICROS;
  }

  /**
   * Bounds the offset of the {@code index}-th earliest clock, among this collector's and its
   * peers'.
   */
  private static OffsetRange selectRange(
      List<Peer> peers, ToLongFunction<ClockReading> offsets, long ownOffsetMicros, int index) {
    ToLongFunction<ToLongFunction<Peer>> selection =
        bound ->
            LongStream.concat(LongStream.of(ownOffsetMicros), peers.stream().mapToLong(bound))
                .sorted()
                .toArray()[index];
    return new OffsetRange(
        selection.applyAsLong(peer -> offsets.applyAsLong(peer.reading) - peer.transitMicros),
        selection.applyAsLong(
            peer -> offsets.applyAsLong(peer.reading) + peer.reading.transitMicros()));
  }

  private long measureSystemOffset() {
    return system.getWallMicros() - system.getMonotonicMicros();
  }
}
