package io.raceproof.collector.ingest;

import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.wire.Frame;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when the whole fleet pauses recording: when most collectors keep refusing batches and
 * emitters fall behind. Once their backlogs are stored or late, recording resumes everywhere at the
 * same second, for at least one slice. Confined to the collector's thread.
 */
final class SamplingPolicy {
  private static final long LATE_MICROS = CollectorSettings.DEFAULT.getWindowDeadlineMicros();
  private static final long MAX_LAG_MICROS = 5_000_000;
  private static final long LAG_HOLD_MICROS = 2_500_000;
  private static final long BACKLOG_MICROS = 1_000_000;

  /** Outlasts a pause, during which the thread is idle. */
  private static final long SATURATION_HOLD_MICROS = 30_000_000;

  private static final long RECOVERY_MICROS = 8_000_000;
  private static final long LEASE_MICROS = 1_300_000;
  private static final long SLICE_MICROS = 10_000_000;

  /** One slice of this many is recorded even if the overload never ends. */
  private static final int MAX_PERIOD = 16;

  private final Peers peers;
  private final Scheduler scheduler;

  /** The emitters whose latest timely batch had waited, and when that observation expires. */
  private final Map<Long, Long> backlogExpiryByEmitter = new HashMap<>();

  /** A slice that starts while one of these is full would have no complete window. */
  private final Map<Long, EmitterBuffer> overflowedBuffers = new HashMap<>();

  private long recoveringUntilMicros;
  private long laggingUntilMicros;

  private long oldTrafficUntilMicros;
  private long saturatedUntilMicros;
  private long lastNormalLoadMicros;
  private long requestedUntilMicros;
  private Frame.Sampling frame = Frame.Sampling.NONE;

  /** The events of the current slice that have arrived since the last tick, and their total age. */
  private long arrivedEventCount;

  private double totalAgeMicros;

  SamplingPolicy(Peers peers, Scheduler scheduler) {
    this.peers = peers;
    this.scheduler = scheduler;
  }

  /** Learns how far behind its emitter is from a batch that has just arrived. */
  void observeBatch(BatchHeader header) {
    long now = scheduler.getMonotonicMicros();
    long ageMicros =
        header.eventCount() == 0 ? 0 : scheduler.getWallMicros() - header.createdMicros();
    long emitterId = header.id().emitterId();
    boolean overflowed =
        !header.gaps().isEmpty()
            && header.gaps().stream().anyMatch(gap -> gap.cause() == Gap.Cause.BUFFER_FULL);
    if (overflowed && !isLate(header)) {
      overflowedBuffers.put(emitterId, new EmitterBuffer(header));
    }
    EmitterBuffer buffer = overflowedBuffers.get(emitterId);
    if (buffer != null) {
      buffer.observeBatch(header);
    }
    if ((buffer != null && buffer.isFull()) || (ageMicros > BACKLOG_MICROS && !isLate(header))) {
      backlogExpiryByEmitter.put(emitterId, now + MAX_LAG_MICROS);
    } else if (ageMicros <= BACKLOG_MICROS) {
      backlogExpiryByEmitter.remove(emitterId);
    }

    // Emitters send late batches only when nothing else waits, so those show no lack of capacity.
    if (scheduler.getWallMicros() - header.createdMicros() >= LATE_MICROS + MAX_LAG_MICROS) {
      return;
    }
    if (ageMicros > MAX_LAG_MICROS || overflowed) {
      laggingUntilMicros = now + LAG_HOLD_MICROS;
    }
    if (header.createdMicros() > frame.untilMicros()) {
      arrivedEventCount += header.eventCount();
      totalAgeMicros += (double) ageMicros * header.eventCount();
    }
  }

  void removeEmitter(long emitterId) {
    overflowedBuffers.remove(emitterId);
    backlogExpiryByEmitter.remove(emitterId);
  }

  /** Whether the batch is past the deadline by which emitters order their backlogs. */
  boolean isLate(BatchHeader header) {
    return scheduler.getWallMicros() - header.createdMicros() >= LATE_MICROS;
  }

  /** Starts, extends or ends a pause. Call it at every tick. */
  void updatePause(long threadDelayMicros) {
    boolean clusterOverloaded = peers.isClusterOverloaded();
    long now = scheduler.getMonotonicMicros();
    long wallMicros = scheduler.getWallMicros();
    long leaseEndMicros = Windows.getStart(wallMicros + LEASE_MICROS + 3 * threadDelayMicros);
    if (!clusterOverloaded) {
      lastNormalLoadMicros = now;
    }

    // The backlog of a failover usually clears by itself, and a pause would lose races for good.
    if (peers.isReplaying()) {
      recoveringUntilMicros = now + RECOVERY_MICROS;
    }

    long sliceMicros = wallMicros - frame.untilMicros();
    boolean starts =
        sliceMicros >= SLICE_MICROS
            && now - lastNormalLoadMicros
                > (now < recoveringUntilMicros ? LATE_MICROS : MAX_LAG_MICROS)
            && now < laggingUntilMicros;
    if (threadDelayMicros > 0) {
      saturatedUntilMicros = now + SATURATION_HOLD_MICROS;
    }
    // With an idle thread, the delay lies in the emitters' own links, and a pause would not help.
    if (now < saturatedUntilMicros
        && totalAgeMicros > (double) MAX_LAG_MICROS * arrivedEventCount) {
      oldTrafficUntilMicros = now + BACKLOG_MICROS;
    }
    arrivedEventCount = 0;
    totalAgeMicros = 0;
    backlogExpiryByEmitter.values().removeIf(expiryMicros -> expiryMicros <= now);
    if (starts || (isPaused() && !backlogExpiryByEmitter.isEmpty())) {
      requestedUntilMicros = leaseEndMicros;
    }
    requestedUntilMicros =
        requestedUntilMicros > wallMicros ? Math.min(requestedUntilMicros, leaseEndMicros) : 0;

    long untilMicros =
        Math.min(
            leaseEndMicros,
            peers
                .streamProgress()
                .mapToLong(progress -> progress.load().samplingUntilMicros())
                .max()
                .orElse(0));
    if (untilMicros > wallMicros) {
      frame = new Frame.Sampling(untilMicros, SLICE_MICROS, MAX_PERIOD);
    }
  }

  /**
   * Whether the mean age of arriving events is high. A saturated CPU causes that without refusals,
   * because batches wait in sockets.
   */
  boolean isMostTrafficOld() {
    return scheduler.getMonotonicMicros() < oldTrafficUntilMicros;
  }

  boolean isPaused() {
    return scheduler.getWallMicros() < frame.untilMicros();
  }

  /** Returns until when this collector asks the fleet to pause, or 0. */
  long getRequestedUntilMicros() {
    return requestedUntilMicros;
  }

  Frame.Sampling getFrame() {
    return frame;
  }
}
