package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;

  @Test
  void witnessThatWaitsForAnAssemblyOutlastsTheRetention() {
    cluster.controller.setAccepting(false);
    cluster.controller.setRetaining(true);
    simulation.workload.startRace();
    cluster.queue.runFor(150 * SECOND);

    cluster.controller.setAccepting(true);
    cluster.queue.runFor(10 * SECOND);

    assertThat(cluster.history.candidates)
        .anyMatch(candidate -> candidate.missingEvidence().isEmpty());
  }

  @Test
  void shortLogOfARestartedCollectorDoesNotMakeAMissingBatchLookDeleted() {
    String drainedHost = cluster.collectors.get(0).host;
    cluster.controller.setDraining(drainedHost, true);
    cluster.queue.runFor(2 * SimulatedCluster.SETTINGS.getRetentionMicros());
    cluster.controller.setDraining(drainedHost, false);
    cluster.queue.runFor(5 * SECOND);
    SimulatedEmitter unrelatedEmitter = cluster.emitters.get(0);
    simulation.workload.excludedEmitter = unrelatedEmitter;
    unrelatedEmitter.withheldSequence = unrelatedEmitter.nextSequence + 1;
    simulation.workload.startRace();
    cluster.queue.runFor(4 * SECOND);
    cluster.collectors.forEach(SimulatedCollector::losePower);
    cluster.queue.runFor(60 * SECOND);
    cluster.collectors.forEach(SimulatedCollector::startProcess);
    cluster.queue.runFor(20 * SECOND);
    assertThat(cluster.history.candidates).isNotEmpty();
  }

  @Test
  void deferredWitnessOutlastsAControllerOutage() {
    cluster.controller.setAccepting(false);
    simulation.workload.startRace();
    cluster.queue.runFor(10 * SECOND);
    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    cluster.queue.runFor(120 * SECOND);

    endOutage.run();
    cluster.controller.setAccepting(true);
    cluster.queue.runFor(10 * SECOND);

    assertThat(cluster.history.candidates)
        .anyMatch(candidate -> candidate.missingEvidence().isEmpty());
  }

  @Test
  void backlogOfDeferredWitnessesDoesNotStopRetention() {
    cluster.controller.setSlow(true);
    simulation.startRaces();
    cluster.queue.runFor(240 * SECOND);
    List<History.SentBatch> oldBatches = List.copyOf(cluster.history.batches.values());

    // A deferred class keeps its witnesses for 60 s.
    cluster.queue.runFor(SimulatedCluster.SETTINGS.getRetentionMicros() + 80 * SECOND);

    assertThat(cluster.history.candidates).hasSizeGreaterThan(100);
    assertThat(
            oldBatches.stream()
                .filter(
                    sent ->
                        cluster.collectors.stream()
                            .anyMatch(collector -> collector.hasEverSynced(sent.batch)))
                .count())
        .isZero();
  }
}
