package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.cluster.HostClock;
import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.faulttest.load.ServiceInstance;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Moves the clocks of two collectors apart in growing steps, and then corrects them. Each step is
 * first a jump under the running processes, and then their skew after a restart. The two instances
 * that serve deposits each follow one of those collectors, and their own clocks are off by ten
 * times as much in the opposite direction.
 */
public final class SkewedClocks implements Scenario {
  private static final List<Long> SPREAD_MILLIS = List.of(50L, 500L, 2000L, 10_000L, 40_000L, 0L);
  private static final int EMITTER_OFFSET_FACTOR = -10;
  private static final long JUMP_MILLIS = 8000;
  private static final long SKEW_MILLIS = 20_000;

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    HostClock.isolateSharedMemory();
    RaceDriver races = deployment.races();
    List<NodeProcess> collectors = new ArrayList<>(deployment.cluster().getCollectors());
    Collections.shuffle(collectors, deployment.random());
    List<NodeProcess> skewed = collectors.subList(0, 2);
    for (int index = 0; index < skewed.size(); index++) {
      int collectorIndex = deployment.cluster().getCollectors().indexOf(skewed.get(index));
      String address = deployment.clients().proxy().listAddresses().get(collectorIndex);
      races.getInstances().get(index).setCollectorAddresses(List.of(address));
    }
    try (BackgroundLoop unusedConflicts = BackgroundLoop.plantConflicts(races);
        BackgroundLoop unusedSequences =
            new BackgroundLoop(
                500, iteration -> races.plantSequence(races.allocateKey(), iteration % 2))) {
      for (long spreadMillis : SPREAD_MILLIS) {
        if (!applySpread(deployment, skewed, spreadMillis)) {
          break;
        }
      }
      Polling.sleepMillis(SKEW_MILLIS);
    }
    return List.of();
  }

  /** Returns whether the cluster became ready after the restarts. */
  private static boolean applySpread(
      Deployment deployment, List<NodeProcess> skewed, long spreadMillis) throws IOException {
    List<ServiceInstance> instances = deployment.races().getInstances().subList(0, skewed.size());
    String detail =
        skewed.get(0).getId() + " " + spreadMillis + " ms ahead of " + skewed.get(1).getId();
    Progress.printLine("setting " + detail);
    long jumpMicros = Micros.readClock();
    for (int index = 0; index < skewed.size(); index++) {
      Duration offset = Duration.ofMillis((index == 0 ? spreadMillis : -spreadMillis) / 2);
      skewed.get(index).getClock().setOffset(offset);
      instances.get(index).getClock().setOffset(offset.multipliedBy(EMITTER_OFFSET_FACTOR));
    }
    // Until their first restart, the processes run without libfaketime.
    if (spreadMillis != SPREAD_MILLIS.get(0)) {
      Polling.sleepMillis(JUMP_MILLIS);
      deployment.recordFault(
          "clock_jump", detail, jumpMicros, skewed.stream().allMatch(NodeProcess::isRunning));
    }
    long skewMicros = Micros.readClock();
    boolean recovered = true;
    for (int index = 0; index < skewed.size() && recovered; index++) {
      instances.get(index).terminateProcess();
      recovered = deployment.cluster().restartInTurn(List.of(skewed.get(index)));
      instances.get(index).startAndAwait();
    }
    Polling.sleepMillis(SKEW_MILLIS);
    deployment.recordFault("clock_skew", detail, skewMicros, recovered);
    return recovered;
  }
}
