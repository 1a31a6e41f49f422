package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.HistoryIndex;
import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.disk.DiskSpeed;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Limits the disks' bandwidth, offers ten times the events that they can store for {@code
 * duration}, and then returns to half of the capacity.
 */
public record Overload(Duration duration) implements Scenario {
  private static final DiskSpeed DISK_SPEED = new DiskSpeed(0, 1 << 19);
  private static final int OVERLOAD_FACTOR = 10;
  private static final double MIN_THROUGHPUT_SHARE = 0.8;
  private static final double MAX_MEMORY_GROWTH = 1.25;
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(30);

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    Clients clients = deployment.clients();
    List<NodeProcess> collectors = deployment.cluster().getCollectors();
    Polling.sleepMillis(5000);
    List<History.SentBatch> sample = clients.recorder().takeSnapshot().batches();
    long capacity =
        collectors.size()
            * DISK_SPEED.bytesPerSecond()
            / 2
            * sample.stream().mapToLong(History.SentBatch::countEvents).sum()
            / sample.stream().mapToLong(History.SentBatch::byteCount).sum();
    for (NodeProcess collector : collectors) {
      collector.getDisk().writeSpeed(DISK_SPEED);
    }
    Progress.printLine(
        "the disks can store " + capacity + " events/s; offering " + OVERLOAD_FACTOR * capacity);
    clients.load().setRate(OVERLOAD_FACTOR * capacity);
    long startMicros = Micros.readClock();
    String frequentKey = deployment.races().allocateKey();
    long earlyBytes = repeatRace(deployment, frequentKey);
    long lateBytes = repeatRace(deployment, frequentKey);
    long endMicros = Micros.readClock();
    History during = clients.recorder().takeSnapshot();
    clients.load().setRate(capacity / 2);
    Polling.sleepMillis(RECOVERY_TIME.toMillis());
    clients
        .recorder()
        .addFault(
            new History.Fault(
                "overload",
                "all collectors",
                startMicros,
                endMicros,
                Micros.readClock(),
                collectors.stream().allMatch(NodeProcess::isRunning)));
    History.Conflict afterwards =
        deployment.races().plantRace(deployment.races().allocateKey(), RECOVERY_TIME);
    Polling.sleepMillis(5000);

    double seconds = (endMicros - startMicros) / 1e6;
    double offered =
        during.emissions().stream()
                .filter(emission -> emission.count().epochSecond() >= startMicros / Micros.SECOND)
                .mapToLong(emission -> emission.count().eventCount())
                .sum()
            / seconds;
    double throughput =
        during.batches().stream()
                .filter(
                    batch -> batch.acknowledgedMicros() >= startMicros && batch.isAcknowledged())
                .mapToLong(History.SentBatch::countEvents)
                .sum()
            / seconds;
    String figures =
        String.format(
            Locale.ROOT,
            "offered %.1f and acknowledged %.2f times the capacity; collectors' memory went from %d to %d MiB",
            offered / capacity,
            throughput / capacity,
            earlyBytes >> 20,
            lateBytes >> 20);
    Progress.printLine(figures);
    List<String> failures = new ArrayList<>();
    if (throughput < MIN_THROUGHPUT_SHARE * capacity
        || lateBytes > MAX_MEMORY_GROWTH * earlyBytes) {
      failures.add(figures);
    }
    if (during.finalFindings().stream()
        .noneMatch(
            finding ->
                finding.state() == FindingState.CONFIRMED
                    && finding.resources().contains(frequentKey))) {
      failures.add("the frequent race on " + frequentKey + " was not reported during the overload");
    }
    if (!new HistoryIndex(clients.recorder().takeSnapshot()).isTimely(afterwards)) {
      failures.add(
          "events were still delayed, sampled or dropped "
              + RECOVERY_TIME.toSeconds()
              + " s after the overload");
    }
    return failures.stream().map(Violation.Rule.OVERLOAD_TARGETS_HOLD::createViolation).toList();
  }

  /**
   * Repeats one race for half of the duration, and returns the collectors' peak resident memory.
   */
  private long repeatRace(Deployment deployment, String key) throws IOException {
    long peakBytes = 0;
    for (Instant end = Instant.now().plus(duration.dividedBy(2)); Instant.now().isBefore(end); ) {
      deployment.races().repeatRace(key);
      Polling.sleepMillis(500);
      long residentBytes = 0;
      for (NodeProcess collector : deployment.cluster().getCollectors()) {
        residentBytes += collector.readResidentBytes();
      }
      peakBytes = Math.max(peakBytes, residentBytes);
    }
    return peakBytes;
  }
}
