package io.raceproof.controller.state;

import io.raceproof.protocol.finding.OutcomeDecision;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Adds the records of another history. What this one has decided, undone or deleted stays so, and a
 * repeated merge adds nothing. Of two backups' decisions on one outcome, the later applies, and so
 * does a deletion in the later backup.
 */
final class MergeTransitions {
  private final ControllerState state;

  MergeTransitions(ControllerState state) {
    this.state = state;
  }

  void mergeRecord(StateCommand.MergeRecord record) {
    if (record instanceof StateCommand.MergeDecision merge) {
      mergeDecision(merge.decision());
    } else if (record instanceof StateCommand.MergeUndo undo) {
      if (tryRecordChange(undo.outcomeId(), undo.at())) {
        state.getDecisions().removeDecision(undo.outcomeId());
      }
    } else if (record instanceof StateCommand.MergeDeletion deletion) {
      mergeDeletion(deletion);
    } else if (record instanceof StateCommand.MergeLaterCalls merge) {
      state.getLaterCalls().addForeignResults(merge.occurrenceId(), merge.results());
    } else if (record instanceof StateCommand.MergeProgress merge) {
      state.getRoster().mergeProgress(merge.progress());
    } else if (record instanceof StateCommand.MergeReport merge) {
      if (!isDeleted(merge.report().getProof())) {
        state.getReports().addForeignReport(merge.report());
      }
    } else {
      mergeSignature((StateCommand.MergeSignature) record);
    }
  }

  private void mergeDecision(OutcomeDecision decision) {
    if (tryRecordChange(
        decision.outcomeKey().getId(), Objects.requireNonNull(decision.decidedAt()))) {
      state.getDecisions().saveDecision(decision);
    }
  }

  /** Returns false if this history, or a backup at or after {@code at}, has changed the outcome. */
  private boolean tryRecordChange(String outcomeId, Instant at) {
    RevisionTable revisions = state.getRevisions();
    String target = RevisionTable.formatOutcomeTarget(outcomeId);
    boolean applies =
        revisions.hasTarget(target)
            ? revisions.hasMergedChangeBefore(target, at)
            : state.getDecisions().findDecision(outcomeId).isEmpty();
    if (applies) {
      revisions.recordMergedChange(target, at);
    }
    return applies;
  }

  /** Removes what an older backup has added, unless this history has replayed its race since. */
  private void mergeDeletion(StateCommand.MergeDeletion deletion) {
    String id = deletion.id();
    if (state.getDeletions().isDeletedAfter(id, deletion.at())) {
      return;
    }
    state.getDeletions().addDeletion(id, deletion.at());
    ReportTable reports = state.getReports();
    ReplayTransitions replays = new ReplayTransitions(state);
    state
        .getSignatures()
        .findHistory(id)
        .filter(history -> history.findReport(reports).isEmpty())
        .filter(history -> history.getIdentity().firstSeenAt().isBefore(deletion.at()))
        .filter(history -> !history.hasReplayAfter(deletion.at()))
        .ifPresent(replays::removeSignature);
    List<Report> group =
        reports
            .findReport(id)
            .map(first -> reports.listGroup(first.getGroupId()))
            .orElse(List.of());
    if (!group.isEmpty()
        && group.stream().allMatch(variant -> isDeleted(variant.getProof()))
        && state.getSignatures().listHistories().stream()
            .filter(history -> history.findReport(reports).filter(group::contains).isPresent())
            .noneMatch(history -> history.hasReplayAfter(deletion.at()))) {
      group.forEach(replays::deleteReport);
    }
  }

  private boolean isDeleted(Report.ProofSummary proof) {
    return state.getDeletions().precedesDeletion(proof.witness(), ReportTable.listCauseIds(proof));
  }

  private void mergeSignature(StateCommand.MergeSignature merge) {
    String id = merge.history().getId();
    Optional<Report> report =
        Optional.ofNullable(merge.reportProof()).flatMap(state.getReports()::findVariant);
    if (state.getDeletions().isDeletedAfter(id, merge.history().getIdentity().firstSeenAt())
        || (merge.reportProof() != null && report.isEmpty())) {
      return;
    }
    SignatureTable signatures = state.getSignatures();
    SignatureHistory known = signatures.findHistory(id).orElse(null);
    if (known == null) {
      signatures.addHistory(merge.history());
      report.ifPresent(merge.history()::attachReport);
    }
    JobTable jobs = state.getJobs();
    List<Report> previews =
        state.getReports().listReports().stream()
            .filter(other -> other.isPreview() && other.isOpen() && !other.isMinimizing(jobs))
            .toList();
    for (Job job : merge.jobs()) {
      Optional<Report> preview =
          previews.stream()
              .filter(other -> other.getProof().witness().equals(job.witness()))
              .findFirst();
      if (known == null
          || preview.isPresent()
          || (known.getClassHistory(job.witness()).isUntested()
              && jobs.countClassJobs(id, job.witnessClass()) == 0)) {
        Job added = job.withIds(jobs.allocateJobId(merge.at()), id);
        jobs.addJob(added);
        preview.ifPresent(found -> state.getReports().setPreviewJob(found, added));
      }
    }
    signatures.evictByState(jobs, merge.at());
  }
}
