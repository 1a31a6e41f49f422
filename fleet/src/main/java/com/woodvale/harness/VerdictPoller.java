package com.woodvale.harness;

import com.woodvale.plan.Topology;
import com.woodvale.score.Score;
import com.woodvale.score.Scorer;
import com.woodvale.util.Threads;
import java.time.Duration;

/** Polls a cluster until it has judged the traffic, and scores its findings. */
public record VerdictPoller(RaceproofCli raceproof, String api, Scorer scorer) {
  private static final long POLL_INTERVAL_MILLIS = 2000;

  /** The time for the last requests' windows to close and reach the replay queue. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(6);

  /** Longer than the window deadline, so that a miss has its final state. */
  private static final Duration QUIET_PERIOD_AFTER_MISS = Duration.ofSeconds(25);

  /**
   * Returns once the replay queue has stayed empty for a quiet period, or after {@code timeout}.
   */
  public Score waitForScore(Topology topology, Duration timeout) {
    long startNanos = System.nanoTime();
    long lastBusyNanos = startNanos;
    while (true) {
      long queuedReplayCount = raceproof.countQueuedReplays(api);
      Score score =
          scorer.scoreFindings(
              raceproof.listFindings(api),
              queuedReplayCount,
              Deployment.countReplayedGatewayCalls(topology));
      Progress.log(
          score.found()
              + " of "
              + score.planted()
              + " bugs reported, "
              + score.falseReports()
              + " false reports, "
              + queuedReplayCount
              + " replays queued");
      long nowNanos = System.nanoTime();
      if (queuedReplayCount > 0) {
        lastBusyNanos = nowNanos;
      }
      Duration quietPeriod = score.errors().isEmpty() ? QUIET_PERIOD : QUIET_PERIOD_AFTER_MISS;
      if (nowNanos - lastBusyNanos >= quietPeriod.toNanos()
          || nowNanos - startNanos >= timeout.toNanos()) {
        return score;
      }
      Threads.sleepMillis(POLL_INTERVAL_MILLIS);
    }
  }
}
