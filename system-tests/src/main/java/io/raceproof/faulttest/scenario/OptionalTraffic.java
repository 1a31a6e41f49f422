package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.load.CheckoutDriver;
import io.raceproof.faulttest.load.DecisionClient;
import io.raceproof.faulttest.load.RaceDriver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The traffic of {@code --depth} and {@code --decisions}, which runs beside any scenario. Confined
 * to the thread that injects faults.
 */
public final class OptionalTraffic implements AutoCloseable {
  private static final long LOOP_DELAY_MILLIS = 1000;

  /** In iterations. A proof in a checkout occupies a sandbox slot for most of that time. */
  private static final int DEEP_RACE_PERIOD = 25;

  private static final int ANOMALY_PERIOD = 15;

  private final RaceDriver races;
  private final @Nullable DecisionClient decisions;
  private final List<BackgroundLoop> loops = new ArrayList<>();
  private boolean decisionsStarted;

  /** {@code decisions} is null without {@code --decisions}. */
  public OptionalTraffic(RaceDriver races, @Nullable DecisionClient decisions) {
    this.races = races;
    this.decisions = decisions;
  }

  /** Sends correct checkouts, and plants a race and a twin about every 27 s. */
  public void startCheckouts() {
    CheckoutDriver checkouts = races.getCheckouts();
    if (!checkouts.isAvailable()) {
      return;
    }
    checkouts.sendBackgroundCheckouts();
    loops.add(
        new BackgroundLoop(
            100,
            iteration -> {
              if (checkouts.isAvailable()) {
                checkouts.sendBackgroundCheckouts();
              }
            }));
    loops.add(
        new BackgroundLoop(
            LOOP_DELAY_MILLIS,
            iteration -> {
              if (iteration % DEEP_RACE_PERIOD == 0 && checkouts.isAvailable()) {
                checkouts.plantRace(races.allocateKey());
                checkouts.plantTwin(races.allocateKey(), iteration / DEEP_RACE_PERIOD % 2 == 0);
              }
            }));
  }

  /**
   * Plants a lost view count about every 16 s, and sends about three decisions per second. Does
   * nothing the second time.
   */
  public void startDecisions() {
    DecisionClient client = decisions;
    if (client == null || decisionsStarted) {
      return;
    }
    decisionsStarted = true;
    loops.add(
        new BackgroundLoop(
            LOOP_DELAY_MILLIS,
            iteration -> {
              if (iteration % ANOMALY_PERIOD == 0) {
                races.plantRace(races.allocateViewKey(), RaceDriver.PROMISED_REPORT_TIME);
              }
            }));
    loops.add(new BackgroundLoop(300, iteration -> client.decideAndRead()));
  }

  /** Reads what the cluster has kept of the decisions. Call it after {@link #close}. */
  public void readFinalDecisions() {
    if (decisions != null) {
      decisions.readAllDecisions();
    }
  }

  @Override
  public void close() {
    loops.forEach(BackgroundLoop::close);
  }
}
