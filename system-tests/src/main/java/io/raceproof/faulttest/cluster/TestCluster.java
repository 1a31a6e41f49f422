package io.raceproof.faulttest.cluster;

import io.raceproof.protocol.io.Directories;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.CredentialsGenerator;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Collectors, of which the first three are also controllers, and one sandbox worker for each zone,
 * with TLS and default settings. One more collector, the spare, runs only while a fault adds it.
 * Confined to the thread that injects faults.
 */
public final class TestCluster implements AutoCloseable {
  public static final int CONTROLLER_COUNT = 3;
  public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final VirtualNetwork network = new VirtualNetwork();
  private final List<String> commonOptions;
  private final List<NodeProcess> collectors = new ArrayList<>();
  private final List<NodeProcess> sandboxes = new ArrayList<>();
  private final NodeProcess spare;
  private final Endpoints endpoints;
  private final NodeClient client;

  /**
   * Creates the nodes, each with the further {@code nodeOptions}, but does not start them. They are
   * numbered round-robin over {@code zoneCount} zones, and declare no zone if it is 1.
   */
  public TestCluster(
      Path directory,
      int collectorCount,
      int zoneCount,
      int sandboxSlotCount,
      List<String> nodeOptions)
      throws IOException {
    this.directory = directory;
    List<String> hosts =
        IntStream.range(0, collectorCount + zoneCount + 1)
            .mapToObj(VirtualNetwork::getHostAddress)
            .toList();
    endpoints =
        new Endpoints(
            hosts.subList(0, collectorCount),
            CredentialsGenerator.createCredentials(directory.resolve("credentials"), hosts));
    client = new NodeClient(endpoints.credentials(), TokenKind.READER);
    commonOptions = new ArrayList<>(nodeOptions);
    commonOptions.add("--credentials=" + endpoints.credentials().directory());
    for (int index = 0; index < CONTROLLER_COUNT; index++) {
      commonOptions.add("--controllers=collector-" + index + "=" + hosts.get(index));
    }
    for (int index = 0; index < collectorCount; index++) {
      String roles = index < CONTROLLER_COUNT ? "collector,controller" : "collector";
      collectors.add(createNode(index, "collector-" + index, "--roles=" + roles));
    }
    for (int zone = 0; zone < zoneCount; zone++) {
      String id = zoneCount == 1 ? "sandbox" : "sandbox-" + zone;
      sandboxes.add(
          createNode(
              collectorCount + zone, id, "--roles=sandbox", "--sandbox-slots=" + sandboxSlotCount));
    }
    spare = createNode(collectorCount + zoneCount, "spare", "--roles=collector");
    for (int zone = 0; zoneCount > 1 && zone < zoneCount; zone++) {
      for (NodeProcess node : listZoneNodes(zone)) {
        node.setOptions(
            Stream.concat(node.getOptions().stream(), Stream.of("--zone=zone-" + zone)).toList());
      }
    }
  }

  public Endpoints getEndpoints() {
    return endpoints;
  }

  public VirtualNetwork getNetwork() {
    return network;
  }

  public List<NodeProcess> getCollectors() {
    return collectors;
  }

  public List<NodeProcess> listControllers() {
    return collectors.subList(0, CONTROLLER_COUNT);
  }

  public NodeProcess getSandbox() {
    return sandboxes.get(0);
  }

  public List<NodeProcess> listZoneNodes(int zone) {
    return Stream.concat(
            IntStream.range(0, collectors.size())
                .filter(index -> index % sandboxes.size() == zone)
                .mapToObj(collectors::get),
            Stream.of(sandboxes.get(zone)))
        .toList();
  }

  public NodeProcess getSpare() {
    return spare;
  }

  /** Omits the spare. */
  public List<NodeProcess> listNodes() {
    return Stream.concat(collectors.stream(), sandboxes.stream()).toList();
  }

  /** Restarts nodes whenever they exit, as an orchestrator does, until all are ready. */
  public boolean superviseUntilReady(Duration timeout) throws IOException {
    return Polling.waitUntil(
        timeout,
        () -> {
          for (NodeProcess node : listNodes()) {
            node.startIfStopped();
          }
          return listNodes().stream().allMatch(this::isReady);
        });
  }

  /** Restarts one node at a time, and returns whether the cluster became ready after each. */
  public boolean restartInTurn(List<NodeProcess> nodes) throws IOException {
    for (NodeProcess node : nodes) {
      node.terminateProcess();
      if (!superviseUntilReady(RECOVERY_TIMEOUT)) {
        return false;
      }
    }
    return true;
  }

  /** Drops the controllers' traffic to each other, but not the collectors'. */
  public void partitionControllers() throws IOException {
    for (NodeProcess source : listControllers()) {
      network.dropApiConnections(source.getAddress());
    }
  }

  public boolean isReady(NodeProcess node) {
    try {
      client.sendRequest(
          Endpoints.formatApiUrl(node.getAddress()),
          NodeClient.Request.get("/readyz", Duration.ofSeconds(3)));
      return true;
    } catch (IOException notReady) {
      return false;
    }
  }

  public boolean runNodesCommand(String verb, NodeProcess node) throws IOException {
    return runCommand("nodes", verb, node.getId());
  }

  /**
   * Runs {@code raceproof} with {@code arguments}, repeats it after a failure as an operator does,
   * and returns whether it succeeded within the recovery timeout. Thread-safe.
   */
  public boolean runCommand(String... arguments) throws IOException {
    ProcessBuilder builder = buildCommand(List.of(), endpoints.collectorHosts(), arguments);
    return Polling.waitUntil(
        RECOVERY_TIMEOUT,
        () ->
            Commands.awaitExit(Commands.startProcess(builder, directory.resolve("operator.log")))
                == 0);
  }

  /**
   * Starts {@code raceproof} with {@code arguments} on the virtual host of {@code node}. It tries
   * the APIs of {@code apiHosts} in that order.
   */
  public Process startCommand(NodeProcess node, List<String> apiHosts, String... arguments)
      throws IOException {
    return Commands.startProcess(
        buildCommand(node.getHost().getCommandPrefix(), apiHosts, arguments),
        directory.resolve("operator.log"));
  }

  @Override
  public void close() throws IOException {
    for (NodeProcess node : Stream.concat(listNodes().stream(), Stream.of(spare)).toList()) {
      node.killProcess();
      Commands.runProgram("umount", "--lazy", node.getDisk().getDataDirectory());
      Directories.deleteTree(node.getDisk().root());
    }
  }

  private ProcessBuilder buildCommand(
      List<Object> commandPrefix, List<String> apiHosts, String... arguments) {
    return Commands.buildProcess(
        commandPrefix,
        Release.getCurrent().getScript(),
        List.of(arguments),
        "--credentials=" + endpoints.credentials().directory(),
        "--api=" + String.join(",", apiHosts));
  }

  private NodeProcess createNode(int index, String id, String... options) throws IOException {
    return new NodeProcess(
        id,
        network.addHost(index),
        directory,
        Stream.concat(Stream.of(options), commonOptions.stream()).toList());
  }
}
