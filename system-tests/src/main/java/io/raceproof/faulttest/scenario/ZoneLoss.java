package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.HistoryIndex;
import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.MockKubernetes;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.ServiceInstance;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Cuts off the leader's zone. Its nodes and emitters keep running and reach each other. The other
 * zones must restore two copies of its batches, retire nobody before the orchestrator gives up its
 * machines, and then report new races within 60 s. Only then does the zone return.
 */
public final class ZoneLoss implements Scenario {
  /** About the time after which Kubernetes marks a silent machine as not ready. */
  private static final Duration EVIDENCE_DELAY = Duration.ofSeconds(40);

  private static final Duration REPORT_DEADLINE = Duration.ofMinutes(1);

  /** Races that precede the retirement stay incomplete, and the watcher polls every 3 s. */
  private static final Duration RETIREMENT_TIME = Duration.ofSeconds(10);

  private static final int RACE_COUNT = 3;

  @Override
  public int getZoneCount() {
    return Zone.COUNT;
  }

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    TestCluster cluster = deployment.cluster();
    List<String> instanceIds =
        Stream.concat(
                deployment.races().getAllInstances().stream().map(ServiceInstance::getId),
                deployment.clients().load().getInstanceIds().stream())
            .toList();
    Zone zone = Zone.findLeaderZone(deployment);
    try (MockKubernetes kubernetes = new MockKubernetes(instanceIds)) {
      Process watcher = startWatcher(cluster, zone, kubernetes);
      try {
        deployment.awaitFirstReport();
        return runOutage(
            deployment,
            zone,
            kubernetes,
            new RosterFaults(cluster, deployment.clients(), instanceIds));
      } finally {
        Commands.killProcess(watcher);
      }
    }
  }

  /** The watcher runs in another zone, and tries the nodes of {@code zone} first. */
  private static Process startWatcher(TestCluster cluster, Zone zone, MockKubernetes kubernetes)
      throws IOException {
    List<String> collectorHosts = cluster.getEndpoints().collectorHosts();
    return cluster.startCommand(
        zone.selectOutside(cluster.getCollectors()).get(0),
        Stream.concat(
                zone.listHosts().stream().filter(collectorHosts::contains), collectorHosts.stream())
            .distinct()
            .toList(),
        "emitters",
        "watch",
        "--kubernetes=" + kubernetes.getUrl());
  }

  private static List<Violation> runOutage(
      Deployment deployment, Zone zone, MockKubernetes kubernetes, RosterFaults roster)
      throws IOException {
    TestCluster cluster = deployment.cluster();
    Clients clients = deployment.clients();
    long startMicros = Micros.readClock();
    zone.service().markUnavailable();
    zone.cutOff(deployment, zone.instanceIds());
    Progress.printLine("cut off " + zone.name() + " with " + zone.instanceIds());
    List<Recorder.Acknowledgement> acknowledgements =
        clients.recorder().listRecentAcknowledgements();
    try (BackgroundLoop unused = BackgroundLoop.plantConflicts(deployment.races())) {
      Polling.sleepMillis(EVIDENCE_DELAY.toMillis());
    }
    new CopyCounter(clients.recorder())
        .countRestoredCopies(acknowledgements, zone.selectOutside(cluster.getCollectors()));

    long evidenceMicros = Micros.readClock();
    kubernetes.setLostInstances(Set.copyOf(zone.instanceIds()));
    Progress.printLine("the orchestrator gives up the machines of " + zone.name());
    List<Violation> violations = checkReports(deployment, evidenceMicros);

    zone.reconnect(deployment);
    kubernetes.setLostInstances(Set.of());
    Progress.printLine(zone.name() + " returns");
    boolean live = roster.awaitLiveEmitters(zone.instanceIds());
    roster.recordError(
        History.RosterError.Type.RUNNING_BUT_RETIRED,
        zone.instanceIds(),
        evidenceMicros,
        Micros.readClock());
    boolean ready = cluster.superviseUntilReady(TestCluster.RECOVERY_TIMEOUT);
    deployment.recordFault("zone_loss", zone.name(), startMicros, live && ready);
    zone.service().startAndAwait();
    try (BackgroundLoop unused = BackgroundLoop.plantConflicts(deployment.races())) {
      Polling.sleepMillis(10_000);
    }
    return violations;
  }

  private static List<Violation> checkReports(Deployment deployment, long evidenceMicros)
      throws IOException {
    Polling.sleepMillis(RETIREMENT_TIME.toMillis());
    List<History.Conflict> races = new ArrayList<>();
    while (races.size() < RACE_COUNT) {
      races.add(deployment.races().plantRace(deployment.races().allocateKey(), REPORT_DEADLINE));
      deployment.races().plantTwin(deployment.races().allocateKey());
    }
    HistoryIndex index = deployment.awaitReports(races, REPORT_DEADLINE);
    List<Violation> violations = new ArrayList<>();
    for (History.Conflict race : races) {
      Duration delay =
          index
              .findReportTime(race)
              .map(time -> time.plusMillis((race.endMicros() - evidenceMicros) / 1000))
              .orElse(null);
      String result =
          race.key()
              + (delay == null
                  ? " had no report while the zone was cut off"
                  : " was reported " + delay.toMillis() + " ms after the evidence");
      Progress.printLine(result);
      if (delay == null || delay.compareTo(REPORT_DEADLINE) > 0) {
        violations.add(Violation.Rule.ZONE_TARGETS_HOLD.createViolation(result));
      }
    }
    return violations;
  }
}
