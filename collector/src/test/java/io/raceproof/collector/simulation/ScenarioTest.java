package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scripted histories. Their times are simulated, so the assertions on them are exact on any
 * machine.
 */
class ScenarioTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;
  private final EventQueue queue = cluster.queue;
  private final List<Candidate> candidates = cluster.history.candidates;

  @AfterEach
  void checkPromises() {
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  void submitsACandidateWithinThreeAndAHalfSecondsOfTheRequest() {
    simulation.workload.startRace();
    queue.runFor(3_500_000);
    assertThat(candidates).isNotEmpty().allMatch(ScenarioTest::isComplete);
  }

  @Test
  @KnownBug("unrelayed-link")
  void analyzesWhileTheLinkBetweenTheOnlyTwoCollectorsIsDown() {
    Simulation small = new Simulation(1, 2, index -> null);
    List<SimulatedCollector> collectors = small.cluster.collectors;
    small.cluster.network.setBlocked(collectors.get(0).host, collectors.get(1).host, true);
    small.cluster.network.setBlocked(collectors.get(1).host, collectors.get(0).host, true);

    for (int count = 0; count < 10; count++) {
      small.workload.startRace();
      small.cluster.queue.runFor(SECOND);
    }
    small.cluster.queue.runFor(30 * SECOND);

    assertThat(small.cluster.history.listCompleteKeyHashes())
        .containsAll(small.workload.races.stream().map(Workload.Race::keyHash).toList());
  }

  @Test
  void namesAWithheldBatchAndCompletesALaterCandidate() {
    SimulatedEmitter unrelatedEmitter = cluster.emitters.get(0);
    simulation.workload.excludedEmitter = unrelatedEmitter;
    long sequence = unrelatedEmitter.nextSequence + 1;
    unrelatedEmitter.withheldSequence = sequence;
    simulation.workload.startRace();
    queue.runFor(20 * SECOND);
    assertThat(candidates)
        .isNotEmpty()
        .allSatisfy(
            candidate ->
                assertThat(candidate.missingEvidence())
                    .anyMatch(
                        evidence ->
                            evidence.emitterId() == unrelatedEmitter.origin.emitterId()
                                && evidence.firstSequence() == sequence));

    unrelatedEmitter.withheldSequence = -1;
    simulation.workload.startRace();
    queue.runFor(20 * SECOND);
    assertThat(candidates).last().matches(ScenarioTest::isComplete);
  }

  @Test
  void followsMessageLinksInBothDirections() {
    emitTrace(100, null, 1L, false);
    queue.runFor(8 * SECOND);
    emitTrace(101, 1L, null, true);
    emitTrace(102, null, 2L, true);
    emitTrace(200, 3L, 4L, false);
    queue.runFor(3 * SECOND);
    emitTrace(103, 2L, null, false);
    queue.runFor(10 * SECOND);
    assertThat(candidates)
        .isNotEmpty()
        .allMatch(ScenarioTest::isComplete)
        .allSatisfy(
            candidate ->
                assertThat(candidate.traces())
                    .map(Trace::traceId)
                    .containsExactlyInAnyOrder(100L, 101L, 102L, 103L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTwoCopiesWhenACollectorLeaves(boolean drains) {
    simulation.startRaces();
    queue.runFor(3 * SECOND);
    List<History.SentBatch> acknowledged =
        cluster.history.batches.values().stream()
            .filter(History.SentBatch::isAcknowledged)
            .toList();
    SimulatedCollector leaving = cluster.collectors.get(0);
    if (drains) {
      cluster.controller.setDraining(leaving.host, true);
      queue.runFor(4 * SECOND);
      assertThat(cluster.controller.findStatus(leaving.host))
          .get()
          .matches(CollectorStatus::drained);
    }
    leaving.losePower();
    queue.runFor(drains ? 0 : 8 * SECOND);
    assertThat(acknowledged)
        .isNotEmpty()
        .allMatch(
            sent ->
                cluster.collectors.stream()
                        .skip(1)
                        .filter(collector -> collector.hasEverSynced(sent.batch))
                        .count()
                    >= 2);
  }

  @Test
  void repeatedRestartsLeaveAtMostOneCopyOnEachCollector() {
    for (int count = 0; count < 8; count++) {
      SimulatedCollector collector = cluster.collectors.get(count % cluster.collectors.size());
      collector.losePower();
      collector.startProcess();
      queue.runFor(4 * SECOND);
    }
    long recordBytes =
        cluster.history.batches.values().stream()
            .mapToLong(sent -> sent.batch.bytes().length() + 20)
            .sum();
    assertThat(cluster.collectors)
        .map(
            collector ->
                cluster
                    .controller
                    .findStatus(collector.host)
                    .orElseThrow()
                    .ingestion()
                    .storedBytes())
        .allMatch(bytes -> bytes <= recordBytes);
  }

  @Test
  void offersADeferredIncompleteWitnessAgain() {
    SimulatedEmitter unrelatedEmitter = cluster.emitters.get(0);
    unrelatedEmitter
        .session
        .getBuffer()
        .recordGap(
            Gap.Cause.HOOK_FAILURE,
            unrelatedEmitter.readMicros(),
            unrelatedEmitter.readMicros() + SECOND);
    cluster.controller.setAccepting(false);
    simulation.workload.startRace();
    queue.runFor(20 * SECOND);
    cluster.controller.setAccepting(true);
    queue.runFor(2 * SECOND);
    assertThat(candidates).isNotEmpty().noneMatch(ScenarioTest::isComplete);
  }

  @Test
  void ingestsWithoutAControllerAndReportsWhenItReturns() {
    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    simulation.workload.startRace();
    queue.runFor(3 * SimulatedCluster.SETTINGS.getRetentionMicros());
    assertThat(cluster.history.countAcknowledgedBytes(queue.getNowMicros() - SECOND)).isPositive();
    endOutage.run();
    queue.runFor(10 * SECOND);
    assertThat(candidates).anyMatch(ScenarioTest::isComplete);
  }

  @Test
  void deletesSegmentsAfterTheirRetention() {
    Batch first = cluster.history.batches.values().iterator().next().batch;
    queue.runFor(SimulatedCluster.SETTINGS.getRetentionMicros() - 5 * SECOND);
    assertThat(cluster.collectors)
        .filteredOn(collector -> collector.hasEverSynced(first))
        .hasSizeGreaterThanOrEqualTo(2);
    queue.runFor(15 * SECOND);
    assertThat(cluster.collectors).noneMatch(collector -> collector.hasEverSynced(first));
  }

  @Test
  void killedEmitterDoesNotAffectTheNextWindow() {
    queue.runFor(SECOND * 6 / 10);
    SimulatedEmitter killed = cluster.emitters.get(0);
    killed.process.killProcess();
    killed.closeConnection();
    queue.runFor(SECOND / 2);

    simulation.workload.startRace();
    queue.runFor(6 * SECOND);

    assertThat(candidates).isNotEmpty().allMatch(ScenarioTest::isComplete);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void analyzesWhileTheLinkBetweenTwoCollectorsIsDown(boolean bothDirections) {
    String firstHost = cluster.collectors.get(0).host;
    String secondHost = cluster.collectors.get(1).host;
    cluster.network.setBlocked(firstHost, secondHost, true);
    cluster.network.setBlocked(secondHost, firstHost, bothDirections);

    simulation.workload.startRace();
    queue.runFor(8 * SECOND);

    assertThat(candidates).isNotEmpty().allMatch(ScenarioTest::isComplete);
  }

  @Test
  void rollingDeployLeavesEveryWindowComplete() {
    assertThat(measureCompleteShare(FaultInjector.Fault.EMITTER_RESTART, 3 * SECOND))
        .isEqualTo(1.0);
  }

  @Test
  void oneKillPerMinuteLeavesNineOfTenWindowsComplete() {
    assertThat(measureCompleteShare(FaultInjector.Fault.EMITTER_KILL, 60 * SECOND))
        .isBetween(0.9, 0.99);
  }

  private double measureCompleteShare(FaultInjector.Fault fault, long intervalMicros) {
    for (int count = 0; count < 10; count++) {
      new FaultInjector(cluster).startFault(fault).run();
      queue.runFor(intervalMicros + queue.random.nextLong(SECOND));
    }
    queue.runFor(15 * SECOND);
    CollectorStatus.Windows windows =
        cluster.controller.findStatus(cluster.collectors.get(0).host).orElseThrow().windows();
    return (double) windows.complete() / (windows.complete() + windows.incomplete());
  }

  /** Emits a trace that may start with a delivery, rewrite a key and publish a message. */
  private void emitTrace(
      long traceId, @Nullable Long deliveredId, @Nullable Long publishedId, boolean rewritesKey) {
    SimulatedEmitter emitter = cluster.emitters.get((int) traceId % cluster.emitters.size());
    long startMicros = emitter.readMicros();
    TraceBuilder trace = new TraceBuilder(traceId, startMicros, "trace" + traceId);
    if (rewritesKey) {
      emitter.emitEvent(
          trace.createCommand(
              Workload.endStep(emitter, startMicros, 1), "stock:1", AccessType.READ));
    }
    queue.scheduleTask(
        SECOND / 5,
        () -> {
          if (rewritesKey) {
            emitter.emitEvent(
                trace.createCommand(
                    Workload.endStep(emitter, emitter.readMicros(), 2),
                    "stock:1",
                    AccessType.WRITE));
          }
          Function<Long, List<MessageLink>> links =
              id -> id == null ? List.of() : List.of(new MessageLink(id, 0));
          emitter.emitEvent(
              trace.createEvent(
                  EventKind.COMMAND,
                  Workload.endStep(emitter, emitter.readMicros(), 3),
                  Bytes.EMPTY,
                  List.of(),
                  links.apply(publishedId)));
          emitter.emitEvent(
              trace.createEvent(
                  EventKind.ENTRY,
                  Workload.endStep(emitter, startMicros, 0),
                  Bytes.EMPTY,
                  List.of(),
                  links.apply(deliveredId)));
        });
  }

  private static boolean isComplete(Candidate candidate) {
    return candidate.missingEvidence().isEmpty();
  }
}
