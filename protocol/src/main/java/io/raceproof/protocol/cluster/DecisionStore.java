package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.OutcomeDecision;
import java.io.IOException;
import java.util.List;

/** The controller's interface for owners' decisions. Calls block and may be retried. */
public interface DecisionStore {
  /** Returns the decisions in force: those of the configuration, then the stored ones. */
  List<OutcomeDecision> listDecisions() throws IOException;

  /**
   * Stores a decision, or removes it if {@code decision} is {@code UNDECIDED}. Throws {@link
   * java.util.NoSuchElementException} for another decision about an unknown outcome, and {@link
   * IllegalArgumentException} if the configuration decides the outcome otherwise.
   */
  default void decideOutcome(String outcomeId, Decision decision, String reason)
      throws IOException {
    decideOutcomeOnce(outcomeId, decision, reason, RevisionSource.UNCONDITIONAL);
  }

  /** As {@link #decideOutcome}, at a {@link RevisionSource revision}. */
  void decideOutcomeOnce(String outcomeId, Decision decision, String reason, long revision)
      throws IOException;
}
