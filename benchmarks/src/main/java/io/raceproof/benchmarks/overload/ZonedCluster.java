package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.Endpoints;
import io.raceproof.faulttest.cluster.ManagedProcess;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.faulttest.cluster.VirtualNetwork;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.server.api.ApiRequests;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.CredentialsGenerator;
import io.raceproof.server.security.TokenKind;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Collectors and three controllers with TLS, numbered round-robin over three zones. Each zone is
 * one virtual host. Confined to the thread that injects faults.
 */
final class ZonedCluster implements Closeable {
  static final int ZONE_COUNT = 3;
  static final int MAX_COLLECTOR_COUNT = Endpoints.DATA_PORT - Endpoints.API_PORT - 1;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Where the nodes' programs and files are. */
  record Layout(Release release, Path dataDirectory, Path logDirectory, List<String> jvmOptions) {}

  final class Node extends ManagedProcess {
    private final String role;
    private final int zone;
    private final int portOffset;

    private Node(String role, int index, int portOffset) {
      super(role + "-" + index, layout.logDirectory);
      this.role = role;
      this.zone = index % ZONE_COUNT;
      this.portOffset = portOffset;
    }

    Path getLogFile() {
      return layout.logDirectory.resolve(getId() + ".log");
    }

    /** Kills the process and deletes its disk. */
    void destroyNode() throws IOException {
      killProcess();
      Directories.deleteTree(layout.dataDirectory.resolve(getId()));
    }

    @Override
    protected ProcessBuilder prepareProcess() {
      ProcessBuilder builder =
          Commands.buildProcess(
              hosts.get(zone).getCommandPrefix(),
              layout.release.getScript(),
              "node",
              "--id=" + getId(),
              "--roles=" + role,
              "--host=" + getZoneAddress(zone),
              "--api-port=" + (Endpoints.API_PORT + portOffset),
              "--data-port=" + (Endpoints.DATA_PORT + portOffset),
              "--zone=zone-" + zone,
              "--failure-domain=" + getId(),
              "--data-dir=" + layout.dataDirectory.resolve(getId()),
              "--config=" + configurationFile,
              "--credentials=" + credentials.directory(),
              controllers.stream()
                  .map(node -> "--controllers=" + node.getId() + "=" + getZoneAddress(node.zone))
                  .toList());
      builder.environment().put(Timeline.VARIABLE, "1");
      builder.environment().put("RACEPROOF_HOME", layout.dataDirectory.toString());
      builder.environment().put("RACEPROOF_JAVA_OPTS", String.join(" ", layout.jvmOptions));
      return builder;
    }
  }

  private final Layout layout;
  private final VirtualNetwork network = new VirtualNetwork();
  private final List<VirtualNetwork.Host> hosts = new ArrayList<>();
  private final List<Node> controllers = new ArrayList<>();
  private final List<Node> collectors = new ArrayList<>();
  private final Path configurationFile;
  private final Credentials credentials;
  private final RaceproofCluster client;
  private final NodeClient administrator;

  ZonedCluster(Layout layout, int collectorCount) throws IOException {
    this.layout = layout;
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      hosts.add(network.addHost(zone));
      controllers.add(new Node("controller", zone, 0));
    }
    for (int index = 0; index < collectorCount; index++) {
      collectors.add(new Node("collector", index, 1 + index));
    }
    configurationFile =
        Files.writeString(layout.dataDirectory.resolve("raceproof.yaml"), "services: {}\n");
    List<String> addresses = hosts.stream().map(VirtualNetwork.Host::address).toList();
    credentials =
        CredentialsGenerator.createCredentials(
            layout.dataDirectory.resolve("credentials"), addresses);
    administrator = new NodeClient(credentials, TokenKind.ADMIN);
    client =
        new RaceproofCluster(
            addresses.stream().map(Endpoints::formatApiUrl).toList(),
            collectors.stream()
                .map(
                    node ->
                        getZoneAddress(node.zone) + ":" + (Endpoints.DATA_PORT + node.portOffset))
                .toList(),
            credentials);
  }

  void startNodes() throws IOException {
    for (Node node : listNodes()) {
      Files.deleteIfExists(node.getLogFile());
    }
    startStoppedNodes();
    if (!Polling.waitUntil(START_TIMEOUT, this::isReady)) {
      throw new IOException(
          "the nodes were not ready within "
              + START_TIMEOUT.toSeconds()
              + " s; --log-dir keeps their logs");
    }
  }

  void startStoppedNodes() throws IOException {
    for (Node node : listNodes()) {
      node.startIfStopped();
    }
  }

  RaceproofCluster getClient() {
    return client;
  }

  List<Node> listCollectors(int zone) {
    return collectors.stream().filter(node -> node.zone == zone).toList();
  }

  Node findLeader() throws IOException {
    ClusterStatus status = client.getStatus();
    return controllers.stream()
        .filter(node -> status.findNode(node.getId()).filter(NodeStatus::leader).isPresent())
        .findAny()
        .orElseThrow(() -> new IOException("the status names no leader"));
  }

  /** Whether all collectors own partitions and are less than {@code maxLag} behind their logs. */
  boolean isWhole(ClusterStatus status, Duration maxLag) {
    return collectors.stream()
        .allMatch(
            collector ->
                status
                    .findNode(collector.getId())
                    .filter(node -> node.state() == NodeStatus.State.UP)
                    .filter(node -> node.partitionCount() > 0)
                    .map(NodeStatus::ingestion)
                    .filter(ingestion -> ingestion.lagMillis() < maxLag.toMillis())
                    .isPresent());
  }

  String getZoneAddress(int zone) {
    return hosts.get(zone).address();
  }

  /** Drops the packets between {@code zone} and the other zones or the default client address. */
  void cutOffZone(int zone) throws IOException {
    network.dropPackets(VirtualNetwork.CLIENT_ADDRESS, getZoneAddress(zone));
    for (int other = 0; other < ZONE_COUNT; other++) {
      if (other != zone) {
        network.dropPackets(getZoneAddress(zone), getZoneAddress(other));
        network.dropPackets(getZoneAddress(other), getZoneAddress(zone));
      }
    }
  }

  void healPartitions() throws IOException {
    network.healPartitions();
  }

  /** Sends the request of {@code emitters watch} through a node of zone 0. Thread-safe. */
  void retireEndedEmitters(Set<String> emitterIds) throws IOException {
    administrator.sendRequest(
        Endpoints.formatApiUrl(getZoneAddress(0)),
        NodeClient.Request.post(
            "/api/v1/emitters/ended",
            Json.encodeValue(new ApiRequests.EndedEmitters(emitterIds)),
            REQUEST_TIMEOUT));
  }

  @Override
  public void close() {
    listNodes().forEach(Node::killProcess);
  }

  private boolean isReady() {
    try {
      return isWhole(client.getStatus(), REQUEST_TIMEOUT);
    } catch (IOException notReady) {
      return false;
    }
  }

  private List<Node> listNodes() {
    return Stream.concat(controllers.stream(), collectors.stream()).toList();
  }
}
