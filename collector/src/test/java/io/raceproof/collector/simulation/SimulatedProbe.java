package io.raceproof.collector.simulation;

import io.raceproof.collector.platform.LivenessProbe;
import io.raceproof.protocol.cluster.ProbeTarget;

/** The probe connections of the collector {@code process} on {@code host}. */
record SimulatedProbe(SimulatedCluster cluster, String host, SimulatedProcess process)
    implements LivenessProbe {
  private static final long CONNECT_TIMEOUT_MICROS = 2 * EventQueue.SECOND;
  private static final long POLL_MICROS = 100_000;

  @Override
  public void openProbe(ProbeTarget target, Listener listener) {
    SimulatedEmitter emitter =
        cluster.emitters.stream()
            .filter(other -> other.origin.emitterId() == target.emitterId())
            .findFirst()
            .orElseThrow();
    if (!isReachable(emitter)) {
      process.scheduleTask(CONNECT_TIMEOUT_MICROS, () -> listener.onClose(false));
    } else if (emitter.firewalled || !emitter.process.isAlive()) {
      process.scheduleTask(cluster.network.drawDelayMicros(), () -> listener.onClose(true));
    } else {
      emitter.process.runTask(
          () -> process.scheduleTask(cluster.network.drawDelayMicros(), listener::onAnswer));
      pollConnection(emitter, listener, MAX_CONNECTION_MICROS);
    }
  }

  private void pollConnection(SimulatedEmitter emitter, Listener listener, long remainingMicros) {
    if (remainingMicros <= 0 || (!emitter.process.isAlive() && isReachable(emitter))) {
      listener.onClose(false);
    } else {
      process.scheduleTask(
          POLL_MICROS, () -> pollConnection(emitter, listener, remainingMicros - POLL_MICROS));
    }
  }

  private boolean isReachable(SimulatedEmitter emitter) {
    return !emitter.hostVanished && cluster.network.isConnected(host, emitter.host);
  }
}
