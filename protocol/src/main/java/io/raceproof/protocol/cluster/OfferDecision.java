package io.raceproof.protocol.cluster;

/**
 * The controller's answer to a {@link WitnessOffer}.
 *
 * @param accepted whether the collector must assemble and submit the candidate
 * @param retryAfterMillis the delay before the next offer of this signature, class and anomaly
 * @param retained whether the collector must keep the witness and its log until its next offer,
 *     because only the limit on concurrent assemblies delays it
 */
public record OfferDecision(boolean accepted, long retryAfterMillis, boolean retained) {
  public OfferDecision(boolean accepted, long retryAfterMillis) {
    this(accepted, retryAfterMillis, false);
  }
}
