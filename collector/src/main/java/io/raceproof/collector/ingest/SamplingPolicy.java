package io.raceproof.collector.ingest;

import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.wire.Frame;

/**
 * Decides when the whole fleet records under overload. A slice lasts for as many windows as the
 * collectors can store before the deadline, and the next starts when its backlog is nearly stored.
 * The recorded share of time is therefore the capacity divided by the load. A backlog of the
 * analysis starts and extends a pause too. One collector decides, and all pass on the newest
 * schedule. A disagreement costs complete windows, never a right answer. See journal/overload.md.
 * Confined to the collector's thread.
 */
final class SamplingPolicy {
  /** The backlog at which a slice ends, as a share of the window deadline. */
  private static final double MAX_DRAIN_SHARE = 0.6;

  /** The backlog at which a slice starts, so that the collectors are never idle. */
  private static final long RESUME_DRAIN_MICROS = 1_500_000;

  /** The same for the analysis, which also has the time that the decision takes. */
  private static final long RESUME_ANALYSIS_MICROS = 3_000_000;

  /** A shorter congestion says too little about the capacity. */
  private static final long MIN_CONGESTED_MICROS = 400_000;

  /** How long before it takes effect a decision is made, so that every emitter has it by then. */
  private static final long LEAD_MICROS = 1_000_000;

  /** A pause ends by itself this long after the last decision. */
  private static final long LEASE_MICROS = 5_000_000;

  /** How long after a slice's end the reports include its backlog. */
  private static final long REPORT_DELAY_MICROS = 600_000;

  /** A longer slice gets its end while it runs, from the backlog that it really causes. */
  private static final long MAX_FIXED_SLICE_MICROS = 3_000_000;

  /** A schedule that reaches further ahead dates from before the cluster time went back. */
  private static final long MAX_SCHEDULE_MICROS = 30_000_000;

  /** Emitters of earlier releases also drop the events that are running when a pause starts. */
  private static final long SLICE_RETENTION_MICROS = 250_000;

  private final double maxDrainMicros;
  private PeerMessage.SamplingSchedule schedule = PeerMessage.SamplingSchedule.NONE;

  SamplingPolicy(long windowDeadlineMicros) {
    maxDrainMicros = MAX_DRAIN_SHARE * windowDeadlineMicros;
  }

  void mergeSchedule(PeerMessage.SamplingSchedule other) {
    if (other.version() > schedule.version()) {
      schedule = other;
    }
  }

  /** Starts, extends or ends a pause. The coordinator calls it at every tick. */
  void updateSchedule(ClusterLoad load, long nowMicros, long threadDelayMicros) {
    Frame.Sampling current = schedule.sampling();
    long leadMicros = LEAD_MICROS + 2 * threadDelayMicros;
    Frame.Sampling next;
    if (current.untilMicros() > nowMicros + MAX_SCHEDULE_MICROS) {
      next = Frame.Sampling.NONE;
    } else if (nowMicros >= current.untilMicros()) {
      next = planPause(load, nowMicros, leadMicros);
    } else if (nowMicros >= current.sliceEndMicros() + REPORT_DELAY_MICROS) {
      next = planSlice(load, nowMicros, leadMicros);
    } else {
      next = current;
    }
    if (!next.equals(current)) {
      schedule = new PeerMessage.SamplingSchedule(schedule.version() + 1, next);
    }
  }

  PeerMessage.SamplingSchedule getSchedule() {
    return schedule;
  }

  /** Returns the schedule as emitters need it at {@code nowMicros}. */
  Frame.Sampling getFrame(long nowMicros) {
    Frame.Sampling sampling = schedule.sampling();
    return sampling.hasSlice() && nowMicros >= sampling.sliceEndMicros() + SLICE_RETENTION_MICROS
        ? new Frame.Sampling(sampling.sliceEndMicros(), sampling.untilMicros(), 0, 0)
        : sampling;
  }

  /** Whether a pause is running or scheduled. */
  boolean isActive(long nowMicros) {
    return nowMicros < schedule.sampling().untilMicros();
  }

  private Frame.Sampling planPause(ClusterLoad load, long nowMicros, long leadMicros) {
    if (measureUnanalyzedMicros(load, nowMicros) > AnalysisLag.MAX_LAG_MICROS) {
      return createPause(
          nowMicros, Windows.getStart(nowMicros + leadMicros) + Windows.LENGTH_MICROS);
    }
    if (load.getCongestedMicros() < MIN_CONGESTED_MICROS || load.getDrainMicros() == 0) {
      return schedule.sampling();
    }
    long limitMicros = nowMicros + computeRecordableMicros(load, load.getDrainMicros());
    if (Windows.getStart(limitMicros) > nowMicros + leadMicros) {
      return schedule.sampling();
    }
    return createPause(nowMicros, Math.max(nowMicros, Windows.getStart(limitMicros)));
  }

  /** Returns a schedule that records until {@code endMicros}. */
  private static Frame.Sampling createPause(long nowMicros, long endMicros) {
    long startMicros = Windows.getStart(nowMicros) - Windows.LENGTH_MICROS;
    return new Frame.Sampling(startMicros, getLeaseEnd(endMicros), startMicros, endMicros);
  }

  private Frame.Sampling planSlice(ClusterLoad load, long nowMicros, long leadMicros) {
    Frame.Sampling paused = getFrame(nowMicros);
    long startMicros = Windows.getStart(nowMicros + leadMicros) + Windows.LENGTH_MICROS;
    double remainingMicros =
        load.getDrainMicros()
            + (load.getLoadFactor() > 1 ? load.getBlockingMicros() : 0)
            - (startMicros - nowMicros);
    if (remainingMicros > RESUME_DRAIN_MICROS
        || measureUnanalyzedMicros(load, nowMicros) > RESUME_ANALYSIS_MICROS) {
      return new Frame.Sampling(paused.fromMicros(), getLeaseEnd(nowMicros), 0, 0);
    }
    long lengthMicros =
        Math.max(
            Windows.LENGTH_MICROS,
            Windows.getStart(computeRecordableMicros(load, Math.max(0, remainingMicros))));
    long endMicros = startMicros + lengthMicros;
    return lengthMicros > MAX_FIXED_SLICE_MICROS
        ? new Frame.Sampling(paused.fromMicros(), startMicros, startMicros, startMicros)
        : new Frame.Sampling(paused.fromMicros(), getLeaseEnd(endMicros), startMicros, endMicros);
  }

  /** Returns the recorded time that the slowest overloaded analysis has left, or 0. */
  private long measureUnanalyzedMicros(ClusterLoad load, long nowMicros) {
    return schedule
        .sampling()
        .measureRecordedMicros(Math.min(load.getAnalyzedMicros(), nowMicros), nowMicros);
  }

  /** Returns how long the fleet can record until a backlog of {@code drainMicros} is too large. */
  private long computeRecordableMicros(ClusterLoad load, double drainMicros) {
    double spareMicros = maxDrainMicros - drainMicros;
    double growth = load.getLoadFactor() - 1;
    if (spareMicros <= 0) {
      return 0;
    }
    return spareMicros >= growth * MAX_SCHEDULE_MICROS
        ? MAX_SCHEDULE_MICROS
        : (long) (spareMicros / growth);
  }

  private static long getLeaseEnd(long micros) {
    return Windows.getStart(micros + LEASE_MICROS);
  }
}
