package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.HistoryIndex;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** The running parts of one test on this machine. */
public record Deployment(
    TestCluster cluster,
    Clients clients,
    RaceDriver races,
    OptionalTraffic traffic,
    ReportRerunner reports,
    Random random) {
  /** Plants a race and waits for its report, so that a fault meets a cluster that has started. */
  void awaitFirstReport() throws IOException {
    Duration timeout = RaceDriver.PROMISED_REPORT_TIME;
    awaitReports(List.of(races.plantRace(races.allocateKey(), timeout)), timeout);
  }

  /** Returns the history once it has a report of each of {@code conflicts}, or at the timeout. */
  HistoryIndex awaitReports(List<History.Conflict> conflicts, Duration timeout) throws IOException {
    Polling.waitUntil(
        timeout,
        () -> {
          Polling.sleepMillis(1000);
          HistoryIndex index = new HistoryIndex(clients.recorder().takeSnapshot());
          return conflicts.stream().map(index::findReportTime).allMatch(Optional::isPresent);
        });
    return new HistoryIndex(clients.recorder().takeSnapshot());
  }

  /** Records a fault that ends now. */
  void recordFault(String kind, String detail, long startMicros, boolean recovered) {
    long endMicros = Micros.readClock();
    clients
        .recorder()
        .addFault(new History.Fault(kind, detail, startMicros, endMicros, endMicros, recovered));
  }
}
