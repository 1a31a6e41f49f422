package io.raceproof.controller.state;

import java.util.ArrayList;
import java.util.List;

/** The records of another history that refer to no blob. */
public final class ForeignRecords {
  private ForeignRecords() {}

  /**
   * These must be merged first. A report must not be posted before the decision that accepts it,
   * nor a duplicate be replayed before the search result that holds its refund.
   */
  public static List<StateCommand.MergeRecord> listPrerequisites(ControllerState foreign) {
    List<StateCommand.MergeRecord> records = new ArrayList<>();
    DecisionTable decisions = foreign.getDecisions();
    decisions.listDecisions().stream().map(StateCommand.MergeDecision::new).forEach(records::add);
    foreign
        .getRevisions()
        .getOutcomeChangeTimes()
        .forEach(
            (outcomeId, at) -> {
              if (decisions.findDecision(outcomeId).isEmpty()) {
                records.add(new StateCommand.MergeUndo(outcomeId, at));
              }
            });
    foreign
        .getDeletions()
        .getDeletionTimes()
        .forEach((id, at) -> records.add(new StateCommand.MergeDeletion(id, at)));
    foreign
        .getLaterCalls()
        .getAllResults()
        .forEach((id, results) -> records.add(new StateCommand.MergeLaterCalls(id, results)));
    Roster roster = foreign.getRoster();
    roster.listEntries().stream()
        .flatMap(entry -> roster.findSavedProgress(entry.getEmitterId()).stream())
        .map(StateCommand.MergeProgress::new)
        .forEach(records::add);
    return records;
  }
}
