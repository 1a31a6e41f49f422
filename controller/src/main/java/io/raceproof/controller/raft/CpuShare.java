package io.raceproof.controller.raft;

import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the CPU that a saturated leader gets with what a follower could get. Other programs, a
 * quota or a hypervisor may take a machine's cores, which only a measurement shows.
 */
final class CpuShare {
  private static final Logger LOG = LoggerFactory.getLogger(CpuShare.class);

  /** Spans several periods of a container's quota. */
  private static final Duration SPIN_DURATION = Duration.ofSeconds(1);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** A smaller gain would not pay for a cold leader. */
  private static final double MIN_GAIN_FACTOR = 2;

  private CpuShare() {}

  /** Serves {@link PeerMethod#MEASURE_CPU}: returns the cores that one busy thread gets. */
  static synchronized double measureAvailableCores() {
    long startNanos = System.nanoTime();
    Duration startTime = readProcessTime();
    while (System.nanoTime() - startNanos < SPIN_DURATION.toNanos()) {
      Thread.onSpinWait();
    }
    return Math.min(1, measureCoresSince(startNanos, startTime));
  }

  /** A follower of an earlier release, or one that does not answer, offers no gain. */
  static boolean isStarvedComparedTo(String followerAddress, PeerTransport transport) {
    long startNanos = System.nanoTime();
    Duration startTime = readProcessTime();
    try {
      double followerCores =
          Json.decodeValue(
              transport.sendRequest(
                  followerAddress, PeerMethod.MEASURE_CPU, new byte[0], REQUEST_TIMEOUT),
              Double.class);
      return MIN_GAIN_FACTOR * measureCoresSince(startNanos, startTime) < followerCores;
    } catch (IOException e) {
      LOG.debug("{} did not measure its CPU", followerAddress, e);
      return false;
    }
  }

  private static double measureCoresSince(long startNanos, Duration startTime) {
    return (double) readProcessTime().minus(startTime).toNanos() / (System.nanoTime() - startNanos);
  }

  static Duration readProcessTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
