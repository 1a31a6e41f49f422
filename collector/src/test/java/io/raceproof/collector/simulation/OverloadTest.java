package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Candidate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A minute of more traffic than the collectors can store. The system property {@code
 * simulation.overloadSeedCount} sets the number of seeds.
 */
class OverloadTest {

  enum Bottleneck {
    DISK,
    CPU
  }

  /** Traffic of {@code factor} times the capacity that {@code limitBytesPerSecond} gives. */
  record Overload(
      long seed,
      Bottleneck bottleneck,
      int limitBytesPerSecond,
      int factor,
      long minThroughputPercent) {}

  static Stream<Overload> listOverloads() {
    return LongStream.rangeClosed(1, Long.getLong("simulation.overloadSeedCount", 8))
        .boxed()
        .flatMap(OverloadTest::streamOverloads);
  }

  private static Stream<Overload> streamOverloads(long seed) {
    return Stream.of(
        new Overload(seed, Bottleneck.CPU, 512 << 10, 3, 55),
        new Overload(seed, Bottleneck.DISK, 128 << 10, 3, 70),
        new Overload(seed, Bottleneck.DISK, 1 << 20, 10, 80),
        new Overload(seed, Bottleneck.DISK, 1 << 20, 6, 80),
        new Overload(seed, Bottleneck.DISK, 1 << 20, 2, 80));
  }

  @ParameterizedTest
  @MethodSource("listOverloads")
  void samplesWholeSlicesAndThenRecovers(Overload overload) {
    Bottleneck bottleneck = overload.bottleneck();
    int limitBytesPerSecond = overload.limitBytesPerSecond();
    int factor = overload.factor();
    Simulation simulation = new Simulation(overload.seed(), Mutation.NONE);
    SimulatedCluster cluster = simulation.cluster;
    if (bottleneck == Bottleneck.CPU) {
      // Only connections spread this load.
      IntStream.range(0, 44).forEach(index -> cluster.addEmitter("service0"));
      cluster.queue.runFor(2 * SECOND);
    }
    long startMicros = cluster.queue.getNowMicros();
    int capacity = limitBytesPerSecond * cluster.collectors.size();
    if (bottleneck == Bottleneck.DISK) {
      capacity /= 2;
      cluster.collectors.forEach(
          collector -> collector.getDisk().bytesPerSecond = limitBytesPerSecond);
    } else {
      cluster.collectors.forEach(collector -> collector.cpuBytesPerSecond = limitBytesPerSecond);
    }

    simulation.startRaces();
    emitForAMinute(simulation, factor * capacity, /* frequentRace= */ factor > 2);

    assertThat(cluster.history.countAcknowledgedBytes(startMicros) / 60)
        .isGreaterThan(capacity * overload.minThroughputPercent() / 100);
    assertThat(cluster.emitters)
        .map(emitter -> emitter.session.getLedger())
        .allMatch(ledger -> ledger.refused() == 0)
        .allMatch(ledger -> ledger.sampledOut() > 0);

    assertThat(cluster.history.candidates)
        .filteredOn(candidate -> candidate.missingEvidence().isEmpty())
        .map(candidate -> candidate.witness().startMicros() - startMicros)
        .anyMatch(micros -> micros > 15 * SECOND);

    cluster.queue.runFor(25 * SECOND);
    long recoveredMicros = cluster.queue.getNowMicros();
    cluster.queue.runFor(10 * SECOND);
    assertThat(cluster.history.candidates)
        .filteredOn(candidate -> candidate.witness().startMicros() > recoveredMicros)
        .isNotEmpty()
        .flatMap(Candidate::missingEvidence)
        .isEmpty();
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void tenfoldLoadKeepsTimelyGoodputAndEndsWithin15Seconds(long seed) {
    Simulation simulation = new Simulation(seed, Mutation.NONE);
    SimulatedCluster cluster = simulation.cluster;
    long startMicros = cluster.queue.getNowMicros();
    int capacity = limitDisks(cluster);

    simulation.startRaces();
    emitForAMinute(simulation, 10 * capacity, /* frequentRace= */ true);

    assertThat(cluster.history.countTimelyBytes(startMicros) / 60)
        .isGreaterThan(capacity * 8L / 10);
    assertThat(listCompleteSeconds(cluster, startMicros)).hasSizeGreaterThanOrEqualTo(3);
    assertNormalServiceAfter(simulation, 15 * SECOND);
  }

  /** Such emitters get refusals, and know only the end of the current pause. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void emittersOfThePreviousReleaseSampleWithTheOthers(int previousCount) {
    Simulation simulation = new Simulation(1, Mutation.NONE);
    SimulatedCluster cluster = simulation.cluster;
    cluster.emitters.subList(0, previousCount).forEach(SimulatedEmitter::usePreviousProtocol);
    cluster.queue.runFor(2 * SECOND);
    long startMicros = cluster.queue.getNowMicros();
    int capacity = limitDisks(cluster);

    simulation.startRaces();
    emitForAMinute(simulation, 4 * capacity, /* frequentRace= */ true);

    assertThat(cluster.history.countTimelyBytes(startMicros) / 60)
        .isGreaterThan(capacity * 7L / 10);
    assertThat(cluster.emitters)
        .map(emitter -> emitter.session.getLedger().refused() > 0)
        .containsExactly(true, true, previousCount > 2, previousCount > 2);
    assertThat(listCompleteSeconds(cluster, startMicros)).anyMatch(second -> second > 15);
    assertNormalServiceAfter(simulation, 15 * SECOND);
  }

  @Test
  void samplingContinuesAfterTheLossOfItsCoordinator() {
    Simulation simulation = new Simulation(1, 4, index -> null);
    SimulatedCluster cluster = simulation.cluster;
    long startMicros = cluster.queue.getNowMicros();
    int capacity = limitDisks(cluster);
    SimulatedCollector coordinator =
        cluster.getCollector(cluster.controller.getMap().collectors().get(0).dataAddress());
    cluster.queue.scheduleTask(10 * SECOND, coordinator::losePower);

    simulation.startRaces();
    emitForAMinute(simulation, 3 * capacity, /* frequentRace= */ true);

    assertThat(listCompleteSeconds(cluster, startMicros)).anyMatch(second -> second > 25);
    assertNormalServiceAfter(simulation, 15 * SECOND);
  }

  @Test
  void lateBatchesWaitWhileTheFleetSamples() {
    Simulation simulation = new Simulation(1, Mutation.NONE);
    SimulatedCluster cluster = simulation.cluster;
    int capacity = limitDisks(cluster);
    SimulatedEmitter delayed = cluster.emitters.get(0);
    delayed.setDisconnected(true);
    for (int count = 0; count < 40; count++) {
      byte[] body = new byte[100_000];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(delayed, Bytes.wrap(body));
      cluster.queue.runFor(SECOND / 4);
    }
    cluster.queue.runFor(10 * SECOND);
    long startMicros = cluster.queue.getNowMicros();
    cluster.queue.scheduleTask(4 * SECOND, () -> delayed.setDisconnected(false));

    emitForAMinute(simulation, 3 * capacity, /* frequentRace= */ false);

    assertThat(cluster.history.batches.values())
        .filteredOn(
            sent ->
                sent.batch.header().createdMicros() < startMicros
                    && sent.acknowledgedMicros > startMicros)
        .filteredOn(sent -> sent.batch.bytes().length() > 100_000)
        .hasSizeLessThan(4);
    cluster.queue.runFor(30 * SECOND);
    assertThat(delayed.session.getLedger().buffered()).isZero();
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  void shortStallOfAllDisksStartsNoSampling() {
    Simulation simulation = new Simulation(1, Mutation.NONE);
    SimulatedCluster cluster = simulation.cluster;
    int capacity = limitDisks(cluster);
    for (SimulatedCollector collector : cluster.collectors) {
      cluster.queue.scheduleTask(40 * SECOND, () -> collector.diskDelayMicros = 3 * SECOND);
      cluster.queue.scheduleTask(40 * SECOND + SECOND / 2, () -> collector.diskDelayMicros = 0);
    }

    emitForAMinute(simulation, capacity / 2, /* frequentRace= */ false);

    assertThat(cluster.emitters).allMatch(emitter -> emitter.session.getLedger().sampledOut() == 0);
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  @Test
  void burstAtAnIdleAndBrieflySlowClusterStartsNoSampling() {
    Simulation simulation = new Simulation(1, Mutation.NONE);
    SimulatedCluster cluster = simulation.cluster;
    for (SimulatedCollector collector : cluster.collectors) {
      collector.diskDelayMicros = SECOND * 7 / 10;
      cluster.queue.scheduleTask(SECOND * 3 / 2, () -> collector.diskDelayMicros = 0);
    }

    for (int count = 0; count < 200; count++) {
      byte[] body = new byte[count < 40 ? 150_000 : 0];
      cluster.queue.random.nextBytes(body);
      simulation.workload.emitRead(
          cluster.emitters.get(count % cluster.emitters.size()), Bytes.wrap(body));
      cluster.queue.runFor(SECOND / 20);
    }

    assertThat(cluster.emitters).allMatch(emitter -> emitter.session.getLedger().sampledOut() == 0);
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  /** Returns the cluster's capacity in bytes per second. */
  private static int limitDisks(SimulatedCluster cluster) {
    cluster.collectors.forEach(collector -> collector.getDisk().bytesPerSecond = 1 << 20);
    return (1 << 20) * cluster.collectors.size() / 2;
  }

  /**
   * Returns the seconds since {@code startMicros} in which a race with a complete candidate began.
   */
  private static List<Long> listCompleteSeconds(SimulatedCluster cluster, long startMicros) {
    return cluster.history.candidates.stream()
        .filter(candidate -> candidate.missingEvidence().isEmpty())
        .map(candidate -> (candidate.witness().startMicros() - startMicros) / SECOND)
        .distinct()
        .toList();
  }

  private static void assertNormalServiceAfter(Simulation simulation, long delayMicros) {
    SimulatedCluster cluster = simulation.cluster;
    cluster.queue.runFor(delayMicros);
    int firstIndex = simulation.workload.races.size();
    cluster.queue.runFor(5 * SECOND);
    List<Long> keyHashes =
        simulation.workload.races.stream().skip(firstIndex).map(Workload.Race::keyHash).toList();
    cluster.queue.runFor(5 * SECOND);
    assertThat(cluster.history.listCompleteKeyHashes()).containsAll(keyHashes);
    assertThat(simulation.finishHistory().violations).isEmpty();
  }

  /** Emits incompressible requests. */
  private static void emitForAMinute(
      Simulation simulation, int bytesPerSecond, boolean frequentRace) {
    SimulatedCluster cluster = simulation.cluster;
    List<byte[]> bodies =
        Stream.generate(() -> new byte[bytesPerSecond / cluster.emitters.size() / 100])
            .limit(256)
            .toList();
    bodies.forEach(cluster.queue.random::nextBytes);
    for (int tick = 0; tick < 6000; tick++) {
      Bytes body = Bytes.wrap(bodies.get(tick % bodies.size()));
      cluster.emitters.forEach(emitter -> simulation.workload.emitRead(emitter, body));
      if (frequentRace && tick % 25 == 10) {
        simulation.workload.startRace();
      }
      cluster.queue.runFor(SECOND / 100);
    }
  }
}
