package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.RevisionClient;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Restores the controllers one at a time under load: into their own history, and after all have
 * started empty. It compares the voters after each restore.
 */
public final class Restores implements Scenario {
  private final Duration fillTime;
  private final List<Violation> violations = new ArrayList<>();

  /** {@code fillTime} is how long each history collects reports and decisions before a restore. */
  public Restores(Duration fillTime) {
    this.fillTime = fillTime;
  }

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    try (BackgroundLoop unusedConflicts = BackgroundLoop.plantConflicts(deployment.races())) {
      deployment.awaitFirstReport();
      repeatDrain(deployment);
      restoreOldBackups(deployment);
      restoreAfterEmptyStart(deployment);
      repeatDrain(deployment);
    }
    return violations;
  }

  /** Every node gets a copy of a {@code drain} after the {@code undrain} that followed it. */
  private void repeatDrain(Deployment deployment) throws IOException {
    Progress.printLine("repeat_drain");
    long startMicros = Micros.readClock();
    TestCluster cluster = deployment.cluster();
    List<String> hosts = cluster.getEndpoints().collectorHosts();
    NodeProcess target = cluster.getCollectors().get(deployment.random().nextInt(hosts.size()));
    RevisionClient client = new RevisionClient(cluster.getEndpoints());
    NodeClient.Request drain =
        client.prepareCommand(
            hosts.get(0), "POST", "/api/v1/nodes/" + target.getId() + "/drain", Bytes.EMPTY);
    boolean acknowledged =
        Polling.waitUntil(
                TestCluster.RECOVERY_TIMEOUT, () -> client.sendCommand(hosts.get(0), drain))
            && cluster.runNodesCommand("undrain", target);
    hosts.forEach(host -> client.sendCommand(host, drain));
    if (deployment
        .clients()
        .observer()
        .awaitStatus(
            TestCluster.RECOVERY_TIMEOUT,
            status -> status.findNode(target.getId()).filter(node -> !node.draining()).isPresent())
        .isEmpty()) {
      violations.add(
          Violation.Rule.COMMANDS_APPLY_ONCE.createViolation(
              target.getId() + " is draining after `nodes undrain`"));
    }
    deployment.recordFault(
        "repeat_drain", target.getId(), startMicros, awaitReady(cluster) && acknowledged);
  }

  private void restoreOldBackups(Deployment deployment) throws IOException {
    TestCluster cluster = deployment.cluster();
    for (NodeProcess node : cluster.listControllers()) {
      long startMicros = Micros.readClock();
      node.terminateProcess();
      node.getDisk().saveBackup();
      deployment.recordFault("backup", node.getId(), startMicros, awaitReady(cluster));
    }
    Polling.sleepMillis(fillTime.toMillis());
    for (NodeProcess node : cluster.listControllers()) {
      restoreController(deployment, node, "restore_old_backup", Micros.readClock());
    }
  }

  /** The backups are the disks at the crash, so they hold all that was acknowledged. */
  private void restoreAfterEmptyStart(Deployment deployment) throws IOException {
    Progress.printLine(History.Fault.EMPTY_START);
    long startMicros = Micros.readClock();
    TestCluster cluster = deployment.cluster();
    List<NodeProcess> controllers = cluster.listControllers();
    controllers.forEach(NodeProcess::killProcess);
    for (NodeProcess node : controllers) {
      node.getDisk().saveBackup();
      node.getDisk().eraseControllerData();
    }
    if (awaitReady(cluster)) {
      deployment.awaitFirstReport();
      Polling.sleepMillis(fillTime.toMillis());
    }
    // An entry that the old leader committed may be on any two of the disks.
    restoreController(deployment, controllers.get(0), "restore_other_history", Micros.readClock());
    restoreController(deployment, controllers.get(1), History.Fault.EMPTY_START, startMicros);
    restoreController(deployment, controllers.get(2), "restore_other_history", Micros.readClock());
  }

  /** Records a fault of {@code kind} that lasts until the node is ready. */
  private void restoreController(
      Deployment deployment, NodeProcess node, String kind, long startMicros) throws IOException {
    Progress.printLine("restoring " + node.getId());
    node.killProcess();
    node.getDisk().restoreControllerBackup();
    deployment.recordFault(kind, node.getId(), startMicros, awaitReady(deployment.cluster()));
    violations.addAll(
        new VoterComparison(deployment.cluster()).compareVoters(kind + " " + node.getId()));
  }

  private static boolean awaitReady(TestCluster cluster) throws IOException {
    return cluster.superviseUntilReady(TestCluster.RECOVERY_TIMEOUT);
  }
}
