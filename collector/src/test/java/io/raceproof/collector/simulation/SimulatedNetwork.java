package io.raceproof.collector.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** Delays, losses and one-way partitions between named hosts. */
final class SimulatedNetwork {
  private static final long RETRANSMISSION_MICROS = 200_000;

  private record Route(String source, String destination) {}

  private final EventQueue queue;
  private final Set<Route> blockedRoutes = new HashSet<>();
  private double lossProbability;
  private final Map<String, Long> bytesPerSecondByHost = new HashMap<>();
  private final Map<String, Double> packetLossByHost = new HashMap<>();
  private final Map<Route, Long> idleMicrosByRoute = new HashMap<>();

  SimulatedNetwork(EventQueue queue) {
    this.queue = queue;
  }

  boolean isReachable(String source, String destination) {
    return blockedRoutes.isEmpty() || !blockedRoutes.contains(new Route(source, destination));
  }

  boolean isConnected(String host, String other) {
    return isReachable(host, other) && isReachable(other, host);
  }

  void setBlocked(String source, String destination, boolean blocked) {
    if (blocked) {
      blockedRoutes.add(new Route(source, destination));
    } else {
      blockedRoutes.remove(new Route(source, destination));
    }
  }

  /** Sets the probability of losing a message, and of delivering a delayed duplicate. */
  void setLossProbability(double probability) {
    lossProbability = probability;
  }

  long drawDelayMicros() {
    return queue.random.nextLong(100, 3000);
  }

  /** Caps the peer traffic of {@code host}, in both directions together. 0 removes the cap. */
  void setBandwidth(String host, long bytesPerSecond) {
    bytesPerSecondByHost.compute(host, (key, old) -> bytesPerSecond == 0 ? null : bytesPerSecond);
  }

  /** As in TCP, a lost packet stalls its connection for a timeout that doubles with each loss. */
  void setPacketLoss(String host, double probability) {
    packetLossByHost.compute(host, (key, old) -> probability == 0 ? null : probability);
  }

  private long drawQueueMicros(String source, String destination, LongSupplier byteCount) {
    long delayMicros = 0;
    for (String host : List.of(source, destination)) {
      if (bytesPerSecondByHost.containsKey(host)) {
        delayMicros +=
            enqueueWork(
                new Route(host, host),
                byteCount.getAsLong() * EventQueue.SECOND / bytesPerSecondByHost.get(host));
      }
      if (packetLossByHost.containsKey(host)) {
        long stallMicros = 0;
        while (queue.random.nextDouble() < packetLossByHost.get(host)
            && stallMicros < 5 * EventQueue.SECOND) {
          stallMicros += stallMicros + RETRANSMISSION_MICROS;
        }
        long now = queue.getNowMicros();
        delayMicros +=
            idleMicrosByRoute.merge(new Route(source, destination), now + stallMicros, Math::max)
                - now;
      }
    }
    return delayMicros;
  }

  private long enqueueWork(Route route, long durationMicros) {
    long now = queue.getNowMicros();
    return idleMicrosByRoute.merge(
            route,
            now + durationMicros,
            (idle, unqueued) -> Math.max(idle + durationMicros, unqueued))
        - now;
  }

  void sendMessage(String source, String destination, LongSupplier byteCount, Runnable delivery) {
    if (!isReachable(source, destination)) {
      return;
    }
    if (queue.random.nextDouble() >= lossProbability) {
      queue.scheduleTask(
          drawDelayMicros() + drawQueueMicros(source, destination, byteCount), delivery);
    }
    if (queue.random.nextDouble() < lossProbability) {
      queue.scheduleTask(queue.random.nextLong(5 * EventQueue.SECOND), delivery);
    }
  }
}
