package com.woodvale.cli;

import com.woodvale.harness.DataDirectory;
import com.woodvale.harness.FleetRun;
import com.woodvale.harness.RaceproofCli;
import com.woodvale.load.FlowAudit;
import com.woodvale.load.LoadGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description =
        "Start this host's share of a planned fleet, send its share of the traffic, and write its audit.")
final class RunCommand implements Callable<Integer> {
  @Mixin DirectoryOption data = new DirectoryOption();
  @Mixin LoadOptions load = new LoadOptions();

  @Option(
      names = "--host-index",
      paramLabel = "I",
      description = "This host's index in the host list. Default: 0.")
  int hostIndex;

  @Option(
      names = "--collectors",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Attach the agent and send to these collectors. Default: no agent.")
  List<String> collectors = new ArrayList<>();

  @Option(
      names = "--agent",
      paramLabel = "JAR",
      description = "Default: the output of bin/raceproof agent-path.")
  @Nullable Path agentJar;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Added to each service JVM. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--keep-running",
      description = "Leave the processes running until the stop command.")
  boolean keepsRunning;

  @Option(
      names = "--no-load",
      description =
          "Only start the processes and leave them running, for the load command. Implied on several hosts.")
  boolean skipsLoad;

  @Override
  public Integer call() throws IOException {
    DataDirectory directory = data.getDirectory();
    LoadGenerator.Share share = load.buildShare(directory.readTopology(), hostIndex);
    if (!collectors.isEmpty()) {
      jvmOptions.addAll(
          RaceproofCli.buildAgentOptions(
              agentJar != null
                  ? agentJar.toAbsolutePath().toString()
                  : new RaceproofCli().getAgentPath(),
              collectors));
    } else if (agentJar != null) {
      throw new IllegalArgumentException("--agent requires --collectors");
    }
    skipsLoad |= share.topology().hosts().size() > 1;
    FleetRun run = FleetRun.open(directory.root());
    run.startFleet(share, jvmOptions);
    long failedCount =
        skipsLoad
            ? 0
            : FlowAudit.sumCounts(FleetRun.sendTraffic(directory, share).flows()).failed();
    if (keepsRunning || skipsLoad) {
      run.keepRunning();
    }
    return failedCount == 0 ? 0 : 1;
  }
}
