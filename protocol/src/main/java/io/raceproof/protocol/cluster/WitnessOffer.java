package io.raceproof.protocol.cluster;

import io.raceproof.protocol.witness.Witness;

/**
 * A witness that a collector could assemble into a candidate.
 *
 * @param complete whether the windows that the witness spans are complete
 * @param occurrenceCount occurrences of the witness's signature and class since the previous offer
 */
public record WitnessOffer(Witness witness, boolean complete, long occurrenceCount) {}
