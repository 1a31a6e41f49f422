package io.raceproof.protocol.cluster;

import io.raceproof.protocol.witness.Witness;

/**
 * A witness that a collector could assemble into a candidate.
 *
 * @param complete whether the windows that the witness spans are complete
 * @param occurrenceCount occurrences of the witness's signature and class since the previous offer
 * @param countId identifies {@code occurrenceCount}, which is sent again after a failed request
 * @param countAgeMillis the time since that count was first sent, or 0 if this is the first time
 */
public record WitnessOffer(
    Witness witness, boolean complete, long occurrenceCount, long countId, long countAgeMillis) {
  /** Creates an offer whose count is never sent again. */
  public WitnessOffer(Witness witness, boolean complete, long occurrenceCount) {
    this(witness, complete, occurrenceCount, 0, 0);
  }
}
