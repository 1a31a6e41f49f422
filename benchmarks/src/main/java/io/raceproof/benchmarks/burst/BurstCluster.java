package io.raceproof.benchmarks.burst;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.benchmarks.sandbox.ProcessCpu;
import io.raceproof.protocol.json.Json;
import io.raceproof.sandbox.testbed.SandboxLog;
import io.raceproof.server.rpc.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A local cluster and a fleet, driven only through the scripts in {@code bin/} and the API. Not
 * thread-safe.
 */
final class BurstCluster implements Closeable {
  private static final Path ROOT = Path.of(System.getProperty("raceproof.root", "."));
  private static final int COLLECTOR_COUNT = 2;
  private static final int DATA_PORT_OFFSET = 50;
  private static final long POLL_INTERVAL_MILLIS = 1000;

  /** Longer than the last requests take to reach the replay queue. */
  private static final int MAX_IDLE_POLL_COUNT = 8;

  private final Options options;
  private final JavaProcesses processes =
      new JavaProcesses(Path.of(System.getProperty("java.io.tmpdir")), List.of());
  private final Path fleetDirectory = processes.getDirectory().resolve("fleet");
  private final List<Process> workers = new ArrayList<>();

  static final class Options {
    @Option(
        names = "--worker-cpus",
        paramLabel = "LIST",
        description =
            "Start a worker pinned to these CPUs, such as 0-7. Repeatable (default: one worker on all CPUs).")
    List<String> workerCpus = new ArrayList<>();

    @Option(
        names = "--sandbox-slots",
        description = "Slots of each worker (default: the worker's).")
    @Nullable Integer slotCount;

    @Option(
        names = "--base-port",
        description = "The first of 100 ports (default: ${DEFAULT-VALUE}).")
    int basePort = 7700;

    @Option(
        names = "--product",
        paramLabel = "DIR",
        description = "Measure the nodes and agent of another checkout.")
    Path productRoot = ROOT;
  }

  BurstCluster(Options options) throws IOException {
    this.options = options;
  }

  /** Returns once every node has registered. The fleet must have been planned. */
  void startNodes() throws IOException {
    for (int index = 0; index < COLLECTOR_COUNT; index++) {
      startNode(index, index == 0 ? "collector,controller" : "collector", List.of());
    }
    for (String cpus : options.workerCpus) {
      workers.add(
          startNode(COLLECTOR_COUNT + workers.size(), "sandbox", List.of("taskset", "-c", cpus)));
    }
    if (workers.isEmpty()) {
      workers.add(startNode(COLLECTOR_COUNT, "sandbox", List.of()));
    }
    processes.waitUntilReady(() -> countNodes() == COLLECTOR_COUNT + workers.size());
  }

  void sendTraffic(int seconds) throws IOException {
    processes.addCleanup(
        () -> new ProcessBuilder(buildFleetCommand("stop")).start().onExit().join());
    runFleet(
        "run",
        "--keep-running",
        "--seconds=" + seconds,
        "--agent=" + options.productRoot.resolve("agent/target/raceproof-agent.jar"),
        "--collectors=127.0.0.1:" + (options.basePort + DATA_PORT_OFFSET));
  }

  JsonNode computeScore() throws IOException {
    return Json.decodeValue(
        runFleet("score", "--json", "--timeout=0", "--api=" + getApiUrl()), JsonNode.class);
  }

  /** Returns false if {@code timeout} passes or the replay queue stays empty first. */
  boolean waitForReportCount(long reportCount, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    for (int idlePollCount = 0;
        idlePollCount < MAX_IDLE_POLL_COUNT
            && System.nanoTime() - startNanos < timeout.toNanos(); ) {
      if (countFindings("confirmed") >= reportCount) {
        return true;
      }
      JsonNode queue = fetchQueueStatus();
      idlePollCount =
          queue.path("waiting").asLong() + queue.path("running").asLong() > 0
              ? 0
              : idlePollCount + 1;
      Polling.sleepMillis(POLL_INTERVAL_MILLIS);
    }
    return false;
  }

  long countFindings(String state) throws IOException {
    return fetchResource("findings?state=" + state).size();
  }

  JsonNode fetchQueueStatus() throws IOException {
    return fetchResource("status").path("replay_queue");
  }

  double readSandboxCpuSeconds() {
    return ProcessCpu.readSeconds(
        workers.stream()
            .flatMap(worker -> Stream.concat(Stream.of(worker.toHandle()), worker.descendants())));
  }

  /** Returns the command's standard output. Status 1 only means an imperfect score. */
  byte[] runFleet(String... arguments) throws IOException {
    Path errorFile = processes.getDirectory().resolve("fleet.log");
    Process fleet =
        new ProcessBuilder(buildFleetCommand(arguments)).redirectError(errorFile.toFile()).start();
    byte[] output = fleet.getInputStream().readAllBytes();
    if (fleet.onExit().join().exitValue() > 1) {
      throw new IOException(
          "bin/fleet " + arguments[0] + " failed: " + Files.readString(errorFile));
    }
    return output;
  }

  @Override
  public void close() throws IOException {
    try (processes) {
      for (int index = 0;
          index < workers.size() && System.getenv(SandboxLog.VARIABLE) != null;
          index++) {
        Files.copy(
            processes.getDirectory().resolve("node-" + (COLLECTOR_COUNT + index) + ".log"),
            System.err);
      }
    }
  }

  private List<String> buildFleetCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(ROOT.resolve("bin/fleet").toString()));
    Collections.addAll(command, arguments);
    command.add("--data-dir=" + fleetDirectory);
    return command;
  }

  private Process startNode(int index, String roles, List<String> prefix) throws IOException {
    String id = "node-" + index;
    List<String> command = new ArrayList<>(prefix);
    Collections.addAll(
        command,
        options.productRoot.resolve("bin/raceproof").toString(),
        "node",
        "--id=" + id,
        "--failure-domain=" + id,
        "--roles=" + roles,
        "--data-dir=" + processes.getDirectory().resolve(id),
        "--config=" + fleetDirectory.resolve("raceproof.json"),
        "--controllers=node-0=" + getApiUrl(),
        "--api-port=" + (options.basePort + index),
        "--data-port=" + (options.basePort + DATA_PORT_OFFSET + index));
    if (options.slotCount != null) {
      command.add("--sandbox-slots=" + options.slotCount);
    }
    return processes.startCommand(id, command);
  }

  private int countNodes() {
    try {
      return fetchResource("status").path("nodes").size();
    } catch (IOException notReady) {
      return 0;
    }
  }

  private JsonNode fetchResource(String path) throws IOException {
    try (InputStream response = URI.create(getApiUrl() + "/api/v1/" + path).toURL().openStream()) {
      return Json.MAPPER.readTree(response);
    }
  }

  private String getApiUrl() {
    return "http://127.0.0.1:" + options.basePort;
  }
}
