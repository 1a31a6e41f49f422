package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.util.List;

/**
 * Applies each {@link Outage} in turn to all nodes of the leader's zone, while races occur. All
 * emitters keep running. The other zones must restore two copies of the latest batches meanwhile.
 */
public final class ZoneOutages implements Scenario {
  private static final long OUTAGE_MILLIS = 40_000;
  private static final long HEALTHY_MILLIS = 10_000;

  private enum Outage {
    POWER_LOSS,
    PAUSE,
    PARTITION,
    EMPTY_DISKS
  }

  @Override
  public int getZoneCount() {
    return Zone.COUNT;
  }

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    deployment.awaitFirstReport();
    try (BackgroundLoop unused = BackgroundLoop.plantConflicts(deployment.races())) {
      for (Outage outage : Outage.values()) {
        Polling.sleepMillis(HEALTHY_MILLIS);
        if (!runOutage(deployment, outage)) {
          break;
        }
      }
    }
    return List.of();
  }

  /** Returns whether all nodes became ready again. */
  private static boolean runOutage(Deployment deployment, Outage outage) throws IOException {
    TestCluster cluster = deployment.cluster();
    Recorder recorder = deployment.clients().recorder();
    Zone zone = Zone.findLeaderZone(deployment);
    String kind = "zone_" + Json.formatEnum(outage);
    Progress.printLine(kind + " " + zone.name());
    long startMicros = Micros.readClock();
    beginOutage(deployment, zone, outage);
    List<Recorder.Acknowledgement> acknowledgements = recorder.listRecentAcknowledgements();
    Polling.sleepMillis(OUTAGE_MILLIS);
    new CopyCounter(recorder)
        .countRestoredCopies(acknowledgements, zone.selectOutside(cluster.getCollectors()));
    zone.reconnect(deployment);
    for (NodeProcess node : zone.nodes()) {
      node.resumeProcess();
    }
    boolean recovered = cluster.superviseUntilReady(TestCluster.RECOVERY_TIMEOUT);
    deployment.recordFault(kind, zone.name(), startMicros, recovered);
    return recovered;
  }

  private static void beginOutage(Deployment deployment, Zone zone, Outage outage)
      throws IOException {
    if (outage == Outage.POWER_LOSS || outage == Outage.EMPTY_DISKS) {
      zone.nodes().parallelStream().forEach(NodeProcess::killProcess);
    } else if (outage == Outage.PARTITION) {
      zone.cutOff(deployment, List.of());
    }
    for (NodeProcess node : zone.nodes()) {
      switch (outage) {
        case POWER_LOSS -> node.getDisk().dropUnsyncedWrites(deployment.random());
        case PAUSE -> node.pauseProcess();
        case EMPTY_DISKS -> node.getDisk().eraseData();
        case PARTITION -> {}
      }
    }
  }
}
