package io.raceproof.controller.state;

import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.OutcomeDecision;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The owners' decisions by outcome id, oldest first. They cannot be recomputed, so only an owner
 * removes one: no eviction, fix or deletion of a finding does.
 */
@Stored
public final class DecisionTable {
  private final Map<String, OutcomeDecision> decisions = new LinkedHashMap<>();

  public List<OutcomeDecision> listDecisions() {
    return List.copyOf(decisions.values());
  }

  public Optional<OutcomeDecision> findDecision(String outcomeId) {
    return Optional.ofNullable(decisions.get(outcomeId));
  }

  void removeDecision(String outcomeId) {
    decisions.remove(outcomeId);
  }

  void saveDecision(OutcomeDecision decision) {
    String outcomeId = decision.outcomeKey().getId();
    decisions.remove(outcomeId);
    if (decision.decision() != Decision.UNDECIDED) {
      decisions.put(outcomeId, decision);
    }
  }
}
