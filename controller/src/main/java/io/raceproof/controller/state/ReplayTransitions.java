package io.raceproof.controller.state;

import io.raceproof.protocol.witness.Witness;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The commands that span signatures, jobs and reports. After each, every candidate job's signature
 * is stored.
 */
final class ReplayTransitions {
  private final SignatureTable signatures;
  private final JobTable jobs;
  private final ReportTable reports;

  ReplayTransitions(ControllerState state) {
    signatures = state.getSignatures();
    jobs = state.getJobs();
    reports = state.getReports();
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
    signatures.touchSignature(command.witness(), command.conflict()).markIncomplete(command);
    signatures.evictSignatures(jobs);
  }

  void enqueueCandidate(StateCommand.EnqueueCandidate command) {
    Witness witness = command.witness();
    SignatureHistory history = signatures.touchSignature(witness, command.conflict());
    if (history.isProven(witness, reports)
        || jobs.listGroupJobs(history.getId()).stream()
            .anyMatch(job -> job.witness().equals(witness))) {
      return;
    }
    WitnessClass witnessClass = history.getClassHistory(witness).witnessClass();
    Priority priority =
        history.getPriority(witness, jobs.countClassJobs(history.getId(), witnessClass) > 0);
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
            command.at());

    jobs.addJob(job);
    history.clearIncomplete(witness);
    signatures.evictSignatures(jobs);
  }

  void enqueueReruns(StateCommand.EnqueueReruns command) {
    for (String reportId : command.reportIds()) {
      Optional<Report.ProofSummary> proof = reports.findReport(reportId).map(Report::getProof);
      if (proof.isPresent() && jobs.listGroupJobs(reportId).isEmpty()) {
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
                command.at()));
      }
    }
  }

  void completeJob(StateCommand.CompleteJob command) {
    Job job = jobs.findJob(command.jobId()).orElse(null);
    if (job == null) {
      return;
    }
    jobs.completeJob(job);
    if (job.priority() == Priority.RERUN) {
      completeRerun(reports.findReport(job.groupId()).orElseThrow(), command);
      return;
    }
    SignatureHistory history = signatures.findHistory(job.groupId()).orElseThrow();
    signatures.recordVerdict(history, job.witness(), command.verdict(), command.at());
  }

  void confirmJob(StateCommand.ConfirmJob command) {
    Job job = jobs.findJob(command.jobId()).orElse(null);
    if (job == null) {
      return;
    }
    jobs.completeJob(job);
    if (job.priority() == Priority.RERUN) {
      reports.findReport(job.groupId()).orElseThrow().recordRerun(command);
      return;
    }
    SignatureHistory history = signatures.findHistory(job.groupId()).orElseThrow();
    signatures.recordProof(history, job.witness(), command.at());
    history.attachReport(addProof(job, command));
    for (Job queued : jobs.listGroupJobs(history.getId())) {
      if (history.isProven(queued.witness(), reports)) {
        jobs.removeJob(queued);
      }
    }
  }

  private Report addProof(Job job, StateCommand.ConfirmJob command) {
    Report.ProofSummary summary = Report.ProofSummary.of(job, command.proof(), command.at());
    Map<String, Report.ProofSummary> previousProofs = new LinkedHashMap<>();
    reports
        .listRelatedReports(summary)
        .forEach(related -> previousProofs.put(related.getId(), related.getProof()));
    Report report = reports.mergeReports(summary);
    report.addProof(summary, command.buildFingerprints());
    previousProofs.forEach(
        (reportId, previous) -> {
          if (!previous.equals(report.getProof())) {
            // The verdict on a replaced proof must not decide whether the new one is fixed.
            jobs.listGroupJobs(reportId).forEach(jobs::removeJob);
          }
        });
    return report;
  }

  /** A fix may be partial, so the signatures of a fixed report become new again. */
  private void completeRerun(Report report, StateCommand.CompleteJob command) {
    report.recordRerun(command);
    if (report.isFixed()) {
      removeSignatures(report);
    }
  }

  /** The id of a confirmed signature stands for its report. */
  void deleteFinding(String id) {
    Optional<SignatureHistory> history = signatures.findHistory(id);
    Report report =
        reports
            .findReport(id)
            .or(() -> history.flatMap(found -> found.findReport(reports)))
            .orElse(null);
    if (report == null) {
      history.ifPresent(this::removeSignature);
    } else {
      removeSignatures(report);
      // A rerun may be queued under the id of a report that was merged into this one.
      List.copyOf(jobs.listJobs()).stream()
          .filter(job -> reports.findReport(job.groupId()).filter(report::equals).isPresent())
          .forEach(jobs::removeJob);
      reports.removeReport(report);
    }
  }

  private void removeSignatures(Report report) {
    for (SignatureHistory history : List.copyOf(signatures.listHistories())) {
      if (history.findReport(reports).filter(report::equals).isPresent()) {
        removeSignature(history);
      }
    }
  }

  private void removeSignature(SignatureHistory history) {
    jobs.listGroupJobs(history.getId()).forEach(jobs::removeJob);
    signatures.removeSignature(history);
  }
}
