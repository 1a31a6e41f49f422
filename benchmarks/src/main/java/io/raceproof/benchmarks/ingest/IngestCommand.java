package io.raceproof.benchmarks.ingest;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.benchmarks.traffic.BatchCycle;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.local.ClusterPlan;
import io.raceproof.server.local.Installation;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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

  /** The output. CPU figures are null for servers that were not measured. */
  record Result(
      @Nullable Long eventsPerCpuSecond,
      @Nullable Long kafkaEventsPerCpuSecond,
      double storedBytesPerEvent,
      int emitters,
      int servers,
      RaceproofResult raceproof,
      LoadRun.@Nullable Measurement kafka) {}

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
      names = "--late-percent",
      paramLabel = "P",
      description =
          "The share of accesses that arrive 1 to 10 s behind the seals. Default: ${DEFAULT-VALUE}.")
  int latePercent;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Collector processes, and Kafka brokers. Default: ${DEFAULT-VALUE}.")
  int serverCount = 3;

  @Option(names = "--warm-up-seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 40;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The measured time. Default: ${DEFAULT-VALUE}.")
  int measuredSeconds = 20;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The parent of the servers' temporary directories. Default: target.")
  Path dataDirectory = Installation.getCurrent().root().resolve("target");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of 100 ports. Default: ${DEFAULT-VALUE}.")
  int basePort = 13_400;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Passed to every server JVM.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--no-kafka", description = "Measures only the collectors.")
  boolean skipsKafka;

  @Mixin KafkaCluster.Options kafkaOptions = new KafkaCluster.Options();

  @Option(
      names = "--collectors",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Sends to a running cluster that has no sandbox worker, instead of starting servers.")
  List<String> collectorAddresses = new ArrayList<>();

  @Option(
      names = "--controllers",
      split = ",",
      paramLabel = "URL",
      description =
          "With --collectors: plants conflicts and checks them. Pass it to one of several generators.")
  List<String> controllerUrls = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "With --collectors: the cluster's credentials.")
  @Nullable Path credentialsDirectory;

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
    if (latePercent < 0 || latePercent > 100) {
      throw new IllegalArgumentException(
          "--late-percent must be from 0 to 100, found " + latePercent);
    }
    if (serverCount < 2 || serverCount >= ClusterPlan.DATA_PORT_OFFSET) {
      throw new IllegalArgumentException(
          "--servers must be from 2 to "
              + (ClusterPlan.DATA_PORT_OFFSET - 1)
              + ", found "
              + serverCount);
    }
    System.err.printf(
        "bench: encoding %,d events/s for %,d emitters%n",
        emitterCount * emitterRate, emitterCount);
    List<BatchCycle> cycles =
        Traffic.createCycles(
            benchOptions.getSeed(), emitterCount, emitterCount * emitterRate, latePercent);
    boolean local = collectorAddresses.isEmpty();
    RaceproofResult raceproof;
    try (JavaProcesses processes =
        createProcesses(Installation.getCurrent().getNodeOptionsArgument())) {
      RaceproofCluster cluster =
          local
              ? RaceproofCluster.startNodes(processes, serverCount, basePort)
              : new RaceproofCluster(
                  controllerUrls,
                  collectorAddresses,
                  credentialsDirectory == null ? null : new Credentials(credentialsDirectory));
      if (!local && controllerUrls.isEmpty()) {
        benchOptions.printResult(createRun(cluster).sendLoad(cycles, List.of(), () -> {}));
        return 0;
      }
      raceproof = measureRaceproof(cluster, cycles);
    }
    LoadRun.Measurement kafka = local && !skipsKafka ? measureKafka(cycles) : null;
    benchOptions.printResult(
        new Result(
            raceproof.measurement.getEventsPerCpuSecond(),
            kafka == null ? null : kafka.getEventsPerCpuSecond(),
            Math.round(10.0 * raceproof.writtenBytes / 2 / raceproof.analyzedEvents) / 10.0,
            emitterCount,
            local ? serverCount : collectorAddresses.size(),
            raceproof,
            kafka));
    // A running cluster also counts the events of other generators.
    boolean balanced =
        local
            ? raceproof.analyzedEvents == raceproof.acknowledgedEvents
            : raceproof.analyzedEvents >= raceproof.acknowledgedEvents;
    return balanced && raceproof.found == raceproof.planted ? 0 : 1;
  }

  private RaceproofResult measureRaceproof(RaceproofCluster cluster, List<BatchCycle> cycles)
      throws IOException {
    System.err.println("bench: measuring the collectors");
    try (PlantedConflicts conflicts = new PlantedConflicts(cluster)) {
      LoadRun run = createRun(cluster);
      LoadRun.Measurement measurement =
          run.sendLoad(cycles, cluster.getCollectorProcesses(), conflicts::plantConflict);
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

  private LoadRun.Measurement measureKafka(List<BatchCycle> cycles)
      throws IOException, InterruptedException {
    System.err.println("bench: measuring Kafka");
    try (JavaProcesses processes = createProcesses("-XX:+ExitOnOutOfMemoryError")) {
      KafkaCluster cluster =
          KafkaCluster.startNodes(processes, serverCount, basePort, kafkaOptions);
      return createRun(cluster).sendLoad(cycles, cluster.getBrokerProcesses(), () -> {});
    }
  }

  private LoadRun createRun(BatchTarget target) {
    return new LoadRun(
        target, Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(measuredSeconds));
  }

  /** Both systems get the same heap and the JVM's default garbage collector. */
  private JavaProcesses createProcesses(String defaultOption) throws IOException {
    List<String> options =
        new ArrayList<>(List.of("-XX:MaxRAMPercentage=" + 60.0 / serverCount, defaultOption));

    options.addAll(jvmOptions);
    return new JavaProcesses(dataDirectory, options);
  }
}
