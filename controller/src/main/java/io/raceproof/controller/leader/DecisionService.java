package io.raceproof.controller.leader;

import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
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
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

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
    Configuration current = configuration.get();
    return Stream.concat(
            current.decisions().values().stream(),
            access.readLinearizable(state -> state.getDecisions().listDecisions()).stream()
                .filter(stored -> current.findDecision(stored.outcomeKey()).isEmpty()))
        .toList();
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
    List<OutcomeKey> keys = access.callLocked(state -> listOutcomeKeys(state, outcomeId, decision));
    checkConfiguration(outcomeId, keys, decision);
    if (keys.isEmpty() && decision != Decision.UNDECIDED) {
      throw new NoSuchElementException(
          "no finding or stored decision has the outcome id " + outcomeId);
    }
    String action = decision + ":" + reason;
    Instant now = access.callLocked(state -> coverage.getClusterTime());
    if (keys.stream().noneMatch(key -> key.getId().equals(outcomeId))) {
      // The command is ordered among those on outcomeId too, and replaces the decision under it.
      revisions.commitOnce(
          RevisionTable.formatOutcomeTarget(outcomeId),
          action,
          revision,
          access.callLocked(state -> state.getDecisions().findDecision(outcomeId)).stream()
              .map(stored -> new OutcomeDecision(stored.outcomeKey(), Decision.UNDECIDED, "", now))
              .map(StateCommand.SaveDecision::new)
              .toArray(StateCommand[]::new));
    }
    for (OutcomeKey key : keys) {
      revisions.commitOnce(
          RevisionTable.formatOutcomeTarget(key.getId()),
          action,
          revision,
          new StateCommand.SaveDecision(new OutcomeDecision(key, decision, reason, now)));
    }
  }

  private void checkConfiguration(String outcomeId, List<OutcomeKey> keys, Decision decision) {
    Configuration current = configuration.get();
    Optional<OutcomeDecision> contradicted =
        Stream.concat(
                Stream.ofNullable(current.decisions().get(outcomeId)),
                keys.stream().flatMap(key -> current.findDecision(key).stream()))
            .filter(configured -> configured.decision() != decision)
            .findFirst();
    if (contradicted.isPresent()) {
      throw new IllegalArgumentException(
          "the configuration decides outcome %s as %s; change or remove its entry under `decisions:`"
              .formatted(outcomeId, Json.formatEnum(contradicted.get().decision())));
    }
  }

  /**
   * Lists the keys under which {@code decision} is stored. A stored decision keeps its key, but a
   * new acceptance covers only the targets of the reports that have {@code outcomeId}.
   */
  private static List<OutcomeKey> listOutcomeKeys(
      ControllerState state, String outcomeId, Decision decision) {
    List<OutcomeKey> reportKeys =
        state.getReports().listReports().stream()
            .filter(report -> report.hasOutcomeId(outcomeId))
            .map(Report::getProof)
            .map(proof -> state.hasFormat(5) ? proof.completeOutcomeKey() : proof.getOutcomeKey())
            .distinct()
            .toList();
    return state
        .getDecisions()
        .findDecision(outcomeId)
        .filter(
            stored ->
                reportKeys.isEmpty()
                    || decision != Decision.ACCEPTABLE
                    || stored.decision() == Decision.ACCEPTABLE)
        .map(stored -> List.of(stored.outcomeKey()))
        .orElse(reportKeys);
  }
}
