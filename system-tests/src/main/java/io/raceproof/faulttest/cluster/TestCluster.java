package io.raceproof.faulttest.cluster;

import io.raceproof.faulttest.disk.NodeDisk;
import io.raceproof.protocol.io.Directories;
import io.raceproof.server.local.Installation;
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
 * Collectors, of which the first three are also controllers, and one sandbox worker, with TLS and
 * default settings. Confined to the thread that injects faults.
 */
public final class TestCluster implements AutoCloseable {
  private static final int CONTROLLER_COUNT = 3;

  private final Path directory;
  private final VirtualNetwork network = new VirtualNetwork();
  private final List<NodeProcess> collectors = new ArrayList<>();
  private final NodeProcess sandbox;
  private final Endpoints endpoints;
  private final NodeClient client;

  /** Starts the nodes, each with the further {@code nodeOptions}, without waiting for them. */
  public TestCluster(Path directory, int collectorCount, List<String> nodeOptions)
      throws IOException {
    this.directory = directory;
    List<String> hosts =
        IntStream.rangeClosed(0, collectorCount).mapToObj(VirtualNetwork::getHostAddress).toList();
    endpoints =
        new Endpoints(
            hosts.subList(0, collectorCount),
            CredentialsGenerator.createCredentials(directory.resolve("credentials"), hosts));
    client = new NodeClient(endpoints.credentials(), TokenKind.READER);
    List<String> options = new ArrayList<>(nodeOptions);
    options.add("--credentials=" + endpoints.credentials().directory());
    IntStream.range(0, CONTROLLER_COUNT)
        .forEach(index -> options.add("--controllers=collector-" + index + "=" + hosts.get(index)));
    for (int index = 0; index < collectorCount; index++) {
      collectors.add(
          startNode(
              index,
              "collector-" + index,
              index < CONTROLLER_COUNT ? "collector,controller" : "collector",
              options));
    }
    options.add("--sandbox-slots=2");
    sandbox = startNode(collectorCount, "sandbox", "sandbox", options);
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

  public NodeProcess getSandbox() {
    return sandbox;
  }

  public List<NodeProcess> listNodes() {
    return Stream.concat(collectors.stream(), Stream.of(sandbox)).toList();
  }

  /** Restarts nodes whenever they exit, as an orchestrator does, until all are ready. */
  public boolean superviseUntilReady(Duration timeout) throws IOException {
    return Polling.waitUntil(
        timeout,
        () -> {
          for (NodeProcess node : listNodes()) {
            node.restartIfStopped();
          }
          return listNodes().stream().allMatch(this::isReady);
        });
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

  @Override
  public void close() throws IOException {
    for (NodeProcess node : listNodes()) {
      node.killProcess();
      Commands.runProgram("umount", "--lazy", node.getDisk().getDataDirectory());
      Directories.deleteTree(node.getDisk().root());
    }
  }

  private NodeProcess startNode(int index, String id, String roles, List<String> options)
      throws IOException {
    String address = VirtualNetwork.getHostAddress(index);
    NodeDisk disk = new NodeDisk(directory.resolve(id));
    ProcessBuilder builder =
        Commands.buildProcess(
            "nsenter",
            "--net",
            "--target",
            network.addHost(index),
            Commands.getRaceproofScript(),
            "node",
            "--roles",
            roles,
            "--id",
            id,
            "--host",
            address,
            "--data-dir",
            disk.getDataDirectory(),
            options);
    builder.environment().put("RACEPROOF_HOME", directory.toString());
    builder
        .environment()
        .merge(
            "RACEPROOF_JAVA_OPTS",
            "-Xmx1g -XX:-UsePerfData -XX:+UseSerialGC --add-opens=java.base/java.io=ALL-UNNAMED -javaagent:"
                + Installation.getCurrent()
                    .root()
                    .resolve("system-tests/target/raceproof-system-tests.jar")
                + "="
                + disk.root(),
            (inherited, own) -> own + " " + inherited);
    return new NodeProcess(id, address, disk, builder);
  }
}
