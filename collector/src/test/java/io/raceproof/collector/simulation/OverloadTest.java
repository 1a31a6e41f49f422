package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A minute of more traffic than the collectors can store. The system property {@code
 * simulation.overloadSeedCount} adds seeds.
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
    return LongStream.rangeClosed(1, Long.getLong("simulation.overloadSeedCount", 1))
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

  /** Ends at the first case that fails. */
  @Test
  @KnownBug("P9")
  void samplesWholeSlicesAndThenRecoversOnOtherSeeds() {
    LongStream.rangeClosed(2, 8)
        .boxed()
        .flatMap(OverloadTest::streamOverloads)
        .forEach(this::samplesWholeSlicesAndThenRecovers);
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
        .anyMatch(ledger -> ledger.refused() > 0 || bottleneck == Bottleneck.CPU)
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
