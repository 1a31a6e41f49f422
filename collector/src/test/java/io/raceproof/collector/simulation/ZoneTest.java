package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Collectors in three zones. A layout has the real zone of each collector as one letter. */
class ZoneTest {
  private String layout;
  private Simulation simulation;
  private SimulatedCluster cluster;

  /** When all collectors had joined. */
  private long startMicros;

  @ParameterizedTest
  @CsvSource({
    "abbcacbca, true",
    "aabc, true",
    "abcabcabc, false",
    "aaabbbccc, false",
    "abcabcabcabc, false",
    "aabbcc, false",
    "abcab, false"
  })
  void lossOfAZoneLosesNoAcknowledgedBatch(String zones, boolean declared) {
    startCluster(zones, declared);
    cluster.queue.runFor(10 * SECOND);
    assertThat(listBatchesInOneZone()).isEmpty();

    for (SimulatedCollector collector : listCollectors("a")) {
      collector.losePower();
      collector.installEmptyDisk();
    }

    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  @KnownBug("undeclared-zones")
  void undeclaredZonesInAnyOrderHoldNoBatchAlone() {
    startCluster("abbcacbca", false);
    cluster.queue.runFor(10 * SECOND);

    assertThat(listBatchesInOneZone()).isEmpty();
  }

  @Test
  @KnownBug("unretired-zone")
  void racesAreCompleteBeforeALostZonesEmittersAreRetired() {
    startCluster("abcabc", true);
    cluster.queue.runFor(5 * SECOND);
    SimulatedEmitter isolated = cluster.emitters.get(0);
    simulation.workload.excludedEmitter = isolated;
    setZoneCutOff("a", isolated, true);
    cluster.queue.runFor(10 * SECOND);

    simulation.workload.startRace();
    Workload.Race race = simulation.workload.races.get(simulation.workload.races.size() - 1);
    cluster.queue.runFor(30 * SECOND);

    assertThat(cluster.history.listCompleteKeyHashes()).contains(race.keyHash());
  }

  @Test
  void repairAfterTheLossOfAZoneUsesBothOtherZones() {
    startCluster("abbcacbca", true);
    cluster.queue.runFor(10 * SECOND);

    for (SimulatedCollector collector : listCollectors("a")) {
      collector.losePower();
      collector.installEmptyDisk();
    }
    cluster.queue.runFor(15 * SECOND);

    assertThat(listBatchesInOneZone()).isEmpty();
    assertThat(cluster.controller.getStatus().alerts()).noneMatch(alert -> alert.contains("zone"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "crash with the controllers", "full disks"})
  void lastZoneKeepsIngestingWithAnAlertAndIsRepairedAfterwards(String fault) {
    startCluster("abcabc", true);
    cluster.queue.runFor(2 * SECOND);
    Runnable endOutage =
        fault.contains("controllers")
            ? new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE)
            : () -> {};
    for (SimulatedCollector collector : listCollectors("bc")) {
      if (fault.startsWith("crash")) {
        collector.losePower();
      } else {
        collector.getDisk().setFull(true);
      }
    }
    cluster.queue.runFor(25 * SECOND);

    assertThat(cluster.history.batches.values())
        .filteredOn(sent -> !sent.isAcknowledged())
        .hasSizeLessThanOrEqualTo(2 * cluster.emitters.size());
    assertThat(listBatchesInOneZone()).isNotEmpty();
    endOutage.run();
    cluster.queue.runFor(2 * SECOND);
    assertThat(cluster.controller.getStatus().alerts()).anyMatch(alert -> alert.contains("zone a"));

    for (SimulatedCollector collector : listCollectors("bc")) {
      collector.getDisk().setFull(false);
      collector.startProcess();
    }
    cluster.queue.runFor(8 * SECOND);

    assertThat(listBatchesInOneZone()).isEmpty();
    assertThat(cluster.controller.getStatus().alerts()).noneMatch(alert -> alert.contains("zone"));
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  void waitForTwoLostZonesStartsNoSampling() {
    startCluster("abcabc", true);
    cluster.queue.scheduleTask(
        20 * SECOND,
        () -> {
          new FaultInjector(cluster).startFault(FaultInjector.Fault.CONTROLLER_OUTAGE);
          listCollectors("bc").forEach(SimulatedCollector::losePower);
        });

    for (int count = 0; count < 50 * 80; count++) {
      byte[] body = new byte[1000];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(
          cluster.emitters.get(count % cluster.emitters.size()), Bytes.wrap(body));
      cluster.queue.runFor(SECOND / 80);
    }

    assertThat(cluster.emitters).allMatch(emitter -> emitter.session.getLedger().sampledOut() == 0);
  }

  @Test
  void shortPartitionOfAZoneLeavesNoBatchInIt() {
    startCluster("abcabc", true);
    for (SimulatedCollector inside : listCollectors("a")) {
      cluster.network.setBlocked(inside.host, SimulatedCluster.CONTROLLER_HOST, true);
      for (SimulatedCollector outside : listCollectors("bc")) {
        cluster.network.setBlocked(inside.host, outside.host, true);
        cluster.network.setBlocked(outside.host, inside.host, true);
      }
    }
    cluster.queue.runFor(7 * SECOND);

    assertThat(listBatchesInOneZone()).isEmpty();
  }

  @Test
  void emittersLeaveALargeZoneBeforeTheirBatchesAreLate() {
    startCluster("a".repeat(8) + "b".repeat(8) + "c".repeat(8), true);
    IntStream.range(0, 60).forEach(index -> cluster.addEmitter("idle"));
    cluster.queue.runFor(3 * SECOND);

    for (SimulatedCollector inside : listCollectors("a")) {
      cluster.network.setBlocked(inside.host, SimulatedCluster.CONTROLLER_HOST, true);
      Stream.concat(
              listCollectors("bc").stream().map(collector -> collector.host),
              cluster.emitters.stream().map(emitter -> emitter.host))
          .forEach(
              outside -> {
                cluster.network.setBlocked(inside.host, outside, true);
                cluster.network.setBlocked(outside, inside.host, true);
              });
    }
    long outageMicros = cluster.queue.getNowMicros();
    cluster.queue.runFor(10 * SECOND);

    assertThat(cluster.emitters)
        .allSatisfy(
            emitter ->
                assertThat(cluster.history.batches.values())
                    .anyMatch(
                        sent ->
                            sent.batch.header().id().emitterId() == emitter.origin.emitterId()
                                && sent.batch.header().createdMicros() > outageMicros + SECOND
                                && sent.isAcknowledged()));
  }

  @Test
  void zoneLeavesAndReturnsInFewMaps() {
    startCluster("abcabcabcabcabc", true);
    cluster.queue.runFor(5 * SECOND);
    long epoch = cluster.controller.getMap().epoch();
    listCollectors("a").forEach(collector -> collector.process.setPaused(true));
    cluster.queue.runFor(10 * SECOND);
    assertThat(cluster.controller.getMap().collectors()).hasSize(10);
    assertThat(cluster.controller.getMap().epoch()).isLessThanOrEqualTo(epoch + 2);

    epoch = cluster.controller.getMap().epoch();
    for (SimulatedCollector collector : listCollectors("a")) {
      collector.process.setPaused(false);
      cluster.queue.runFor(SECOND / 2);
    }
    cluster.queue.runFor(5 * SECOND);

    assertThat(cluster.controller.getMap().collectors()).hasSize(15);
    assertThat(cluster.controller.getMap().epoch()).isEqualTo(epoch + 1);
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  void rebuildDoesNotKeepALostZoneInTheMap() {
    startCluster("abcabcabca", true);
    cluster.queue.runFor(10 * SECOND);
    cluster.collectors.forEach(collector -> collector.replayDelayMicros = 10 * SECOND);
    cluster.collectors.get(9).losePower();
    cluster.queue.runFor(4 * SECOND);

    listCollectors("b").forEach(collector -> collector.process.setPaused(true));
    cluster.queue.runFor(5 * SECOND);

    assertThat(cluster.controller.getMap().collectors()).hasSize(6);
  }

  @Test
  void backlogOfAReturningZoneDelaysNoNewRace() {
    startCluster("abcabc", true);
    SimulatedEmitter isolated = cluster.addEmitter("isolated");
    simulation.workload.excludedEmitter = isolated;
    simulation.workload.emitRead(isolated, "isolated:", Bytes.EMPTY);
    cluster.queue.runFor(5 * SECOND);
    setZoneCutOff("a", isolated, true);
    for (int count = 0; count < 30 * 20; count++) {
      byte[] body = new byte[20_000];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(isolated, "isolated:", Bytes.wrap(body));
      cluster.queue.runFor(SECOND / 20);
    }
    listCollectors("a").forEach(collector -> collector.readDelayMicros = 5 * SECOND);
    setZoneCutOff("a", isolated, false);
    cluster.queue.runFor(5 * SECOND);
    assertThat(cluster.controller.getMap().collectors()).hasSize(6);

    long returnMicros = cluster.queue.getNowMicros();
    cluster.queue.runFor(8 * SECOND);
    assertThat(cluster.controller.getStatus().windows().recentSeconds())
        .anyMatch(second -> second.epochSecond() * SECOND > returnMicros + 4 * SECOND);
    listCollectors("a").forEach(collector -> collector.readDelayMicros = 0);
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcabc", "abcabcabc", "aaaabbbbcccc"})
  void slowZoneDoesNotStallTheOthers(String zones) {
    startCluster(zones, true);
    cluster.queue.runFor(10 * SECOND);

    listCollectors("a").forEach(collector -> cluster.network.setBandwidth(collector.host, 1000));
    cluster.queue.runFor(10 * SECOND);

    assertThat(cluster.controller.getMap().collectors())
        .extracting(Member::getZoneOrDomain)
        .hasSize(listCollectors("bc").size())
        .doesNotContain("a");
    for (int round = 0; round < 4; round++) {
      List<Long> keyHashes =
          simulation.workload.races.stream().map(Workload.Race::keyHash).toList();
      cluster.queue.runFor(5 * SECOND);
      assertThat(cluster.history.listCompleteKeyHashes()).containsAll(keyHashes);
    }
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  /** The system property {@code simulation.historyCount} sets the number of seeds. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsThePromisesUnderRandomFaults(boolean overlapping) {
    List<String> layouts = List.of("aab", "abca", "aabb", "abcabc");
    assertThat(
            LongStream.range(0, Long.getLong("simulation.historyCount", 12))
                .parallel()
                .boxed()
                .flatMap(
                    seed -> {
                      String zones = layouts.get((int) (seed % layouts.size()));
                      Simulation seeded = new Simulation(seed, zones.length(), declareZones(zones));
                      History history =
                          overlapping ? seeded.runOverlappingFaults() : seeded.runRandomFaults();
                      return history.violations.stream()
                          .limit(1)
                          .map(text -> "seed " + seed + ": " + text + ", after " + history.faults);
                    }))
        .isEmpty();
  }

  private void startCluster(String zones, boolean declared) {
    layout = zones;
    simulation = new Simulation(1, zones.length(), declared ? declareZones(zones) : index -> null);
    cluster = simulation.cluster;
    startMicros = cluster.queue.getNowMicros();
    simulation.startRaces();
  }

  /** Separates {@code zone} and {@code emitter} from all other hosts, or connects them again. */
  private void setZoneCutOff(String zone, SimulatedEmitter emitter, boolean cutOff) {
    List<String> inside = new ArrayList<>(List.of(emitter.host));
    listCollectors(zone).forEach(collector -> inside.add(collector.host));
    List<String> outside = new ArrayList<>(List.of(SimulatedCluster.CONTROLLER_HOST));
    cluster.collectors.forEach(collector -> outside.add(collector.host));
    cluster.emitters.forEach(other -> outside.add(other.host));
    outside.removeAll(inside);
    for (String host : inside) {
      for (String other : outside) {
        cluster.network.setBlocked(host, other, cutOff);
        cluster.network.setBlocked(other, host, cutOff);
      }
    }
  }

  private static IntFunction<String> declareZones(String zones) {
    return index -> String.valueOf(zones.charAt(index % zones.length()));
  }

  private List<SimulatedCollector> listCollectors(String zones) {
    return IntStream.range(0, layout.length())
        .filter(index -> zones.indexOf(layout.charAt(index)) >= 0)
        .mapToObj(cluster.collectors::get)
        .toList();
  }

  /** Returns the acknowledged batches that the current disks of fewer than two zones hold. */
  private List<BatchId> listBatchesInOneZone() {
    return cluster.history.batches.values().stream()
        .filter(sent -> sent.isAcknowledged() && sent.acknowledgedMicros > startMicros)
        .map(sent -> sent.batch)
        .filter(
            batch ->
                IntStream.range(0, layout.length())
                        .filter(
                            index ->
                                cluster
                                    .collectors
                                    .get(index)
                                    .getDisk()
                                    .hasSynced(batch.bytes().unwrap()))
                        .map(layout::charAt)
                        .distinct()
                        .count()
                    < 2)
        .map(batch -> batch.header().id())
        .toList();
  }
}
