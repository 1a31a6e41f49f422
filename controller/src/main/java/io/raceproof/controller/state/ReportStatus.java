package io.raceproof.controller.state;

import io.raceproof.protocol.finding.FindingState;
import java.util.Optional;

/**
 * What the replays and reruns say about a report's code. An undecided status means that the last
 * rerun was inconclusive, so that no earlier one speaks for the current build.
 *
 * <pre>
 * any status --a proof, or a rerun that reproduces it--&gt; OPEN
 * any status --a benign replay or rerun----------------&gt; BENIGN
 * any status --a rerun without the harm----------------&gt; FIXED
 * X          --an inconclusive rerun-------------------&gt; X_UNDECIDED
 * FIXED      --an undecided recurrence-----------------&gt; FIXED_UNDECIDED
 * </pre>
 */
enum ReportStatus {
  OPEN,
  OPEN_UNDECIDED,
  BENIGN,
  BENIGN_UNDECIDED,
  FIXED,
  FIXED_UNDECIDED;

  /** Decodes a snapshot's fields. Format 2 could leave {@code benign} set in a fixed report. */
  static ReportStatus fromFlags(boolean fixed, boolean benign, boolean undecided) {
    ReportStatus decided = fixed ? FIXED : benign ? BENIGN : OPEN;
    return undecided ? decided.toUndecided() : decided;
  }

  ReportStatus toUndecided() {
    return switch (this) {
      case OPEN, OPEN_UNDECIDED -> OPEN_UNDECIDED;
      case BENIGN, BENIGN_UNDECIDED -> BENIGN_UNDECIDED;
      case FIXED, FIXED_UNDECIDED -> FIXED_UNDECIDED;
    };
  }

  /** Returns nothing while the race reproduces. */
  Optional<FindingState> findClosedState() {
    return switch (this) {
      case OPEN, OPEN_UNDECIDED -> Optional.empty();
      case BENIGN -> Optional.of(FindingState.BENIGN);
      case FIXED -> Optional.of(FindingState.FIXED);
      case BENIGN_UNDECIDED, FIXED_UNDECIDED -> Optional.of(FindingState.INCONCLUSIVE);
    };
  }

  boolean isUndecided() {
    return toUndecided() == this;
  }

  boolean isFixed() {
    return toUndecided() == FIXED_UNDECIDED;
  }

  boolean isBenign() {
    return toUndecided() == BENIGN_UNDECIDED;
  }
}
