package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.benchmarks.ingest.ClusterOptions;
import io.raceproof.benchmarks.ingest.PlantedConflicts;
import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures goodput, detection and recovery when the load steps past the collectors' capacity. */
@Command(
    name = "overload",
    sortOptions = false,
    description =
        "Steps checkout traffic from real emitter sessions past the collectors' capacity, and back.")
public final class OverloadCommand implements Callable<Integer> {
  private static final int CAPACITY_SECONDS = 30;
  private static final int BASE_SECONDS = 15;
  private static final int RECOVERY_SECONDS = 30;
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(2);

  /** A conflict also needs the rest of the window in which the last event was omitted. */
  private static final long WINDOW_MICROS = 1_000_000;

  /**
   * The load of this generator.
   *
   * @param capacity events per second; null with {@code --step-rate}
   * @param normalAfterSeconds from the step's end until the last omitted event, or the last
   *     acknowledgement that took over 2 s
   */
  record LoadResult(
      @Nullable Long capacity,
      @Nullable Long goodputPercent,
      double normalAfterSeconds,
      LoadStep.Rates base,
      LoadStep.Rates step,
      LoadStep.Rates recovery,
      long stepStartMicros,
      long stepEndMicros) {}

  /**
   * The cluster's answers.
   *
   * @param foundDuringStep conflicts that occurred in the step, after its first 5 s, and were
   *     leased as complete candidates before its end
   * @param missedAfterwards conflicts of the normal service after the step that were never leased
   */
  record Result(
      LoadResult load,
      long foundDuringStep,
      long longestSecondsWithoutFinding,
      long missedAfterwards,
      int ledgerSamples,
      List<EventCounts> wrongLedgerSamples,
      boolean ledgerSettled) {}

  @Mixin BenchOptions benchOptions = new BenchOptions();

  @Option(
      names = "--emitters",
      paramLabel = "N",
      description = "Connections. Default: ${DEFAULT-VALUE}.")
  int emitterCount = 400;

  @Option(
      names = "--emitter-rate",
      paramLabel = "N",
      description = "Events per second and emitter outside the step. Default: ${DEFAULT-VALUE}.")
  long emitterRate = 1000;

  @Option(
      names = "--factor",
      paramLabel = "N",
      description = "The step's load, in multiples of the capacity. Default: ${DEFAULT-VALUE}.")
  int loadFactor = 10;

  @Option(
      names = "--step-rate",
      paramLabel = "N",
      description = "The step's events per second, instead of measuring the capacity first.")
  @Nullable Long stepRate;

  @Option(
      names = "--step-at",
      paramLabel = "UNIX_TIME",
      description = "With --step-rate: ends the warm-up, so that several generators step together.")
  @Nullable Long stepEpochSecond;

  @Option(names = "--warm-up-seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 60;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The step's length. Default: ${DEFAULT-VALUE}.")
  int stepSeconds = 60;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    BenchOptions.requirePositive("--emitters", emitterCount);
    BenchOptions.requirePositive("--emitter-rate", emitterRate);
    BenchOptions.requirePositive("--factor", loadFactor);
    BenchOptions.requirePositive("--warm-up-seconds", warmUpSeconds);
    BenchOptions.requirePositive("--seconds", stepSeconds);
    clusterOptions.checkValues();
    if (stepRate != null) {
      BenchOptions.requirePositive("--step-rate", stepRate);
    } else if (stepEpochSecond != null) {
      throw new IllegalArgumentException("--step-at requires --step-rate");
    }
    List<SessionTraffic> traffic =
        Traffic.createCycles(benchOptions.getSeed(), emitterCount, getBaseRate()).stream()
            .map(SessionTraffic::repeatCycle)
            .toList();
    try (JavaProcesses processes = clusterOptions.createNodeProcesses()) {
      RaceproofCluster cluster = clusterOptions.openCluster(processes);
      try (SessionFleet fleet =
          new SessionFleet(cluster, traffic, getBaseRate(), /* localAddress= */ null)) {
        if (!clusterOptions.hasController()) {
          benchOptions.printResult(sendLoad(fleet, () -> {}));
          return 0;
        }
        Result result = measureCluster(cluster, fleet);
        benchOptions.printResult(result);
        return result.ledgerSettled
                && result.wrongLedgerSamples.isEmpty()
                && result.missedAfterwards == 0
            ? 0
            : 1;
      }
    }
  }

  private Result measureCluster(RaceproofCluster cluster, SessionFleet fleet) throws IOException {
    try (PlantedConflicts conflicts = new PlantedConflicts(cluster);
        LedgerChecker ledger =
            new LedgerChecker(
                cluster, fleet, List.of(conflicts::getLedger), clusterOptions.isLocal())) {
      LoadResult load = sendLoad(fleet, conflicts::plantConflict);
      long normalMicros =
          Math.max(load.stepEndMicros, fleet.getLastAbnormalMicros()) + WINDOW_MICROS;
      Polling.waitUntil(
          SETTLE_TIMEOUT, () -> ledger.isSettled() && countMissed(conflicts, normalMicros) == 0);
      List<Long> foundTimes =
          conflicts.listOutcomes().stream()
              .filter(outcome -> outcome.plantedMicros() > load.stepStartMicros + 5 * WINDOW_MICROS)
              .map(PlantedConflicts.Outcome::foundMicros)
              .filter(micros -> micros < load.stepEndMicros)
              .sorted()
              .toList();
      long longestMicros = 0;
      long previousMicros = load.stepStartMicros;
      for (long micros : foundTimes) {
        longestMicros = Math.max(longestMicros, micros - previousMicros);
        previousMicros = micros;
      }
      return new Result(
          load,
          foundTimes.size(),
          TimeUnit.MICROSECONDS.toSeconds(
              Math.max(longestMicros, load.stepEndMicros - previousMicros)),
          countMissed(conflicts, normalMicros),
          ledger.getSampleCount(),
          ledger.listWrongSamples(),
          ledger.isSettled());
    }
  }

  private LoadResult sendLoad(SessionFleet fleet, Runnable plantConflict) throws IOException {
    LoadStep step = new LoadStep(fleet, plantConflict);
    Long capacity = null;
    long rate;
    if (stepRate == null) {
      capacity = step.measureCapacity(getBaseRate(), warmUpSeconds, CAPACITY_SECONDS);
      rate = capacity * loadFactor;
    } else {
      step.runPhase("warm-up", getBaseRate(), computeWarmUpSeconds(step));
      rate = stepRate;
    }
    LoadStep.Rates base = step.runPhase("base", getBaseRate(), BASE_SECONDS);
    long startMicros = step.getNextMicros();
    LoadStep.Rates during = step.runPhase("step", rate, stepSeconds);
    long endMicros = step.getNextMicros();
    LoadStep.Rates recovery = step.runPhase("recovery", getBaseRate(), RECOVERY_SECONDS);
    fleet.beginShutdown();
    if (!Polling.waitUntil(SETTLE_TIMEOUT, fleet::isFinished)) {
      System.err.println(
          "bench: batches are unacknowledged " + SETTLE_TIMEOUT.toSeconds() + " s after the load");
    }
    return new LoadResult(
        capacity,
        capacity == null ? null : 100 * during.timely() / Math.max(1, capacity),
        Math.round(Math.max(0, fleet.getLastAbnormalMicros() - endMicros) / 1e5) / 10.0,
        base,
        during,
        recovery,
        startMicros,
        endMicros);
  }

  private long computeWarmUpSeconds(LoadStep step) {
    if (stepEpochSecond == null) {
      return warmUpSeconds;
    }
    long seconds =
        stepEpochSecond - TimeUnit.MICROSECONDS.toSeconds(step.getNextMicros()) - BASE_SECONDS;
    if (seconds < 0) {
      throw new IllegalArgumentException(
          "--step-at " + stepEpochSecond + " is " + -seconds + " s too early for the base load");
    }
    return seconds;
  }

  private long getBaseRate() {
    return emitterCount * emitterRate;
  }

  private static long countMissed(PlantedConflicts conflicts, long fromMicros) {
    return conflicts.listOutcomes().stream()
        .filter(outcome -> outcome.plantedMicros() > fromMicros && !outcome.isFound())
        .count();
  }
}
