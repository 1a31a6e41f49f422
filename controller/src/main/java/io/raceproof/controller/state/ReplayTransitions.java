package io.raceproof.controller.state;

import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The commands that span signatures, jobs, reports and blobs. After each, every blob belongs to one
 * job or report, and every candidate job's signature is stored.
 */
final class ReplayTransitions {
  private final SignatureTable signatures;
  private final JobTable jobs;
  private final ReportTable reports;
  private final BlobStore blobs;

  ReplayTransitions(ControllerState state) {
    signatures = state.getSignatures();
    jobs = state.getJobs();
    reports = state.getReports();
    blobs = state.getBlobs();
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

  void enqueueCandidate(StateCommand.EnqueueCandidate command) throws IOException {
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
            witnessClass,
            command.conflict().services(),
            command.conflict().processCount(),
            command.at());
    blobs.writeBlob(BlobStore.Kind.CANDIDATE, job.id(), command.compressedCandidate().unwrap());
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
                WitnessClass.of(witness),
                proof.get().services(),
                proof.get().services().size(),
                command.at()));
      }
    }
  }

  void completeJob(StateCommand.CompleteJob command) throws IOException {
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
    if (command.verdict() instanceof Verdict.Confirmed confirmed) {
      history.attachReport(addProof(job, confirmed.proof(), command));
      for (Job queued : jobs.listGroupJobs(history.getId())) {
        if (history.isProven(queued.witness(), reports)) {
          cancelJob(queued);
        }
      }
    } else {
      blobs.deleteBlobs(job.id());
    }
  }

  private Report addProof(Job job, Proof proof, StateCommand.CompleteJob command)
      throws IOException {
    Report.ProofSummary summary = Report.ProofSummary.of(job, proof, command.at());
    blobs.writeBlob(BlobStore.Kind.PROOF, job.id(), CompressedJson.encodeValue(proof));
    Map<String, Long> previousBlobIds = new LinkedHashMap<>();
    reports
        .listRelatedReports(summary)
        .forEach(related -> previousBlobIds.put(related.getId(), related.getProof().blobId()));
    Report report = reports.mergeReports(summary);
    report.addProof(summary, command.buildFingerprints());
    long shownBlobId = report.getProof().blobId();
    if (job.id() != shownBlobId) {
      blobs.deleteBlobs(job.id());
    }
    for (Map.Entry<String, Long> previous : previousBlobIds.entrySet()) {
      if (previous.getValue() != shownBlobId) {
        blobs.deleteBlobs(previous.getValue());
        // The verdict on a replaced proof must not decide whether the new one is fixed.
        jobs.listGroupJobs(previous.getKey()).forEach(jobs::removeJob);
      }
    }
    return report;
  }

  /** A fix may be partial, so the signatures of a fixed report become new again. */
  private void completeRerun(Report report, StateCommand.CompleteJob command) throws IOException {
    report.recordRerun(command);
    if (report.isFixed()) {
      for (SignatureHistory history : List.copyOf(signatures.listHistories())) {
        if (history.findReport(reports).filter(report::equals).isPresent()) {
          for (Job queued : jobs.listGroupJobs(history.getId())) {
            cancelJob(queued);
          }
          signatures.removeSignature(history);
        }
      }
    }
  }

  private void cancelJob(Job job) throws IOException {
    jobs.removeJob(job);
    blobs.deleteBlobs(job.id());
  }
}
