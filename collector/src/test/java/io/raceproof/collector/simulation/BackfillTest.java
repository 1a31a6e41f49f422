package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.codec.Bytes;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The map changes while witnesses wait for the controller, and retain the log. */
class BackfillTest {
  private static final int LOAD_SECONDS = 240;
  private static final int READS_PER_SECOND = 40;

  private final Simulation simulation = new Simulation(1, 4, index -> null);
  private final SimulatedCluster cluster = simulation.cluster;
  private final AtomicLong chunkByteCount = new AtomicLong();

  @BeforeEach
  void countShuffledBytes() {
    cluster.controller.setAccepting(false);
    cluster.controller.setRetaining(true);
    for (SimulatedCollector collector : cluster.collectors) {
      collector.onMessageSent =
          message -> {
            if (message instanceof PeerMessage.ShuffleRequest request) {
              chunkByteCount.addAndGet(request.chunks().length());
            }
          };
    }
  }

  @Test
  void mapChangeResendsABoundedPartAndReportsTheRest() {
    simulation.workload.writesBlindly = true;
    simulation.workload.startRace();
    runLoad();
    long liveByteCount = chunkByteCount.getAndSet(0);

    cluster.addCollector();
    cluster.queue.runFor(20 * SECOND);

    // A fifth of the partitions has moved.
    assertThat(chunkByteCount.get()).isBetween(liveByteCount / 5 / 8, liveByteCount / 5 / 2);
    assertThat(cluster.controller.getStatus().windows().defects())
        .anyMatch(defect -> defect.description().contains("out of the rebuild"));
    acceptWitnesses();
  }

  @Test
  void restartedCollectorResendsABoundedPartOfItsLog() {
    simulation.workload.writesBlindly = true;
    for (int count = 0; count < 20; count++) {
      simulation.workload.startRace();
    }
    runLoad();
    long liveByteCount = chunkByteCount.getAndSet(0);
    cluster.collectors.stream().skip(1).forEach(other -> other.onMessageSent = message -> {});

    cluster.collectors.get(0).losePower();
    cluster.collectors.get(0).startProcess();
    cluster.queue.runFor(20 * SECOND);

    // It holds a copy of half of the batches.
    assertThat(chunkByteCount.get()).isBetween(liveByteCount / 2 / 8, liveByteCount / 2 / 2);
  }

  @Test
  void smallLogRecoversTheWaitingWitnessesOfADestroyedCollector() {
    for (int count = 0; count < 20; count++) {
      simulation.workload.startRace();
    }
    cluster.queue.runFor(LOAD_SECONDS * SECOND);

    cluster.collectors.get(0).losePower();
    cluster.queue.runFor(20 * SECOND);

    assertThat(cluster.controller.getStatus().windows().defects()).isEmpty();
    acceptWitnesses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longLogRecoversTheWaitingAnomaliesOfAFailedCollector(boolean restartsAll) {
    for (int count = 0; count < 20; count++) {
      simulation.workload.startRace();
    }
    runLoad();

    cluster.collectors.get(0).losePower();
    if (restartsAll) {
      cluster.collectors.forEach(SimulatedCollector::losePower);
      cluster.collectors.forEach(SimulatedCollector::startProcess);
    }
    cluster.queue.runFor(20 * SECOND);

    acceptWitnesses();
  }

  @Test
  void foundWitnessDoesNotWaitForTheReplayOfItsWindows() {
    simulation.workload.startRace();
    cluster.queue.runFor(15 * SECOND);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 60 * SECOND);

    cluster.addCollector();
    cluster.queue.runFor(2 * SECOND);

    acceptWitnesses();
  }

  private void acceptWitnesses() {
    cluster.controller.setAccepting(true);
    cluster.queue.runFor(10 * SECOND);
    assertThat(cluster.history.listCompleteKeyHashes())
        .containsAll(simulation.workload.races.stream().map(Workload.Race::keyHash).toList());
  }

  private void runLoad() {
    for (int count = 0; count < READS_PER_SECOND * LOAD_SECONDS; count++) {
      byte[] body = new byte[2000];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(
          cluster.emitters.get(count % cluster.emitters.size()), Bytes.wrap(body));
      cluster.queue.runFor(SECOND / READS_PER_SECOND);
    }
  }
}
