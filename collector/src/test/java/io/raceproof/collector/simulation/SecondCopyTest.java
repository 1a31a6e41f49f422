package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three collectors keep storing second copies when few peers or little bandwidth are left. */
class SecondCopyTest {
  private final Simulation simulation = new Simulation(1, 3, index -> null);
  private final SimulatedCluster cluster = simulation.cluster;
  private final SimulatedCollector first = cluster.collectors.get(0);
  private final SimulatedCollector last = cluster.collectors.get(2);

  @AfterEach
  void checkPromises() {
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  void repairAfterARestartLeavesRoomOnSlowLinks() {
    cluster.collectors.forEach(collector -> cluster.network.setBandwidth(collector.host, 400_000));
    runLoad(25, 10_000);
    first.losePower();
    first.startProcess();
    runLoad(10, 10_000);
    runLoad(15, 10);

    assertNewRacesComplete();
    cluster.collectors.forEach(collector -> cluster.network.setBandwidth(collector.host, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainingCollectorStoresCopiesWhileNoOtherCan(boolean crashesFirst) {
    simulation.startRaces();
    if (crashesFirst) {
      last.losePower();
      cluster.queue.runFor(6 * SECOND);
    }
    cluster.controller.setDraining(first.host, true);
    cluster.queue.runFor(10 * SECOND);
    last.losePower();
    cluster.queue.runFor(10 * SECOND);

    assertNewRacesComplete();
    assertThat(isDrained(first)).isFalse();

    last.startProcess();
    cluster.queue.runFor(15 * SECOND);
    assertThat(isDrained(first)).isTrue();
  }

  private boolean isDrained(SimulatedCollector collector) {
    return cluster.controller.findStatus(collector.host).orElseThrow().drained();
  }

  /** Sends 20 requests per second. */
  private void runLoad(int seconds, int bodyBytes) {
    for (int count = 0; count < 20 * seconds; count++) {
      byte[] body = new byte[bodyBytes];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(
          cluster.emitters.get(count % cluster.emitters.size()), Bytes.wrap(body));
      cluster.queue.runFor(SECOND / 20);
    }
  }

  private void assertNewRacesComplete() {
    int firstIndex = simulation.workload.races.size();
    simulation.workload.startRace();
    cluster.queue.runFor(8 * SECOND);
    assertThat(cluster.history.listCompleteKeyHashes())
        .contains(simulation.workload.races.get(firstIndex).keyHash());
  }
}
