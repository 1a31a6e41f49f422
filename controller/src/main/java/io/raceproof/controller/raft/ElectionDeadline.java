package io.raceproof.controller.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Bounds the time in which a candidate collects its votes. A restarted voter may have forgotten a
 * vote that only an unreachable candidate has seen. Once that election is over, either it has
 * failed or a majority knows its term, so the {@link RecoveryGate} learns that term from any
 * quorum. Thread-safe.
 */
final class ElectionDeadline {
  private final long maxElectionNanos;
  private final LongSupplier nanoClock;
  private final long openedNanos;
  private long electionTerm = -1;
  private long electionStartNanos;

  ElectionDeadline(Duration electionTimeout, LongSupplier nanoClock) {
    // Ratis ends an election after at most twice the timeout, unless its process is paused.
    maxElectionNanos = 2 * electionTimeout.toNanos();
    this.nanoClock = nanoClock;
    openedNanos = nanoClock.getAsLong();
  }

  /** Call before each request for a vote in {@code term}. */
  synchronized void recordRequest(long term) {
    if (term > electionTerm) {
      electionTerm = term;
      electionStartNanos = nanoClock.getAsLong();
    }
  }

  /** Throws if a vote in {@code term} that arrives now must not count. */
  synchronized void checkReply(long term) throws IOException {
    if (term != electionTerm || nanoClock.getAsLong() - electionStartNanos > maxElectionNanos) {
      throw new IOException("a vote arrived after the election of term " + term + " had ended");
    }
  }

  /**
   * Whether every election that began before this replica opened is over. Allows for clock drift.
   */
  boolean haveEarlierElectionsEnded() {
    return nanoClock.getAsLong() - openedNanos > maxElectionNanos + maxElectionNanos / 4;
  }
}
