package io.raceproof.collector.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The system properties {@code simulation.firstSeed} and {@code simulation.historyCount} select the
 * histories.
 */
class SimulationTest {
  @ParameterizedTest
  @CsvSource({"false, 0, 200", "true, 0, 50", "true, 20000, 25"})
  void keepsThePromisesUnderRandomFaults(
      boolean overlapping, long judgeDelayMicros, long historyCount) {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    List<String> failures =
        LongStream.range(
                firstSeed, firstSeed + Long.getLong("simulation.historyCount", historyCount))
            .parallel()
            .mapToObj(seed -> findFailure(seed, overlapping, judgeDelayMicros))
            .flatMap(Optional::stream)
            .toList();
    assertThat(failures).isEmpty();
  }

  @Test
  void repeatsAHistoryFromItsSeed() {
    Simulation first = new Simulation(7, Mutation.NONE);
    Simulation second = new Simulation(7, Mutation.NONE);
    assertThat(first.runRandomFaults().candidates)
        .isNotEmpty()
        .isEqualTo(second.runRandomFaults().candidates);
    assertThat(first.cluster.queue.getTaskCount()).isEqualTo(second.cluster.queue.getTaskCount());
  }

  @ParameterizedTest
  @CsvSource({
    "NO_FSYNC, " + PromiseChecker.DURABILITY,
    "NO_SECOND_COPY, " + PromiseChecker.DURABILITY,
    "NO_COMPLETENESS_GATE, " + PromiseChecker.COMPLETENESS
  })
  void checkerFailsWithoutASafeguard(Mutation mutation, String promise) {
    assertThat(
            LongStream.range(0, 100)
                .mapToObj(seed -> new Simulation(seed, mutation).runRandomFaults())
                .flatMap(history -> history.violations.stream())
                .filter(violation -> violation.startsWith(promise))
                .findFirst())
        .isPresent();
  }

  private static Optional<String> findFailure(
      long seed, boolean overlapping, long judgeDelayMicros) {
    try {
      Simulation simulation = new Simulation(seed, Mutation.NONE);
      simulation.cluster.collectors.forEach(
          collector -> collector.judgeDelayMicros = judgeDelayMicros);
      History history =
          overlapping ? simulation.runOverlappingFaults() : simulation.runRandomFaults();
      return history.violations.stream()
          .findFirst()
          .map(violation -> "seed " + seed + ": " + violation + ", after " + history.faults);
    } catch (RuntimeException e) {
      throw new AssertionError("seed " + seed + " threw an exception", e);
    }
  }
}
