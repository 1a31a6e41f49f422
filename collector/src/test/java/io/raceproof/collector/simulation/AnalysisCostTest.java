package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four collectors pay for each access that they analyze, and the load never changes. */
class AnalysisCostTest {
  private static final int COLLECTOR_COUNT = 4;
  private static final int READS_PER_SECOND = 100;

  /** The races add about six accesses per second. */
  private static final long FULL_COST_MICROS = COLLECTOR_COUNT * SECOND / (READS_PER_SECOND + 6);

  private final Simulation simulation = new Simulation(1, COLLECTOR_COUNT, index -> null);
  private final SimulatedCluster cluster = simulation.cluster;
  private final SimulatedCollector first = cluster.collectors.get(0);

  @BeforeEach
  void startAtHalfOfTheCapacity() {
    for (SimulatedCollector collector : cluster.collectors) {
      collector.losePower();
      setLoadPercent(collector, 50);
      collector.startProcess();
    }
    cluster.queue.runFor(10 * SECOND);
    simulation.startRaces();
    runLoad(30);
  }

  @AfterEach
  void checkPromises() {
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {130, 400})
  void slowAnalysisMakesTheFleetSampleAndDelaysNoAcknowledgement(int loadPercent) {
    long startMicros = cluster.queue.getNowMicros();
    long formerCount = countEvents(EmitterLedger::emitted);
    setLoadPercent(first, loadPercent);
    runLoad(180);
    setLoadPercent(first, 50);

    assertThat(measureMaxAcknowledgementMicros(startMicros)).isLessThan(SECOND);
    double recordedShare =
        1
            - (double) countEvents(EmitterLedger::sampledOut)
                / (countEvents(EmitterLedger::emitted) - formerCount);
    assertThat(recordedShare * loadPercent).isBetween(70.0, 140.0);
    runLoad(30);
    assertNewRacesComplete();
  }

  @Test
  @KnownBug("one-slow-analysis")
  void oneCollectorsLackOfCapacityDoesNotMakeTheWholeFleetSample() {
    setLoadPercent(first, 200);
    runLoad(40);
    setLoadPercent(first, 50);
    runLoad(20);

    assertThat(countEvents(EmitterLedger::sampledOut)).isZero();
  }

  @Test
  void starvedCollectorIsEjectedUntilItsCpuReturns() {
    first.cpuShare = 0.2;
    runLoad(15);
    long epoch = cluster.controller.getMap().epoch();
    assertThat(cluster.controller.getMap().partitionOwners()).doesNotContain(first.host);

    runLoad(60);
    assertNewRacesComplete();
    assertThat(cluster.controller.getMap().epoch()).isEqualTo(epoch);
    assertThat(countEvents(EmitterLedger::sampledOut)).isZero();

    first.cpuShare = 1;
    runLoad(6);
    assertThat(cluster.controller.getMap().partitionOwners()).contains(first.host);
    runLoad(30);
  }

  @Test
  void nobodyIsEjectedForACostlyKeyOrACpuThatAllLack() {
    long epoch = cluster.controller.getMap().epoch();
    setLoadPercent(first, 200);
    runLoad(20);
    setLoadPercent(first, 50);
    cluster.collectors.forEach(collector -> collector.cpuShare = 0.3);
    runLoad(20);
    cluster.collectors.forEach(collector -> collector.cpuShare = 1);
    runLoad(30);

    assertThat(cluster.controller.getMap().epoch()).isEqualTo(epoch);
  }

  @Test
  void newRacesOfMovedPartitionsDoNotWaitForALongReplay() {
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 15 * SECOND);
    first.losePower();
    runLoad(6);
    long startMicros = cluster.queue.getNowMicros();

    for (int round = 0; round < 6; round++) {
      assertNewRacesComplete();
    }
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
    for (int round = 0; round < 6; round++) {
      assertNewRacesComplete();
    }

    assertThat(measureMaxAcknowledgementMicros(startMicros)).isLessThan(SECOND);
    assertThat(countEvents(EmitterLedger::sampledOut)).isZero();
  }

  @Test
  void backlogOfAProvisionalShardStartsNoSampling() {
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 15 * SECOND);
    first.losePower();
    cluster.collectors.forEach(collector -> setLoadPercent(collector, 85));
    runLoad(20);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
    cluster.collectors.forEach(collector -> setLoadPercent(collector, 25));
    runLoad(40);

    assertThat(countEvents(EmitterLedger::sampledOut)).isZero();
  }

  @Test
  void slowStartOfACatchUpAfterAFailoverStartsNoSampling() {
    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    long epoch = cluster.controller.getMap().epoch();
    first.losePower();
    runLoad(12);
    endOutage.run();
    while (cluster.controller.getMap().epoch() == epoch) {
      runLoad(1);
    }
    // Garbage collections and compilations take the spare capacity at first.
    cluster.collectors.forEach(collector -> setLoadPercent(collector, 90));
    runLoad(12);
    cluster.collectors.forEach(collector -> setLoadPercent(collector, 30));
    runLoad(40);

    assertThat(countEvents(EmitterLedger::sampledOut)).isZero();
    assertNewRacesComplete();
  }

  @Test
  void endOfALongReplayDelaysNoAcknowledgement() {
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 120 * SECOND);
    first.losePower();
    runLoad(6);
    long startMicros = cluster.queue.getNowMicros();
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
    runLoad(240);

    assertThat(measureMaxAcknowledgementMicros(startMicros)).isLessThan(SECOND);
    assertThat(countEvents(EmitterLedger::sampledOut)).isZero();
    assertNewRacesComplete();
  }

  private static void setLoadPercent(SimulatedCollector collector, int percent) {
    collector.accessCostMicros = FULL_COST_MICROS * percent / 100;
  }

  private void runLoad(int seconds) {
    for (int count = 0; count < READS_PER_SECOND * seconds; count++) {
      byte[] body = new byte[1000];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(
          cluster.emitters.get(count % cluster.emitters.size()), Bytes.wrap(body));
      cluster.queue.runFor(SECOND / READS_PER_SECOND);
    }
  }

  /** The races of the next 5 s have complete candidates 5 s after that. */
  private void assertNewRacesComplete() {
    int firstIndex = simulation.workload.races.size();
    runLoad(5);
    List<Long> keyHashes =
        simulation.workload.races.stream().skip(firstIndex).map(Workload.Race::keyHash).toList();
    runLoad(5);
    assertThat(cluster.history.listCompleteKeyHashes()).containsAll(keyHashes);
  }

  private long countEvents(ToLongFunction<EmitterLedger> field) {
    return cluster.emitters.stream()
        .map(emitter -> emitter.session.getLedger())
        .mapToLong(field)
        .sum();
  }

  private long measureMaxAcknowledgementMicros(long startMicros) {
    long nowMicros = cluster.queue.getNowMicros();
    return cluster.history.batches.values().stream()
        .filter(sent -> sent.batch.header().createdMicros() > startMicros)
        .mapToLong(
            sent ->
                Math.min(nowMicros, sent.acknowledgedMicros) - sent.batch.header().createdMicros())
        .max()
        .orElseThrow();
  }
}
