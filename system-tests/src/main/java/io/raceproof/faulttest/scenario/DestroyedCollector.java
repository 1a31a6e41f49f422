package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Plants one race, and destroys the collector that acknowledges its last write, immediately and
 * permanently.
 */
public final class DestroyedCollector implements Scenario {
  private static final Duration REPORT_DEADLINE = Duration.ofMinutes(1);

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    Recorder recorder = deployment.clients().recorder();
    Polling.sleepMillis(deployment.random().nextInt(3000, 4000));
    String key = deployment.races().allocateKey();
    deployment.races().plantRace(key, REPORT_DEADLINE);
    Instant deadline = Instant.now().plus(REPORT_DEADLINE);
    List<String> collectorHosts;
    do {
      if (Instant.now().isAfter(deadline)) {
        return List.of(
            Violation.Rule.BATCHES_ARE_ACKNOWLEDGED.createViolation(
                "the accesses to " + key + " were not acknowledged"));
      }
      Polling.sleepMillis(1);
      collectorHosts =
          recorder.listRecentAcknowledgements().stream()
              .flatMap(
                  acknowledgement ->
                      acknowledgement.batch().accesses().stream()
                          .filter(access -> access.key().equals(key))
                          .map(access -> acknowledgement.collectorHost()))
              .toList();
    } while (collectorHosts.size() < History.Conflict.ACCESS_COUNT);
    String host = collectorHosts.get(collectorHosts.size() - 1);
    NodeProcess node =
        deployment.cluster().getCollectors().stream()
            .filter(collector -> collector.getAddress().equals(host))
            .findFirst()
            .orElseThrow();
    long startMicros = Micros.readClock();
    node.killProcess();
    node.getDisk().eraseData();
    // A destroyed machine does not even refuse connections.
    deployment.cluster().getNetwork().dropPackets("all", node.getAddress());
    String detail =
        node.getId()
            + (node.getId().equals(deployment.clients().observer().getLeaderId())
                ? " (leader)"
                : "");
    Progress.printLine("destroyed " + detail);
    recorder.addFault(
        new History.Fault("destroy", detail, startMicros, Long.MAX_VALUE, Long.MAX_VALUE, true));
    Polling.sleepMillis(10_000);
    return List.of();
  }
}
