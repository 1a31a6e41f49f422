package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.benchmarks.ingest.ClusterOptions;
import io.raceproof.benchmarks.ingest.PlantedConflicts;
import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.benchmarks.traffic.BatchCycle;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures ingestion and detection when a collector dies while the replay queue is full. */
@Command(
    name = "failover",
    sortOptions = false,
    description =
        "Kills a collector while many classes are deferred, and then makes all emitters late.")
public final class FailoverCommand implements Callable<Integer> {
  private static final int PATTERNS_PER_SERVICE = 20;
  private static final int IN_FLIGHT_COUNT = 2;
  private static final int CUT_OFF_SECONDS = 25;
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * What followed one fault, or the warm-up.
   *
   * @param normalAfterSeconds until the last omitted event, or the last acknowledgement that took
   *     over 2 s
   * @param deferredClasses at the end
   */
  record Phase(
      String name,
      LoadStep.Rates rates,
      long maxAcknowledgementMillis,
      long normalAfterSeconds,
      long deferredClasses,
      long startMicros,
      long endMicros) {}

  /** The conflicts that were planted in one phase, and those leased as complete candidates. */
  record Detection(String name, long planted, long found, long longestDelaySeconds) {}

  record Result(List<Phase> phases, List<Detection> detections, boolean allAnalyzed) {}

  @Mixin BenchOptions benchOptions = new BenchOptions();

  @Option(
      names = "--emitters",
      paramLabel = "N",
      description = "Connections. Default: ${DEFAULT-VALUE}.")
  int emitterCount = 2500;

  @Option(
      names = "--emitter-rate",
      paramLabel = "N",
      description = "Events per second and emitter. Default: ${DEFAULT-VALUE}.")
  long emitterRate = 100;

  @Option(
      names = "--classes",
      paramLabel = "N",
      description = "Harmless classes that recur. Default: ${DEFAULT-VALUE}.")
  int classCount = 30_000;

  @Option(names = "--warm-up-seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 110;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The time after each fault. Default: ${DEFAULT-VALUE}.")
  int recoverySeconds = 45;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    BenchOptions.requirePositive("--emitters", emitterCount);
    BenchOptions.requirePositive("--emitter-rate", emitterRate);
    BenchOptions.requirePositive("--classes", classCount);
    BenchOptions.requirePositive("--warm-up-seconds", warmUpSeconds);
    BenchOptions.requirePositive("--seconds", recoverySeconds);
    clusterOptions.checkValues();
    if (!clusterOptions.isLocal() || clusterOptions.getServerCount() < 3) {
      throw new IllegalArgumentException(
          "failover kills one of its own collectors, so it needs --servers of 3 or more and no --collectors");
    }
    List<BatchCycle> cycles =
        Traffic.createCycles(benchOptions.getSeed(), emitterCount, getRate()).stream()
            .map(cycle -> cycle.withLargerDefects(drawPatternIds(cycle), IN_FLIGHT_COUNT))
            .toList();
    try (JavaProcesses processes = clusterOptions.createNodeProcesses()) {
      RaceproofCluster cluster = clusterOptions.openCluster(processes);
      try (SessionFleet fleet = new SessionFleet(cluster, cycles, getRate());
          PlantedConflicts conflicts = new PlantedConflicts(cluster, /* maxLeaseCount= */ 2)) {
        List<Phase> phases = runPhases(cluster, fleet, conflicts);
        fleet.beginShutdown();
        boolean allAnalyzed =
            Polling.waitUntil(SETTLE_TIMEOUT, () -> fleet.isFinished() && isAnalyzed(cluster));
        benchOptions.printResult(
            new Result(
                phases,
                phases.stream().map(phase -> countConflicts(phase, conflicts)).toList(),
                allAnalyzed));
        return allAnalyzed ? 0 : 1;
      }
    }
  }

  @SuppressWarnings("try")
  private List<Phase> runPhases(
      RaceproofCluster cluster, SessionFleet fleet, PlantedConflicts conflicts) throws IOException {
    LoadStep step = new LoadStep(fleet, conflicts::plantConflict);
    List<Phase> phases = new ArrayList<>();
    try (HarmlessConflicts unused = new HarmlessConflicts(cluster, classCount)) {
      phases.add(runPhase("warm-up", warmUpSeconds, step, fleet, cluster));
      cluster.getCollectorProcesses().get(1).destroyForcibly();
      phases.add(runPhase("killed", recoverySeconds, step, fleet, cluster));
      fleet.setCutOff(true);
      step.runPhase("cut-off", getRate(), CUT_OFF_SECONDS);
      fleet.setCutOff(false);
      phases.add(runPhase("late", recoverySeconds, step, fleet, cluster));
    }
    return phases;
  }

  private Phase runPhase(
      String name, int seconds, LoadStep step, SessionFleet fleet, RaceproofCluster cluster)
      throws IOException {
    long startMicros = step.getNextMicros();
    LoadStep.Rates rates = step.runPhase(name, getRate(), seconds);
    return new Phase(
        name,
        rates,
        TimeUnit.MICROSECONDS.toMillis(fleet.takeMaxAcknowledgementMicros()),
        TimeUnit.MICROSECONDS.toSeconds(Math.max(0, fleet.getLastAbnormalMicros() - startMicros)),
        cluster.getStatus().replayQueue().deferred(),
        startMicros,
        step.getNextMicros());
  }

  private static Detection countConflicts(Phase phase, PlantedConflicts conflicts) {
    List<PlantedConflicts.Outcome> planted =
        conflicts.listOutcomes().stream()
            .filter(outcome -> outcome.plantedMicros() >= phase.startMicros)
            .filter(outcome -> outcome.plantedMicros() < phase.endMicros)
            .toList();
    LongSummaryStatistics delays =
        planted.stream()
            .filter(PlantedConflicts.Outcome::isFound)
            .mapToLong(outcome -> outcome.foundMicros() - outcome.plantedMicros())
            .summaryStatistics();
    return new Detection(
        phase.name,
        planted.size(),
        delays.getCount(),
        TimeUnit.MICROSECONDS.toSeconds(Math.max(0, delays.getMax())));
  }

  private static boolean isAnalyzed(RaceproofCluster cluster) throws IOException {
    EventCounts events = cluster.getStatus().events();
    return events.pending() == 0 && events.buffered() == 0;
  }

  private static List<Long> drawPatternIds(BatchCycle cycle) {
    return new SplittableRandom(cycle.getOrigin().service().hashCode())
        .ints(PATTERNS_PER_SERVICE, 0, HarmlessConflicts.PATTERN_COUNT)
        .mapToObj(HarmlessConflicts::getPatternId)
        .toList();
  }

  private long getRate() {
    return emitterCount * emitterRate;
  }
}
