package io.raceproof.checker;

import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofCondition;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Validates a proof against its recording. It runs nothing, and takes from the oracle only the
 * claims in the {@link Certificate}.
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
