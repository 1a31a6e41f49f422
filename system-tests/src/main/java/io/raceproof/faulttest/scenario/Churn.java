package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.check.WindowTimeline;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.EmitterFaults;
import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.faulttest.load.ServiceInstance;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Measures the share of complete windows on a healthy fleet and in a rolling deploy of the real
 * service, each for half of {@code duration}, and then for {@code duration} with one instance
 * killed every minute.
 */
public record Churn(Duration duration) implements Scenario {
  private static final double HEALTHY_TARGET = 0.999;
  private static final double KILL_TARGET = 0.9;
  private static final long KILL_INTERVAL_MICROS = 60 * Micros.SECOND;

  /** Longer than the window deadline, so that no successor retires a killed emitter in time. */
  private static final long RESTART_DELAY_MILLIS = 20_000;

  private record Phase(String name, double target, long startMicros, long endMicros) {}

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    List<Phase> phases = new ArrayList<>();
    Duration half = duration.dividedBy(2);
    try (BackgroundLoop unused = BackgroundLoop.plantConflicts(deployment.races())) {
      phases.add(
          runPhase("when healthy", HEALTHY_TARGET, half, iteration -> Polling.sleepMillis(1000)));
      phases.add(
          runPhase(
              "in a rolling deploy",
              HEALTHY_TARGET,
              half,
              iteration -> restartInstance(deployment, iteration)));
      phases.add(
          runPhase(
              "with one emitter killed every minute",
              KILL_TARGET,
              duration,
              iteration -> killInstance(deployment, iteration)));
      Polling.sleepMillis(EmitterFaults.WITHHOLDING_TIME.toMillis());
    }
    WindowTimeline windows =
        new WindowTimeline(deployment.clients().recorder().takeSnapshot().statusSamples());
    List<Violation> violations = new ArrayList<>();
    for (Phase phase : phases) {
      double share = windows.computeCompleteShare(phase.startMicros, phase.endMicros);
      String result =
          String.format(
              Locale.ROOT,
              "%.2f%% of the windows were complete %s; the target is %.1f%%",
              100 * share,
              phase.name,
              100 * phase.target);
      Progress.printLine(result);
      if (share < phase.target) {
        violations.add(Violation.Rule.WINDOW_TARGETS_HOLD.createViolation(result));
      }
    }
    return violations;
  }

  private static Phase runPhase(
      String name, double target, Duration length, BackgroundLoop.Step step) throws IOException {
    long startMicros = Micros.readClock();
    Instant end = Instant.now().plus(length);
    for (int iteration = 0; Instant.now().isBefore(end); iteration++) {
      step.runStep(iteration);
    }
    return new Phase(name, target, startMicros, Micros.readClock());
  }

  private static void restartInstance(Deployment deployment, int iteration) throws IOException {
    ServiceInstance instance = selectInstance(deployment, iteration);
    long startMicros = Micros.readClock();
    instance.terminateProcess();
    instance.startAndAwait();
    deployment.recordFault(
        Json.formatEnum(FaultKind.RESTART_EMITTER), instance.getId(), startMicros, true);
    Polling.sleepMillis(deployment.random().nextInt(1000, 4000));
  }

  /** The kill directly follows a race, whose last events are then usually lost. */
  private static void killInstance(Deployment deployment, int iteration) throws IOException {
    ServiceInstance instance = selectInstance(deployment, iteration);
    long startMicros = Micros.readClock();
    deployment.races().plantRace(deployment.races().allocateKey(), RaceDriver.PROMISED_REPORT_TIME);
    instance.killProcess();
    Progress.printLine("killed " + instance.getId());
    Polling.sleepMillis(RESTART_DELAY_MILLIS);
    instance.startAndAwait();
    deployment.recordFault(
        Json.formatEnum(FaultKind.KILL_EMITTER), instance.getId(), startMicros, true);
    Polling.sleepMillis(
        Math.max(0, startMicros + KILL_INTERVAL_MICROS - Micros.readClock()) / 1000);
  }

  private static ServiceInstance selectInstance(Deployment deployment, int iteration) {
    return deployment.races().getInstances().get(iteration % RaceDriver.INSTANCE_COUNT);
  }
}
