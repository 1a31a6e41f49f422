package io.raceproof.checker;

import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofCondition;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Validates a reproduced race against its recording: {@link #findRejection} that it is an anomaly,
 * and {@link #verifyClaims} that production witnessed it and that its proofs hold. It runs nothing,
 * and takes from the oracle only the claims in the {@link Certificate}.
 */
public final class ProofChecker {
  private ProofChecker() {}

  public static Optional<Rejection> findRejection(Bundle bundle) {
    return findRejection(
        bundle.candidate().withEvents(bundle.proof().borrowedEvents()).traces(), bundle.proof());
  }

  /** Returns the first {@link ProofCondition} that {@code proof} fails, if any. */
  public static Optional<Rejection> findRejection(List<Trace> traces, Proof proof) {
    Certificate certificate = proof.certificate();
    if (certificate == null) {
      return Optional.of(new Rejection(ProofCondition.OUTCOME, "the proof has no certificate"));
    }
    Production production = Production.of(traces);
    OutcomeCheck outcomes = new OutcomeCheck(production, certificate, proof.actors());
    return findFailure(ProofCondition.SEED, new SeedCheck(production, certificate).streamFailures())
        .or(
            () ->
                findFailure(
                    ProofCondition.SCHEDULE,
                    Stream.concat(
                        new ScheduleCheck(production, certificate).streamFailures(),
                        new AssumptionCheck(production, certificate).streamFailures())))
        .or(() -> findFailure(ProofCondition.OUTCOME, outcomes.streamSuspectFailures()))
        .or(
            () ->
                findFailure(
                    ProofCondition.REPORT,
                    new ReportCheck(production, certificate, proof).streamFailures()))
        .or(
            () ->
                findFailure(
                    ProofCondition.COUNTERFACTUAL, outcomes.streamCounterfactualFailures()));
  }

  /**
   * Returns {@code proof} with the evidence that {@code traces} give it, and without the claimed
   * proofs whose statements are false of its runs. It is still an anomaly without either.
   */
  public static Proof verifyClaims(List<Trace> traces, Proof proof) {
    Optional<String> gap = findWitnessGap(traces, Objects.requireNonNull(proof.certificate()));
    Proof verified = proof.withEvidence(gap.isEmpty() ? Evidence.OBSERVED : Evidence.PREDICTED);
    Assessment claimed = proof.assessment();
    if (claimed == null) {
      return verified;
    }
    Assessment checked =
        claimed.dropProofs(
            claimed.proofs().stream()
                .filter(kind -> findClaimFailure(proof, kind).isPresent())
                .toList());
    return verified.withAssessment(gap.map(checked::markUnwitnessed).orElse(checked));
  }

  /** Returns what {@code traces} lack, if they do not show the race of {@code certificate}. */
  public static Optional<String> findWitnessGap(List<Trace> traces, Certificate certificate) {
    Production production = Production.of(traces);
    RecordedRun recorded = new RecordedRun(production, certificate);
    return new CycleWitness(certificate, recorded)
        .findGap()
        .or(new PathWitness(production, certificate, recorded)::findGap);
  }

  /** Returns why the runs of {@code proof} do not bear out the statement of {@code kind}. */
  public static Optional<String> findClaimFailure(Proof proof, ProofKind kind) {
    Certificate certificate = Objects.requireNonNull(proof.certificate());
    Certificate.Claim claim = certificate.claim();
    return claim == null || claim.kind() != kind
        ? Optional.of("the certificate has no such claim")
        : new ClaimCheck(new Runs(certificate), claim, proof.diagnosis().harm()).findFailure();
  }

  private static Optional<Rejection> findFailure(
      ProofCondition condition, Stream<String> failures) {
    return failures.findFirst().map(reason -> new Rejection(condition, reason));
  }

  /** A failed condition, and the fact that contradicts it. */
  public record Rejection(ProofCondition condition, String reason) {
    public Verdict.Inconclusive toVerdict() {
      return new Verdict.Inconclusive(
          "The checker rejected the proof's " + Json.formatEnum(condition) + ": " + reason,
          "report this as a fault of Raceproof",
          null,
          condition);
    }
  }
}
