package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.cluster.VirtualNetwork;
import io.raceproof.faulttest.disk.DiskSpeed;
import io.raceproof.faulttest.disk.NodeDisk;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Injects one fault at a time, undoes it, and waits until all nodes are ready. Confined to one
 * thread.
 */
final class FaultInjector {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private final TestCluster cluster;
  private final Clients clients;
  private final Random random;

  /** Batches acknowledged before this time may have lost a copy to a destroyed disk. */
  private long diskLossMicros;

  FaultInjector(Deployment deployment) {
    cluster = deployment.cluster();
    clients = deployment.clients();
    random = deployment.random();
  }

  /** Returns whether the cluster recovered. */
  boolean injectFault(FaultKind kind) throws IOException {
    List<NodeProcess> collectors = cluster.getCollectors();
    NodeProcess drawn = collectors.get(random.nextInt(collectors.size()));
    NodeProcess node =
        random.nextBoolean()
            ? drawn
            : collectors.stream().filter(this::isLeader).findFirst().orElse(drawn);
    // Most faults outlast failure detection, and one in six outlasts the window deadline.
    long durationMillis = random.nextInt(6) == 0 ? 20_000 : random.nextInt(500, 9000);
    String target = node.getId() + (isLeader(node) ? " (leader)" : "");
    long startMicros = Micros.readClock();
    String detail = beginFault(kind, node, target) + " for " + durationMillis + " ms";
    Progress.printLine(Json.formatEnum(kind) + " " + detail);
    Polling.sleepMillis(durationMillis);
    undoFaults(node);
    long undoneMicros = Micros.readClock();
    if (kind == FaultKind.CORRUPT_SECTOR && replaceDiskIfRefused(node)) {
      detail += "; the node refused to start, and its disk was replaced";
    }
    boolean recovered = cluster.superviseUntilReady(RECOVERY_TIMEOUT);
    clients
        .recorder()
        .addFault(
            new History.Fault(
                Json.formatEnum(kind),
                detail,
                startMicros,
                undoneMicros,
                Micros.readClock(),
                recovered));
    return recovered;
  }

  /** Returns a description of what was hit; {@code target} describes {@code node}. */
  private String beginFault(FaultKind kind, NodeProcess node, String target) throws IOException {
    switch (kind) {
      case KILL -> node.killProcess();
      case PAUSE -> node.pauseProcess();
      case FULL_DISK -> node.fillDisk();
      case SLOW_DISK ->
          node.getDisk().writeSpeed(new DiskSpeed(random.nextInt(300, 6000), Long.MAX_VALUE));
      case PARTITION, ONE_WAY_PARTITION, ONE_WAY_CONNECTIONS, LINK_PARTITION -> {
        return target + partitionNetwork(kind, node);
      }
      case POWER_LOSS -> {
        node.killProcess();
        return target + ", losing " + node.getDisk().dropUnsyncedWrites(random) + " writes,";
      }
      case CORRUPT_SECTOR -> {
        return target + ", " + stopForDiskLoss(node).corruptSector(random) + ",";
      }
      case EMPTY_DISK -> stopForDiskLoss(node).eraseData();
      case STALE_DISK -> restoreOldDisk(node);
      case CLUSTER_POWER_LOSS -> {
        cutClusterPower();
        return "all nodes";
      }
      case KILL_SANDBOX -> {
        cluster.getSandbox().killProcess();
        return cluster.getSandbox().getId();
      }
      case REORDERED_BATCHES -> {
        clients.faults().setScrambling(true);
        return "all emitters";
      }
      case WITHHELD_BATCH, DISCONNECTED_EMITTER -> {
        return disturbEmitter(kind);
      }
    }
    return target;
  }

  private void undoFaults(NodeProcess node) throws IOException {
    cluster.getNetwork().healPartitions();
    clients.faults().setScrambling(false);
    clients.faults().reconnectInstances();
    node.getDisk().writeSpeed(DiskSpeed.NORMAL);
    node.freeDisk();
    node.resumeProcess();
  }

  private String partitionNetwork(FaultKind kind, NodeProcess node) throws IOException {
    VirtualNetwork network = cluster.getNetwork();
    List<String> peers =
        new ArrayList<>(
            cluster.listNodes().stream()
                .filter(other -> !other.equals(node))
                .map(NodeProcess::getAddress)
                .toList());
    if (kind == FaultKind.LINK_PARTITION) {
      peers = List.of(peers.get(random.nextInt(cluster.getCollectors().size() - 1)));
    } else if (random.nextBoolean()) {
      peers.add(VirtualNetwork.CLIENT_ADDRESS);
    }
    boolean outgoing = random.nextBoolean();
    boolean symmetric = kind == FaultKind.PARTITION || kind == FaultKind.LINK_PARTITION;
    for (String peer : peers) {
      String source = outgoing ? node.getAddress() : peer;
      String destination = outgoing ? peer : node.getAddress();
      if (kind == FaultKind.ONE_WAY_CONNECTIONS) {
        network.dropOutgoingConnections(source, destination);
      } else if (symmetric) {
        network.dropPackets(peer, node.getAddress());
        network.dropPackets(node.getAddress(), peer);
      } else {
        network.dropPackets(source, destination);
      }
    }
    return (symmetric ? " and " : outgoing ? " to " : " from ") + peers;
  }

  private String disturbEmitter(FaultKind kind) {
    List<String> instanceIds =
        Stream.concat(
                clients.load().getInstanceIds().stream(),
                IntStream.range(0, RaceDriver.INSTANCE_COUNT).mapToObj(RaceDriver::getInstanceId))
            .toList();
    String instanceId = instanceIds.get(random.nextInt(instanceIds.size()));
    if (kind == FaultKind.WITHHELD_BATCH) {
      clients
          .faults()
          .withholdBatch(
              events ->
                  events.stream()
                      .anyMatch(event -> event.origin().instanceId().equals(instanceId)));
    } else {
      clients.faults().disconnectInstance(instanceId);
    }
    return instanceId;
  }

  /** Restores a copy of the disk that is 5 s old or, if the node has one, an earlier fault's. */
  private void restoreOldDisk(NodeProcess node) throws IOException {
    if (random.nextBoolean() || !node.getDisk().hasBackup()) {
      node.pauseProcess();
      node.getDisk().saveBackup();
      node.resumeProcess();
      Polling.sleepMillis(5000);
    }
    stopForDiskLoss(node).restoreBackup();
  }

  private NodeDisk stopForDiskLoss(NodeProcess node) {
    node.killProcess();
    diskLossMicros = Micros.readClock() + Micros.SECOND;
    return node.getDisk();
  }

  /**
   * Kills all nodes, drops their unsynced writes, and counts the copies of the latest acknowledged
   * batches.
   */
  private void cutClusterPower() throws IOException {
    cluster.listNodes().parallelStream().forEach(NodeProcess::killProcess);
    List<Recorder.Acknowledgement> acknowledgements =
        clients.recorder().listRecentAcknowledgements().stream()
            .filter(
                acknowledgement -> acknowledgement.batch().acknowledgedMicros() > diskLossMicros)
            .toList();
    List<Set<Bytes>> disks = new ArrayList<>();
    for (NodeProcess node : cluster.getCollectors()) {
      node.getDisk().dropUnsyncedWrites(random);
      disks.add(
          node.getDisk()
              .findStored(
                  acknowledgements.stream().map(Recorder.Acknowledgement::content).toList()));
    }
    acknowledgements.forEach(
        acknowledgement ->
            clients
                .recorder()
                .addCopyCount(
                    new History.CopyCount(
                        acknowledgement.batch().header().id(),
                        (int)
                            disks.stream()
                                .filter(stored -> stored.contains(acknowledgement.content()))
                                .count())));
  }

  /** A node may refuse a corrupt disk. An operator then gives it an empty one. */
  private boolean replaceDiskIfRefused(NodeProcess node) throws IOException {
    node.restartIfStopped();
    Polling.waitUntil(RECOVERY_TIMEOUT, () -> !node.isRunning() || cluster.isReady(node));
    if (node.isRunning()) {
      return false;
    }
    stopForDiskLoss(node).eraseData();
    return true;
  }

  private boolean isLeader(NodeProcess node) {
    return node.getId().equals(clients.observer().getLeaderId());
  }
}
