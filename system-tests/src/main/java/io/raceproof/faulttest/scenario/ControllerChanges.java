package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.disk.DiskSpeed;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.ClusterObserver;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Follows the operator's procedures for controllers under load, by docs/operations.md.
 *
 * @param fillTime how long blobs accumulate first, at about ten per second
 */
public record ControllerChanges(Duration fillTime) implements Scenario {
  private static final Duration DISK_HANG_TIME = Duration.ofMinutes(1);
  private static final long BACKUP_AGE_MILLIS = 10_000;

  private interface Procedure {
    /** Returns whether every step succeeded in time. */
    boolean runSteps() throws IOException;
  }

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    TestCluster cluster = deployment.cluster();
    try (BackgroundLoop unusedConflicts = BackgroundLoop.plantConflicts(deployment.races())) {
      Polling.sleepMillis(fillTime.toMillis());
      boolean finished =
          runProcedure(deployment, "hung_leader_disk", () -> hangLeaderDisk(deployment))
              && runProcedure(deployment, "replace_disks", () -> replaceDisks(cluster))
              && runProcedure(deployment, "replace_voter", () -> replaceVoter(cluster))
              && runProcedure(deployment, "restore_backups", () -> restoreBackups(cluster));
      Progress.printLine(finished ? "all procedures ended" : "a procedure failed");
    }
    return new VoterComparison(cluster).compareVoters("the procedures");
  }

  private static boolean runProcedure(Deployment deployment, String kind, Procedure procedure)
      throws IOException {
    Progress.printLine(kind);
    long startMicros = Micros.readClock();
    boolean recovered = procedure.runSteps();
    deployment.recordFault(kind, "controllers", startMicros, recovered);
    return recovered;
  }

  /** Requires another leader before the first hung fsync returns. */
  private static boolean hangLeaderDisk(Deployment deployment) throws IOException {
    ClusterObserver observer = deployment.clients().observer();
    String leaderId = observer.getLeaderId();
    NodeProcess leader =
        deployment.cluster().listControllers().stream()
            .filter(node -> node.getId().equals(leaderId))
            .findFirst()
            .orElseThrow();
    leader.getDisk().writeSpeed(new DiskSpeed(DISK_HANG_TIME.toMillis(), Long.MAX_VALUE));
    boolean replaced =
        Polling.waitUntil(DISK_HANG_TIME, () -> !observer.getLeaderId().equals(leaderId));
    Progress.printLine("the leader is " + observer.getLeaderId() + ", and was " + leaderId);
    leader.getDisk().writeSpeed(DiskSpeed.NORMAL);
    return awaitReady(deployment.cluster()) && replaced;
  }

  private static boolean replaceDisks(TestCluster cluster) throws IOException {
    for (NodeProcess node : cluster.listControllers()) {
      node.terminateProcess();
      node.getDisk().eraseData();
      if (!awaitReady(cluster)) {
        return false;
      }
    }
    return true;
  }

  /** The spare takes the first controller's vote, and then returns it to an empty disk. */
  private static boolean replaceVoter(TestCluster cluster) throws IOException {
    NodeProcess first = cluster.listControllers().get(0);
    NodeProcess spare = cluster.getSpare();
    spare.setOptions(first.getOptions());
    first.setOptions(
        spare.getOptions().stream()
            .filter(option -> !option.startsWith("--controllers=" + first.getId() + "="))
            .toList());
    boolean replaced = moveVote(cluster, first, spare) && moveVote(cluster, spare, first);
    first.setOptions(spare.getOptions());
    return replaced && awaitReady(cluster);
  }

  private static boolean moveVote(TestCluster cluster, NodeProcess source, NodeProcess target)
      throws IOException {
    target.startIfStopped();
    if (!cluster.runNodesCommand("promote", target) || !cluster.runNodesCommand("drain", source)) {
      return false;
    }
    source.terminateProcess();
    source.getDisk().eraseData();
    return cluster.runNodesCommand("remove", source);
  }

  /** Restores a majority at once, so that only one controller has the latest reports. */
  private static boolean restoreBackups(TestCluster cluster) throws IOException {
    List<NodeProcess> majority = cluster.listControllers().subList(1, TestCluster.CONTROLLER_COUNT);
    for (NodeProcess node : majority) {
      node.terminateProcess();
      node.getDisk().saveBackup();
      if (!awaitReady(cluster)) {
        return false;
      }
    }
    Polling.sleepMillis(BACKUP_AGE_MILLIS);
    for (NodeProcess node : majority) {
      node.killProcess();
      node.getDisk().restoreControllerBackup();
    }
    return awaitReady(cluster);
  }

  private static boolean awaitReady(TestCluster cluster) throws IOException {
    return cluster.superviseUntilReady(TestCluster.RECOVERY_TIMEOUT);
  }
}
