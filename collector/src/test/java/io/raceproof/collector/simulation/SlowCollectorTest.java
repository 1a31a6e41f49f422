package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.Member;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowCollectorTest {
  private final Simulation simulation =
      new Simulation(Long.getLong("simulation.firstSeed", 1), Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;
  private final SimulatedCollector first = cluster.collectors.get(0);

  enum Failure {
    CRASH,
    PAUSE,
    SLOW_LINK,
    PACKET_LOSS
  }

  @BeforeEach
  void startRaces() {
    simulation.startRaces();
    cluster.queue.runFor(10 * SECOND);
  }

  @AfterEach
  void checkPromises() {
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"CRASH, 1500", "PAUSE, 1500", "SLOW_LINK, 2000", "PACKET_LOSS, 10000"})
  void ejectsAnOutlierAndStaysCurrent(Failure failure, long maxEjectionMillis) {
    addCollectors(8);
    switch (failure) {
      case CRASH -> first.losePower();
      case PAUSE -> first.process.setPaused(true);
      case SLOW_LINK -> cluster.network.setBandwidth(first.host, 1000);
      case PACKET_LOSS -> cluster.network.setPacketLoss(first.host, 0.2);
    }

    cluster.queue.runFor(maxEjectionMillis * 1000);
    assertThat(listMemberIds()).hasSize(7).doesNotContain(first.host);
    for (int round = 0; round < 6; round++) {
      assertRacesCompleteWithin(5 * SECOND);
      assertThat(listMemberIds()).hasSize(7).doesNotContain(first.host);
    }
  }

  @Test
  void probationDoublesWithEachEjection() {
    for (long probationSeconds : List.of(3L, 6L, 12L)) {
      first.process.setPaused(true);
      cluster.queue.runFor(2 * SECOND);
      first.process.setPaused(false);

      cluster.queue.runFor(probationSeconds * SECOND);
      assertThat(listMemberIds()).doesNotContain(first.host);
      cluster.queue.runFor(2 * SECOND);
      assertThat(listMemberIds()).contains(first.host);
      cluster.queue.runFor(4 * SECOND);
    }
  }

  @Test
  void restartedCollectorIsNotEjectedWhileItRebuilds() {
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 20 * SECOND);
    first.losePower();
    first.startProcess();
    cluster.queue.runFor(4 * SECOND);
    long epoch = cluster.controller.getMap().epoch();

    for (int count = 0; count < 2; count++) {
      first.process.setPaused(true);
      cluster.queue.runFor(4 * SECOND);
      first.process.setPaused(false);
      cluster.queue.runFor(2 * SECOND);
    }
    assertThat(cluster.controller.getMap().epoch()).isEqualTo(epoch);

    first.losePower();
    cluster.queue.runFor(9 * SECOND);
    assertThat(listMemberIds()).doesNotContain(first.host);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
    cluster.queue.runFor(20 * SECOND);
  }

  @Test
  void neitherAReturnNorAShortDelayRestartsARunningReplay() {
    addCollectors(10);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 20 * SECOND);
    first.process.setPaused(true);
    cluster.queue.runFor(4 * SECOND);
    first.process.setPaused(false);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
    long epoch = cluster.controller.getMap().epoch();

    SimulatedCollector second = cluster.collectors.get(1);
    second.process.setPaused(true);
    cluster.queue.runFor(4 * SECOND);
    second.process.setPaused(false);
    cluster.queue.runFor(10 * SECOND);
    assertThat(cluster.controller.getMap().epoch()).isEqualTo(epoch);

    cluster.queue.runFor(10 * SECOND);
    assertThat(listMemberIds()).hasSize(10);
  }

  @Test
  void ejectsNoMoreThanTheLimit() {
    addCollectors(8);
    List<SimulatedCollector> slow = cluster.collectors.subList(0, 2);
    slow.forEach(collector -> cluster.network.setBandwidth(collector.host, 1000));
    cluster.queue.runFor(6 * SECOND);

    assertThat(listMemberIds()).hasSize(7);
    slow.forEach(collector -> cluster.network.setBandwidth(collector.host, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void ejectsNobodyWhenAllAreStarved(int collectorCount) {
    addCollectors(collectorCount);
    long epoch = cluster.controller.getMap().epoch();
    for (SimulatedCollector collector : cluster.collectors) {
      for (long micros = 0;
          micros < 120 * SECOND;
          micros += cluster.queue.random.nextLong(SECOND)) {
        cluster.queue.scheduleTask(micros, () -> collector.process.setPaused(true));
        micros += cluster.queue.random.nextLong(2 * SECOND);
        cluster.queue.scheduleTask(micros, () -> collector.process.setPaused(false));
      }
    }
    cluster.queue.runFor(125 * SECOND);

    assertThat(cluster.controller.getMap().epoch()).isEqualTo(epoch);
  }

  @Test
  void lookupsReadTheOtherCopiesOfASlowDisk() {
    first.lookupDelayMicros = 60 * SECOND;
    cluster.queue.runFor(10 * SECOND);

    assertRacesCompleteWithin(6 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedCollectorStoresCopiesWithoutAController(boolean expiredFirst) {
    SimulatedCollector restarted = cluster.collectors.get(1);
    cluster.collectors.stream().skip(expiredFirst ? 1 : 2).forEach(SimulatedCollector::losePower);
    cluster.queue.runFor(25 * SECOND);
    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    restarted.losePower();
    restarted.startProcess();
    cluster.queue.runFor(15 * SECOND);
    List<History.SentBatch> sent = List.copyOf(cluster.history.batches.values());
    cluster.queue.runFor(SECOND);

    assertThat(sent).allMatch(History.SentBatch::isAcknowledged);
    assertThat(cluster.history.batches).hasSizeGreaterThan(sent.size());

    // The standby's copies must be enough.
    first.losePower();
    first.installEmptyDisk();
    cluster.collectors.forEach(SimulatedCollector::startProcess);
    endOutage.run();
  }

  private void addCollectors(int totalCount) {
    while (cluster.collectors.size() < totalCount) {
      cluster.addCollector();
    }
    cluster.queue.runFor(10 * SECOND);
  }

  private List<String> listMemberIds() {
    return cluster.controller.getMap().collectors().stream().map(Member::id).toList();
  }

  private void assertRacesCompleteWithin(long micros) {
    List<Long> keyHashes = simulation.workload.races.stream().map(Workload.Race::keyHash).toList();
    cluster.queue.runFor(micros);
    assertThat(cluster.history.listCompleteKeyHashes()).containsAll(keyHashes);
  }
}
