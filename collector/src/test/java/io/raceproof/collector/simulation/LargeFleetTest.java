package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.status.EmitterStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A few failing emitters must not block the races of the others. The system property {@code
 * simulation.emitterCount} sets the fleet's size.
 */
class LargeFleetTest {
  private static final int INSTANCES_PER_SERVICE = 6;
  private static final int FAILING_EMITTER_COUNT = 18;

  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;
  private final Workload workload = simulation.workload;

  @BeforeEach
  void limitRacesToTheInitialEmitters() {
    workload.racingEmitterCount = cluster.emitters.size();
  }

  @Test
  void completesEveryRaceWhileUnrelatedEmittersAreDisconnectedOrFlapping() {
    IntStream.range(0, Integer.getInteger("simulation.emitterCount", 300))
        .forEach(index -> cluster.addEmitter("other" + index / INSTANCES_PER_SERVICE));
    List<SimulatedEmitter> others =
        cluster.emitters.stream().skip(workload.racingEmitterCount).toList();
    cluster.queue.runFor(3 * SECOND);

    // The links fail just as the first traffic arrives.
    for (int second = 0; second < 45; second++) {
      for (int index = 0; index < FAILING_EMITTER_COUNT; index++) {
        int periodSeconds = List.of(100, 20, 5).get(index % 3);
        others
            .get(index * INSTANCES_PER_SERVICE)
            .setDisconnected(second % periodSeconds < periodSeconds - 2);
      }
      for (int index = 0; index < others.size(); index++) {
        emitRequests(others.get(index), index / INSTANCES_PER_SERVICE, second == 0 ? 50 : 1);
      }
      if (second >= 3 && second < 35) {
        workload.startRace();
      }
      cluster.queue.runFor(SECOND);
    }

    assertEveryRaceIsComplete();
    others.forEach(emitter -> emitter.setDisconnected(false));
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  void serviceWithoutTrafficAffectsAllPatternsUntilItIsRetired() {
    cluster.addEmitter("idle");
    cluster.queue.runFor(2 * SECOND);
    cluster.emitters.get(workload.racingEmitterCount).setDisconnected(true);
    cluster.queue.runFor(300 * SECOND);
    workload.startRace();
    cluster.queue.runFor(20 * SECOND);
    assertThat(cluster.history.candidates)
        .isNotEmpty()
        .noneMatch(candidate -> candidate.missingEvidence().isEmpty());

    String emitterId =
        EmitterStatus.formatId(
            cluster.emitters.get(workload.racingEmitterCount).origin.emitterId());
    assertThat(cluster.controller.getStatus().alerts())
        .anySatisfy(
            alert ->
                assertThat(alert)
                    .contains("of idle", "all services", "raceproof emitters retire " + emitterId));
    cluster.controller.retireEmitter(emitterId);
    cluster.queue.runFor(2 * SECOND);
    workload.races.clear();
    workload.startRace();
    cluster.queue.runFor(5 * SECOND);
    assertEveryRaceIsComplete();
  }

  @Test
  void completesASlowRequestWhileAnUnrelatedEmitterIsDisconnected() {
    cluster.addEmitter("other");
    SimulatedEmitter other = cluster.emitters.get(workload.racingEmitterCount);
    workload.emitRead(other, "other:", Bytes.EMPTY);
    cluster.queue.runFor(2 * SECOND);
    other.setDisconnected(true);

    workload.responseDelayMicros = 19 * SECOND;
    workload.startRace();
    cluster.queue.runFor(30 * SECOND);

    assertEveryRaceIsComplete();
  }

  /** Every second service accesses no store. The others have one key pattern each. */
  private void emitRequests(SimulatedEmitter emitter, int serviceIndex, int requestCount) {
    String keyPrefix =
        "other" + (char) ('a' + serviceIndex % 26) + (char) ('a' + serviceIndex / 26 % 26) + ":";
    for (int count = 0; count < requestCount; count++) {
      if (serviceIndex % 2 == 0) {
        workload.emitStatelessRequest(emitter);
      } else {
        workload.emitRead(emitter, keyPrefix, Bytes.EMPTY);
      }
    }
  }

  private void assertEveryRaceIsComplete() {
    assertThat(cluster.history.listCompleteKeyHashes())
        .containsAll(workload.races.stream().map(Workload.Race::keyHash).toList());
  }
}
