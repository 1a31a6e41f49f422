package io.raceproof.controller.state;

/** Why a job is in the queue, most urgent first. */
public enum Priority {
  /** An untested class in which production showed an anomaly. */
  NEW_ANOMALY,
  /** Any other untested class. */
  NEW_CLASS,
  /** Another witness of an anomalous class. */
  REPEATED_ANOMALY,
  /** A report's schedule on a new build. */
  RERUN,
  /** Another witness of a class without an anomaly, or a class that an earlier build passed. */
  RESAMPLE;

  public boolean isUntested() {
    return this == NEW_ANOMALY || this == NEW_CLASS;
  }
}
