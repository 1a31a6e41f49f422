package io.raceproof.benchmarks.ingest;

import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.server.local.ClusterPlan;
import io.raceproof.server.local.Installation;
import io.raceproof.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the servers that a benchmark starts, or the running cluster that it sends to. */
public final class ClusterOptions {
  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Collector processes, and Kafka brokers. Default: ${DEFAULT-VALUE}.")
  int serverCount = 3;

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

  @Option(names = "--tls", description = "The started collectors use TLS. Kafka does not.")
  boolean tls;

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

  public void checkValues() {
    if (serverCount < 2 || serverCount >= ClusterPlan.DATA_PORT_OFFSET) {
      throw new IllegalArgumentException(
          "--servers must be from 2 to "
              + (ClusterPlan.DATA_PORT_OFFSET - 1)
              + ", found "
              + serverCount);
    }
  }

  /** Whether the benchmark starts its own servers. */
  public boolean isLocal() {
    return collectorAddresses.isEmpty();
  }

  public boolean hasController() {
    return isLocal() || !controllerUrls.isEmpty();
  }

  public JavaProcesses createNodeProcesses() throws IOException {
    return createProcesses(Installation.getCurrent().getNodeOptionsArgument());
  }

  /** Starts the nodes in {@code processes}, unless a running cluster is selected. */
  public RaceproofCluster openCluster(JavaProcesses processes) throws IOException {
    return isLocal()
        ? RaceproofCluster.startNodes(processes, serverCount, basePort, tls)
        : new RaceproofCluster(
            controllerUrls,
            collectorAddresses,
            credentialsDirectory == null ? null : new Credentials(credentialsDirectory));
  }

  public int getServerCount() {
    return isLocal() ? serverCount : collectorAddresses.size();
  }

  /** Both systems get the same heap and the JVM's default garbage collector. */
  JavaProcesses createProcesses(String defaultOption) throws IOException {
    List<String> options =
        new ArrayList<>(List.of("-XX:MaxRAMPercentage=" + 60.0 / serverCount, defaultOption));

    options.addAll(jvmOptions);
    return new JavaProcesses(dataDirectory, options);
  }
}
