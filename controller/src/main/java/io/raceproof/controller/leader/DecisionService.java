package io.raceproof.controller.leader;

import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.RevisionTable;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Supplier;

/** Replicates the owners' decisions. An entry of the configuration overrides a stored decision. */
final class DecisionService implements DecisionStore {
  private final StateAccess access;
  private final CoverageTracker coverage;
  private final RevisionService revisions;
  private final Supplier<Configuration> configuration;

  DecisionService(
      StateAccess access,
      CoverageTracker coverage,
      RevisionService revisions,
      Supplier<Configuration> configuration) {
    this.access = access;
    this.coverage = coverage;
    this.revisions = revisions;
    this.configuration = configuration;
  }

  @Override
  public List<OutcomeDecision> listDecisions() throws IOException {
    Map<String, OutcomeDecision> decisions = new LinkedHashMap<>(configuration.get().decisions());
    access
        .readLinearizable(state -> state.getDecisions().listDecisions())
        .forEach(stored -> decisions.putIfAbsent(stored.outcomeKey().getId(), stored));
    return List.copyOf(decisions.values());
  }

  @Override
  public void decideOutcomeOnce(String outcomeId, Decision decision, String reason, long revision)
      throws IOException {
    if (!access.readLinearizable(state -> state.hasFormat(4))) {
      if (access.callLocked(state -> state.getReports().listReports().isEmpty())) {
        // Controllers that have started empty enable the current format within a second.
        throw new NoLeaderException(
            "the controllers have not enabled state format 4 yet; repeat the command");
      }
      throw new IllegalArgumentException(
          "decisions need controller state format 4; upgrade or remove the remaining voters first");
    }
    OutcomeDecision configured = configuration.get().decisions().get(outcomeId);
    if (configured != null && configured.decision() != decision) {
      throw new IllegalArgumentException(
          "the configuration decides outcome %s as %s; change or remove its entry under `decisions:`"
              .formatted(outcomeId, Json.formatEnum(configured.decision())));
    }
    Optional<OutcomeKey> key = access.callLocked(state -> findOutcomeKey(state, outcomeId));
    String target = RevisionTable.formatOutcomeTarget(outcomeId);
    String action = decision + ":" + reason;
    if (key.isPresent()) {
      Instant now = access.callLocked(state -> coverage.getClusterTime());
      revisions.commitOnce(
          target,
          action,
          revision,
          new StateCommand.SaveDecision(new OutcomeDecision(key.get(), decision, reason, now)));
    } else if (decision == Decision.UNDECIDED) {
      revisions.commitOnce(target, action, revision);
    } else {
      throw new NoSuchElementException(
          "no finding or stored decision has the outcome id " + outcomeId);
    }
  }

  private static Optional<OutcomeKey> findOutcomeKey(ControllerState state, String outcomeId) {
    return state
        .getDecisions()
        .findDecision(outcomeId)
        .map(OutcomeDecision::outcomeKey)
        .or(
            () ->
                state.getReports().listReports().stream()
                    .map(report -> report.getProof().getOutcomeKey())
                    .filter(key -> key.getId().equals(outcomeId))
                    .findFirst());
  }
}
