package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator's procedures, and large values, must not lose. */
class StoredDataTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;
  private final EventQueue queue = cluster.queue;

  @Test
  void emptyCollectorIsNotReadyWhileItsPeersCannotRestoreTheCopies() {
    // A retained witness keeps the batches from expiring during the wait.
    cluster.controller.setRetaining(true);
    cluster.controller.setAccepting(false);
    simulation.workload.startRace();
    queue.runFor(10 * SECOND);
    SimulatedCollector restarted = cluster.collectors.get(0);
    restarted.losePower();
    restarted.installEmptyDisk();
    cluster.collectors.forEach(collector -> collector.getDisk().setFull(true));
    restarted.startProcess();
    queue.runFor(65 * SECOND);
    assertThat(restarted.node.isReady()).isFalse();

    cluster.collectors.forEach(collector -> collector.getDisk().setFull(false));
    queue.runFor(20 * SECOND);
    assertThat(restarted.node.isReady()).isTrue();
  }

  @Test
  @KnownBug("corrupt-and-absent")
  void raceIsAnalyzedWhenTheHolderOfItsOnlyIntactCopyReturns() {
    queue.runFor(60 * SECOND);
    for (int count = 0; count < 20; count++) {
      simulation.workload.startRace();
      queue.runFor(SECOND / 10);
    }
    SimulatedCollector absent = cluster.collectors.get(0);
    absent.losePower();
    cluster.history.batches.values().stream()
        .map(sent -> sent.batch.bytes().unwrap())
        .filter(absent.getDisk()::hasSynced)
        .forEach(
            batch ->
                cluster.collectors.stream()
                    .skip(1)
                    .forEach(other -> other.getDisk().corruptPayload(batch)));

    queue.runFor(200 * SECOND);
    absent.startProcess();
    queue.runFor(60 * SECOND);

    assertThat(cluster.history.listCompleteKeyHashes())
        .containsAll(simulation.workload.races.stream().map(Workload.Race::keyHash).toList());
  }

  @Test
  void collectorNoticesThatItsDiskHangs() {
    queue.runFor(5 * SECOND);
    SimulatedCollector hung = cluster.collectors.get(0);
    hung.diskDelayMicros = 30 * SECOND;
    queue.runFor(SECOND);
    hung.diskDelayMicros = 0;
    queue.runFor(19 * SECOND);
    assertThat(cluster.collectors)
        .filteredOn(collector -> collector.node.isDiskHung())
        .containsExactly(hung);

    queue.runFor(80 * SECOND);
    assertThat(hung.node.isDiskHung()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3"})
  void collectorLeavesTheMapWhileItsDiskHangs(long seed) {
    Simulation seeded = new Simulation(seed, Mutation.NONE);
    seeded.cluster.queue.runFor(30 * SECOND);
    SimulatedCollector hung = seeded.cluster.collectors.get(0);
    SimulatedCollector healthy = seeded.cluster.collectors.get(1);
    int collectorCount = healthy.node.getMap().collectors().size();
    // Each task that is submitted within this second takes that long.
    hung.diskDelayMicros = 40 * SECOND;
    seeded.cluster.queue.runFor(SECOND);
    hung.diskDelayMicros = 0;
    for (int count = 0; count < 30; count++) {
      seeded.workload.startRace();
      seeded.cluster.queue.runFor(SECOND);
    }
    assertThat(healthy.node.getMap().collectors()).hasSize(collectorCount - 1);

    seeded.cluster.queue.runFor(200 * SECOND);
    assertThat(healthy.node.getMap().collectors()).hasSize(collectorCount);
    assertThat(seeded.finishHistory().violations).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 25", "2, 40", "3, 70", "4, 150", "5, 150", "6, 300"})
  void raceIsAnalyzedWhenTheOnlyHolderOfItsBatchReturns(long seed, int absenceSeconds) {
    checkReturnOfOnlyHolder(new Simulation(seed, Mutation.NONE), absenceSeconds);
  }

  private static void checkReturnOfOnlyHolder(Simulation seeded, int absenceSeconds) {
    seeded.cluster.queue.runFor(60 * SECOND);
    for (int count = 0; count < 20; count++) {
      seeded.workload.startRace();
      seeded.cluster.queue.runFor(SECOND / 10);
    }
    Runnable resumeHolder =
        new FaultInjector(seeded.cluster)
            .startFault(FaultInjector.Fault.EMPTY_DISK_AND_PAUSED_PEER);
    seeded.cluster.queue.runFor(absenceSeconds * SECOND);
    resumeHolder.run();

    assertThat(seeded.finishHistory().violations).isEmpty();
  }

  @Test
  @KnownBug("long-absence")
  void raceIsAnalyzedWhenTheOnlyHolderOfItsBatchReturnsToHalfFullLogs() {
    Simulation seeded = new Simulation(4, Mutation.NONE);
    // A log leaves 256 MiB free.
    seeded.cluster.collectors.forEach(
        collector -> collector.getDisk().freeBytes = (256 << 20) + (32 << 10));
    checkReturnOfOnlyHolder(seeded, 150);
  }

  @Test
  void logsAreNotPinnedWhileOneCollectorIsAbsent() {
    queue.runFor(100 * SECOND);
    List<byte[]> batches =
        cluster.history.batches.values().stream().map(sent -> sent.batch.bytes().unwrap()).toList();
    cluster.collectors.get(0).losePower();
    queue.runFor(120 * SECOND);

    assertThat(batches).isNotEmpty().noneMatch(cluster.collectors.get(1).getDisk()::hasSynced);
  }

  @Test
  void twoIdentitiesOfOneStoreRaiseAnAlert() {
    emitWrite("redis://8371b4fb1155b71f/1");
    assertThat(cluster.controller.getStatus().alerts()).noneMatch(alert -> alert.contains("+info"));

    emitWrite("redis://8371b4fb1155b71f/0");
    assertThat(cluster.controller.getStatus().alerts())
        .anyMatch(alert -> alert.contains("+info") && alert.contains("service0"));
  }

  private void emitWrite(String store) {
    SimulatedEmitter emitter = cluster.addEmitter("upgraded");
    queue.runFor(2 * SECOND);
    long startMicros = emitter.readMicros();
    Access write =
        new Access(
            new Resource(store, "stock:7", ""),
            AccessType.WRITE,
            ValueSummary.UNKNOWN,
            ValueSummary.ofNumber(4));
    emitter.emitEvent(
        new TraceBuilder(queue.random.nextLong(), startMicros, "POST /stock")
            .createEvent(
                EventKind.COMMAND,
                Workload.endStep(emitter, startMicros, 1),
                Bytes.EMPTY,
                List.of(write),
                List.of()));
    queue.runFor(8 * SECOND);
  }

  @Test
  void drainCopiesTheBatchesWhoseOtherCopyIsCorrupt() {
    queue.runFor(10 * SECOND);
    SimulatedCollector drained = cluster.collectors.get(0);
    List<SimulatedCollector> others = cluster.collectors.stream().skip(1).toList();
    List<byte[]> batches =
        cluster.history.batches.values().stream()
            .filter(History.SentBatch::isAcknowledged)
            .map(sent -> sent.batch.bytes().unwrap())
            .filter(drained.getDisk()::hasSynced)
            .toList();
    others.forEach(other -> batches.forEach(other.getDisk()::corruptPayload));

    cluster.controller.setDraining(drained.host, true);
    for (int step = 0; step < 2000 && !isDrained(drained); step++) {
      queue.runFor(SECOND / 100);
    }

    assertThat(isDrained(drained)).isTrue();
    assertThat(batches)
        .isNotEmpty()
        .allMatch(
            batch ->
                others.stream().filter(other -> other.getDisk().hasSynced(batch)).count() >= 2);
  }

  @Test
  void batchThatWasSentTwiceIsNotStoredAgainAtEachRestart() {
    History.SentBatch sent = cluster.history.batches.values().iterator().next();
    SimulatedCollector holder = cluster.collectors.get(0);
    Member peer = cluster.controller.getMap().collectors().get(1);
    long firstMicros = queue.getNowMicros();
    for (int round = 0; round < 5; round++) {
      for (int receipt = 0; receipt < 2; receipt++) {
        holder.node.handleMessage(
            peer, new PeerMessage.CopyRequest(-1, firstMicros + receipt, sent.batch.bytes()));
        queue.runFor(SECOND / 2);
      }
    }

    // Its original receipt may be on this disk too.
    assertThat(holder.getDisk().countAppends(sent.batch.bytes().unwrap())).isBetween(2, 3);
  }

  @Test
  void connectedEmitterIsRegisteredAgainAfterTheControllersAreRestored() throws IOException {
    byte[] backup = cluster.controller.createBackup();
    SimulatedEmitter added = cluster.addEmitter("service0");
    queue.runFor(10 * SECOND);

    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    queue.runFor(2 * SECOND);
    cluster.controller.restoreBackup(backup);
    endOutage.run();
    queue.runFor(2 * SECOND);

    assertThat(cluster.controller.findRosterEntry(added.origin.emitterId())).isPresent();
  }

  @Test
  void windowsWaitForAnEmitterThatOnlyTheLogsKnowAfterARestore() throws IOException {
    byte[] backup = cluster.controller.createBackup();
    SimulatedEmitter added = cluster.addEmitter("added");
    simulation.workload.emitRead(added, Bytes.EMPTY);
    queue.runFor(40 * SECOND);

    cluster.collectors.forEach(SimulatedCollector::losePower);
    added.setDisconnected(true);
    cluster.controller.restoreBackup(backup);
    queue.runFor(10 * SECOND);
    for (SimulatedCollector collector : cluster.collectors) {
      collector.replayDelayMicros = 60 * SECOND;
      collector.receiptDelayMicros = 6 * SECOND;
      collector.startProcess();
    }
    queue.runFor(40 * SECOND);

    assertThat(cluster.controller.findRosterEntry(added.origin.emitterId())).isEmpty();
    assertThat(cluster.controller.getStatus().windows().complete()).isZero();
    assertThat(cluster.controller.getStatus().windows().incomplete()).isPositive();
  }

  @Test
  @KnownBug("restored-counts")
  void analyzedEventsAreNotPendingAfterTheControllersAreRestored() throws IOException {
    byte[] backup = cluster.controller.createBackup();
    simulation.workload.startRace();
    queue.runFor(200 * SECOND);
    long pendingCount = cluster.controller.getStatus().events().pending();

    cluster.collectors.forEach(SimulatedCollector::losePower);
    cluster.controller.restoreBackup(backup);
    cluster.collectors.forEach(SimulatedCollector::startProcess);
    queue.runFor(30 * SECOND);

    assertThat(cluster.controller.getStatus().events().pending()).isEqualTo(pendingCount);
  }

  @Test
  void restoredControllersDoNotReuseAnEpochForAnotherMap() throws IOException {
    byte[] backup = cluster.controller.createBackup();
    SimulatedCollector restarted = cluster.collectors.get(0);
    List<SimulatedCollector> others = cluster.collectors.stream().skip(1).toList();
    restarted.losePower();
    restarted.startProcess();
    queue.runFor(3 * SECOND);

    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    restarted.losePower();
    queue.runFor(2 * SECOND);
    others.forEach(other -> other.process.setPaused(true));
    cluster.controller.restoreBackup(backup);
    endOutage.run();
    restarted.startProcess();
    queue.runFor(SECOND);
    others.forEach(other -> other.process.setPaused(false));
    queue.runFor(5 * SECOND);

    assertThat(cluster.collectors)
        .map(collector -> collector.node.getMap())
        .containsOnly(cluster.controller.getMap());
  }

  @Test
  void emitterThatLivedWithoutALeaderIsRetiredAfterTheCollectorsRestart() {
    Runnable endOutage =
        new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
    SimulatedEmitter added = cluster.addEmitter("service0");
    simulation.workload.emitRead(added, Bytes.EMPTY);
    queue.runFor(5 * SECOND);
    added.process.killProcess();
    queue.runFor(2 * SECOND);
    cluster.collectors.forEach(SimulatedCollector::losePower);
    cluster.collectors.forEach(SimulatedCollector::startProcess);
    endOutage.run();
    queue.runFor(10 * SECOND);

    assertThat(cluster.controller.findEmitterStatus(added.origin.emitterId()))
        .hasValueSatisfying(
            status -> {
              assertThat(status.state()).isEqualTo(EmitterStatus.State.RETIRED);
              assertThat(status.events().analyzed()).isPositive();
            });
  }

  @Test
  void largeCandidatesWaitInTheLogInsteadOfTheHeap() {
    cluster.controller.setRetaining(true);
    cluster.controller.setAccepting(false);
    simulation.workload.requestBody = Bytes.wrap(new byte[1_500_000]);
    for (int count = 0; count < 64; count++) {
      simulation.workload.startRace();
      queue.runFor(SECOND / 2);
    }
    queue.runFor(5 * SECOND);
    cluster.collectors.forEach(collector -> collector.failedSubmissions = new HashSet<>());
    cluster.controller.setAccepting(true);
    queue.runFor(3 * SECOND);

    // Each candidate has 3 MB, and the budget is 32 MiB.
    assertThat(cluster.collectors)
        .allSatisfy(collector -> assertThat(collector.failedSubmissions).hasSizeBetween(1, 12));
    cluster.collectors.forEach(collector -> collector.failedSubmissions = null);
    queue.runFor(15 * SECOND);
    assertThat(cluster.history.listCompleteKeyHashes())
        .containsAll(simulation.workload.races.stream().map(Workload.Race::keyHash).toList());
  }

  private boolean isDrained(SimulatedCollector collector) {
    return cluster
        .controller
        .findStatus(collector.host)
        .filter(CollectorStatus::drained)
        .isPresent();
  }
}
