package io.raceproof.replay.slice;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.minimize.RawVerdict;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.plan.SubtreePlanner;
import io.raceproof.replay.proof.Veto;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reproduces a race below callers that fail in the sandbox. Only a race that production showed
 * counts then, and it makes no report, because no run shows what the callers do with it. Its bundle
 * holds the cut traces. Not thread-safe.
 */
public record CallerBypass(
    Testbed testbed, StoreSet stores, Declarations declarations, RootProver prover) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallerBypass.class);

  /** Decides a candidate, and prepares the minimization of its proof. */
  public interface RootProver {
    RawVerdict proveCandidate(Candidate candidate, ReaderSource readers);
  }

  public RawVerdict proveCandidate(Candidate candidate, ReaderSource readers) {
    RawVerdict whole = prover.proveCandidate(candidate, readers);
    return Optional.of(candidate)
        .filter(unused -> mayHideProof(whole.verdict()))
        .flatMap(this::findDeepestCut)
        .flatMap(cut -> findCutBelowFault(cut, candidate))
        .filter(cut -> new CallerRecord(cut).showsNoReaction())
        .flatMap(cut -> proveBelowCut(cut, candidate, readers))
        .orElse(whole);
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

  private Optional<RawVerdict> proveBelowCut(
      CallerCut cut, Candidate candidate, ReaderSource readers) {
    RawVerdict raw = prover.proveCandidate(cut.applyTo(candidate), cut.applyTo(readers));
    LOGGER.debug("below {} callers: {}", cut.countCallers(), raw.verdict().describeReason());
    return Optional.of(raw)
        .filter(unused -> isObserved(raw.verdict()))
        .map(
            observed ->
                observed.vetoReport(
                    new Veto(
                        "the outcome depends on a caller that does not work in the sandbox; run raceproof doctor")));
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
