package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.RaceDriver;
import java.util.Random;

/** The running parts of one test on this machine. */
public record Deployment(
    TestCluster cluster, Clients clients, RaceDriver races, ReportRerunner reports, Random random) {
  /** Records a fault that ends now. */
  void recordFault(String kind, String detail, long startMicros, boolean recovered) {
    long endMicros = Micros.readClock();
    clients
        .recorder()
        .addFault(new History.Fault(kind, detail, startMicros, endMicros, endMicros, recovered));
  }
}
