package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.EmitterProgress;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the event, window and shed counts. A status shows only replicated counts, so that the
 * next leader never shows lower ones. Thread-safe.
 */
final class CountReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(CountReplicator.class);
  private static final int MAX_EMITTERS_PER_COMMAND = 5000;
  private static final long PERMIT_TIMEOUT_MILLIS = 200;

  /** Status requests cause at most 20 commits, or 1,000 emitter updates, per second. */
  private static final Duration COMMIT_COST = Duration.ofMillis(50);

  private static final Duration EMITTER_COST = Duration.ofMillis(1);
  private static final Duration MAX_BURST_COST = Duration.ofSeconds(1);

  /** On slow disks, status requests wait for commits for at most a quarter of the time. */
  private static final int DURATION_COST_FACTOR = 4;

  /** Keeps a command with older counts from following one with newer counts. */
  private final Semaphore commitPermit = new Semaphore(1, /* fair= */ true);

  private final StateAccess access;
  private final CoverageTracker coverage;
  private final UntestedClasses untested;
  private long earlierShedCount;

  /** When the cost of the commits so far has elapsed. Guarded by {@code commitPermit}. */
  private Instant costElapsedAt = Instant.EPOCH;

  CountReplicator(StateAccess access, CoverageTracker coverage, UntestedClasses untested) {
    this.access = access;
    this.coverage = coverage;
    this.untested = untested;
    access.runLocked(state -> earlierShedCount = state.getJobs().getShedClassCount());
  }

  /** Format 2 does not replicate this count. The caller holds the state's lock. */
  long getShedClassCount(ControllerState state) {
    return state.hasFormat(3) ? state.getJobs().getShedClassCount() : untested.getShedCount();
  }

  /** Saves the counts and purges long-retired emitters, unless another save is in progress. */
  void saveCounts() throws IOException {
    if (tryAcquirePermit()) {
      try {
        commitInChunks(access.callLocked(this::createCommand));
      } finally {
        commitPermit.release();
      }
    }
  }

  /**
   * Saves changed counts for a status, within the rate limit. A failed commit leaves them stale.
   */
  void refreshCounts() throws InterruptedIOException {
    if (!tryAcquirePermit()) {
      return;
    }
    Instant startAt = access.getTime();
    Duration cost = Duration.ZERO;
    try {
      if (costElapsedAt.isBefore(startAt.plus(MAX_BURST_COST))) {
        StateCommand.SaveCoverage command = access.callLocked(this::createCommand);
        if (!command.windows().isEmpty()
            || !command.emitters().isEmpty()
            || command.shedClassCount() != access.callLocked(this::getShedClassCount)) {
          cost = COMMIT_COST.plus(EMITTER_COST.multipliedBy(command.emitters().size()));
          commitInChunks(command);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot replicate the counts for a status", e);
    } finally {
      costElapsedAt =
          Collections.max(List.of(costElapsedAt, startAt))
              .plus(cost)
              .plus(Duration.between(startAt, access.getTime()).multipliedBy(DURATION_COST_FACTOR));
      commitPermit.release();
    }
  }

  private StateCommand.SaveCoverage createCommand(ControllerState state) {
    coverage.removeDeparted(state);
    return new StateCommand.SaveCoverage(
        coverage.listUnsavedWindowCounts(state),
        coverage.listUnsavedProgress(state),
        earlierShedCount + untested.getShedCount(),
        coverage.getPurgeTime(state),
        coverage.listUnsavedSeconds(state));
  }

  /** Only the last chunk purges, so that a purged emitter's counts are saved first. */
  private void commitInChunks(StateCommand.SaveCoverage command) throws IOException {
    List<EmitterProgress> emitters = command.emitters();
    int start = 0;
    do {
      int end = Math.min(emitters.size(), start + MAX_EMITTERS_PER_COMMAND);
      access.commitCommand(
          new StateCommand.SaveCoverage(
              command.windows(),
              emitters.subList(start, end),
              command.shedClassCount(),
              end == emitters.size() ? command.at() : Instant.EPOCH,
              command.seconds()));
      start = end;
    } while (start < emitters.size());
  }

  private boolean tryAcquirePermit() throws InterruptedIOException {
    try {
      return commitPermit.tryAcquire(PERMIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before replicating the counts");
    }
  }
}
