package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.witness.Candidate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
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

  static Stream<Arguments> listOverloads() {
    return LongStream.rangeClosed(1, Long.getLong("simulation.overloadSeedCount", 1))
        .boxed()
        .flatMap(
            seed ->
                Stream.of(
                    Arguments.of(seed, Bottleneck.DISK, 1 << 20, 10, 80),
                    Arguments.of(seed, Bottleneck.DISK, 1 << 20, 6, 80),
                    Arguments.of(seed, Bottleneck.DISK, 1 << 20, 2, 80),
                    Arguments.of(seed, Bottleneck.DISK, 128 << 10, 3, 70),
                    Arguments.of(seed, Bottleneck.CPU, 512 << 10, 3, 55)));
  }

  @ParameterizedTest(name = "seed {0}, {1} of {2} bytes/s, {3} times the capacity")
  @MethodSource("listOverloads")
  void samplesWholeSlicesAndThenRecovers(
      long seed,
      Bottleneck bottleneck,
      int limitBytesPerSecond,
      int factor,
      long minThroughputPercent) {
    Simulation simulation = new Simulation(seed, Mutation.NONE);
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
        .isGreaterThan(capacity * minThroughputPercent / 100);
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
