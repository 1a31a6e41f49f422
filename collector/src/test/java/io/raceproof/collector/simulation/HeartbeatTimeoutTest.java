package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.CollectorHeartbeat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatTimeoutTest {
  private final SimulatedCluster cluster = new Simulation(1, Mutation.NONE).cluster;
  private final EventQueue queue = cluster.queue;

  @Test
  void timeoutRepeatsNeitherTheRegistrationsNorTheRoster() {
    queue.runFor(5 * SECOND);
    List<CollectorHeartbeat> heartbeats = new ArrayList<>();
    cluster.collectors.forEach(collector -> collector.onHeartbeat = heartbeats::add);

    setTimingOut(true);
    queue.runFor(2 * SECOND);
    setTimingOut(false);
    queue.runFor(2 * SECOND);

    assertThat(heartbeats)
        .isNotEmpty()
        .allMatch(
            heartbeat -> heartbeat.registrations().isEmpty() && heartbeat.rosterVersion() >= 0);
  }

  @Test
  void controllersThatAreRestoredDuringTimeoutsLearnOfTheConnectedEmitters() throws IOException {
    byte[] backup = cluster.controller.createBackup();
    long emitterId = cluster.addEmitter("service0").origin.emitterId();
    queue.runFor(5 * SECOND);

    setTimingOut(true);
    queue.runFor(2 * SECOND);
    cluster.controller.restoreBackup(backup);
    assertThat(cluster.controller.findRosterEntry(emitterId)).isEmpty();
    setTimingOut(false);
    queue.runFor(2 * SECOND);

    assertThat(cluster.controller.findRosterEntry(emitterId)).isPresent();
  }

  private void setTimingOut(boolean value) {
    cluster.collectors.forEach(collector -> collector.heartbeatsTimeOut = value);
  }
}
