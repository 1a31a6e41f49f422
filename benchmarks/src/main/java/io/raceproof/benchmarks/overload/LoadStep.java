package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Sets a fleet's rate second by second, and prints its counts to standard error. */
final class LoadStep {
  private static final double TARGET_BACKLOG_SECONDS = 1.5;
  private static final double MAX_GROWTH_PER_SECOND = 1.1;

  /** The share of the backlog's error that one second corrects. Its effect shows 2 s later. */
  private static final double BACKLOG_GAIN = 0.25;

  private static final int CONFLICTS_PER_SECOND = 4;

  /** The mean events per second of one phase. */
  record Rates(
      long offered, long acknowledged, long timely, long refused, long sampledOut, long dropped) {
    static Rates of(SessionFleet.Counts from, SessionFleet.Counts to, long seconds) {
      return new Rates(
          (to.getOffered() - from.getOffered()) / seconds,
          (to.acknowledged() - from.acknowledged()) / seconds,
          (to.timely() - from.timely()) / seconds,
          (to.refused() - from.refused()) / seconds,
          (to.sampledOut() - from.sampledOut()) / seconds,
          (to.dropped() - from.dropped()) / seconds);
    }
  }

  private final SessionFleet fleet;
  private final Runnable plantConflict;
  private long nextSecondMicros;

  LoadStep(SessionFleet fleet, Runnable plantConflict) {
    this.fleet = fleet;
    this.plantConflict = plantConflict;
    this.nextSecondMicros = fleet.startMicros;
  }

  /** Returns when the next phase starts. */
  long getNextMicros() {
    return nextSecondMicros;
  }

  Rates runPhase(String name, long eventsPerSecond, long seconds) throws IOException {
    fleet.setRate((double) eventsPerSecond);
    SessionFleet.Counts start = fleet.getCounts();
    for (long second = 0; second < seconds; second++) {
      runSecond(name);
    }
    return Rates.of(start, fleet.getCounts(), Math.max(1, seconds));
  }

  /**
   * Keeps the collectors saturated with a backlog that is too small to start sampling, and returns
   * the timely events per second of the last {@code measuredSeconds}.
   */
  long measureCapacity(long startRate, int warmUpSeconds, int measuredSeconds) throws IOException {
    double rate = (double) startRate;
    double throughput = rate;
    SessionFleet.Counts start = fleet.getCounts();
    for (int second = -warmUpSeconds; second < measuredSeconds; second++) {
      start = second == 0 ? fleet.getCounts() : start;
      fleet.setRate(rate);
      Rates last = runSecond(second < 0 ? "warm-up" : "capacity");
      throughput += (last.acknowledged - throughput) / 3;
      SessionFleet.Counts counts = fleet.getCounts();
      long backlog = counts.batched() - counts.acknowledged();
      double target = throughput + BACKLOG_GAIN * (TARGET_BACKLOG_SECONDS * throughput - backlog);
      rate = Math.min(target, MAX_GROWTH_PER_SECOND * Math.max(rate, throughput));
    }
    return Rates.of(start, fleet.getCounts(), measuredSeconds).timely;
  }

  private Rates runSecond(String name) throws IOException {
    SessionFleet.Counts start = fleet.getCounts();
    for (int index = 0; index < CONFLICTS_PER_SECOND; index++) {
      nextSecondMicros += Traffic.CYCLE_MICROS / CONFLICTS_PER_SECOND;
      plantConflict.run();
      Polling.sleepMillis(
          Math.max(0, TimeUnit.MICROSECONDS.toMillis(nextSecondMicros - fleet.readMicros())));
    }
    fleet.checkFailure();
    SessionFleet.Counts end = fleet.getCounts();
    Rates rates = Rates.of(start, end, 1);
    System.err.printf(
        "bench: %d %-8s offered %,d, acknowledged %,d, timely %,d, refused %,d, buffered %,d%n",
        TimeUnit.MICROSECONDS.toSeconds(nextSecondMicros),
        name,
        rates.offered,
        rates.acknowledged,
        rates.timely,
        rates.refused,
        end.batched() - end.acknowledged());
    return rates;
  }
}
