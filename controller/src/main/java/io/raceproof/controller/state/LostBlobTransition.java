package io.raceproof.controller.state;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.witness.ConflictSummary;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Makes whatever depended on a lost blob wait for the next occurrence of its race. */
final class LostBlobTransition {
  private static final String LOST_CANDIDATE_REASON =
      "no controller holds the stored candidate any more; its next occurrence is replayed";

  private final ControllerState state;
  private final StateCommand.UpdateLostBlobs update;
  private final Set<BlobId> lostIds;

  LostBlobTransition(ControllerState state, StateCommand.UpdateLostBlobs update) {
    this.state = state;
    this.update = update;
    lostIds = Set.copyOf(update.lostIds());
  }

  void applyUpdate() {
    for (String id : update.restoredReportIds()) {
      state.getReports().findReport(id).ifPresent(report -> report.setProofLost(false));
    }
    RecheckTransitions rechecks = new RecheckTransitions(state);
    for (Report report : state.getReports().listReports()) {
      rechecks.removeLostOccurrences(report, lostIds);
      if (!report.isProofLost()
          && (lostIds.contains(report.getProof().proof())
              || lostIds.contains(report.getProof().candidate()))) {
        report.setProofLost(true);
        reopenSignatures(report);
      }
    }
    for (Job job : List.copyOf(state.getJobs().listJobs())) {
      if (lostIds.contains(job.candidate())
          || state.getReports().findReport(job.groupId()).filter(Report::isProofLost).isPresent()) {
        state.getJobs().removeJob(job);
        forgetCandidate(job);
      }
    }
    for (SignatureHistory history : state.getSignatures().listHistories()) {
      history.listKeptCandidates().stream()
          .map(KeptCandidate::job)
          .filter(job -> lostIds.contains(job.candidate()))
          .forEach(this::forgetCandidate);
    }
  }

  /** The signatures become new again. A candidate that has survived is replayed at once. */
  private void reopenSignatures(Report report) {
    Report.ProofSummary proof = report.getProof();
    Optional<ConflictSummary> conflict =
        state
            .getSignatures()
            .findHistory(SignatureTable.getId(proof.witness().signature()))
            .map(history -> history.getIdentity().conflict());
    ReplayTransitions replays = new ReplayTransitions(state);
    replays.removeSignatures(report);
    if (conflict.isPresent() && !lostIds.contains(proof.candidate())) {
      replays.enqueueCandidate(
          new StateCommand.EnqueueCandidate(
              proof.witness(),
              conflict.get(),
              proof.candidate(),
              update.at(),
              /* samplesReports= */ true));
    }
  }

  private void forgetCandidate(Job job) {
    state
        .getSignatures()
        .findHistory(job.groupId())
        .ifPresent(
            history -> {
              state.getSignatures().updateHistory(history, () -> history.forgetCandidate(job));
              history.markIncomplete(
                  new StateCommand.MarkIncomplete(
                      job.witness(),
                      history.getIdentity().conflict(),
                      LOST_CANDIDATE_REASON,
                      update.at()),
                  state.hasFormat(3));
            });
  }
}
