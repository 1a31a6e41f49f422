package io.raceproof.controller.leader;

/** The part of the queue in which a job waits now. {@link JobSelector} chooses among tiers. */
enum JobTier {
  /** The first anomaly of its sites. */
  NEW_ANOMALY,
  NEW_CLASS,
  REPEATED_ANOMALY,
  /**
   * A report's second replay, its schedule on a new build, or a kept candidate under new inputs.
   */
  RERUN,
  /** Frequent sites on a key or key pattern that has many jobs. */
  BACKLOG,
  LIKELY_HARMLESS,
  /** A job of the services whose slow replays congest the slots. */
  SLOW,
  /** Its sites have a report, to which it can only add detail. */
  REPORTED,
  RESAMPLE,
  /** Another job of its sites is running, whose proof would make it pointless. */
  DUPLICATE,
  /** It is running, or backing off after its leases expired. */
  UNAVAILABLE;

  /** Whether a job of this tier rarely gives a new report. */
  boolean isBackground() {
    return this == LIKELY_HARMLESS || this == REPORTED || this == RESAMPLE;
  }
}
