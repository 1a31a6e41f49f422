package io.raceproof.protocol.cluster;

/**
 * The controller's answer to a {@link WitnessOffer}.
 *
 * @param accepted whether the collector must assemble and submit the candidate
 * @param retryAfterMillis the delay before the next offer of this signature, class and anomaly
 */
public record OfferDecision(boolean accepted, long retryAfterMillis) {}
