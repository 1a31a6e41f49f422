package io.raceproof.benchmarks.ingest;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.benchmarks.traffic.BatchSource;
import io.raceproof.benchmarks.traffic.DeepCheckoutSource;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the collectors' CPU time per event, beside Kafka storing the same batches. */
@Command(
    name = "ingest",
    sortOptions = false,
    description =
        "Sends checkout traffic to real collector processes, then the same batches to real Kafka brokers.")
public final class IngestCommand implements Callable<Integer> {
  private static final Duration ANALYSIS_TIMEOUT = Duration.ofMinutes(1);
  private static final int EMITTERS_PER_THREAD = 700;

  /** These emitters encode every event. */
  private static final int DEEP_EMITTERS_PER_THREAD = 50;

  /** The output. CPU figures are null for servers that were not measured. */
  record Result(
      @Nullable Long eventsPerCpuSecond,
      @Nullable Long kafkaEventsPerCpuSecond,
      double storedBytesPerEvent,
      int emitters,
      int servers,
      RaceproofResult raceproof,
      LoadRun.@Nullable Measurement kafka) {}

  record KafkaResult(@Nullable Long kafkaEventsPerCpuSecond, LoadRun.Measurement kafka) {}

  /** The collectors' figures, and the counts that show whether their answers were right. */
  record RaceproofResult(
      LoadRun.Measurement measurement,
      long acknowledgedEvents,
      long analyzedEvents,
      long refusedBatches,
      long writtenBytes,
      int planted,
      int found,
      long medianCandidateMillis,
      long maxCandidateMillis,
      List<String> alerts) {}

  @Mixin BenchOptions benchOptions = new BenchOptions();

  @Option(
      names = "--emitters",
      paramLabel = "N",
      description = "Connections. Default: 40 per core, at most 500.")
  int emitterCount = Math.min(500, 40 * Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--emitter-rate",
      paramLabel = "N",
      description = "Events per second and emitter. Default: ${DEFAULT-VALUE}.")
  long emitterRate = 2000;

  @Option(
      names = "--deep-checkouts",
      description =
          "Sends what the agent records in the test fleet's deep checkouts. Each 400 emitters are one instance of every service.")
  boolean deepCheckouts;

  @Option(
      names = "--verdict-rate",
      paramLabel = "N",
      description =
          "Replay jobs that stand-in workers refute per second, in multiples of 10. Default: all.")
  int verdictRate = Integer.MAX_VALUE;

  @Option(
      names = "--late-percent",
      paramLabel = "P",
      description =
          "The share of accesses that arrive 1 to 10 s behind the seals. Default: ${DEFAULT-VALUE}.")
  int latePercent;

  @Option(names = "--warm-up-seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 40;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The measured time. Default: ${DEFAULT-VALUE}.")
  int measuredSeconds = 20;

  @Option(names = "--no-kafka", description = "Measures only the collectors.")
  boolean skipsKafka;

  @Option(names = "--only-kafka", description = "Measures only Kafka.")
  boolean skipsCollectors;

  @Mixin KafkaCluster.Options kafkaOptions = new KafkaCluster.Options();

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (emitterCount < 1
        || emitterRate < 1
        || measuredSeconds < 1
        || warmUpSeconds < 0
        || kafkaOptions.partitionsPerBroker < 1) {
      throw new IllegalArgumentException(
          "--emitters, --emitter-rate, --seconds and --kafka-partitions must be positive, and --warm-up-seconds not negative");
    }
    if (skipsCollectors && (skipsKafka || !clusterOptions.isLocal())) {
      throw new IllegalArgumentException("--only-kafka excludes --no-kafka and --collectors");
    }
    if (latePercent < 0 || latePercent > 100) {
      throw new IllegalArgumentException(
          "--late-percent must be from 0 to 100, found " + latePercent);
    }
    if (deepCheckouts && latePercent > 0) {
      throw new IllegalArgumentException(
          "--deep-checkouts has its own late accesses, and excludes --late-percent");
    }
    if (verdictRate < 10) {
      throw new IllegalArgumentException(
          "--verdict-rate must be at least 10, found " + verdictRate);
    }
    clusterOptions.checkValues();
    if (skipsCollectors) {
      LoadRun.Measurement kafka = measureKafka();
      benchOptions.printResult(new KafkaResult(kafka.getEventsPerCpuSecond(), kafka));
      return 0;
    }
    boolean local = clusterOptions.isLocal();
    List<? extends BatchSource> sources = createSources();
    RaceproofResult raceproof;
    try (JavaProcesses processes = clusterOptions.createNodeProcesses()) {
      RaceproofCluster cluster = clusterOptions.openCluster(processes);
      if (!clusterOptions.hasController()) {
        benchOptions.printResult(createRun(cluster).sendLoad(sources, List.of(), () -> {}));
        return 0;
      }
      raceproof = measureRaceproof(cluster, sources);
    }
    LoadRun.Measurement kafka = local && !skipsKafka ? measureKafka() : null;
    benchOptions.printResult(
        new Result(
            raceproof.measurement.getEventsPerCpuSecond(),
            kafka == null ? null : kafka.getEventsPerCpuSecond(),
            Math.round(10.0 * raceproof.writtenBytes / 2 / raceproof.analyzedEvents) / 10.0,
            emitterCount,
            clusterOptions.getServerCount(),
            raceproof,
            kafka));
    // A running cluster also counts the events of other generators.
    boolean balanced =
        local
            ? raceproof.analyzedEvents == raceproof.acknowledgedEvents
            : raceproof.analyzedEvents >= raceproof.acknowledgedEvents;
    return balanced && raceproof.found == raceproof.planted ? 0 : 1;
  }

  private RaceproofResult measureRaceproof(
      RaceproofCluster cluster, List<? extends BatchSource> sources) throws IOException {
    System.err.println("bench: measuring the collectors");
    try (PlantedConflicts conflicts = new PlantedConflicts(cluster, verdictRate / 10)) {
      LoadRun run = createRun(cluster);
      LoadRun.Measurement measurement =
          run.sendLoad(sources, cluster.getCollectorProcesses(), conflicts::plantConflict);
      long eventCount = run.acknowledgedEventCount.sum() + conflicts.getEventCount();
      Polling.waitUntil(
          ANALYSIS_TIMEOUT,
          () ->
              conflicts.getFoundCount() == conflicts.getPlantedCount()
                  && cluster.getStatus().events().analyzed() >= eventCount);
      ClusterStatus status = cluster.getStatus();
      long writtenBytes =
          status.nodes().stream()
              .mapToLong(node -> node.ingestion() == null ? 0 : node.ingestion().writtenBytes())
              .sum();
      return new RaceproofResult(
          measurement,
          eventCount,
          status.events().analyzed(),
          run.refusedBatchCount.sum(),
          writtenBytes,
          conflicts.getPlantedCount(),
          conflicts.getFoundCount(),
          conflicts.getDelayMillis(50),
          conflicts.getDelayMillis(100),
          status.alerts());
    }
  }

  private LoadRun.Measurement measureKafka() throws IOException, InterruptedException {
    List<? extends BatchSource> sources = createSources();
    System.err.println("bench: measuring Kafka");
    try (JavaProcesses processes = clusterOptions.createProcesses("-XX:+ExitOnOutOfMemoryError")) {
      KafkaCluster cluster =
          KafkaCluster.startNodes(
              processes, clusterOptions.serverCount, clusterOptions.basePort, kafkaOptions);
      return createRun(cluster).sendLoad(sources, cluster.getBrokerProcesses(), () -> {});
    }
  }

  private List<? extends BatchSource> createSources() {
    System.err.printf(
        "bench: encoding %,d events/s for %,d emitters%n",
        emitterCount * emitterRate, emitterCount);
    return deepCheckouts
        ? DeepCheckoutSource.createSources(benchOptions.getSeed(), emitterCount, emitterRate)
        : Traffic.createCycles(
            benchOptions.getSeed(), emitterCount, emitterCount * emitterRate, latePercent);
  }

  private LoadRun createRun(BatchTarget target) {
    return new LoadRun(
        target,
        Duration.ofSeconds(warmUpSeconds),
        Duration.ofSeconds(measuredSeconds),
        deepCheckouts ? DEEP_EMITTERS_PER_THREAD : EMITTERS_PER_THREAD);
  }
}
