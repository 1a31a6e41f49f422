package io.raceproof.controller.state;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies proofs and the results of rechecks to each report's {@link ReportEvidence}. */
final class RecheckTransitions {
  private static final int MAX_REPETITION_COUNT = 2;

  private final ReportTable reports;
  private final JobTable jobs;
  private final LaterCallTable laterCalls;
  private final boolean hasFormat3;
  private final boolean hasFormat5;

  RecheckTransitions(ControllerState state) {
    reports = state.getReports();
    jobs = state.getJobs();
    laterCalls = state.getLaterCalls();
    hasFormat3 = state.hasFormat(3);
    hasFormat5 = state.hasFormat(5);
  }

  /**
   * The reports whose next recheck a job has performed.
   *
   * @param disputed those that the job has upheld, although their shown occurrence was cleared
   */
  record Finished(List<Report> reports, List<Report> disputed) {}

  /** Applies a verdict without a proof, and returns the reports whose recheck it has ended. */
  List<Report> applyVerdict(Job job, Verdict verdict) {
    if (!(verdict instanceof Verdict.Benign benign)) {
      List<Report> rechecked = listRechecked(job, /* early= */ false);
      for (Report report : rechecked) {
        if (hasFormat5 && verdict instanceof Verdict.Inconclusive && needsRepetition(report)) {
          report.getEvidence().repeatNext();
        } else {
          abandonRecheck(report);
        }
      }
      return rechecked;
    }
    // A new reader's retry of a kept candidate can precede the recheck.
    List<Report> rechecked = listRechecked(job, /* early= */ hasFormat5);
    rechecked.forEach(
        report -> clearOccurrence(report, () -> report.withdrawAsRepaired(benign.reason())));
    removeLaterOccurrence(job);
    return rechecked;
  }

  /** Applies a replay that has reproduced an outcome, before its proof is added. */
  Finished applyAssessment(Job job, @Nullable Assessment assessment) {
    List<Report> rechecked = listRechecked(job, /* early= */ false);
    List<Report> disputed = new ArrayList<>();
    for (Report report : rechecked) {
      if (assessment != null && assessment.offset()) {
        String reason = Objects.requireNonNull(assessment.unwitnessedReason());
        clearOccurrence(report, () -> report.withdrawAsOffset(reason));
      } else if (hasFormat5 && assessment != null && hasLostProof(assessment)) {
        clearOccurrence(report, () -> report.withdrawAsUnproven(assessment));
      } else if (Report.isProven(assessment)) {
        if (report.isDisputed()) {
          disputed.add(report);
        }
        report.getEvidence().clearOccurrences();
      } else {
        abandonRecheck(report);
      }
    }
    return new Finished(rechecked, disputed);
  }

  /**
   * Ends the next recheck without a deciding replay. The search for later calls can still clear its
   * occurrence. Otherwise the first replay stands, although that reopens no report.
   */
  void abandonRecheck(Report report) {
    ReportEvidence evidence = report.getEvidence();
    Witness witness = evidence.findNextRecheck().map(next -> next.job().witness()).orElse(null);
    if (witness == null) {
      return;
    }
    Optional<String> offset =
        hasFormat5 && report.isDuplicateEffect()
            ? laterCalls.describePossibleOffset(witness)
            : Optional.empty();
    if (offset.isPresent()) {
      clearOccurrence(report, () -> report.withdrawAsOffset(offset.get()));
    } else if (report.isRetracted()) {
      evidence.removeWitness(witness);
    } else {
      evidence.clearOccurrences();
    }
  }

  void addProof(
      Report report,
      Job job,
      Report.ProofSummary added,
      StateCommand.ConfirmJob command,
      Finished finished) {
    if (!finished.reports.isEmpty() || added.assessment() == null || !added.isProven()) {
      boolean wasListed = report.isPreview() && report.isProven();
      report.addProof(added, command, hasFormat3, finished.disputed.contains(report));
      if (hasFormat5 && wasListed && !report.isProven()) {
        report.getEvidence().markWithdrawn();
      }
      return;
    }
    ReportEvidence evidence = report.getEvidence();
    Report.ProofSummary previous = report.getProof();
    boolean wasProven = report.isProven();
    boolean wasUpheld = wasProven && report.hasBundle() && evidence.findNextRecheck().isEmpty();
    // Every occurrence looks harmful until its repair, so only a recheck ends a dispute or a
    // withdrawal.
    boolean deferred = evidence.getStage() != ReportEvidence.Stage.STANDING;
    if (!deferred) {
      report.addProof(added, command, hasFormat3, /* replaces= */ false);
    }
    if (command.inputs() == null) {
      return;
    }
    Recheck recheck =
        new Recheck(job, command.inputs().readers(), /* queued= */ false, /* failureCount= */ 0);
    if (!deferred && added.equals(report.getProof())) {
      if (!hasFormat5 || !wasProven) {
        evidence.clearOccurrences();
      } else if (wasUpheld && !previous.witness().equals(added.witness())) {
        evidence.setUpheldProof(previous);
      }
      evidence.addFirst(recheck);
    } else {
      boolean pending = evidence.findNextRecheck().isPresent();
      boolean needed = hasFormat5 ? deferred || pending : deferred && !pending;
      if (!needed || !evidence.tryAddLast(recheck)) {
        return;
      }
    }
    if (hasFormat5 && added.diagnosis().harm() == Harm.DUPLICATE_EFFECT) {
      laterCalls.addSearch(job);
    }
  }

  void removeLostOccurrences(Report report, Set<BlobId> lostIds) {
    ReportEvidence evidence = report.getEvidence();
    if (evidence
        .findUpheldProof()
        .filter(proof -> lostIds.contains(proof.proof()) || lostIds.contains(proof.candidate()))
        .isPresent()) {
      evidence.setUpheldProof(null);
    }
    while (evidence
        .findNextRecheck()
        .filter(next -> lostIds.contains(next.job().candidate()))
        .isPresent()) {
      abandonRecheck(report);
    }
    evidence.listRechecks().stream()
        .filter(recheck -> lostIds.contains(recheck.job().candidate()))
        .forEach(recheck -> evidence.removeWitness(recheck.job().witness()));
  }

  /** The failure may be transient. The search for later calls can decide without a replay. */
  private boolean needsRepetition(Report report) {
    Recheck recheck = report.findRecheck().orElseThrow();
    return recheck.failureCount() < MAX_REPETITION_COUNT
        && !(report.isDuplicateEffect()
            && laterCalls.describePossibleOffset(recheck.job().witness()).isPresent());
  }

  /** A repair of a {@code business} key leaves an anomaly. A checker's rejection is no repair. */
  private static boolean hasLostProof(Assessment assessment) {
    return assessment.proofs().isEmpty() && assessment.unverifiedProofs().isEmpty();
  }

  private List<Report> listRechecked(Job job, boolean early) {
    return reports.listReports().stream()
        .filter(
            report ->
                report
                    .findRecheck()
                    .filter(next -> (early || next.queued()) && next.hasWitness(job.witness()))
                    .isPresent())
        .toList();
  }

  private void removeLaterOccurrence(Job job) {
    if (hasFormat5) {
      reports.listReports().forEach(report -> report.getEvidence().removeWitness(job.witness()));
    }
  }

  /** Removes the next occurrence, and runs {@code withdrawal} if no other supports the report. */
  private void clearOccurrence(Report report, Runnable withdrawal) {
    ReportEvidence evidence = report.getEvidence();
    Witness witness = evidence.findNextRecheck().orElseThrow().job().witness();
    evidence.removeWitness(witness);
    // A rollback reopens a fixed report with the proof that it has.
    boolean fixed = hasFormat5 && report.isFixed() && report.getProof().isProven();
    if (!report.isProven() && !fixed) {
      if (report.isDisputed()) {
        evidence.clearOccurrences();
      }
    } else if (report.isDisputed() || report.getProof().witness().equals(witness)) {
      Optional<Report.ProofSummary> upheld = evidence.findUpheldProof();
      if (evidence.findNextRecheck().isPresent()) {
        evidence.markDisputed();
      } else if (upheld.isPresent()) {
        evidence.clearOccurrences();
        report.restoreProof(upheld.get());
        jobs.listGroupJobs(report.getId()).forEach(jobs::removeJob);
      } else {
        withdrawal.run();
      }
    }
  }
}
