package io.raceproof.benchmarks.overload;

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
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Compares the cluster's ledger with the emitters' own counts, once per second. Thread-safe. */
final class LedgerChecker implements AutoCloseable {
  private final RaceproofCluster cluster;
  private final SessionFleet fleet;
  private final List<Supplier<EmitterLedger>> otherLedgers;
  private final boolean exclusive;
  private final AtomicInteger sampleCount = new AtomicInteger();
  private final List<EventCounts> wrongSamples = new CopyOnWriteArrayList<>();
  private final AtomicLong longestIntervalNanos = new AtomicLong();
  private final PeriodicTask poller;
  private volatile long sampledAtNanos = System.nanoTime();
  private volatile @Nullable ClusterStatus latestStatus;

  /** Unless {@code exclusive}, the cluster also counts the events of other generators. */
  LedgerChecker(
      RaceproofCluster cluster,
      SessionFleet fleet,
      List<Supplier<EmitterLedger>> otherLedgers,
      boolean exclusive) {
    this.cluster = cluster;
    this.fleet = fleet;
    this.otherLedgers = otherLedgers;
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
    long acknowledged = generated.acknowledged() + sumOthers(EmitterLedger::acknowledged);
    long sampledOut = generated.sampledOut() + sumOthers(EmitterLedger::sampledOut);
    long dropped = generated.dropped() + sumOthers(EmitterLedger::dropped);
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

  private long sumOthers(ToLongFunction<EmitterLedger> field) {
    return otherLedgers.stream().map(Supplier::get).mapToLong(field).sum();
  }

  private void checkSample() throws IOException {
    ClusterStatus status = cluster.getStatus();
    latestStatus = status;
    longestIntervalNanos.accumulateAndGet(System.nanoTime() - sampledAtNanos, Math::max);
    sampledAtNanos = System.nanoTime();
    EventCounts sample = status.events();
    SessionFleet.Counts generated = fleet.getCounts();
    boolean balanced =
        sample.toMap().values().stream().allMatch(count -> count >= 0)
            && sample.emitted()
                == sample.acknowledged()
                    + sample.buffered()
                    + sample.sampledOut()
                    + sample.dropped()
            && sample.acknowledged() == sample.analyzed() + sample.pending();
    boolean overstated =
        sample.acknowledged() > generated.batched() + sumOthers(EmitterLedger::emitted)
            || sample.sampledOut() > generated.sampledOut() + sumOthers(EmitterLedger::sampledOut)
            || sample.dropped() > generated.dropped() + sumOthers(EmitterLedger::dropped);
    sampleCount.incrementAndGet();
    if (!balanced || (exclusive && overstated)) {
      wrongSamples.add(sample);
    }
  }
}
