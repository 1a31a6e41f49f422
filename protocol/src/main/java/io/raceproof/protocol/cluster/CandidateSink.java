package io.raceproof.protocol.cluster;

import java.io.IOException;
import java.util.List;

/** The controller's interface for witnesses. Calls block and may be retried. */
public interface CandidateSink {
  /** Returns one decision for each offer, in order. */
  List<OfferDecision> offerWitnesses(List<WitnessOffer> offers) throws IOException;

  /**
   * Returns once a majority of controllers has stored {@code candidate}, or has marked it
   * incomplete because the queue and its overflow are full.
   */
  void submitCandidate(PackedCandidate candidate) throws IOException;

  /**
   * Lets a sandbox start on {@code candidate}, which still waits for a delivery that may never
   * come. That replay counts only if {@link #submitCandidate} brings the same bytes. A sink may
   * ignore the call, and a controller of an earlier release refuses it.
   */
  default void submitSpeculativeCandidate(PackedCandidate candidate) throws IOException {}
}
