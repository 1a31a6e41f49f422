package io.raceproof.protocol.finding;

/**
 * Separates reports, anomalies and the other findings. A suppressed finding can be of any kind, and
 * an accepted outcome or a fixed anomaly is of the kind {@code ANOMALY}.
 */
public enum FindingKind {
  REPORT,
  ANOMALY,
  CANDIDATE;

  /** Returns {@code REPORT} for {@code SUPPRESSED}. */
  public static FindingKind of(FindingState state) {
    return switch (state) {
      case CONFIRMED, FIXED, SUPPRESSED -> REPORT;
      case ANOMALY -> ANOMALY;
      case PENDING, REFUTED, INCOMPLETE, INCONCLUSIVE, BENIGN -> CANDIDATE;
    };
  }
}
