package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipChangeTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;

  enum Change {
    ADDITION,
    DRAIN,
    CRASH
  }

  @AfterEach
  void checkPromises() {
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void analyzesUnmovedPartitionsDuringASlowReplay(Change change) {
    simulation.startRaces();
    cluster.queue.runFor(10 * SECOND);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 20 * SECOND);
    ClusterMap oldMap = cluster.controller.getMap();

    SimulatedCollector first = cluster.collectors.get(0);
    switch (change) {
      case ADDITION -> cluster.addCollector();
      case DRAIN -> cluster.controller.setDraining(first.host, true);
      case CRASH -> first.losePower();
    }
    cluster.queue.runFor(10 * SECOND);
    List<Long> unmovedKeyHashes =
        simulation.workload.races.stream()
            .map(Workload.Race::keyHash)
            .filter(
                keyHash ->
                    cluster
                            .controller
                            .getMap()
                            .partitionEpochs()
                            .get(ClusterMap.getPartition(keyHash))
                        <= oldMap.epoch())
            .toList();
    cluster.queue.runFor(4 * SECOND);

    assertThat(cluster.history.listCompleteKeyHashes()).containsAll(unmovedKeyHashes);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
  }

  @Test
  void newWindowWithASilentEmitterIsDecidedDuringASlowReplay() {
    cluster.queue.runFor(10 * SECOND);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 40 * SECOND);
    cluster.collectors.get(0).losePower();
    cluster.queue.runFor(6 * SECOND);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 0);
    SimulatedEmitter silent = cluster.emitters.get(0);
    simulation.workload.excludedEmitter = silent;
    silent.setDisconnected(true);
    cluster.queue.runFor(SECOND);

    simulation.workload.startRace();
    cluster.queue.runFor(SimulatedCluster.SETTINGS.getWindowDeadlineMicros() + 5 * SECOND);

    assertThat(cluster.history.candidates)
        .isNotEmpty()
        .noneMatch(candidate -> candidate.missingEvidence().isEmpty());
    silent.setDisconnected(false);
    cluster.queue.runFor(20 * SECOND);
  }

  @Test
  void completesOldRacesWhoseBatchesRejoinAfterTheOthers() {
    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    for (int count = 0; count < 30; count++) {
      simulation.workload.startRace();
      cluster.queue.runFor(SECOND / 3);
    }
    cluster.queue.runFor(3 * SimulatedCluster.SETTINGS.getRetentionMicros());
    cluster.collectors.forEach(SimulatedCollector::losePower);
    endOutage.run();

    cluster.collectors.stream().skip(2).forEach(SimulatedCollector::startProcess);
    cluster.queue.runFor(30 * SECOND);
    cluster.collectors.stream().limit(2).forEach(SimulatedCollector::startProcess);
    cluster.queue.runFor(10 * SECOND);

    assertThat(cluster.history.listCompleteKeyHashes())
        .containsAll(simulation.workload.races.stream().map(Workload.Race::keyHash).toList());
  }

  @Test
  void ledgerIgnoresHolesBesideTheExpiredBatchesOfAStaleDisk() {
    simulation.startRaces();
    cluster.queue.runFor(10 * SECOND);
    SimulatedCollector collector = cluster.collectors.get(0);
    SimulatedDisk snapshot = collector.getDisk().createSnapshot();
    cluster.queue.runFor(SimulatedCluster.SETTINGS.getRetentionMicros() + 5 * SECOND);

    cluster.controller.setAccepting(false);
    collector.losePower();
    collector.installDisk(snapshot);
    collector.startProcess();
    cluster.queue.runFor(5 * SECOND);
    simulation.stopRaces();
    cluster.queue.runFor(10 * SECOND);

    assertThat(cluster.emitters)
        .map(
            emitter -> cluster.controller.findEventCounts(emitter.origin.emitterId()).orElseThrow())
        .allMatch(counts -> counts.analyzed() == counts.acknowledged());
    cluster.controller.setAccepting(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyCollectorIsReadyOnlyAfterCopiesAreRestored(boolean peerRestarts) {
    cluster.queue.runFor(30 * SECOND);
    List<History.SentBatch> acknowledged =
        cluster.history.batches.values().stream()
            .filter(History.SentBatch::isAcknowledged)
            .toList();
    SimulatedCollector restarted = cluster.collectors.get(0);
    restarted.losePower();
    restarted.installEmptyDisk();
    restarted.startProcess();
    if (peerRestarts) {
      cluster.collectors.get(1).losePower();
      cluster.collectors.get(1).startProcess();
    }
    while (!restarted.node.isReady()) {
      cluster.queue.runFor(SECOND / 100);
    }

    assertThat(acknowledged)
        .allMatch(
            sent ->
                cluster.collectors.stream()
                        .filter(
                            collector -> collector.getDisk().hasSynced(sent.batch.bytes().unwrap()))
                        .count()
                    >= 2);
  }

  @Test
  void replayEndsOnAClusterThatStaysBusy() {
    emitLargeReads(40);

    cluster.collectors.forEach(collector -> collector.diskDelayMicros = SECOND / 2);
    cluster.addCollector();
    cluster.queue.runFor(14 * SECOND);

    assertThat(cluster.collectors)
        .map(
            collector ->
                cluster.controller.findStatus(collector.host).orElseThrow().ingestion().lagMillis())
        .allMatch(lagMillis -> lagMillis < 3000);
  }

  @Test
  void replayIntoSlowShardsDelaysNoAcknowledgement() {
    emitLargeReads(40);
    cluster.addCollector();
    cluster.collectors.get(cluster.collectors.size() - 1).analysisDelayMicros = 30_000;
    cluster.queue.runFor(SECOND);
    long startMicros = cluster.queue.getNowMicros();
    emitLargeReads(15);
    cluster.collectors.forEach(collector -> collector.analysisDelayMicros = 0);
    cluster.queue.runFor(5 * SECOND);

    LongSummaryStatistics delays =
        cluster.history.batches.values().stream()
            .filter(sent -> sent.isAcknowledged() && sent.acknowledgedMicros > startMicros)
            .mapToLong(sent -> sent.acknowledgedMicros - sent.batch.header().createdMicros())
            .summaryStatistics();
    assertThat(delays.getMax()).isBetween(0L, SECOND / 2);
  }

  @Test
  void recoverySyncsTheRecordsOfAKilledProcess() throws IOException {
    SimulatedCollector collector = cluster.collectors.get(0);
    collector.process.killProcess();
    byte[] unsynced = {1, 2, 3};
    collector.getDisk().appendBytes(0, List.of(ByteBuffer.wrap(unsynced)));
    assertThat(collector.getDisk().hasSynced(unsynced)).isFalse();

    collector.startProcess();

    assertThat(collector.getDisk().hasSynced(unsynced)).isTrue();
  }

  private void emitLargeReads(int seconds) {
    for (int count = 0; count < 80 * seconds; count++) {
      byte[] body = new byte[15_000];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(
          cluster.emitters.get(count % cluster.emitters.size()), Bytes.wrap(body));
      cluster.queue.runFor(SECOND / 80);
    }
  }
}
