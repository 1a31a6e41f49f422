package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.ingest.PlantedConflicts;
import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EventCounts;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Compares the cluster's ledger with the emitters' own counts, once per second. Thread-safe. */
final class LedgerChecker implements AutoCloseable {
  private final RaceproofCluster cluster;
  private final SessionFleet fleet;
  private final PlantedConflicts conflicts;
  private final boolean exclusive;
  private final AtomicInteger sampleCount = new AtomicInteger();
  private final List<EventCounts> wrongSamples = new CopyOnWriteArrayList<>();
  private final AtomicLong longestIntervalNanos = new AtomicLong();
  private final PeriodicTask poller;
  private volatile long sampledAtNanos = System.nanoTime();
  private volatile @Nullable ClusterStatus latestStatus;

  /** Unless {@code exclusive}, the cluster also counts the events of other generators. */
  LedgerChecker(
      RaceproofCluster cluster, SessionFleet fleet, PlantedConflicts conflicts, boolean exclusive) {
    this.cluster = cluster;
    this.fleet = fleet;
    this.conflicts = conflicts;
    this.exclusive = exclusive;
    poller = PeriodicTask.start("bench-ledger", Duration.ofSeconds(1), this::checkSample);
  }

  int getSampleCount() {
    return sampleCount.get();
  }

  @Nullable ClusterStatus findLatestStatus() {
    return latestStatus;
  }

  /** Returns the longest time between two answers to {@code status} since the last call. */
  Duration takeLongestInterval() {
    return Duration.ofNanos(
        Math.max(longestIntervalNanos.getAndSet(0), System.nanoTime() - sampledAtNanos));
  }

  List<EventCounts> listWrongSamples() {
    return List.copyOf(wrongSamples);
  }

  /** Whether the cluster accounts for every event of the emitters, which have ended. */
  boolean isSettled() throws IOException {
    EventCounts actual = cluster.getStatus().events();
    SessionFleet.Counts generated = fleet.getCounts();
    EmitterLedger planted = conflicts.getLedger();
    long acknowledged = generated.acknowledged() + planted.acknowledged();
    long sampledOut = generated.sampledOut() + planted.sampledOut();
    long dropped = generated.dropped() + planted.dropped();
    return exclusive
        ? actual.analyzed() == acknowledged
            && actual.sampledOut() == sampledOut
            && actual.dropped() == dropped
            && actual.emitted() == acknowledged + sampledOut + dropped
        : actual.analyzed() >= acknowledged && actual.sampledOut() >= sampledOut;
  }

  @Override
  public void close() {
    poller.close();
  }

  private void checkSample() throws IOException {
    ClusterStatus status = cluster.getStatus();
    latestStatus = status;
    longestIntervalNanos.accumulateAndGet(System.nanoTime() - sampledAtNanos, Math::max);
    sampledAtNanos = System.nanoTime();
    EventCounts sample = status.events();
    SessionFleet.Counts generated = fleet.getCounts();
    long plantedCount = conflicts.getEventCount();
    boolean balanced =
        sample.toMap().values().stream().allMatch(count -> count >= 0)
            && sample.emitted()
                == sample.acknowledged()
                    + sample.buffered()
                    + sample.sampledOut()
                    + sample.dropped()
            && sample.acknowledged() == sample.analyzed() + sample.pending();
    boolean overstated =
        sample.acknowledged() > generated.batched() + plantedCount
            || sample.sampledOut() > generated.sampledOut() + plantedCount
            || sample.dropped() > generated.dropped() + plantedCount;
    sampleCount.incrementAndGet();
    if (!balanced || (exclusive && overstated)) {
      wrongSamples.add(sample);
    }
  }
}
