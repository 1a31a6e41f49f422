package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.KeptCandidate;
import io.raceproof.controller.state.Report;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConflictSummary;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A {@code benign} verdict on a {@code bookkeeping} key holds only for declared keys. It must not
 * withdraw a report that was also proven on an undeclared key, whose candidate may be gone.
 */
record WithdrawalPolicy(StateAccess access, Supplier<Configuration> configuration) {
  /** {@code key} is an undeclared proven key of the report that {@code job} could withdraw. */
  private record UndeclaredProof(Job job, String key) {}

  /** Returns {@code verdict}, or an inconclusive one if it would wrongly withdraw a report. */
  Verdict restrictVerdict(long jobId, Verdict verdict, ReplayInputs inputs) throws IOException {
    if (!(verdict instanceof Verdict.Benign)) {
      return verdict;
    }
    Optional<UndeclaredProof> proof =
        access.callLocked(
            state ->
                state
                    .getJobs()
                    .findJob(jobId)
                    .flatMap(job -> findUndeclaredProof(state, job, inputs)));
    return proof.isPresent() && hasBookkeepingKey(proof.get().job)
        ? new Verdict.Inconclusive(
            verdict.describeReason() + ", but the harm was also proven on " + proof.get().key,
            "fix the race, or declare that key as `bookkeeping` too")
        : verdict;
  }

  private Optional<UndeclaredProof> findUndeclaredProof(
      ControllerState state, Job job, ReplayInputs inputs) {
    Optional<Report> report =
        state.getSignatures().isRetry(job)
            ? state
                .getSignatures()
                .getHistory(job.witness().signature())
                .findReport(state.getReports())
            : state.getReports().findReport(job.groupId());
    return report.stream()
        .filter(found -> !hasBenignCandidate(state, found, job, inputs))
        .flatMap(found -> found.listContestedKeys().stream())
        .filter(key -> !isBookkeeping(key))
        .findFirst()
        .map(key -> new UndeclaredProof(job, key));
  }

  /** Whether another retry was benign under the same settings, and so without a declaration. */
  private static boolean hasBenignCandidate(
      ControllerState state, Report report, Job job, ReplayInputs inputs) {
    return state.getSignatures().listHistories().stream()
        .filter(history -> history.findReport(state.getReports()).equals(Optional.of(report)))
        .flatMap(history -> history.listKeptCandidates().stream())
        .anyMatch(
            kept ->
                kept.state() == FindingState.BENIGN
                    && kept.stage() == KeptCandidate.Stage.RETRIED
                    && !kept.job().witness().equals(job.witness())
                    && kept.inputs().settingsFingerprint() == inputs.settingsFingerprint());
  }

  private boolean hasBookkeepingKey(Job job) throws IOException {
    Candidate candidate = StoredBundle.readValue(access, job.candidate(), Candidate.class);
    return ConflictSummary.of(candidate).resources().stream()
        .limit(1)
        .anyMatch(this::isBookkeeping);
  }

  private boolean isBookkeeping(String key) {
    return configuration.get().declarations().isDeclared(key, ResourceDeclaration.Kind.BOOKKEEPING);
  }
}
