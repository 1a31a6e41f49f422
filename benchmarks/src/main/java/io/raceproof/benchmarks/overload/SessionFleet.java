package io.raceproof.benchmarks.overload;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.raceproof.analysis.window.Windows;
import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.Hashing;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Emitters that send any multiple of one cycle of traffic, and their counts. Thread-safe. */
final class SessionFleet implements AutoCloseable {
  private static final long CONNECT_MICROS = 3_000_000;
  private static final long DEADLINE_MICROS = CollectorSettings.DEFAULT.getWindowDeadlineMicros();
  private static final long NORMAL_ACKNOWLEDGEMENT_MICROS = 2_000_000;
  private static final int EMITTERS_PER_THREAD = 100;

  /**
   * Counts of events since the start.
   *
   * @param timely acknowledged within the window deadline of their batch's creation
   */
  record Counts(
      long batched, long acknowledged, long timely, long refused, long sampledOut, long dropped) {
    long getOffered() {
      return batched + sampledOut + dropped;
    }
  }

  /** The links between emitters and collectors that lose all frames. */
  interface Partition {
    Partition NONE = (emitterIndex, collectorAddress) -> false;

    boolean isCutOff(int emitterIndex, String collectorAddress);
  }

  private final HybridClock clock = HybridClock.createSystemClock();
  final long startMicros = Windows.getStart(clock.readLocalMicros() + CONNECT_MICROS);
  final AtomicInteger runningEmitterCount = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  final @Nullable InetSocketAddress localAddress;
  private final List<SessionTraffic> traffic;
  private final EventLoopGroup loops;
  private final long cycleEventCount;
  private final Map<Long, Long> releaseMicrosBySecond = new ConcurrentHashMap<>();
  private final List<Integer> copyCounts = new ArrayList<>();
  private double copiesPerSecond = 1;
  private double copyRemainder;
  private long batchedCount;
  private long acknowledgedCount;
  private long timelyCount;
  private long refusedCount;
  private long sampledOutCount;
  private long droppedCount;
  private long unacknowledgedBatchCount;
  private long lastAbnormalMicros;
  private long maxAcknowledgementMicros;
  private volatile boolean stopping;
  private volatile Partition partition = Partition.NONE;

  /**
   * {@code traffic} has {@code cycleEventCount} events per second, which is the lowest rate. The
   * connections bind to {@code localAddress} unless it is null.
   */
  SessionFleet(
      RaceproofCluster cluster,
      List<SessionTraffic> traffic,
      long cycleEventCount,
      @Nullable InetSocketAddress localAddress) {
    this.traffic = traffic;
    this.localAddress = localAddress;
    this.cycleEventCount = cycleEventCount;
    loops =
        new MultiThreadIoEventLoopGroup(
            1 + traffic.size() / EMITTERS_PER_THREAD, NioIoHandler.newFactory());
    runningEmitterCount.set(traffic.size());
    for (int index = 0; index < traffic.size(); index++) {
      new SessionEmitter(this, cluster, loops.next(), traffic.get(index), index).startSending();
    }
  }

  int getEmitterCount() {
    return traffic.size();
  }

  long getEmitterId(int emitterIndex) {
    // A second run against one cluster must not look like a retry of the first.
    return Hashing.combineHashes(
        traffic.get(emitterIndex).getSource().getOrigin().emitterId(), startMicros);
  }

  /** Applies from the next second that no emitter has started. */
  synchronized void setRate(double eventsPerSecond) {
    copiesPerSecond = Math.max(1, eventsPerSecond / cycleEventCount);
  }

  /** Returns how often all emitters send their traffic in a second since the start. */
  synchronized int getCopyCount(long second) {
    while (copyCounts.size() <= second) {
      copyRemainder += copiesPerSecond;
      copyCounts.add((int) copyRemainder);
      copyRemainder %= 1;
    }
    return copyCounts.get((int) second);
  }

  synchronized Counts getCounts() {
    return new Counts(
        batchedCount, acknowledgedCount, timelyCount, refusedCount, sampledOutCount, droppedCount);
  }

  /**
   * Returns when an event was last omitted, or acknowledged over 2 s after its batch's creation.
   */
  synchronized long getLastAbnormalMicros() {
    return lastAbnormalMicros;
  }

  /**
   * Returns the longest time from a batch's creation to its acknowledgement since the last call.
   */
  synchronized long takeMaxAcknowledgementMicros() {
    long micros = maxAcknowledgementMicros;
    maxAcknowledgementMicros = 0;
    return micros;
  }

  void setPartition(Partition value) {
    partition = value;
  }

  boolean isCutOff(int emitterIndex, String collectorAddress) {
    return partition.isCutOff(emitterIndex, collectorAddress);
  }

  long readMicros() {
    return clock.readLocalMicros();
  }

  /** Makes each emitter's next batch its last. */
  void beginShutdown() {
    stopping = true;
  }

  boolean isStopping() {
    return stopping;
  }

  synchronized boolean isFinished() {
    return runningEmitterCount.get() == 0 && unacknowledgedBatchCount == 0;
  }

  void checkFailure() throws IOException {
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IOException("a generated emitter failed: " + cause, cause);
    }
  }

  void recordFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  synchronized void recordBatch(int eventCount) {
    batchedCount += eventCount;
    unacknowledgedBatchCount++;
  }

  /**
   * Records that a batch of {@code createdMicros} still lacks the accesses in flight of {@code
   * seal}.
   */
  void recordSeal(Seal seal, long createdMicros) {
    long startMicros =
        seal.inFlight().stream()
            .mapToLong(Seal.InFlightAccess::startMicros)
            .min()
            .orElse(createdMicros);
    for (long micros = Windows.getStart(startMicros);
        Windows.getEnd(micros) < createdMicros;
        micros += Windows.LENGTH_MICROS) {
      releaseMicrosBySecond.merge(
          micros / Windows.LENGTH_MICROS, createdMicros + Traffic.BATCH_MICROS, Math::max);
    }
  }

  /**
   * Returns the end of {@code second}, or the later time when its last access in flight was
   * batched.
   */
  long getReleaseMicros(long second) {
    return releaseMicrosBySecond.getOrDefault(second, (second + 1) * Windows.LENGTH_MICROS);
  }

  synchronized void recordGap(boolean sampledOut, long eventCount, long endMicros) {
    sampledOutCount += sampledOut ? eventCount : 0;
    droppedCount += sampledOut ? 0 : eventCount;
    lastAbnormalMicros = Math.max(lastAbnormalMicros, endMicros);
  }

  synchronized void recordRefusal(int eventCount) {
    refusedCount += eventCount;
  }

  synchronized void recordAcknowledgement(BatchHeader header) {
    long now = clock.readLocalMicros();
    unacknowledgedBatchCount--;
    maxAcknowledgementMicros = Math.max(maxAcknowledgementMicros, now - header.createdMicros());
    acknowledgedCount += header.eventCount();
    timelyCount += now - header.createdMicros() < DEADLINE_MICROS ? header.eventCount() : 0;
    if (now - header.createdMicros() > NORMAL_ACKNOWLEDGEMENT_MICROS) {
      lastAbnormalMicros = Math.max(lastAbnormalMicros, now);
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
