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
import io.raceproof.faulttest.load.ServiceInstance;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Injects a group of faults, undoes them, and waits until all nodes are ready. Confined to one
 * thread.
 */
final class FaultInjector {
  /** Longer than the retention of the log and the shards. */
  private static final long LONG_FAULT_MILLIS = 130_000;

  private final TestCluster cluster;
  private final Clients clients;
  private final List<ServiceInstance> instances;
  private final Random random;
  private final CopyCounter copies;
  private final MembershipChanges membership;
  private final RosterFaults roster;
  private final Degradations degradations;

  /** The steps that end the active faults once all nodes are ready. */
  private final List<FinalStep> finalSteps = new ArrayList<>();

  private final Set<ServiceInstance> vanishedInstances = new HashSet<>();

  interface FinalStep {
    /** Returns whether the step succeeded. */
    boolean runStep() throws IOException;
  }

  private record ActiveFault(FaultKind kind, NodeProcess node, String detail, long startMicros) {}

  FaultInjector(Deployment deployment) {
    cluster = deployment.cluster();
    clients = deployment.clients();
    instances = deployment.races().getAllInstances();
    random = deployment.random();
    degradations = new Degradations(cluster.getNetwork(), random);
    copies = new CopyCounter(clients.recorder());
    membership = new MembershipChanges(cluster, clients.recorder(), copies);
    roster =
        new RosterFaults(
            cluster,
            clients,
            Stream.concat(
                    clients.load().getInstanceIds().stream(),
                    instances.stream().map(ServiceInstance::getId))
                .toList());
  }

  /**
   * Starts {@code kinds} in order, each on another node, and returns whether the cluster recovered.
   */
  boolean injectFaults(List<FaultKind> kinds, boolean prolonged) throws IOException {
    List<NodeProcess> unaffected = new ArrayList<>(cluster.getCollectors());
    List<ActiveFault> faults = new ArrayList<>();
    for (FaultKind kind : kinds) {
      NodeProcess drawn = drawElement(unaffected);
      NodeProcess node =
          random.nextBoolean()
              ? drawn
              : unaffected.stream().filter(this::isLeader).findFirst().orElse(drawn);
      unaffected.remove(node);
      long delayMillis =
          faults.size() + 1 < kinds.size()
              ? random.nextInt(2000)
              : Math.max(drawDurationMillis(), prolonged ? LONG_FAULT_MILLIS : 0);
      long startMicros = Micros.readClock();
      String detail =
          beginFault(kind, node, prolonged)
              + (faults.size() + 1 < kinds.size()
                  ? ", overlapping the next fault"
                  : " for " + delayMillis + " ms");
      Progress.printLine(Json.formatEnum(kind) + " " + detail);
      faults.add(new ActiveFault(kind, node, detail, startMicros));
      Polling.sleepMillis(delayMillis);
    }
    long undoneMicros = Micros.readClock();
    undoFaults();
    for (ActiveFault fault : faults) {
      if (fault.kind == FaultKind.CORRUPT_SECTOR) {
        replaceDiskIfRefused(fault.node);
      }
    }
    boolean recovered = cluster.superviseUntilReady(TestCluster.RECOVERY_TIMEOUT);
    for (FinalStep step : finalSteps) {
      recovered = recovered && step.runStep();
    }
    finalSteps.clear();
    for (ActiveFault fault : faults) {
      clients
          .recorder()
          .addFault(
              new History.Fault(
                  Json.formatEnum(fault.kind),
                  fault.detail,
                  fault.startMicros,
                  undoneMicros,
                  Micros.readClock(),
                  recovered));
    }
    return recovered;
  }

  /** Most faults outlast failure detection, and one in six outlasts the window deadline. */
  private long drawDurationMillis() {
    return random.nextInt(6) == 0 ? 20_000 : random.nextInt(500, 9000);
  }

  /** Returns a description of what was hit. */
  private String beginFault(FaultKind kind, NodeProcess node, boolean prolonged)
      throws IOException {
    String target = node.getId() + (isLeader(node) ? " (leader)" : "");
    switch (kind) {
      case KILL -> node.killProcess();
      case PAUSE -> node.pauseProcess();
      case FULL_DISK -> node.fillDisk();
      case SLOW_DISK ->
          node.getDisk().writeSpeed(new DiskSpeed(random.nextInt(300, 6000), Long.MAX_VALUE));
      case PARTITION, ONE_WAY_PARTITION, ONE_WAY_CONNECTIONS, LINK_PARTITION -> {
        return target + partitionNetwork(kind, node);
      }
      case SLOW_LINK, LOSSY_LINK, FLAPPING_LINK, STARVED_CPU -> {
        return target + degradations.degradeNode(kind, node);
      }
      case CONTROLLER_PARTITION -> {
        cluster.partitionControllers();
        return "all controllers";
      }
      case POWER_LOSS -> {
        node.killProcess();
        return target + ", losing " + node.getDisk().dropUnsyncedWrites(random) + " writes";
      }
      case CORRUPT_SECTOR -> {
        return target + ", " + stopForDiskLoss(node).corruptSector(random);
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
      case KILL_EMITTER, PAUSE_EMITTER, RESTART_EMITTER -> {
        return signalInstance(kind, prolonged);
      }
      case VANISHED_HOST -> {
        ServiceInstance instance = drawElement(instances);
        vanishedInstances.add(instance);
        finalSteps.add(roster.removeHost(instance));
        return instance.getId();
      }
      case WRONG_RETIREMENT -> {
        String instanceId = drawElement(roster.instanceIds());
        boolean disconnected = random.nextBoolean();
        finalSteps.add(roster.retireRunningInstance(instanceId, disconnected));
        return instanceId + (disconnected ? " while disconnected" : "");
      }
      case WRONG_SYNC -> {
        finalSteps.add(roster.syncWrongList());
        return "all emitters";
      }
      case ADD_COLLECTOR -> {
        boolean added = membership.addSpare();
        finalSteps.add(() -> added && membership.removeSpare());
        return cluster.getSpare().getId();
      }
      case DRAIN_COLLECTOR -> {
        CompletableFuture<Boolean> drained = membership.startDrain(node);
        finalSteps.add(() -> drained.join() && cluster.runNodesCommand("undrain", node));
      }
      case ROLLING_RESTART -> {
        boolean restarted = cluster.restartInTurn(cluster.listNodes());
        finalSteps.add(() -> restarted);
        return "all nodes";
      }
    }
    return target;
  }

  private void undoFaults() throws IOException {
    degradations.restoreNodes();
    cluster.getNetwork().healPartitions();
    clients.faults().setScrambling(false);
    clients.faults().reconnectInstances();
    for (ServiceInstance instance : instances) {
      instance.resumeProcess();
    }
    for (NodeProcess node : cluster.listNodes()) {
      node.getDisk().writeSpeed(DiskSpeed.NORMAL);
      node.freeDisk();
      node.resumeProcess();
      node.startIfStopped();
    }
    for (ServiceInstance instance : instances) {
      if (!vanishedInstances.remove(instance)) {
        instance.startAndAwait();
      }
    }
  }

  private String signalInstance(FaultKind kind, boolean prolonged) throws IOException {
    ServiceInstance instance = drawElement(instances);
    switch (kind) {
      case KILL_EMITTER -> instance.killProcess();
      case PAUSE_EMITTER -> {
        if (prolonged) {
          // Its requests would time out with or without the agent.
          instance.markUnavailable();
          Polling.sleepMillis(3000);
        }
        instance.pauseProcess();
      }
      default -> instance.terminateProcess();
    }
    return instance.getId();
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
    String instanceId = drawElement(roster.instanceIds());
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

  /** Once all nodes are ready again, the latest acknowledged batches must have two copies. */
  private NodeDisk stopForDiskLoss(NodeProcess node) {
    node.killProcess();
    copies.markDiskLoss();
    List<Recorder.Acknowledgement> latest = clients.recorder().listRecentAcknowledgements();
    finalSteps.add(
        () -> {
          copies.countRestoredCopies(latest, cluster.getCollectors());
          return true;
        });
    return node.getDisk();
  }

  /**
   * Kills all nodes, drops their unsynced writes, and counts the copies of the latest acknowledged
   * batches.
   */
  private void cutClusterPower() throws IOException {
    List<NodeProcess> collectors =
        Stream.concat(cluster.getCollectors().stream(), Stream.of(cluster.getSpare())).toList();
    Stream.concat(collectors.stream(), Stream.of(cluster.getSandbox()))
        .parallel()
        .forEach(NodeProcess::killProcess);
    List<Recorder.Acknowledgement> acknowledgements =
        clients.recorder().listRecentAcknowledgements();
    for (NodeProcess node : collectors) {
      node.getDisk().dropUnsyncedWrites(random);
    }
    copies.countCopies(acknowledgements, collectors);
  }

  /** A node may refuse a corrupt disk. An operator then gives it an empty one. */
  private void replaceDiskIfRefused(NodeProcess node) throws IOException {
    Polling.waitUntil(
        TestCluster.RECOVERY_TIMEOUT, () -> !node.isRunning() || cluster.isReady(node));
    if (!node.isRunning()) {
      Progress.printLine(node.getId() + " refused to start, and gets an empty disk");
      stopForDiskLoss(node).eraseData();
    }
  }

  private boolean isLeader(NodeProcess node) {
    return node.getId().equals(clients.observer().getLeaderId());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
