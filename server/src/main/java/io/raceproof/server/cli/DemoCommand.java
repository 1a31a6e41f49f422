package io.raceproof.server.cli;

import static java.util.Objects.requireNonNull;

import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.json.Json;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.server.document.Document;
import io.raceproof.server.local.ClusterLayout;
import io.raceproof.server.local.ClusterPlan;
import io.raceproof.server.local.ExitGuard;
import io.raceproof.server.local.Installation;
import io.raceproof.server.local.LocalCluster;
import io.raceproof.server.report.DecisionSection;
import io.raceproof.server.report.RerunResult;
import io.raceproof.server.report.ShellCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Drives the bundled fleet through {@code bin/fleet}, which shares no code with the product. */
@Command(
    name = "demo",
    description =
        "Starts a cluster and a small shop with three planted races, prints the proven reports, reruns one and stops.")
final class DemoCommand implements Callable<Integer> {
  private static final int TRAFFIC_SECONDS = 10;
  private static final int MAX_SLOTS = 4;

  @Option(names = "--keep", description = "Leave the cluster and the shop running.")
  boolean keep;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Use the first free range of 100 ports from here. Default: ${DEFAULT-VALUE}.")
  int basePort = NodeCommand.DEFAULT_API_PORT;

  private final Installation installation = Installation.getCurrent();
  private final TuningOptions tuning = new TuningOptions();
  private final AtomicReference<@Nullable Process> fleetCommand = new AtomicReference<>();

  @Override
  public Integer call() throws IOException {
    tuning.slotCount =
        Math.max(1, Math.min(MAX_SLOTS, Runtime.getRuntime().availableProcessors() / 2));
    if (Isolation.detectAvailable() == Isolation.NONE) {
      Terminal.printProgress(
          "kernel namespaces are unavailable here, so the demo replays without isolation; your own services would not be replayed");
    }
    Path directory = Files.createTempDirectory("raceproof-demo");
    LocalCluster cluster =
        new LocalCluster(
            directory.resolve("cluster"), new Installation(installation.root(), directory));
    try (ExitGuard guard = new ExitGuard(() -> stopProcesses(directory, cluster))) {
      runDemo(directory, cluster, guard);
      if (keep) {
        guard.cancelCleanup();
        Terminal.printProgress(
            "stop everything with: "
                + ShellCommands.quoteWord(installation.root().resolve("bin/fleet").toString())
                + " stop --data-dir "
                + ShellCommands.quoteWord(directory.toString()));
        return Main.EXIT_OK;
      }
    }
    Directories.deleteTree(directory);
    Terminal.printProgress("done; `bin/raceproof demo --keep` leaves the web UI running");
    return Main.EXIT_OK;
  }

  private void runDemo(Path directory, LocalCluster cluster, ExitGuard guard) throws IOException {
    Terminal.printProgress("[1/5] starting three collectors and a sandbox worker in " + directory);
    Path configurationFile = Files.writeString(directory.resolve("raceproof.json"), "{}");
    ClusterPlan plan =
        Stream.iterate(basePort, port -> port + ClusterPlan.PORT_COUNT)
            .map(port -> new ClusterPlan(configurationFile, 3, port, null, tuning.toArguments()))
            .filter(ClusterPlan::hasFreePorts)
            .findFirst()
            .orElseThrow();
    ClusterLayout layout = cluster.startNodes(plan);
    // The fleet picks free ports, so the cluster must hold its own first. The nodes reload the new
    // catalog.
    runFleet(guard, directory, "plan", "--demo");

    Terminal.printProgress(
        "[2/5] sending "
            + TRAFFIC_SECONDS
            + " s of traffic to a shop with three races and their correct twins");
    runFleet(
        guard,
        directory,
        "run",
        "--agent=" + installation.getAgentJar(),
        "--collectors=" + String.join(",", layout.collectors()),
        "--seconds=" + TRAFFIC_SECONDS,
        "--keep-running");

    Terminal.printProgress(
        "[3/5] waiting for the replays, then comparing the reports with the shop's own audit");
    runFleet(guard, directory, "score", "--api=" + layout.api());

    Terminal.printProgress("[4/5] printing the reports");
    ApiOptions api = new ApiOptions();
    api.addresses = List.of(layout.api());
    Finding[] findings = Json.decodeValue(api.fetchResource("findings"), Finding[].class);
    if (findings.length == 0) {
      throw new IOException("expected reports, found none; the logs are in " + directory);
    }
    for (Finding finding : findings) {
      Terminal.printText("\n" + "#".repeat(100));
      Terminal.printBytes(api.fetchResource("findings/" + finding.id() + "?format=text"));
    }

    Terminal.printProgress(
        "[5/5] rerunning one report without the cluster, on the buggy build and on the fixed one");
    Path bundleFile = directory.resolve(findings[0].id() + BundleFile.EXTENSION);
    Files.write(bundleFile, api.fetchResource("findings/" + findings[0].id() + "/bundle"));
    rerunBundle(bundleFile, configurationFile, RerunResult.Result.REPRODUCED);
    rerunBundle(
        bundleFile, directory.resolve("raceproof-fixed.json"), RerunResult.Result.NOT_REPRODUCED);

    Terminal.printText("\n");
    Terminal.printTable(
        Document.Table.of(
            List.of("report", "harm", "summary"),
            List.of(findings),
            finding -> Arrays.asList(finding.id(), finding.harm(), finding.summary())));
    Finding[] anomalies =
        Json.decodeValue(api.fetchResource("findings?state=anomaly"), Finding[].class);
    if (anomalies.length > 0) {
      Terminal.printText("\n");
      Terminal.printTable(
          Document.Table.of(
              List.of("anomaly", "question for its owner"),
              List.of(anomalies),
              anomaly -> List.of(anomaly.id(), DecisionSection.getQuestion(anomaly))));
    }
    if (keep) {
      Terminal.printText("\nWeb UI: " + layout.api() + "\nConfiguration: " + configurationFile);
    }
  }

  private void rerunBundle(Path bundleFile, Path configurationFile, RerunResult.Result expected)
      throws IOException {
    try (TemporarySandbox sandbox = new TemporarySandbox(tuning)) {
      RerunResult result =
          ReplayCommand.rerunBundle(
              sandbox,
              bundleFile,
              installation.loadConfiguration(configurationFile).getConfiguration(),
              Set.of());
      Terminal.printText(
          (expected == RerunResult.Result.REPRODUCED ? "Buggy build: " : "Fixed build: ")
              + ReplayCommand.describeResult(result, /* withSchedule= */ false));
      if (result.result() != expected) {
        throw new IOException(
            "expected the rerun's result "
                + Json.formatEnum(expected)
                + ", found "
                + Json.formatEnum(result.result()));
      }
    }
  }

  private void runFleet(ExitGuard guard, Path directory, String... arguments) throws IOException {
    guard.runUnlessExiting(() -> fleetCommand.set(startFleet(directory, arguments)));
    int status = requireNonNull(fleetCommand.get()).onExit().join().exitValue();
    guard.runUnlessExiting(
        () -> {
          if (status != 0) {
            throw new IOException(
                "`bin/fleet %s` exited with status %d; the logs are in %s"
                    .formatted(arguments[0], status, directory));
          }
        });
  }

  /** Its own session keeps a second Ctrl-C from interrupting the fleet's shutdown. */
  private Process startFleet(Path directory, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("setsid", installation.root().resolve("bin/fleet").toString()));
    command.addAll(List.of(arguments));
    command.add("--data-dir=" + directory);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    if (arguments[0].equals("plan")) {
      builder.redirectOutput(ProcessBuilder.Redirect.DISCARD);
    }
    builder.environment().put("RACEPROOF_SKIP_BUILD", "1");
    return builder.start();
  }

  private void stopProcesses(Path directory, LocalCluster cluster) throws IOException {
    Terminal.printProgress("stopping the shop and the cluster");
    Process running = fleetCommand.get();
    if (running != null) {
      running.destroy();
      running.onExit().join();
    }
    startFleet(directory, "stop").onExit().join();
    cluster.stopNodes();
  }
}
