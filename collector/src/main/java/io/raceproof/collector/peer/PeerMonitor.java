package io.raceproof.collector.peer;

import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.cluster.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Measures the round trip to each member from the send times that progress messages echo. They
 * queue behind real traffic, so a dead, paused, starved or congested peer shows as one growing
 * delay. See journal/slow-machines.md. Confined to the collector's thread.
 */
public final class PeerMonitor {
  /** An echo waits for one tick at each end. */
  private static final long IDLE_DELAY_MICROS = 200_000;

  private static final long MIN_THRESHOLD_MICROS = 1_200_000;
  private static final int BASELINE_FACTOR = 4;
  private static final long MAX_BASELINE_MICROS = 5_000_000;
  private static final double BASELINE_DECAY_PER_TICK = 0.99;
  private static final long JOIN_GRACE_MICROS = 3_000_000;

  private static final class Link {
    /** The newest send time that the peer has echoed, on this collector's monotonic clock. */
    long echoedMicros;

    /** The newest send time received from the peer, on its monotonic clock. */
    long receivedMicros;

    Link(long echoedMicros) {
      this.echoedMicros = echoedMicros;
    }
  }

  private final Scheduler scheduler;
  private final Map<Long, Link> links = new HashMap<>();
  private Map<Long, Long> slowPeerDelayMillis = Map.of();

  /** The recent peak of the median peer's excess delay, which a slow observer or cluster raises. */
  private long baselineMicros;

  PeerMonitor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void setPeers(Set<Long> incarnations) {
    links.keySet().retainAll(incarnations);
    long graceEndMicros = scheduler.getMonotonicMicros() + JOIN_GRACE_MICROS;
    incarnations.forEach(incarnation -> links.putIfAbsent(incarnation, new Link(graceEndMicros)));
  }

  /** Accepts progress of any epoch. */
  public void recordProgress(Member sender, PeerMessage.Progress progress) {
    Link link = links.get(sender.incarnation());
    if (link != null) {
      link.echoedMicros = Math.max(link.echoedMicros, progress.echoMicros());
      link.receivedMicros = Math.max(link.receivedMicros, progress.clock().sentMicros());
    }
  }

  public long getEchoMicros(Member receiver) {
    Link link = links.get(receiver.incarnation());
    return link == null ? 0 : link.receivedMicros;
  }

  /** Selects the outliers. Call it at every tick. */
  public void judgePeers() {
    long[] delays = links.keySet().stream().mapToLong(this::getDelayMicros).sorted().toArray();
    long excessMicros =
        delays.length == 0 ? 0 : delays[(delays.length - 1) / 2] - IDLE_DELAY_MICROS;
    baselineMicros =
        Math.max(
            (long) (baselineMicros * BASELINE_DECAY_PER_TICK),
            Math.min(MAX_BASELINE_MICROS, excessMicros));
    slowPeerDelayMillis =
        links.keySet().stream()
            .filter(incarnation -> getDelayMicros(incarnation) > getThresholdMicros())
            .collect(
                Collectors.toMap(
                    incarnation -> incarnation,
                    incarnation -> TimeUnit.MICROSECONDS.toMillis(getDelayMicros(incarnation))));
  }

  /** Returns the outliers' delays by incarnation. */
  public Map<Long, Long> getSlowPeerDelayMillis() {
    return slowPeerDelayMillis;
  }

  /** Whether the peer is halfway to being an outlier, so that new work should avoid it. */
  public boolean isLagging(long incarnation) {
    return 2 * getDelayMicros(incarnation) > getThresholdMicros();
  }

  /** Returns the age of the newest message that the peer has echoed, or 0 for a non-member. */
  public long getDelayMicros(long incarnation) {
    Link link = links.get(incarnation);
    return link == null ? 0 : Math.max(0, scheduler.getMonotonicMicros() - link.echoedMicros);
  }

  long getThresholdMicros() {
    return MIN_THRESHOLD_MICROS + BASELINE_FACTOR * baselineMicros;
  }
}
