package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.faulttest.load.ServiceInstance;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.util.List;

/**
 * Replaces an older release under load: first the nodes, and then the agents.
 *
 * @param rolling whether the nodes restart one at a time. Otherwise they all stop while their
 *     controllers are partitioned, so the new release must find the latest races in the old logs
 */
public record Upgrade(boolean rolling) implements Scenario {
  private static final long PHASE_MILLIS = 20_000;
  private static final long BACKLOG_MILLIS = 10_000;

  /** The synthetic emitters are of the new release, which old collectors need not understand. */
  @Override
  public boolean startsSyntheticLoad() {
    return true;
  }

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    RaceDriver races = deployment.races();
    try (BackgroundLoop unusedConflicts = BackgroundLoop.plantConflicts(races);
        BackgroundLoop unusedLoad =
            new BackgroundLoop(2, iteration -> races.sendBackgroundRequests())) {
      Polling.sleepMillis(PHASE_MILLIS);
      if (!Polling.waitUntil(
          RaceDriver.PROMISED_REPORT_TIME, deployment.reports()::saveFirstBundle)) {
        throw new IOException("the release of --upgrade-from reported no race");
      }
      long startMicros = Micros.readClock();
      boolean recovered = upgradeNodes(deployment.cluster());
      deployment.recordFault("upgrade", "all nodes", startMicros, recovered);
      if (recovered) {
        deployment.clients().startTraffic(races.getAllInstances().size());
        deployment.traffic().startDecisions();
        Polling.sleepMillis(PHASE_MILLIS);
        upgradeAgents(races);
        Polling.sleepMillis(PHASE_MILLIS);
      }
    }
    return List.of();
  }

  private boolean upgradeNodes(TestCluster cluster) throws IOException {
    Progress.printLine("upgrading the nodes");
    if (rolling) {
      for (NodeProcess node : cluster.listNodes()) {
        node.setRelease(Release.getCurrent());
        if (!cluster.restartInTurn(List.of(node))) {
          return false;
        }
        Progress.printLine("upgraded " + node.getId());
        Polling.sleepMillis(BACKLOG_MILLIS);
      }
      return true;
    }
    // Candidates accumulate in the replay queue, and then batches in the logs.
    cluster.getSandbox().terminateProcess();
    Polling.sleepMillis(BACKLOG_MILLIS);
    cluster.partitionControllers();
    Polling.sleepMillis(BACKLOG_MILLIS);
    for (NodeProcess node : cluster.listNodes()) {
      node.killProcess();
      node.setRelease(Release.getCurrent());
    }
    cluster.getNetwork().healPartitions();
    return cluster.superviseUntilReady(TestCluster.RECOVERY_TIMEOUT);
  }

  private static void upgradeAgents(RaceDriver races) throws IOException {
    String agentJar = Release.getCurrent().findAgentJar();
    for (ServiceInstance instance : races.getAllInstances()) {
      instance.terminateProcess();
      instance.setAgentJar(agentJar);
      instance.startAndAwait();
      Progress.printLine("upgraded " + instance.getId());
      if (races.getInstances().contains(instance)) {
        Polling.sleepMillis(BACKLOG_MILLIS);
      }
    }
  }
}
