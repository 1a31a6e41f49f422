package io.raceproof.controller.raft;

import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the CPU that a slow leader gets with what a follower could get. Other programs, a quota
 * or a hypervisor may take a machine's cores, which only a measurement shows.
 */
final class CpuShare {
  private static final Logger LOG = LoggerFactory.getLogger(CpuShare.class);

  /** Spans several periods of a container's quota. */
  private static final Duration SPIN_DURATION = Duration.ofSeconds(1);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** A smaller gain would not pay for a cold leader. */
  private static final double MIN_GAIN_FACTOR = 2;

  private long comparedNanos = System.nanoTime();
  private Duration comparedTime = readProcessTime();

  /** Serves {@link PeerMethod#MEASURE_CPU}: returns the cores that one busy thread gets. */
  static synchronized double measureAvailableCores() {
    long startNanos = System.nanoTime();
    Duration startTime = readProcessTime();
    while (System.nanoTime() - startNanos < SPIN_DURATION.toNanos()) {
      Thread.onSpinWait();
    }
    return Math.min(1, measureCoresSince(startNanos, startTime));
  }

  /** One thread calls it. */
  boolean isStarvedComparedTo(String followerAddress, PeerTransport transport) {
    double usedCores = measureCoresSince(comparedNanos, comparedTime);
    comparedNanos = System.nanoTime();
    comparedTime = readProcessTime();
    // A measurement takes CPU, so the usage first rules out a gain if it can.
    return MIN_GAIN_FACTOR * usedCores < 1
        && hasGain(measureAvailableCores(), followerAddress, transport);
  }

  /** A follower of an earlier release, or one that does not answer, offers no gain. */
  static boolean hasGain(double ownCores, String followerAddress, PeerTransport transport) {
    if (MIN_GAIN_FACTOR * ownCores >= 1) {
      return false;
    }
    try {
      double followerCores =
          Json.decodeValue(
              transport.sendRequest(
                  followerAddress, PeerMethod.MEASURE_CPU, new byte[0], REQUEST_TIMEOUT),
              Double.class);
      LOG.info(
          "This slow leader gets {}% of a core, and {} could get {}%",
          Math.round(100 * ownCores), followerAddress, Math.round(100 * followerCores));
      return MIN_GAIN_FACTOR * ownCores < followerCores;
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
