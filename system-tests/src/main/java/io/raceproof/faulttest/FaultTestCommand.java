package io.raceproof.faulttest;

import io.raceproof.faulttest.check.PromiseChecker;
import io.raceproof.faulttest.check.Summary;
import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.Endpoints;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.PlantedSecrets;
import io.raceproof.faulttest.load.CheckoutWorkload;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.DecisionClient;
import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.faulttest.load.WebhookReceiver;
import io.raceproof.faulttest.scenario.Churn;
import io.raceproof.faulttest.scenario.ControllerChanges;
import io.raceproof.faulttest.scenario.Deployment;
import io.raceproof.faulttest.scenario.DestroyedCollector;
import io.raceproof.faulttest.scenario.FaultKind;
import io.raceproof.faulttest.scenario.OptionalTraffic;
import io.raceproof.faulttest.scenario.Overload;
import io.raceproof.faulttest.scenario.Progress;
import io.raceproof.faulttest.scenario.RandomFaults;
import io.raceproof.faulttest.scenario.ReportRerunner;
import io.raceproof.faulttest.scenario.Restores;
import io.raceproof.faulttest.scenario.Scenario;
import io.raceproof.faulttest.scenario.SkewedClocks;
import io.raceproof.faulttest.scenario.SlowZone;
import io.raceproof.faulttest.scenario.Upgrade;
import io.raceproof.faulttest.scenario.WithheldBatches;
import io.raceproof.faulttest.scenario.ZoneLoss;
import io.raceproof.faulttest.scenario.ZoneOutages;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@code bin/fault-test}. */
@Command(
    name = "fault-test",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Runs a real cluster under load and faults, records what its clients send and get back, and checks that record against each promise. Exits 1 on a violation.")
public final class FaultTestCommand implements Callable<Integer> {
  private static final int EXIT_VIOLATION = 1;
  private static final int EXIT_USAGE = 2;
  private static final int EXIT_FAILURE = 3;
  private static final int SANDBOX_SLOT_COUNT = 2;

  /** The replays of the checkouts need about two more slots. */
  private static final int CHECKOUT_SANDBOX_SLOT_COUNT = 4;

  enum ScenarioName {
    RANDOM,
    DESTROY,
    WITHHOLD,
    OVERLOAD,
    CHURN,
    CLOCKS,
    CONTROLLERS,
    RESTORES,
    ZONE_LOSS,
    ZONE_OUTAGES,
    SLOW_ZONE,
    UPGRADE,
    OFFLINE_UPGRADE
  }

  @Option(names = "--seconds", paramLabel = "S", description = "How long faults are injected.")
  int seconds = 120;

  @Option(names = "--seed", paramLabel = "K", description = "Selects the faults.")
  long seed = 1;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES}.")
  ScenarioName scenarioName = ScenarioName.RANDOM;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Limits the random scenario to some of ${COMPLETION-CANDIDATES}.")
  List<FaultKind> faultKinds = List.of(FaultKind.values());

  @Option(
      names = "--overlap",
      paramLabel = "N",
      description = "How many random faults are active at once, from 1 to 3.")
  int overlap = 1;

  @Option(
      names = "--long-every",
      paramLabel = "N",
      description = "Every Nth group of random faults lasts 130 s. 0 for none.")
  int longPeriod = 10;

  @Option(
      names = "--upgrade-from",
      paramLabel = "DIR",
      description =
          "The built checkout or unpacked archive from which the upgrade scenarios start.")
  @Nullable Path oldReleaseDirectory;

  @Option(
      names = "--depth",
      paramLabel = "N",
      description = "Adds checkouts through N services, from 15 to 40, with races. 0 for none.")
  int depth;

  @Option(
      names = "--dense",
      description = "Gives every service of --depth a shared key, and each worker only two slots.")
  boolean dense;

  @Option(
      names = "--decisions",
      description = "Adds anomalies, a client that decides them, and a webhook.")
  boolean withDecisions;

  @Option(
      names = "--delay-commands",
      description =
          "Delays and duplicates the requests of --decisions, which then have a revision.")
  boolean delaysCommands;

  @Option(names = "--collectors", paramLabel = "N", description = "From 3 to 32.")
  int collectorCount = 3;

  @Option(names = "--events-per-second", paramLabel = "N", description = "The background load.")
  int eventsPerSecond = 10_000;

  @Option(
      names = "--settle-seconds",
      paramLabel = "S",
      description = "How long the cluster may take to catch up at the end.")
  long settleSeconds = RaceDriver.PROMISED_REPORT_TIME.toSeconds();

  @Option(names = "--node-option", paramLabel = "OPTION", description = "Passed to every node.")
  List<String> nodeOptions = new ArrayList<>();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "A new directory for the logs and the history. Default: a temporary one, kept only after a violation.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description =
          "Loads and checks a new cluster with these collectors, whose faults you inject yourself. Needs --credentials.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The credentials of the cluster on --hosts.")
  @Nullable Path credentialsDirectory;

  @Option(names = "--check", paramLabel = "FILE", description = "Only checks a saved history.json.")
  @Nullable Path historyFile;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultTestCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (exception, commandLine, parsed) -> {
                  boolean badInput =
                      exception instanceof IllegalArgumentException
                          || exception instanceof FormatException;
                  System.err.println(
                      "fault-test: " + (badInput ? exception.getMessage() : exception));
                  return badInput ? EXIT_USAGE : EXIT_FAILURE;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    validateOptions();
    if (historyFile != null) {
      return printSummary(
          Json.decodeValue(Files.readAllBytes(historyFile), History.class), List.of());
    }
    Path directory =
        (dataDirectory == null
                ? Files.createTempDirectory("fault-test")
                : Files.createDirectories(dataDirectory))
            .toRealPath();
    Progress.printLine("logs and history go to " + directory);
    List<Violation> scenarioViolations = new ArrayList<>();
    History history =
        credentialsDirectory == null
            ? recordLocalCluster(directory, scenarioViolations)
            : recordRemoteCluster(new Credentials(credentialsDirectory));
    Files.write(directory.resolve("history.json"), Json.encodeValue(history));
    int exitStatus = printSummary(history, scenarioViolations);
    if (exitStatus == 0 && dataDirectory == null) {
      Directories.deleteTree(directory);
    }
    return exitStatus;
  }

  private void validateOptions() {
    if (seconds < 1 || settleSeconds < 1 || eventsPerSecond < 0 || longPeriod < 0) {
      throw new IllegalArgumentException(
          "--seconds and --settle-seconds must be positive, and --events-per-second and --long-every must not be negative");
    }
    if (collectorCount < 3 || collectorCount > 32) {
      throw new IllegalArgumentException(
          "--collectors must be from 3 to 32, but is " + collectorCount);
    }
    if (overlap < 1 || overlap > 3) {
      throw new IllegalArgumentException("--overlap must be from 1 to 3, but is " + overlap);
    }
    if (depth != 0 && (depth < 15 || depth > 40)) {
      throw new IllegalArgumentException("--depth must be 0 or from 15 to 40, but is " + depth);
    }
    if (!hosts.isEmpty() && (depth != 0 || withDecisions)) {
      throw new IllegalArgumentException(
          "--hosts runs no service, so it excludes --depth and --decisions");
    }
    if (dense && depth == 0) {
      throw new IllegalArgumentException("--dense needs --depth");
    }
    if (delaysCommands && !withDecisions) {
      throw new IllegalArgumentException("--delay-commands needs --decisions");
    }
    boolean upgrade =
        scenarioName == ScenarioName.UPGRADE || scenarioName == ScenarioName.OFFLINE_UPGRADE;
    if (upgrade != (oldReleaseDirectory != null)) {
      throw new IllegalArgumentException(
          "--upgrade-from and an upgrade scenario must be given together");
    }
    if (!Files.isExecutable(getInitialRelease().getScript())) {
      throw new IllegalArgumentException(
          "--upgrade-from " + oldReleaseDirectory + " has no bin/raceproof");
    }
    if (hosts.isEmpty() != (credentialsDirectory == null)) {
      throw new IllegalArgumentException("--hosts and --credentials must be given together");
    }
    if (historyFile != null && !Files.isRegularFile(historyFile)) {
      throw new IllegalArgumentException("--check " + historyFile + " is not a file");
    }
    if (dataDirectory != null && Files.exists(dataDirectory)) {
      throw new IllegalArgumentException("--data-dir " + dataDirectory + " already exists");
    }
  }

  private History recordLocalCluster(Path directory, List<Violation> scenarioViolations)
      throws IOException {
    Path configurationFile = directory.resolve("raceproof.json");
    CheckoutWorkload workload = new CheckoutWorkload(depth, dense);
    RaceDriver.writeConfiguration(configurationFile, workload, withDecisions);
    try (TestCluster cluster =
        new TestCluster(
            directory,
            collectorCount,
            createScenario().getZoneCount(),
            depth == 0 || dense ? SANDBOX_SLOT_COUNT : CHECKOUT_SANDBOX_SLOT_COUNT,
            Stream.concat(nodeOptions.stream(), Stream.of("--config=" + configurationFile))
                .toList())) {
      cluster.listNodes().forEach(node -> node.setRelease(getInitialRelease()));
      if (!cluster.superviseUntilReady(Duration.ofMinutes(3))) {
        throw new IOException("the cluster did not start; see its logs in " + directory);
      }
      try (Clients clients = Clients.connectTo(cluster.getEndpoints(), seed);
          WebhookReceiver unused = new WebhookReceiver(clients.recorder());
          RaceDriver races = new RaceDriver(directory, clients, getInitialRelease(), workload)) {
        Random random = new Random(Hashing.combineHashes(seed, seed + 1));
        Scenario scenario = createScenario();
        clients.load().setRate(eventsPerSecond);
        if (!scenario.startsSyntheticLoad()) {
          clients.startTraffic(races.getAllInstances().size());
        }
        ReportRerunner reports = new ReportRerunner(clients, configurationFile);
        OptionalTraffic traffic = createOptionalTraffic(cluster.getEndpoints(), clients, races);
        try (traffic) {
          traffic.startCheckouts();
          if (withDecisions && getInitialRelease().hasCommand("decide")) {
            traffic.startDecisions();
          }
          scenarioViolations.addAll(
              scenario.runScenario(
                  new Deployment(cluster, clients, races, traffic, reports, random)));
        }
        awaitSettling(clients);
        traffic.readFinalDecisions();
        scenarioViolations.addAll(reports.rerunReports(random));
        PlantedSecrets.findLeakingLogs(directory).forEach(clients.recorder()::addLeak);
        return clients.recorder().takeSnapshot();
      }
    }
  }

  private OptionalTraffic createOptionalTraffic(
      Endpoints endpoints, Clients clients, RaceDriver races) {
    if (!withDecisions) {
      return new OptionalTraffic(races, null);
    }
    clients.recorder().expectOwner();
    return new OptionalTraffic(
        races, new DecisionClient(endpoints, clients.recorder(), seed, delaysCommands));
  }

  private History recordRemoteCluster(Credentials credentials) throws IOException {
    try (Clients clients = Clients.connectTo(new Endpoints(hosts, credentials), seed)) {
      clients.load().setRate(eventsPerSecond);
      clients.startTraffic(0);
      Progress.printLine("sending load for " + seconds + " s");
      Polling.sleepMillis(1000L * seconds);
      awaitSettling(clients);
      return clients.recorder().takeSnapshot();
    }
  }

  private Release getInitialRelease() {
    return oldReleaseDirectory == null
        ? Release.getCurrent()
        : new Release(oldReleaseDirectory.toAbsolutePath());
  }

  private Scenario createScenario() {
    return switch (scenarioName) {
      case RANDOM -> new RandomFaults(faultKinds, overlap, Duration.ofSeconds(seconds), longPeriod);
      case CHURN -> new Churn(Duration.ofSeconds(seconds));
      case CLOCKS -> new SkewedClocks();
      case CONTROLLERS -> new ControllerChanges(Duration.ofSeconds(seconds));
      case RESTORES -> new Restores(Duration.ofSeconds(seconds));
      case ZONE_LOSS -> new ZoneLoss();
      case ZONE_OUTAGES -> new ZoneOutages();
      case SLOW_ZONE -> new SlowZone(Duration.ofSeconds(seconds));
      case UPGRADE -> new Upgrade(true);
      case OFFLINE_UPGRADE -> new Upgrade(false);
      case DESTROY -> new DestroyedCollector();
      case WITHHOLD -> new WithheldBatches();
      case OVERLOAD -> new Overload(Duration.ofSeconds(seconds));
    };
  }

  private void awaitSettling(Clients clients) throws IOException {
    clients.load().stopTraffic();
    Progress.printLine("waiting for the cluster to catch up");
    Polling.waitUntil(
        Duration.ofSeconds(settleSeconds),
        () -> {
          Polling.sleepMillis(3000);
          History history = clients.recorder().takeSnapshot();
          return history.finalFindings().stream()
                  .noneMatch(finding -> finding.state() == FindingState.PENDING)
              && PromiseChecker.findViolations(history).stream()
                  .noneMatch(violation -> violation.rule().isEventual());
        });
  }

  private int printSummary(History history, List<Violation> scenarioViolations) {
    Summary summary =
        Summary.summarizeHistory(
            history,
            Stream.concat(
                    PromiseChecker.findViolations(history).stream(), scenarioViolations.stream())
                .toList());
    System.out.println(
        json
            ? new String(Json.encodeValue(summary), StandardCharsets.UTF_8)
            : summary.formatText());
    return summary.violations().isEmpty() ? 0 : EXIT_VIOLATION;
  }
}
