package io.raceproof.replay.slice;

import io.raceproof.oracle.Judgment;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.minimize.RawVerdict;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.plan.SubtreePlanner;
import io.raceproof.replay.proof.Prover;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves a race without its callers where they are many, or fail in the sandbox. Only a race that
 * production showed counts then, because that record stands in for the callers. Its bundle holds
 * the cut traces. Not thread-safe.
 */
public record CallerBypass(
    Testbed testbed, StoreSet stores, Declarations declarations, RootProver prover) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallerBypass.class);

  /** A fix is often a lock or a retry in a near caller, which a rerun sees only if it is kept. */
  private static final int KEPT_CALLER_COUNT = 2;

  /** Fewer callers cost little, and give the report the client's own endpoint. */
  private static final int MIN_OMITTED_PROCESS_COUNT = 3;

  /** Applies {@code search} to a candidate, and prepares the minimization of its proof. */
  public interface RootProver {
    RawVerdict proveCandidate(
        Candidate candidate, ReaderSource readers, BiFunction<Prover, Candidate, Verdict> search);
  }

  /** Ends the search below a long chain at an anomaly for which no proof holds there. */
  private static final class UnprovenAnomalyException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  public RawVerdict proveCandidate(Candidate candidate, ReaderSource readers) {
    Optional<CallerCut> deepest = findDeepestCut(candidate);
    Optional<RawVerdict> report =
        deepest
            .map(cut -> cut.limitCallers(Math.max(0, cut.countCallers() - KEPT_CALLER_COUNT)))
            .filter(cut -> candidate.witness().anomaly() != Anomaly.NONE && isLongChain(cut))
            .flatMap(cut -> proveBelowLongChain(cut, candidate, readers));
    if (report.isPresent()) {
      return report.get();
    }
    RawVerdict whole = prover.proveCandidate(candidate, readers, Prover::proveCandidate);
    return deepest
        .filter(cut -> mayHideProof(whole.verdict()))
        .flatMap(cut -> findCutBelowFault(cut, candidate))
        .flatMap(cut -> proveBelowFault(cut, candidate, readers))
        .orElse(whole);
  }

  private Optional<RawVerdict> proveBelowFault(
      CallerCut cut, Candidate candidate, ReaderSource readers) {
    return proveBelowCut(cut, candidate, readers, Prover::proveCandidate)
        .map(
            raw ->
                raw.verdict() instanceof Verdict.Reproduced reproduced
                        && !new CallerRecord(cut)
                            .isIndependent(Objects.requireNonNull(reproduced.proof().certificate()))
                    ? raw.markUnwitnessed(
                        "the outcome of a serial order depends on a caller that does not work in the sandbox; run raceproof doctor")
                    : raw);
  }

  private Optional<CallerCut> findDeepestCut(Candidate candidate) {
    try {
      return planPair(candidate)
          .filter(plan -> candidate.missingEvidence().isEmpty() && SubtreePlanner.canEnter(plan))
          .map(plan -> plan.withScope(Scope.RECORDED_ORDER))
          .filter(plan -> !plan.liveSet().getInertKeys().contains(plan.contested()))
          .map(CallerCut::findDeepest)
          .filter(cut -> cut.countCallers() > 0);
    } catch (SandboxException unplannable) {
      return Optional.empty();
    }
  }

  private Optional<ReplayPlan> planPair(Candidate candidate) {
    return new Planner(candidate, declarations, testbed::canStartService).planPair();
  }

  private static boolean isLongChain(CallerCut cut) {
    CallerRecord callers = new CallerRecord(cut);
    return cut.countCallers() > 0
        && callers.isSymmetric()
        && callers.forwardsClientData()
        && (cut.listCallers(0).stream().map(Event::origin).distinct().count()
                >= MIN_OMITTED_PROCESS_COUNT
            || countOmittedProcesses(cut) >= MIN_OMITTED_PROCESS_COUNT);
  }

  /** A caller also needs its other instances, and the services that lead to its effects. */
  private static long countOmittedProcesses(CallerCut cut) {
    Set<Origin> kept =
        cut.plan().listActors().stream()
            .flatMap(actor -> cut.listKeptEvents(actor).stream())
            .map(Event::origin)
            .collect(Collectors.toSet());
    return cut.plan().liveSet().getOrigins().stream()
        .filter(origin -> !kept.contains(origin))
        .count();
  }

  private Optional<RawVerdict> proveBelowLongChain(
      CallerCut cut, Candidate candidate, ReaderSource readers) {
    if (candidate.witness().anomaly() == Anomaly.SHARED_CHECK
        && new CallerRecord(cut).showsNoReaction()) {
      // A serial order will refuse one actor, so the callers have to show that they relay that.
      testbed.startProcessesIfIdle(cut.plan().liveSet().getOrigins());
    }
    try {
      return proveBelowCut(
              cut,
              candidate,
              readers,
              (inner, subtrees) ->
                  inner.searchReport(subtrees, anomaly -> prepareCallers(cut, anomaly)))
          .filter(raw -> isReportOfWholeTraces(raw.verdict(), cut));
    } catch (UnprovenAnomalyException e) {
      return Optional.empty();
    }
  }

  /**
   * Starts the callers beside the reproduction if they will have to run. Only a report counts below
   * the cut, so an unproven anomaly is left to the search of the whole traces.
   */
  private void prepareCallers(CallerCut cut, Judgment.Anomalous anomaly) {
    if (!anomaly.isProven()) {
      throw new UnprovenAnomalyException();
    }
    if (!new CallerRecord(cut).isIndependent(anomaly.certificate())) {
      testbed.prepareProcesses(cut.plan().liveSet().getOrigins());
    }
  }

  private Optional<RawVerdict> proveBelowCut(
      CallerCut cut,
      Candidate candidate,
      ReaderSource readers,
      BiFunction<Prover, Candidate, Verdict> search) {
    if (!new CallerRecord(cut).showsNoReaction()) {
      return Optional.empty();
    }
    RawVerdict raw = prover.proveCandidate(cut.applyTo(candidate), cut.applyTo(readers), search);
    LOGGER.debug(
        "below {} callers: {}",
        cut.countCallers(),
        raw.verdict() instanceof Verdict.Reproduced reproduced
            ? Objects.requireNonNullElse(
                Objects.requireNonNull(reproduced.proof().assessment()).unwitnessedReason(),
                "witnessed")
            : raw.verdict().describeReason());
    return isObserved(raw.verdict()) ? Optional.of(raw) : Optional.empty();
  }

  /**
   * A caller that gets the same response in every run cannot tell the runs apart, and need not run.
   */
  private boolean isReportOfWholeTraces(Verdict verdict, CallerCut cut) {
    if (!(verdict instanceof Verdict.Reproduced reproduced)) {
      return false;
    }
    Certificate certificate = Objects.requireNonNull(reproduced.proof().certificate());
    return Reporting.PROVEN.deriveState(reproduced.proof().assessment(), Decision.UNDECIDED)
            == FindingState.CONFIRMED
        && reproduced.proof().actors().size() == cut.paths().size()
        && (new CallerRecord(cut).isIndependent(certificate)
            || new CallerRuns(testbed, stores).relaysResponses(cut.plan(), certificate));
  }

  private static boolean isObserved(Verdict verdict) {
    return verdict instanceof Verdict.Reproduced reproduced
        && reproduced.proof().evidence() == Evidence.OBSERVED;
  }

  /** The worker fetches a missing operation first, which may be all that a caller lacks. */
  private static boolean mayHideProof(Verdict verdict) {
    return verdict instanceof Verdict.Inconclusive doubt
        ? doubt.missingOperation() == null
        : !verdict.dismissesWitness() && !isObserved(verdict);
  }

  /** Returns the cut that keeps the most callers that work, if some caller does not. */
  private Optional<CallerCut> findCutBelowFault(CallerCut deepest, Candidate candidate) {
    if (reachesContestedKey(candidate) || !reachesContestedKey(deepest.applyTo(candidate))) {
      return Optional.empty();
    }
    return IntStream.range(1, deepest.countCallers())
        .mapToObj(deepest::limitCallers)
        .filter(cut -> reachesContestedKey(cut.applyTo(candidate)))
        .findFirst()
        .or(() -> Optional.of(deepest));
  }

  private boolean reachesContestedKey(Candidate candidate) {
    return new CallerRuns(testbed, stores).reachesContestedKey(planPair(candidate).orElseThrow());
  }
}
