package io.raceproof.collector.peer;

import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.Member;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a starved machine from a costly workload: it compares the share of a CPU that a busy thread
 * gets here and on the members. They measure theirs only while they are probed. See
 * journal/recovery.md. Confined to the collector's thread.
 */
public final class CpuComparison {
  /** Spans several periods of a container's CPU quota. */
  private static final long SPIN_MICROS = 250_000;

  private static final long OWN_INTERVAL_MICROS = 1_000_000;
  private static final long REFERENCE_INTERVAL_MICROS = 5_000_000;
  private static final long REPORT_TIMEOUT_MICROS = 2 * REFERENCE_INTERVAL_MICROS;

  /** A starved thread gets less than this part of the members' median share. */
  private static final double MIN_RELATIVE_SHARE = 0.5;

  private record Report(double share, long receivedMicros) {}

  private final Scheduler scheduler;
  private final Worker spinner;
  private final Map<Long, Report> reportsByIncarnation = new HashMap<>();
  private boolean spinning;
  private long spinEndMicros = -REPORT_TIMEOUT_MICROS;

  public CpuComparison(Scheduler scheduler, Worker spinner) {
    this.scheduler = scheduler;
    this.spinner = spinner;
  }

  /** Returns the share with which this collector answers a probe, or 0 until it is measured. */
  double measureReferenceShare() {
    return measureShare(REFERENCE_INTERVAL_MICROS);
  }

  /** Returns the share of a collector without a busy thread, or 0 until it is measured. */
  double measureOwnShare() {
    return measureShare(OWN_INTERVAL_MICROS);
  }

  /** {@code share} is 0 if {@code member} does not know it. */
  void recordShare(Member member, double share) {
    if (share > 0) {
      reportsByIncarnation.put(
          member.incarnation(), new Report(share, scheduler.getMonotonicMicros()));
    }
  }

  /** Whether {@code ownShare} is known, and far below that of the members that have reported. */
  boolean isStarved(double ownShare) {
    long cutoffMicros = scheduler.getMonotonicMicros() - REPORT_TIMEOUT_MICROS;
    reportsByIncarnation.values().removeIf(report -> report.receivedMicros < cutoffMicros);
    double[] shares =
        reportsByIncarnation.values().stream().mapToDouble(Report::share).sorted().toArray();
    return ownShare > 0
        && shares.length > 0
        && ownShare < MIN_RELATIVE_SHARE * shares[(shares.length - 1) / 2];
  }

  private double measureShare(long intervalMicros) {
    long ageMicros = scheduler.getMonotonicMicros() - spinEndMicros;
    if (!spinning && ageMicros >= intervalMicros) {
      spinning = true;
      spinner.submitTask(this::consumeCpu, finished -> endSpin(), failure -> endSpin());
    }
    return ageMicros < REPORT_TIMEOUT_MICROS ? spinner.getCpuShare() : 0;
  }

  /** Runs on the spinner's thread. */
  private boolean consumeCpu() {
    long endMicros = scheduler.getMonotonicMicros() + SPIN_MICROS;
    while (scheduler.getMonotonicMicros() < endMicros) {
      Thread.onSpinWait();
    }
    return true;
  }

  private void endSpin() {
    spinning = false;
    spinEndMicros = scheduler.getMonotonicMicros();
  }
}
