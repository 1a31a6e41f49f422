package io.raceproof.benchmarks.overload;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.raceproof.analysis.window.Windows;
import io.raceproof.benchmarks.ingest.RaceproofCluster;
import io.raceproof.benchmarks.traffic.BatchCycle;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.clock.HybridClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Emitters that send any multiple of one cycle of traffic, and their counts. Thread-safe. */
final class SessionFleet implements AutoCloseable {
  private static final long CONNECT_MICROS = 3_000_000;
  private static final long DEADLINE_MICROS = CollectorSettings.DEFAULT.getWindowDeadlineMicros();
  private static final long NORMAL_ACKNOWLEDGEMENT_MICROS = 2_000_000;
  private static final int EMITTERS_PER_THREAD = 150;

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

  private final HybridClock clock = HybridClock.createSystemClock();
  final long startMicros = Windows.getStart(clock.readLocalMicros() + CONNECT_MICROS);
  final AtomicInteger runningEmitterCount = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final EventLoopGroup loops;
  private final long cycleEventCount;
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
  private volatile boolean cutOff;

  /** {@code cycles} hold {@code cycleEventCount} events per second, which is the lowest rate. */
  SessionFleet(RaceproofCluster cluster, List<BatchCycle> cycles, long cycleEventCount) {
    this.cycleEventCount = cycleEventCount;
    loops =
        new MultiThreadIoEventLoopGroup(
            1 + cycles.size() / EMITTERS_PER_THREAD, NioIoHandler.newFactory());
    runningEmitterCount.set(cycles.size());
    cycles.forEach(cycle -> new SessionEmitter(this, cluster, loops.next(), cycle).startSending());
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

  /** While {@code value} is true, the emitters' connections lose what they send. */
  void setCutOff(boolean value) {
    cutOff = value;
  }

  boolean isCutOff() {
    return cutOff;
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
