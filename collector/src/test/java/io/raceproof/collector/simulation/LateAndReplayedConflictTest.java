package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflicts that a shard receives late or for the second time. The retention is 45 s. */
class LateAndReplayedConflictTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;
  private final SimulatedEmitter lateEmitter = cluster.emitters.get(0);
  private final SimulatedEmitter timelyEmitter = cluster.emitters.get(1);

  @ParameterizedTest
  @CsvSource({"25, false", "40, false", "25, true", "40, true"})
  void conflictWithinTheRetentionGetsAnIncompleteCandidate(
      int delaySeconds, boolean neighborsLost) {
    runDelayedRace(delaySeconds, neighborsLost);
    assertThat(cluster.history.candidates)
        .filteredOn(candidate -> candidate.witness().anomaly() == Anomaly.OVERWRITTEN_READ)
        .isNotEmpty()
        .allSatisfy(
            candidate -> {
              assertThat(candidate.traces()).hasSizeGreaterThanOrEqualTo(2);
              assertThat(candidate.missingEvidence())
                  .anyMatch(evidence -> evidence.emitterId() == lateEmitter.origin.emitterId());
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {44, 46, 48, 60, 150})
  void conflictPastTheRetentionGetsAnIncompleteCandidate(int delaySeconds) {
    runDelayedRace(delaySeconds, false);
    assertThat(cluster.history.candidates)
        .isNotEmpty()
        .allSatisfy(
            candidate -> {
              assertThat(ConflictSummary.of(candidate).resources()).containsExactly("stock:1");
              assertThat(candidate.missingEvidence())
                  .anyMatch(evidence -> evidence.emitterId() == lateEmitter.origin.emitterId());
            });
  }

  @ParameterizedTest
  @CsvSource({"30, true", "50, false", "58, false"})
  void heldAccessMeetsItsPartner(int holdSeconds, boolean complete) {
    long startMicros = cluster.queue.getNowMicros();
    EventBuffer.PendingCommand hold =
        lateEmitter.session.getBuffer().beginCommand(TraceBuilder.getResource("stock:1").hashKey());
    cluster.queue.runFor(SECOND / 10);
    createRewrite(timelyEmitter, 1, startMicros).forEach(timelyEmitter::emitEvent);
    List<Event> heldEvents = createRewrite(lateEmitter, 2, startMicros);
    runUnrelatedReads(holdSeconds);
    heldEvents.forEach(lateEmitter::emitEvent);
    hold.end();
    cluster.queue.runFor(20 * SECOND);

    assertThat(cluster.history.candidates)
        .filteredOn(candidate -> candidate.witness().anomaly() == Anomaly.OVERWRITTEN_READ)
        .anyMatch(candidate -> candidate.missingEvidence().isEmpty() == complete);
  }

  @Test
  void offerWhoseReplyIsLostCountsOnce() {
    IntStream.range(0, 20).forEach(count -> simulation.workload.startRace());
    cluster.collectors.forEach(collector -> collector.losesOfferReplies = true);
    cluster.queue.runFor(10 * SECOND);
    cluster.collectors.forEach(collector -> collector.losesOfferReplies = false);
    cluster.queue.runFor(10 * SECOND);
    assertThat(cluster.controller.getOccurrenceCount()).isEqualTo(20);
  }

  @Test
  void statusNamesBatchesThatArriveAfterTheRetention() {
    runDelayedRace(60, false);
    assertThat(cluster.collectors)
        .flatMap(collector -> cluster.controller.findStatus(collector.host).orElseThrow().defects())
        .anyMatch(
            defect ->
                defect.evidence().cause() == MissingEvidence.Cause.EVICTED
                    && defect.evidence().emitterId() == lateEmitter.origin.emitterId());
  }

  /** Nobody can bound the watermark after a restart of all collectors, so its outage is omitted. */
  @ParameterizedTest
  @CsvSource({
    "POWER_LOSS, true",
    "EMPTY_DISK, true",
    "COLLECTOR_PAUSE, true",
    "COLLECTOR_ADDITION, true",
    "COLLECTOR_DRAIN, true",
    "CLUSTER_POWER_LOSS, false"
  })
  void replayOfTheLogCountsEachOccurrenceOnce(FaultInjector.Fault fault, boolean racesInOutage) {
    runRaces();
    Runnable endFault = new FaultInjector(cluster).startFault(fault);
    if (racesInOutage) {
      runRaces();
    }
    endFault.run();
    cluster.queue.runFor(5 * SECOND);
    runRaces();
    cluster.queue.runFor(20 * SECOND);
    assertThat(cluster.controller.getOccurrenceCount()).isEqualTo(simulation.workload.races.size());
  }

  @ParameterizedTest
  @CsvSource({"POWER_LOSS, 1", "POWER_LOSS, 2", "EMPTY_DISK, 3"})
  void killedCollectorLosesNoUnsentOccurrence(FaultInjector.Fault fault, int raceSeconds) {
    cluster.queue.runFor(10 * SECOND);
    for (int count = 0; count < 20 * (raceSeconds + 2); count++) {
      simulation.workload.startRace();
      cluster.queue.runFor(SECOND / 20);
    }
    Runnable endFault = new FaultInjector(cluster).startFault(fault);
    cluster.queue.runFor(5 * SECOND);
    endFault.run();
    cluster.queue.runFor(25 * SECOND);
    assertThat(cluster.controller.getOccurrenceCount()).isEqualTo(simulation.workload.races.size());
  }

  @Test
  @KnownBug("surplus-occurrences")
  void powerLossOfAllCollectorsCountsEachOccurrenceOnce() {
    killedCollectorLosesNoUnsentOccurrence(FaultInjector.Fault.CLUSTER_POWER_LOSS, 2);
  }

  private void runRaces() {
    for (int count = 0; count < 20; count++) {
      simulation.workload.startRace();
    }
    cluster.queue.runFor(6 * SECOND);
  }

  /** Runs a race of which one request reaches the collectors {@code delaySeconds} late. */
  private void runDelayedRace(int delaySeconds, boolean neighborsLost) {
    lateEmitter.withheldBatches = header -> true;
    long startMicros = cluster.queue.getNowMicros();
    cluster.queue.runFor(SECOND / 10);
    createRewrite(timelyEmitter, 1, startMicros).forEach(timelyEmitter::emitEvent);
    createRewrite(lateEmitter, 2, startMicros).forEach(lateEmitter::emitEvent);
    runUnrelatedReads(delaySeconds);
    lateEmitter.withheldBatches =
        header ->
            neighborsLost
                && header.eventCount() == 0
                && header.createdMicros() < startMicros + 2 * SECOND;
    cluster.queue.runFor(20 * SECOND);
  }

  /** Makes the shards evict old accesses. */
  private void runUnrelatedReads(int seconds) {
    for (int tick = 0; tick < seconds * 10; tick++) {
      for (int count = 0; count < 100; count++) {
        simulation.workload.emitRead(timelyEmitter, Bytes.EMPTY);
      }
      cluster.queue.runFor(SECOND / 10);
    }
  }

  /** Returns a whole request that reads and then writes one key. */
  private static List<Event> createRewrite(
      SimulatedEmitter emitter, long traceId, long startMicros) {
    TraceBuilder trace = new TraceBuilder(traceId, startMicros, "POST /stock");
    return List.of(
        trace.createCommand(
            new TraceBuilder.Step(emitter.origin, Label.of(1), startMicros, startMicros),
            "stock:1",
            AccessType.READ),
        trace.createCommand(
            Workload.endStep(emitter, emitter.readMicros(), 2), "stock:1", AccessType.WRITE),
        trace.createMessage(EventKind.ENTRY, Workload.endStep(emitter, startMicros, 0)));
  }
}
