package io.raceproof.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.TokenKind;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The node processes of one data directory. A process is identified by the node directory on its
 * command line, never by a stored process id, which the system may have reused.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final int LOG_TAIL_LINES = 15;

  private final Path directory;
  private final Installation installation;

  public LocalCluster(Path directory, Installation installation) throws IOException {
    this.installation = installation;
    this.directory = directory.toFile().getCanonicalFile().toPath();
  }

  /**
   * Starts the nodes that are not running, and returns once all are ready. On failure, stops those
   * it started.
   */
  public ClusterLayout startNodes(ClusterPlan plan) throws IOException {
    installation.loadConfiguration(plan.configurationFile());
    checkPreviousLayout(plan);
    Map<String, ProcessHandle> running = findProcesses();
    for (int index = 0; index < plan.countNodes(); index++) {
      if (!running.containsKey(plan.getNodeId(index))) {
        plan.findUsedPort(index)
            .ifPresent(
                port -> {
                  throw new IllegalArgumentException(
                      "port " + port + " is in use; choose another --base-port");
                });
      }
    }
    Map<String, ProcessHandle> started = new ConcurrentHashMap<>();
    try (ExitGuard guard = new ExitGuard(() -> stopProcesses(started.values()))) {
      List<ClusterLayout.NodeProcess> nodes = new ArrayList<>();
      for (int index = 0; index < plan.countNodes(); index++) {
        String id = plan.getNodeId(index);
        ProcessHandle process = running.get(id);
        if (process == null) {
          ProcessBuilder builder = prepareProcess(plan, index);
          guard.runUnlessExiting(() -> started.put(id, builder.start().toHandle()));
          process = requireNonNull(started.get(id));
        }
        nodes.add(
            new ClusterLayout.NodeProcess(
                id, plan.listRoles(index), process.pid(), plan.getApiUrl(index)));
      }
      ClusterLayout layout =
          new ClusterLayout(
              ClusterLayout.VERSION, plan.getApiUrl(0), plan.listDataAddresses(), nodes);
      PrivateFiles.writeFile(getLayoutFile(), Json.encodeValue(layout));
      waitUntilReady(layout, new NodeClient(plan.credentials(), TokenKind.READER), started);
      guard.cancelCleanup();
      return layout;
    }
  }

  /**
   * Stops every node and its child processes, and returns the number of nodes that were running.
   */
  public int stopNodes() throws IOException {
    Map<String, ProcessHandle> processes = findProcesses();
    stopProcesses(processes.values());
    // A sandbox that started during the shutdown exits by itself once it reads the end of its
    // input.
    for (String nodeId : processes.keySet()) {
      String sandboxDirectory = directory.resolve(nodeId).resolve("sandbox").toString();
      Polling.waitUntil(
          STOP_TIMEOUT,
          () ->
              ProcessHandle.allProcesses()
                  .flatMap(process -> readCommandLine(process).stream())
                  .noneMatch(argument -> argument.contains(sandboxDirectory)));
    }
    return processes.size();
  }

  public boolean hasLayout() {
    return Files.exists(getLayoutFile());
  }

  private void checkPreviousLayout(ClusterPlan plan) throws IOException {
    if (!hasLayout()) {
      return;
    }
    ClusterLayout previous =
        Json.decodeValue(Files.readAllBytes(getLayoutFile()), ClusterLayout.class);
    if (previous.version() != ClusterLayout.VERSION) {
      throw new IllegalArgumentException(
          getLayoutFile() + " has the unsupported format version " + previous.version());
    }
    long controllerCount =
        previous.nodes().stream().filter(node -> node.roles().contains(Role.CONTROLLER)).count();
    if (controllerCount != plan.countControllers()) {
      throw new IllegalArgumentException(
          directory
              + " holds a cluster with "
              + controllerCount
              + " controllers; pass --collectors "
              + previous.collectors().size());
    }
    if (!previous.api().equals(plan.getApiUrl(0)) && !findProcesses().isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster in "
              + directory
              + " is running at "
              + previous.api()
              + "; stop it before changing its ports or credentials");
    }
  }

  private ProcessBuilder prepareProcess(ClusterPlan plan, int index) throws IOException {
    String id = plan.getNodeId(index);
    // Its own session keeps the node running when the terminal closes.
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(installation.createJavaCommand(plan.listJvmOptions(index)));
    command.addAll(plan.listArguments(index, Files.createDirectories(directory.resolve(id))));
    return new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(id).toFile()));
  }

  private void waitUntilReady(
      ClusterLayout layout, NodeClient client, Map<String, ProcessHandle> started)
      throws IOException {
    boolean ready =
        Polling.waitUntil(
            START_TIMEOUT,
            () -> {
              for (Map.Entry<String, ProcessHandle> node : started.entrySet()) {
                if (!node.getValue().isAlive()) {
                  throw new IOException(
                      node.getKey() + " exited during start-up. " + readLogTail(node.getKey()));
                }
              }
              return isReady(layout, client);
            });
    if (!ready) {
      throw new IOException(
          "the cluster was not ready within "
              + START_TIMEOUT.toSeconds()
              + " s. "
              + readLogTail(layout.nodes().get(0).id()));
    }
  }

  private static boolean isReady(ClusterLayout layout, NodeClient client) {
    ClusterStatus status;
    try {
      status =
          Json.decodeValue(
              client.sendRequest(
                  layout.api(), NodeClient.Request.get("/api/v1/status", STOP_TIMEOUT)),
              ClusterStatus.class);
      for (ClusterLayout.NodeProcess node : layout.nodes()) {
        client.sendRequest(node.api(), NodeClient.Request.get("/readyz", STOP_TIMEOUT));
      }
    } catch (IOException notReady) {
      return false;
    }
    return layout.nodes().stream()
        .allMatch(
            process ->
                status
                    .findNode(process.id())
                    .filter(
                        node ->
                            node.pid() == process.pid()
                                && (node.ingestion() != null
                                    || !node.roles().contains(Role.COLLECTOR)))
                    .isPresent());
  }

  /** Returns the running nodes by id. */
  private Map<String, ProcessHandle> findProcesses() {
    String prefix = "--data-dir=" + directory + "/";
    Map<String, ProcessHandle> processes = new TreeMap<>();
    ProcessHandle.allProcesses()
        .forEach(
            process -> {
              List<String> arguments = readCommandLine(process);
              int index =
                  Collections.indexOfSubList(arguments, List.of(Installation.MAIN_CLASS, "node"))
                      + 2;
              if (index >= 2
                  && index < arguments.size()
                  && arguments.get(index).startsWith(prefix)
                  && arguments.get(index).indexOf('/', prefix.length()) < 0) {
                processes.put(arguments.get(index).substring(prefix.length()), process);
              }
            });
    return processes;
  }

  private static void stopProcesses(Collection<ProcessHandle> nodes) throws IOException {
    List<ProcessHandle> tree =
        nodes.stream().flatMap(node -> Stream.concat(Stream.of(node), node.descendants())).toList();
    nodes.forEach(ProcessHandle::destroy);
    Polling.waitUntil(STOP_TIMEOUT, () -> nodes.stream().noneMatch(LocalCluster::isRunning));
    tree.forEach(ProcessHandle::destroyForcibly);
    if (!Polling.waitUntil(STOP_TIMEOUT, () -> tree.stream().noneMatch(LocalCluster::isRunning))) {
      throw new IOException(
          "processes "
              + tree.stream().filter(LocalCluster::isRunning).toList()
              + " did not exit after SIGKILL");
    }
  }

  /** A zombie is alive but has no command line. */
  private static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && readCommandLine(process).size() > 1;
  }

  private static List<String> readCommandLine(ProcessHandle process) {
    try {
      return List.of(
          new String(Files.readAllBytes(Path.of("/proc/" + process.pid() + "/cmdline")), UTF_8)
              .split("\0", -1));
    } catch (IOException exited) {
      return List.of();
    }
  }

  private String readLogTail(String nodeId) throws IOException {
    List<String> lines = new String(Files.readAllBytes(getLogFile(nodeId)), UTF_8).lines().toList();
    return getLogFile(nodeId)
        + " ends with:\n"
        + String.join(
            "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
  }

  private Path getLogFile(String nodeId) {
    return directory.resolve(nodeId + ".log");
  }

  private Path getLayoutFile() {
    return directory.resolve("cluster.json");
  }
}
