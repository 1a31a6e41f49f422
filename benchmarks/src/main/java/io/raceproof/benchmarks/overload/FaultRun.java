package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.ingest.PlantedConflicts;
import io.raceproof.protocol.status.ClusterStatus;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Injects faults one after another under a constant load, and measures each recovery. */
final class FaultRun {
  /** A recovery ends after this many normal seconds. */
  private static final int NORMAL_SECOND_COUNT = 8;

  /**
   * The windows of the last seconds are not yet due, or have slow requests in flight, and the next
   * phase may delay them.
   */
  private static final long OPEN_SECOND_COUNT = 7;

  private static final Duration MAX_NORMAL_CONFLICT_DELAY = Duration.ofSeconds(10);

  /**
   * The warm-up, a fault, or the time after it. Each time counts from the phase's start. The
   * windows and conflicts of its last 7 s are left out.
   *
   * @param windowsNormalAfter seconds until the last window that was incomplete or decided late
   * @param conflictsNormalAfter seconds until the last planted conflict that was not leased as a
   *     complete candidate within 10 s
   * @param collectorsNormalAfter seconds until every collector was in the map and had replayed its
   *     log
   * @param omittedEvents sampled out or dropped
   * @param deferredClasses at the phase's end
   */
  record Phase(
      String name,
      long seconds,
      long windowsNormalAfter,
      long conflictsNormalAfter,
      long collectorsNormalAfter,
      long maxWindowMillis,
      long incompleteSeconds,
      long missedConflicts,
      long omittedEvents,
      long deferredClasses,
      long maxAcknowledgementMillis,
      long maxStatusIntervalMillis) {}

  /** What is known of a phase at its end. */
  private record Interval(
      String name,
      long startSecond,
      long endSecond,
      long degradedUntilSecond,
      long omittedEventCount,
      long deferredClassCount,
      long maxAcknowledgementMicros,
      Duration maxStatusInterval) {}

  private interface EndCondition {
    boolean isMet(long startSecond) throws IOException;
  }

  private final ZonedCluster cluster;
  private final SessionFleet fleet;
  private final PlantedConflicts conflicts;
  private final LedgerChecker ledger;
  private final LoadStep step;
  private final long eventsPerSecond;
  private final List<Interval> intervals = new ArrayList<>();
  private long degradedUntilSecond;

  FaultRun(
      ZonedCluster cluster,
      SessionFleet fleet,
      PlantedConflicts conflicts,
      LedgerChecker ledger,
      long eventsPerSecond) {
    this.cluster = cluster;
    this.fleet = fleet;
    this.conflicts = conflicts;
    this.ledger = ledger;
    this.eventsPerSecond = eventsPerSecond;
    step = new LoadStep(fleet, conflicts::plantConflict);
  }

  void runWarmUp(int seconds) throws IOException {
    runPhase("warm-up", eventsPerSecond, startSecond -> getSecond() >= startSecond + seconds);
  }

  /** Returns whether the cluster was normal again within {@code maxRecoverySeconds}. */
  @SuppressWarnings("try")
  boolean runFault(Fault fault, int faultSeconds, int maxRecoverySeconds) throws IOException {
    String name = fault.name().toLowerCase(Locale.ROOT);
    try (Closeable unused = fault.injectFault(cluster, fleet)) {
      runPhase(
          name,
          eventsPerSecond * fault.getLoadFactor(),
          startSecond -> getSecond() >= startSecond + faultSeconds);
    }
    long endSecond = getSecond();
    long timeoutSecond = endSecond + maxRecoverySeconds + NORMAL_SECOND_COUNT + OPEN_SECOND_COUNT;
    runPhase(
        "after " + name,
        eventsPerSecond,
        startSecond ->
            getSecond() >= timeoutSecond
                || (areWindowsNormal(startSecond)
                    && getSecond() >= degradedUntilSecond + NORMAL_SECOND_COUNT));
    return areWindowsNormal(endSecond);
  }

  /** Call it once the last windows and conflicts have had their time. */
  List<Phase> listPhases() throws IOException {
    WindowDecisions decisions = readDecisions();
    return intervals.stream().map(interval -> summarizePhase(interval, decisions)).toList();
  }

  private void runPhase(String name, long rate, EndCondition condition) throws IOException {
    long startSecond = getSecond();
    long omittedEventCount = 0;
    long deferredClassCount = 0;
    while (!condition.isMet(startSecond)) {
      LoadStep.Rates rates = step.runPhase(name, rate, 1);
      omittedEventCount += rates.sampledOut() + rates.dropped();
      ClusterStatus status = ledger.findLatestStatus();
      deferredClassCount = status == null ? 0 : status.replayQueue().deferred();
      if (status == null || !cluster.isWhole(status, WindowDecisions.MAX_NORMAL_DELAY)) {
        degradedUntilSecond = getSecond();
      }
    }
    intervals.add(
        new Interval(
            name,
            startSecond,
            getSecond(),
            degradedUntilSecond,
            omittedEventCount,
            deferredClassCount,
            fleet.takeMaxAcknowledgementMicros(),
            ledger.takeLongestInterval()));
    // Preliminary: conflicts that are still queued count as missed.
    System.err.println(
        "bench: " + summarizePhase(intervals.get(intervals.size() - 1), readDecisions()));
  }

  /** Whether the latest seconds since {@code startSecond} that are due were all normal. */
  private boolean areWindowsNormal(long startSecond) throws IOException {
    long toSecond = getSecond() - OPEN_SECOND_COUNT;
    long fromSecond = toSecond - NORMAL_SECOND_COUNT;
    return fromSecond >= startSecond
        && readDecisions().countSecondsUntilNormal(fromSecond, toSecond) == 0;
  }

  private Phase summarizePhase(Interval interval, WindowDecisions decisions) {
    long toSecond = interval.endSecond - OPEN_SECOND_COUNT;
    List<PlantedConflicts.Outcome> planted =
        conflicts.listOutcomes().stream()
            .filter(outcome -> getPlantedSecond(outcome) >= interval.startSecond)
            .filter(outcome -> getPlantedSecond(outcome) < toSecond)
            .toList();
    return new Phase(
        interval.name,
        interval.endSecond - interval.startSecond,
        decisions.countSecondsUntilNormal(interval.startSecond, toSecond),
        planted.stream()
            .filter(
                outcome ->
                    outcome.foundMicros() - outcome.plantedMicros()
                        > TimeUnit.MICROSECONDS.convert(MAX_NORMAL_CONFLICT_DELAY))
            .mapToLong(outcome -> getPlantedSecond(outcome) + 1 - interval.startSecond)
            .max()
            .orElse(0),
        Math.max(0, interval.degradedUntilSecond - interval.startSecond),
        LongStream.range(interval.startSecond, toSecond)
            .map(decisions::getDelayMillis)
            .max()
            .orElse(0),
        LongStream.range(interval.startSecond, toSecond).filter(decisions::isIncomplete).count(),
        planted.stream().filter(outcome -> !outcome.isFound()).count(),
        interval.omittedEventCount,
        interval.deferredClassCount,
        TimeUnit.MICROSECONDS.toMillis(interval.maxAcknowledgementMicros),
        interval.maxStatusInterval.toMillis());
  }

  private WindowDecisions readDecisions() throws IOException {
    return new WindowDecisions(
        cluster.listCollectors(0).stream().map(ZonedCluster.Node::getLogFile).toList(), fleet);
  }

  private long getSecond() {
    return TimeUnit.MICROSECONDS.toSeconds(step.getNextMicros());
  }

  private static long getPlantedSecond(PlantedConflicts.Outcome outcome) {
    return TimeUnit.MICROSECONDS.toSeconds(outcome.plantedMicros());
  }
}
