package io.raceproof.protocol.finding;

/** The state of a finding. Only {@link #CONFIRMED} is a report. */
public enum FindingState {
  PENDING,
  CONFIRMED,
  REFUTED,
  INCOMPLETE,
  INCONCLUSIVE,
  BENIGN,
  SUPPRESSED,
  FIXED
}
