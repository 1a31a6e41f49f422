package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.benchmarks.ingest.PlantedConflicts;
import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.faulttest.cluster.VirtualNetwork;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the recovery from each {@link Fault} under a constant load of deep checkouts. */
@Command(
    name = "failover",
    sortOptions = false,
    description = "Injects faults under a constant load, and times the recovery from each.")
public final class FailoverCommand implements Callable<Integer> {
  private static final int MIN_COLLECTOR_COUNT = 2 * ZonedCluster.ZONE_COUNT;
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(45);

  /**
   * The outcome of a run.
   *
   * @param unrecovered the faults after which windows were not normal within {@code --seconds}
   */
  record Result(
      List<FaultRun.Phase> phases,
      List<Fault> unrecovered,
      List<EventCounts> wrongLedgerSamples,
      boolean ledgerSettled) {}

  @Mixin BenchOptions benchOptions = new BenchOptions();

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all, in that order.")
  List<Fault> faults = List.of(Fault.values());

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Collector processes. Default: ${DEFAULT-VALUE}.")
  int collectorCount = 9;

  @Option(
      names = "--emitters",
      paramLabel = "N",
      description = "Connections. Default: ${DEFAULT-VALUE}.")
  int emitterCount = 1200;

  @Option(
      names = "--emitter-rate",
      paramLabel = "N",
      description = "Events per second and emitter. Default: ${DEFAULT-VALUE}.")
  long emitterRate = 800;

  @Option(
      names = "--classes",
      paramLabel = "N",
      description =
          "Harmless classes that recur, and wait for a replay. Default: ${DEFAULT-VALUE}.")
  int classCount = 30_000;

  @Option(names = "--warm-up-seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 110;

  @Option(
      names = "--fault-seconds",
      paramLabel = "S",
      description = "The length of each fault. Default: ${DEFAULT-VALUE}.")
  int faultSeconds = 40;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The time allowed for each recovery. Default: ${DEFAULT-VALUE}.")
  int recoverySeconds = 60;

  @Option(
      names = "--product",
      paramLabel = "DIR",
      description = "The built checkout whose nodes run. Default: this one.")
  Path productRoot = Release.getCurrent().root();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The parent of the nodes' temporary directories. Default: target.")
  Path dataDirectory = Release.getCurrent().root().resolve("target");

  @Option(names = "--log-dir", paramLabel = "DIR", description = "Keeps the nodes' logs in DIR.")
  @Nullable Path logDirectory;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "Passed to every node.")
  List<String> jvmOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    checkOptions();
    try (JavaProcesses files = new JavaProcesses(dataDirectory, List.of())) {
      ZonedCluster cluster = new ZonedCluster(createLayout(files.getDirectory()), collectorCount);
      files.addCleanup(cluster);
      cluster.startNodes();
      Result result = measureCluster(cluster);
      benchOptions.printResult(result);
      return result.unrecovered.isEmpty()
              && result.wrongLedgerSamples.isEmpty()
              && result.ledgerSettled
          ? 0
          : 1;
    }
  }

  private Result measureCluster(ZonedCluster cluster) throws IOException {
    RaceproofCluster client = cluster.getClient();
    List<SessionTraffic> traffic =
        DeepSessionTraffic.createFleet(benchOptions.getSeed(), emitterCount, emitterRate);
    // The sessions drop their own frames, so they avoid the address that a zone's loss cuts off.
    InetSocketAddress localAddress = new InetSocketAddress(VirtualNetwork.getGatewayAddress(0), 0);
    try (SessionFleet fleet = new SessionFleet(client, traffic, getRate(), localAddress);
        PlantedConflicts conflicts = new PlantedConflicts(client, /* maxLeaseCount= */ 2);
        HarmlessConflicts harmless = new HarmlessConflicts(client, classCount);
        LedgerChecker ledger =
            new LedgerChecker(
                client,
                fleet,
                List.of(conflicts::getLedger, harmless::getLedger),
                /* exclusive= */ true)) {
      FaultRun run = new FaultRun(cluster, fleet, conflicts, ledger, getRate());
      run.runWarmUp(warmUpSeconds);
      List<Fault> unrecovered = new ArrayList<>();
      for (Fault fault : faults) {
        if (!run.runFault(fault, faultSeconds, recoverySeconds)) {
          unrecovered.add(fault);
        }
      }
      harmless.stopConflicts();
      fleet.beginShutdown();
      boolean settled =
          Polling.waitUntil(SETTLE_TIMEOUT, () -> fleet.isFinished() && ledger.isSettled());
      Polling.sleepMillis(WindowDecisions.MAX_NORMAL_DELAY.toMillis());
      return new Result(run.listPhases(), unrecovered, ledger.listWrongSamples(), settled);
    }
  }

  private void checkOptions() {
    BenchOptions.requirePositive("--emitters", emitterCount);
    BenchOptions.requirePositive("--emitter-rate", emitterRate);
    BenchOptions.requirePositive("--classes", classCount);
    BenchOptions.requirePositive("--warm-up-seconds", warmUpSeconds);
    BenchOptions.requirePositive("--fault-seconds", faultSeconds);
    BenchOptions.requirePositive("--seconds", recoverySeconds);
    if (collectorCount < MIN_COLLECTOR_COUNT || collectorCount > ZonedCluster.MAX_COLLECTOR_COUNT) {
      throw new IllegalArgumentException(
          "--servers must be from %d to %d, but is %d"
              .formatted(MIN_COLLECTOR_COUNT, ZonedCluster.MAX_COLLECTOR_COUNT, collectorCount));
    }
  }

  private ZonedCluster.Layout createLayout(Path directory) throws IOException {
    List<String> options =
        new ArrayList<>(
            List.of("-XX:MaxRAMPercentage=" + 60.0 / collectorCount, "-XX:-UsePerfData"));
    options.addAll(jvmOptions);
    return new ZonedCluster.Layout(
        new Release(productRoot.toAbsolutePath()),
        directory,
        logDirectory == null ? directory : Files.createDirectories(logDirectory),
        options);
  }

  private long getRate() {
    return emitterCount * emitterRate;
  }
}
