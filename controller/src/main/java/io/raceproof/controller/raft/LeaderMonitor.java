package io.raceproof.controller.raft;

import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures the round trips between all voters, to find a leader whose own machine or link is slow.
 * Such a leader still wins Raft's heartbeats. Thread-safe.
 */
final class LeaderMonitor {
  static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** A probe must queue like bulk traffic on a congested link. */
  private static final int PROBE_BYTES = 32 << 10;

  private static final int SAMPLE_COUNT = 6;
  private static final long MIN_SLOW_MILLIS = 200;
  private static final int OUTLIER_FACTOR = 5;

  /** One voter's median round trips, by peer id. */
  record Delays(Map<String, Long> millisByPeer) {}

  private final Map<String, Deque<Long>> samplesByPeer = new HashMap<>();
  private final Map<String, Delays> delaysByFollower = new HashMap<>();
  private final Set<String> probedIds = ConcurrentHashMap.newKeySet();

  /** Probes {@code peer} on the calling thread, unless an earlier probe of it is still running. */
  void probePeer(Voter peer, PeerTransport transport) {
    if (!probedIds.add(peer.id())) {
      return;
    }
    long startNanos = System.nanoTime();
    try {
      byte[] reply =
          transport.sendRequest(
              peer.address(), PeerMethod.PROBE_LINK, new byte[PROBE_BYTES], PROBE_TIMEOUT);
      recordProbe(
          peer.id(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
          Json.decodeValue(reply, Delays.class));
    } catch (IOException e) {
      recordProbe(peer.id(), PROBE_TIMEOUT.toMillis(), new Delays(Map.of()));
    } finally {
      probedIds.remove(peer.id());
    }
  }

  synchronized Delays getDelays() {
    Map<String, Long> medians = new HashMap<>();
    samplesByPeer.forEach(
        (id, samples) ->
            samples.stream()
                .sorted()
                .skip(SAMPLE_COUNT / 2)
                .findFirst()
                .ifPresent(median -> medians.put(id, median)));
    return new Delays(medians);
  }

  /**
   * Returns a follower to lead instead of {@code leaderId}, if a majority of the {@code voterCount}
   * voters reach another follower much faster than the leader.
   */
  synchronized Optional<String> findSuccessor(String leaderId, int voterCount) {
    Map<String, Long> fastestMillisByFollower = new TreeMap<>();
    delaysByFollower.forEach(
        (id, delays) -> {
          long leaderMillis = delays.millisByPeer().getOrDefault(leaderId, 0L);
          long fastestMillis =
              delays.millisByPeer().values().stream().reduce(leaderMillis, Math::min);
          if (leaderMillis > Math.max(MIN_SLOW_MILLIS, OUTLIER_FACTOR * fastestMillis)) {
            fastestMillisByFollower.put(id, fastestMillis);
          }
        });
    return 2 * fastestMillisByFollower.size() > voterCount
        ? fastestMillisByFollower.entrySet().stream()
            .min(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
        : Optional.empty();
  }

  /** Returns the peer with the shortest round trip, among those that answer. */
  synchronized Optional<String> findNearestPeer() {
    return getDelays().millisByPeer().entrySet().stream()
        .filter(entry -> entry.getValue() < PROBE_TIMEOUT.toMillis())
        .min(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  synchronized String describeDelays() {
    return delaysByFollower.toString();
  }

  synchronized void retainPeers(Set<String> ids) {
    samplesByPeer.keySet().retainAll(ids);
    delaysByFollower.keySet().retainAll(ids);
  }

  private synchronized void recordProbe(String peerId, long millis, Delays peerDelays) {
    Deque<Long> samples = samplesByPeer.computeIfAbsent(peerId, unused -> new ArrayDeque<>());
    samples.add(millis);
    if (samples.size() > SAMPLE_COUNT) {
      samples.remove();
    }
    delaysByFollower.put(peerId, peerDelays);
  }
}
