package io.raceproof.controller.state;

import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.ConflictHints;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The commands that span signatures, jobs and reports. After each, every candidate job's signature
 * is stored.
 */
final class ReplayTransitions {
  private final SignatureTable signatures;
  private final JobTable jobs;
  private final ReportTable reports;
  private final DeletionTable deletions;
  private final Roster roster;
  private final @Nullable LaterCallTable laterCalls;
  private final RecheckTransitions rechecks;
  private final boolean upgraded;
  private final boolean hasFormat4;
  private final boolean hasFormat5;

  ReplayTransitions(ControllerState state) {
    signatures = state.getSignatures();
    jobs = state.getJobs();
    reports = state.getReports();
    deletions = state.getDeletions();
    roster = state.getRoster();
    laterCalls = state.hasFormat(5) ? state.getLaterCalls() : null;
    rechecks = new RecheckTransitions(state);
    upgraded = state.hasFormat(3);
    hasFormat4 = state.hasFormat(4);
    hasFormat5 = state.hasFormat(5);
  }

  void addOccurrences(StateCommand.Occurrences occurrences) {
    SignatureHistory history = signatures.getHistory(occurrences.signature());
    history
        .findReport(reports)
        .ifPresentOrElse(
            report ->
                report.addOccurrences(occurrences.count(), history.getIdentity().firstSeenAt()),
            () -> history.addOccurrences(occurrences.count()));
  }

  void markIncomplete(StateCommand.MarkIncomplete command) {
    if (deletions.precedesDeletion(command.witness())) {
      return;
    }
    signatures
        .touchSignature(command.witness(), command.conflict())
        .markIncomplete(command, upgraded);
    evictSignatures(command.at());
  }

  void enqueueCandidate(StateCommand.EnqueueCandidate command) {
    Witness witness = command.witness();
    if (deletions.precedesDeletion(witness)) {
      return;
    }
    SignatureHistory history = signatures.touchSignature(witness, command.conflict());
    if ((!command.samplesReports() && history.isProven(witness, reports))
        || jobs.listGroupJobs(history.getId()).stream()
            .anyMatch(job -> job.witness().equals(witness))) {
      return;
    }
    WitnessClass witnessClass = history.getClassHistory(witness).witnessClass();
    Priority priority =
        history.getPriority(
            witness,
            jobs.countClassJobs(history.getId(), witnessClass) > 0,
            command.samplesReports() && history.isReported(reports));
    Job job =
        new Job(
            jobs.allocateJobId(command.at()),
            history.getId(),
            priority,
            witness,
            command.candidate(),
            witnessClass,
            command.conflict().services(),
            command.conflict().processCount(),
            command.at(),
            upgraded ? command.conflict().resources().stream().findFirst().orElse(null) : null,
            command.conflict().hints(),
            history.getClassHistory(witness).isUntested());

    jobs.addJob(job);
    if (laterCalls != null) {
      laterCalls.addSearchIfSuspicious(job);
      if (command.repeatsCall()) {
        laterCalls.addSearch(job, /* lowPriority= */ !job.witnessClass().isAnomalous());
      }
    }
    history.clearIncomplete(witness);
    evictSignatures(command.at());
  }

  void enqueueReruns(StateCommand.EnqueueReruns command) {
    for (String reportId : command.reportIds()) {
      Optional<Report.ProofSummary> proof =
          reports
              .findReport(reportId)
              .filter(report -> !report.isMinimizing(jobs))
              .map(Report::getProof);
      if (proof.isPresent() && jobs.listGroupJobs(reportId).isEmpty()) {
        reports.findReport(reportId).orElseThrow().updatePins(roster);
        Witness witness = proof.get().witness();
        jobs.addJob(
            new Job(
                jobs.allocateJobId(command.at()),
                reportId,
                Priority.RERUN,
                witness,
                proof.get().candidate(),
                WitnessClass.of(witness),
                proof.get().services(),
                proof.get().services().size(),
                command.at(),
                /* contestedKey= */ null,
                ConflictHints.NONE,
                /* untested= */ false));
      }
    }
  }

  void enqueueRetries(StateCommand.EnqueueRetries command) {
    for (String id : command.signatureIds()) {
      for (KeptCandidate kept :
          signatures.findHistory(id).map(SignatureHistory::listKeptCandidates).orElse(List.of())) {
        enqueueRetry(kept.job(), command.at());
      }
    }
  }

  void updateRechecks(StateCommand.UpdateRechecks command) {
    command
        .droppedReportIds()
        .forEach(id -> reports.findReport(id).ifPresent(rechecks::abandonRecheck));
    for (String id : command.queuedReportIds()) {
      reports
          .findReport(id)
          .flatMap(report -> report.getEvidence().markNextQueued())
          .filter(job -> signatures.findHistory(job.groupId()).isPresent())
          .ifPresent(job -> enqueueRetry(job, command.at()));
    }
  }

  private void enqueueRetry(Job first, Instant at) {
    if (jobs.listGroupJobs(first.groupId()).stream()
        .noneMatch(job -> job.witness().equals(first.witness()))) {
      jobs.addJob(first.toRetry(jobs.allocateJobId(at), at));
    }
  }

  void completeJob(StateCommand.CompleteJob command) {
    Job job = jobs.findJob(command.jobId()).orElse(null);
    if (job == null) {
      return;
    }
    jobs.completeJob(job);
    if (command.verdict() instanceof Verdict.Inconclusive doubt
        && doubt.failedCondition() != null) {
      jobs.countRejectedProof();
    }
    if (job.priority() == Priority.RERUN) {
      completeRerun(reports.findReport(job.groupId()).orElseThrow(), command);
      return;
    }
    SignatureHistory history = signatures.findHistory(job.groupId()).orElseThrow();
    if (laterCalls != null && command.verdict() instanceof Verdict.Refuted) {
      laterCalls.removeSearch(job);
    }
    List<Report> rechecked = rechecks.applyVerdict(job, command.verdict());
    if (command.verdict() instanceof Verdict.Benign benign) {
      // A replay after the previewing worker's death may know of a repair.
      reports.listReports().stream()
          .filter(report -> report.isPreview() && report.restsOn(job.witness()))
          .forEach(report -> report.withdrawAsRepaired(benign.reason()));
    }
    if (!(command.verdict() instanceof Verdict.Inconclusive)) {
      closePreview(job, command.verdict().describeReason());
    } else if (hasFormat5) {
      repeatPreviewJob(job, command.at());
    }
    boolean retry = signatures.isRetry(job);
    boolean firstReplay = history.getClassHistory(job.witness()).isUntested();
    signatures.recordVerdict(history, job, command, upgraded, hasFormat5);
    if (hasFormat5
        && job.witnessClass().isAnomalous()
        && command.verdict() instanceof Verdict.Inconclusive) {
      reports.listReports().forEach(report -> Recurrences.applyTo(report, history));
    }
    if (upgraded
        && firstReplay
        && (command.verdict() instanceof Verdict.Refuted
            || command.verdict() instanceof Verdict.Benign)) {
      removeSpareJobs(job);
    }
    if (retry && command.verdict() instanceof Verdict.Benign benign) {
      for (Report report : reports.listReports()) {
        if (hasFormat5
            && (report.isDisputed() || (rechecked.contains(report) && report.isProven()))) {
          // Another occurrence supports it.
          continue;
        }
        if (history.findReport(reports).equals(Optional.of(report))
            || (hasFormat4
                && report.isOpen()
                && report.getProof().witness().signature().equals(job.witness().signature())
                && !holdsProof(history))) {
          withdrawUnlessProven(report, benign.reason());
        }
      }
    }
  }

  /** The failure may be transient, or be that of a build which production has replaced. */
  private void repeatPreviewJob(Job failed, Instant at) {
    for (Report report : reports.listReports()) {
      if (report.tryRepeatPreview(failed)) {
        Job repetition = failed.toRetry(jobs.allocateJobId(at), at);
        jobs.addJob(repetition);
        reports.setPreviewJob(report, repetition);
      }
    }
  }

  private void closePreview(Job endedJob, String reason) {
    reports.listReports().forEach(report -> report.closePreview(endedJob, reason));
  }

  private void evictSignatures(Instant now) {
    if (hasFormat4) {
      signatures.evictByState(jobs, now);
    } else {
      signatures.evictOldest(jobs);
    }
  }

  /** A revisable report's retry may find that a new reader or declaration makes it benign. */
  private void withdrawUnlessProven(Report report, String reason) {
    if (report.isRevisable()
        && signatures.listHistories().stream()
            .filter(ReplayTransitions::holdsProof)
            .noneMatch(history -> history.findReport(reports).filter(report::equals).isPresent())) {
      report.markBenign(reason);
    }
  }

  /**
   * Removes the witness that was queued in case {@code decided} would leave its class undecided.
   */
  private void removeSpareJobs(Job decided) {
    jobs.listGroupJobs(decided.groupId()).stream()
        .filter(job -> job.priority() == Priority.RESAMPLE && !job.witnessClass().isAnomalous())
        .filter(job -> job.witnessClass().equals(decided.witnessClass()))
        .forEach(jobs::removeJob);
  }

  private static boolean holdsProof(SignatureHistory history) {
    return history.getKeptCandidates().findFirst(FindingState.CONFIRMED).isPresent();
  }

  void previewReport(StateCommand.PreviewReport command) {
    Job job = jobs.findJob(command.jobId()).orElse(null);
    if (job == null || job.priority() == Priority.RERUN) {
      return;
    }
    Report.ProofSummary summary = Report.ProofSummary.ofPreview(job, command);
    if (reports.findGroupStart(summary).isEmpty()
        && !deletions.precedesDeletion(job.witness(), listCauseIds(summary))) {
      reports.startGroup(summary).markPreview(job, command);
    }
  }

  void confirmJob(StateCommand.ConfirmJob command) {
    Job job = jobs.findJob(command.jobId()).orElse(null);
    if (job == null) {
      return;
    }
    jobs.completeJob(job);
    Assessment assessment = command.proof().assessment();
    if (assessment != null && !assessment.unverifiedProofs().isEmpty()) {
      jobs.countRejectedProof();
    }
    if (job.priority() == Priority.RERUN) {
      Report report = reports.findReport(job.groupId()).orElseThrow();
      report.recordRerun(command, hasFormat5);
      restoreKeptCandidate(report, job, command);
      return;
    }
    SignatureHistory history = signatures.findHistory(job.groupId()).orElseThrow();
    List<String> causeIds =
        listCauseIds(Report.ProofSummary.of(job, command.proof(), command.at()));
    if (deletions.precedesDeletion(job.witness(), causeIds)) {
      // Another signature of a deleted report, which was not yet proven then.
      if (history.findReport(reports).isEmpty() && jobs.listGroupJobs(history.getId()).isEmpty()) {
        removeSignature(history);
      }
      return;
    }
    Witness shownWitness =
        history
            .findReport(reports)
            .filter(report -> upgraded)
            .map(report -> report.getProof().witness())
            .orElse(null);
    if (hasFormat4) {
      removeUnprovenRetries(history);
    }
    String doubt = laterCalls == null ? "" : findDoubt(job, assessment, laterCalls);
    signatures.updateHistory(history, () -> history.recordProof(job, command, shownWitness, doubt));
    history.attachReport(addProof(job, command, rechecks.applyAssessment(job, assessment)));
    closePreview(job, "it proved another outcome");
    for (Job queued : jobs.listGroupJobs(history.getId())) {
      if (command.proof().linesHash() == null && history.isProven(queued.witness(), reports)) {
        jobs.removeJob(queued);
      }
    }
  }

  /** Returns why a later replay may witness this proof, or an empty string. */
  private String findDoubt(Job job, @Nullable Assessment assessment, LaterCallTable searches) {
    if (assessment != null && assessment.offset()) {
      searches.addSearch(job);
      boolean searched = signatures.isRetry(job) && searches.rulesOutOffset(job.witness());
      return searched ? "" : KeptCandidate.EARLY_OFFSET_REASON;
    }
    return Assessment.lacksReaders(assessment) ? Assessment.ABSENT_READERS_REASON : "";
  }

  /**
   * A proof ends the keeping of these candidates. Their retries would then run as first replays, on
   * a build that may be gone, and each inconclusive verdict would cause the next retry.
   */
  private void removeUnprovenRetries(SignatureHistory history) {
    for (KeptCandidate kept : history.listKeptCandidates()) {
      if (kept.state() != FindingState.CONFIRMED) {
        jobs.listGroupJobs(history.getId()).stream()
            .filter(queued -> queued.witness().equals(kept.job().witness()))
            .forEach(jobs::removeJob);
      }
    }
  }

  /** A fix or an eviction removes the kept candidate whose retries can raise a revisable report. */
  private void restoreKeptCandidate(Report report, Job rerun, StateCommand.ConfirmJob command) {
    ConflictSummary conflict = command.rerunConflict();
    SignatureHistory known = signatures.getHistory(rerun.witness().signature());
    if (conflict == null
        || !report.isRevisable()
        || !known.listKeptCandidates().isEmpty()
        || !known.findReport(reports).orElse(report).equals(report)) {
      return;
    }
    SignatureHistory history = signatures.touchSignature(rerun.witness(), conflict);
    signatures.updateHistory(history, () -> history.keepRerunCandidate(rerun, command));
    history.attachReport(report);
    evictSignatures(command.at());
  }

  private Report addProof(
      Job job, StateCommand.ConfirmJob command, RecheckTransitions.Finished finished) {
    Report.ProofSummary summary = Report.ProofSummary.of(job, command.proof(), command.at());
    List<Report> related =
        command.inputs() == null
            ? reports.listRelatedReports(summary)
            : List.of(reports.obtainVariant(summary, command));
    Map<String, Report.ProofSummary> previousProofs = new LinkedHashMap<>();
    related.forEach(report -> previousProofs.put(report.getId(), report.getProof()));
    Report report = command.inputs() == null ? reports.mergeReports(summary) : related.get(0);
    rechecks.addProof(report, job, summary, command, finished);
    boolean hasNewPin = report.pinBuilds(command.inputs());
    previousProofs.forEach(
        (reportId, previous) -> {
          if (hasNewPin || !previous.equals(report.getProof())) {
            // The verdict on another proof or build must not decide whether this one is fixed.
            jobs.listGroupJobs(reportId).forEach(jobs::removeJob);
          }
        });
    return report;
  }

  /** A fix may be partial, so the signatures of a fixed report become new again. */
  private void completeRerun(Report report, StateCommand.CompleteJob command) {
    report.recordRerun(command, upgraded);
    if (report.isFixed()) {
      removeSignatures(report);
      if (hasFormat5) {
        signatures.listHistories().forEach(history -> Recurrences.applyTo(report, history));
      }
    }
  }

  /** The id of a confirmed signature stands for its report. */
  void deleteFinding(StateCommand.DeleteFinding command) {
    String id = command.id();
    Optional<SignatureHistory> history = signatures.findHistory(id);
    Report report =
        reports
            .findReport(id)
            .or(() -> history.flatMap(found -> found.findReport(reports)))
            .orElse(null);
    Instant at = command.at();
    if (at != null) {
      listDeletedIds(id, report).forEach(deletedId -> deletions.addDeletion(deletedId, at));
      if (command.requestHash() != null) {
        deletions.addRequest(command.requestHash(), at);
      }
    }
    if (report == null) {
      history.ifPresent(this::removeSignature);
    } else {
      reports.listGroup(report.getGroupId()).forEach(this::deleteReport);
    }
  }

  private List<String> listDeletedIds(String id, @Nullable Report report) {
    if (report == null) {
      return List.of(id);
    }
    List<Report> group = reports.listGroup(report.getGroupId());
    List<String> ids = new ArrayList<>();
    for (Report variant : group) {
      ids.add(SignatureTable.getId(variant.getProof().witness().signature()));
      ids.addAll(listCauseIds(variant.getProof()));
    }
    signatures.listHistories().stream()
        .filter(history -> history.findReport(reports).filter(group::contains).isPresent())
        .forEach(history -> ids.add(history.getId()));
    return ids;
  }

  private static List<String> listCauseIds(Report.ProofSummary proof) {
    return proof.listCauses().stream().map(ReportTable::hashCause).toList();
  }

  void deleteReport(Report report) {
    removeSignatures(report);
    // A rerun may be queued under the id of a report that was merged into this one.
    List.copyOf(jobs.listJobs()).stream()
        .filter(job -> reports.findReport(job.groupId()).filter(report::equals).isPresent())
        .forEach(jobs::removeJob);
    reports.removeReport(report);
  }

  void removeSignatures(Report report) {
    for (SignatureHistory history : List.copyOf(signatures.listHistories())) {
      if (history.findReport(reports).filter(report::equals).isPresent()) {
        removeSignature(history);
      }
    }
  }

  void removeSignature(SignatureHistory history) {
    jobs.listGroupJobs(history.getId()).forEach(jobs::removeJob);
    signatures.removeSignature(history);
  }
}
