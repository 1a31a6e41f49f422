package io.raceproof.controller.leader;

import io.raceproof.controller.state.RevisionTable;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.RevisionSource;
import io.raceproof.protocol.cluster.StaleCommandException;
import io.raceproof.protocol.codec.Hashing;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** Commits each command of an operator at most once, and never over a later one. Thread-safe. */
public final class RevisionService implements RevisionSource {
  private final StateAccess access;
  private final CoverageTracker coverage;

  RevisionService(StateAccess access, CoverageTracker coverage) {
    this.access = access;
    this.coverage = coverage;
  }

  @Override
  public Reading readRevision() throws IOException {
    return access.readLinearizable(
        state ->
            new Reading(
                state.hasFormat(5) ? state.getRevisions().getLastRevision() : UNCONDITIONAL,
                coverage.getClusterTime().toEpochMilli()));
  }

  /**
   * Commits {@code commands}, unless {@code action} has been applied to {@code target} since {@code
   * revision}. Returns false for such a repeat.
   *
   * @throws StaleCommandException if another action has
   */
  public boolean commitOnce(String target, String action, long revision, StateCommand... commands)
      throws IOException {
    if (!access.readLinearizable(state -> state.hasFormat(5))) {
      for (StateCommand command : commands) {
        access.commitCommand(command);
      }
      return true;
    }
    var request = new RevisionTable.Request(target, Hashing.hashText(action), revision);
    if (checkApplied(request)) {
      return false;
    }
    Instant now = access.callLocked(state -> coverage.getClusterTime());
    access.commitCommand(new StateCommand.ApplyOnce(request, List.of(commands), now));
    checkApplied(request);
    return true;
  }

  private boolean checkApplied(RevisionTable.Request request) throws IOException {
    RevisionTable.Status status =
        access.callLocked(state -> state.getRevisions().getStatus(request));
    if (status == RevisionTable.Status.SUPERSEDED) {
      throw new StaleCommandException(
          "another command has changed %s since this one was issued, and stays in force; check its state, then repeat this command if it still applies"
              .formatted(request.target()));
    }
    return status == RevisionTable.Status.APPLIED;
  }
}
