package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.cluster.OfferDecision;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final long RETENTION_MICROS = SimulatedCluster.SETTINGS.getRetentionMicros();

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
  void recurringClassThatWaitsForAnAssemblyDoesNotLengthenAReplay() {
    cluster.controller.setAccepting(false);
    cluster.controller.setRetaining(true);
    simulation.workload.recurring = true;
    simulation.workload.racingEmitterCount = 1;
    simulation.startRaces();
    cluster.queue.runFor(240 * SECOND);

    assertThat(measureReplayedMicros()).isLessThan(RETENTION_MICROS + 15 * SECOND);
    cluster.controller.setAccepting(true);
    cluster.queue.runFor(10 * SECOND);
    assertThat(cluster.history.listCompleteKeyHashes()).isNotEmpty();
  }

  @Test
  void classThatIsNeverAcceptedStopsRetainingTheLog() {
    cluster.controller.setAccepting(false);
    cluster.controller.setRetaining(true);
    simulation.workload.startRace();
    cluster.queue.runFor(TimeUnit.MICROSECONDS.convert(OfferDecision.MAX_DEFERRAL) + 10 * SECOND);

    assertThat(measureReplayedMicros()).isLessThan(RETENTION_MICROS + 15 * SECOND);
  }

  @Test
  void classThatAnOverloadedLeaderNeverAnswersIsCountedAndStopsRetainingTheLog() {
    cluster.collectors.forEach(collector -> collector.losesOfferReplies = true);
    simulation.workload.startRace();
    cluster.queue.runFor(TimeUnit.MICROSECONDS.convert(OfferDecision.MAX_DEFERRAL) + 10 * SECOND);
    cluster.collectors.forEach(collector -> collector.losesOfferReplies = false);
    cluster.queue.runFor(5 * SECOND);

    assertThat(cluster.controller.getStatus().replayQueue().shed()).isEqualTo(1);
    assertThat(cluster.history.candidates)
        .singleElement()
        .matches(candidate -> !candidate.missingEvidence().isEmpty())
        .matches(candidate -> candidate.witness().toString().contains("dropped some"));
    assertThat(measureReplayedMicros()).isLessThan(RETENTION_MICROS + 15 * SECOND);
  }

  @Test
  void classesPastTheBudgetAreCountedAndAnotherPatternKeepsItsClass() {
    cluster.collectors.forEach(collector -> collector.losesOfferReplies = true);
    int raceCount = 1100 * cluster.collectors.size();
    for (int count = 0; count < raceCount; count++) {
      simulation.workload.startRace();
      cluster.queue.runFor(SECOND / 200);
    }
    simulation.workload.keyPrefix = "balance:";
    simulation.workload.startRace();
    cluster.queue.runFor(10 * SECOND);
    long shedCount = cluster.controller.getStatus().replayQueue().shed();
    cluster.collectors.forEach(collector -> collector.losesOfferReplies = false);
    cluster.queue.runFor(40 * SECOND);

    assertThat(shedCount).isPositive();
    assertThat(Set.copyOf(cluster.history.listCompleteKeyHashes()))
        .contains(simulation.workload.races.get(raceCount).keyHash())
        .hasSize((int) (raceCount + 1 - shedCount));
  }

  @Test
  void batchThatNoCollectorHasReceivedDoesNotRetainTheLog() {
    cluster.queue.runFor(RETENTION_MICROS);
    SimulatedEmitter emitter = cluster.emitters.get(0);
    emitter.withheldSequence = emitter.nextSequence + 1;
    cluster.queue.runFor(20 * SECOND);
    emitter.process.killProcess();
    cluster.addCollector();
    cluster.queue.runFor(200 * SECOND);

    assertThat(measureReplayedMicros()).isLessThan(RETENTION_MICROS + 15 * SECOND);
  }

  @Test
  void lateBatchFromItsEmitterStartsNoRebuildOfAllPartitions() {
    SimulatedEmitter emitter = cluster.emitters.get(0);
    emitter.withheldSequence = emitter.nextSequence + 1;
    cluster.queue.runFor(20 * SECOND);
    cluster.addCollector();
    cluster.queue.runFor(10 * SECOND);
    long epoch = cluster.controller.getMap().epoch();

    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 10 * SECOND);
    cluster.addCollector();
    cluster.queue.runFor(2 * SECOND);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
    emitter.withheldSequence = -1;
    cluster.queue.runFor(40 * SECOND);

    assertThat(emitter.session.getLedger().buffered()).isZero();
    assertThat(cluster.controller.getMap().epoch()).isEqualTo(epoch + 1);
  }

  @Test
  void stalledJudgingDelaysNoAcknowledgementAndLosesNoWitness() {
    cluster.collectors.forEach(collector -> collector.judgeDelayMicros = 2 * RETENTION_MICROS);
    cluster.queue.runFor(2 * SECOND);
    cluster.collectors.forEach(collector -> collector.judgeDelayMicros = 0);
    simulation.workload.startRace();
    cluster.queue.runFor(RETENTION_MICROS + 20 * SECOND);
    List<History.SentBatch> batches = List.copyOf(cluster.history.batches.values());
    cluster.queue.runFor(SECOND);

    assertThat(batches).allMatch(History.SentBatch::isAcknowledged);
    assertThat(cluster.history.candidates).isEmpty();
    cluster.queue.runFor(3 * RETENTION_MICROS);
    assertThat(cluster.history.listCompleteKeyHashes()).isNotEmpty();
  }

  @Test
  void raceIsCompleteAfterALongStopOfAllCollectorsAndEmitters() {
    cluster.controller.setAccepting(false);
    simulation.workload.startRace();
    cluster.queue.runFor(5 * SECOND);
    cluster.emitters.forEach(SimulatedEmitter::beginShutdown);
    cluster.queue.runFor(5 * SECOND);
    cluster.collectors.forEach(SimulatedCollector::losePower);
    cluster.queue.runFor(3 * RETENTION_MICROS);
    cluster.controller.setAccepting(true);
    for (SimulatedCollector collector : cluster.collectors) {
      collector.analysisDelayMicros = 2 * SECOND;
      collector.startProcess();
    }
    cluster.queue.runFor(90 * SECOND);

    assertThat(cluster.history.candidates)
        .isNotEmpty()
        .allMatch(candidate -> candidate.missingEvidence().isEmpty());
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
  void logOutlastsAControllerOutageLongEnoughForASearch() {
    long startMicros = cluster.collectors.get(0).node.getLogRange().nowMicros();
    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    simulation.startRaces();
    cluster.queue.runFor(150 * SECOND);

    endOutage.run();
    cluster.queue.runFor(25 * SECOND);
    assertThat(cluster.collectors.get(0).node.getLogRange().deletedThroughMicros())
        .isLessThan(startMicros);

    cluster.queue.runFor(30 * SECOND);
    assertThat(cluster.collectors.get(0).node.getLogRange().deletedThroughMicros())
        .isGreaterThan(startMicros);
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

  /** Removes a collector, and returns the age of the oldest batch that the others read again. */
  private long measureReplayedMicros() {
    long failureMicros = cluster.queue.getNowMicros();
    LongSummaryStatistics ages = new LongSummaryStatistics();
    for (SimulatedCollector collector : cluster.collectors) {
      collector.onMessageSent =
          message -> {
            if (message instanceof PeerMessage.ShuffleRequest request) {
              request
                  .receipts()
                  .forEach(receipt -> ages.accept(failureMicros - receipt.receivedMicros()));
            }
          };
    }
    cluster.collectors.get(0).losePower();
    cluster.queue.runFor(15 * SECOND);
    assertThat(ages.getMax()).isGreaterThan(RETENTION_MICROS);
    return ages.getMax();
  }
}
