package io.raceproof.protocol.cluster;

import java.time.Duration;

/**
 * The controller's answer to a {@link WitnessOffer}.
 *
 * @param accepted whether the collector must assemble and submit the candidate
 * @param retryAfterMillis the delay before the next offer of this signature, class and anomaly
 * @param retained whether the collector must keep the witness and its log until its next offer,
 *     because only the limit on concurrent assemblies delays it
 * @param classAgeMillis the time since any collector first offered the class to this leader
 * @param obsolete whether the witness, like every earlier one, precedes the deletion of its finding
 * @param untested whether the class has no verdict, so that the collector must keep this witness
 *     until its next offer of the class, for up to {@link #MAX_DEFERRAL}
 */
public record OfferDecision(
    boolean accepted,
    long retryAfterMillis,
    boolean retained,
    long classAgeMillis,
    boolean obsolete,
    boolean untested) {
  /**
   * How long a deferred witness retains the logs, all of which a map change reads. After it, the
   * class counts as shed unless it has recurred.
   */
  public static final Duration MAX_DEFERRAL = Duration.ofMinutes(5);

  public OfferDecision(boolean accepted, long retryAfterMillis, boolean retained) {
    this(accepted, retryAfterMillis, retained, 0, false, false);
  }

  public OfferDecision(boolean accepted, long retryAfterMillis) {
    this(accepted, retryAfterMillis, false);
  }

  public OfferDecision withClassAge(Duration age) {
    return new OfferDecision(
        accepted, retryAfterMillis, retained, age.toMillis(), obsolete, untested);
  }

  public OfferDecision markObsolete() {
    return new OfferDecision(accepted, retryAfterMillis, retained, classAgeMillis, true, untested);
  }

  public OfferDecision markUntested() {
    return new OfferDecision(accepted, retryAfterMillis, retained, classAgeMillis, obsolete, true);
  }
}
