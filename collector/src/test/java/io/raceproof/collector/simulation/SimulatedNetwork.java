package io.raceproof.collector.simulation;

import java.util.HashSet;
import java.util.Set;

/** Delays, losses and one-way partitions between named hosts. */
final class SimulatedNetwork {
  private record Route(String source, String destination) {}

  private final EventQueue queue;
  private final Set<Route> blockedRoutes = new HashSet<>();
  private double lossProbability;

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

  void sendMessage(String source, String destination, Runnable delivery) {
    if (!isReachable(source, destination)) {
      return;
    }
    if (queue.random.nextDouble() >= lossProbability) {
      queue.scheduleTask(drawDelayMicros(), delivery);
    }
    if (queue.random.nextDouble() < lossProbability) {
      queue.scheduleTask(queue.random.nextLong(5 * EventQueue.SECOND), delivery);
    }
  }
}
