package io.raceproof.server.cli;

import io.raceproof.server.local.ClusterLayout;
import io.raceproof.server.local.ClusterPlan;
import io.raceproof.server.local.Installation;
import io.raceproof.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description = "Starts or stops a cluster on this machine.",
    subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
final class ClusterCommand {
  private ClusterCommand() {}

  @Command(
      name = "start",
      description = "Starts the nodes that are not running, and returns once the cluster is ready.",
      sortOptions = false)
  static final class Start implements Callable<Integer> {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The configuration, reloaded when it changes.")
    Path configurationFile = Path.of("");

    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description = "Holds the nodes' data and logs.")
    Path dataDirectory = Path.of("");

    @Option(
        names = "--collectors",
        paramLabel = "N",
        description = "The first three are also controllers. Default: ${DEFAULT-VALUE}.")
    int collectorCount = 3;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The first of at most 100 ports. Default: ${DEFAULT-VALUE}.")
    int basePort = NodeCommand.DEFAULT_API_PORT;

    @Mixin JsonOption json = new JsonOption();
    @Mixin CredentialsOption credentialsOption = new CredentialsOption();
    @Mixin TuningOptions tuning = new TuningOptions();

    @Override
    public Integer call() throws IOException {
      ClusterLayout layout =
          new LocalCluster(dataDirectory, Installation.getCurrent())
              .startNodes(
                  new ClusterPlan(
                      configurationFile,
                      collectorCount,
                      basePort,
                      credentialsOption.getCredentials(),
                      tuning.toArguments()));
      if (collectorCount == 1) {
        Terminal.printProgress(
            "a single collector keeps one copy of each batch, so losing its disk loses acknowledged events");
      }
      if (json.enabled) {
        Terminal.printJson(layout);
      } else {
        Terminal.printText(
            "The cluster is ready.\nAPI and web UI: "
                + layout.api()
                + "\nCollectors:     "
                + String.join(",", layout.collectors()));
      }
      return Main.EXIT_OK;
    }
  }

  @Command(name = "stop", description = "Stops every node. The data stays in the directory.")
  static final class Stop implements Callable<Integer> {
    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIR",
        description = "The directory that `cluster start` used.")
    Path dataDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster = new LocalCluster(dataDirectory, Installation.getCurrent());
      int stoppedCount = cluster.stopNodes();
      if (stoppedCount == 0 && !cluster.hasLayout()) {
        throw new IllegalArgumentException("no cluster was started in " + dataDirectory);
      }
      Terminal.printProgress("stopped " + stoppedCount + " nodes");
      return Main.EXIT_OK;
    }
  }
}
