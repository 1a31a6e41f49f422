package io.raceproof.replay.slice;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.plan.SubtreePlanner;
import io.raceproof.replay.schedule.SliceEscapedException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Explores the {@link Scope scopes} of one plan, cheapest first, until one gives a verdict that
 * holds for the whole traces. Used once.
 */
public final class SliceSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(SliceSearch.class);

  /** Each further caller costs a process start and the references again. */
  private static final int MAX_CALLER_COUNT = 2;

  /** What the search expects of its plan. */
  public enum Expectation {
    /** Production showed no anomaly. */
    NONE,
    ANOMALY,
    /** A bundle runs again. All of its services run, because any may have changed. */
    RERUN
  }

  /** A verdict, and the plan whose runs gave it. */
  public record Result(Verdict verdict, ReplayPlan plan) {}

  private final Function<ReplayPlan, Verdict> exploration;
  private final Predicate<Verdict> followsHarm;
  private ReplayPlan plan;

  /** The first search in which a feasible run did a harm that could not be proven. */
  private @Nullable Result unprovenHarm;

  /** {@code followsHarm} tells whether a verdict of {@code exploration} ends such a search. */
  public SliceSearch(
      ReplayPlan plan, Function<ReplayPlan, Verdict> exploration, Predicate<Verdict> followsHarm) {
    this.plan = plan;
    this.exploration = exploration;
    this.followsHarm = followsHarm;
  }

  public Result findVerdict(Expectation expectation) {
    if (expectation == Expectation.RERUN) {
      // A stub would answer as the reported build did, so it can neither confirm nor clear.
      return checkStubs(explorePlan(plan.withAllServices()));
    }
    boolean whole = plan.liveSet().getScope() == Scope.WHOLE;
    if (expectation == Expectation.ANOMALY
        && !plan.liveSet().getInertKeys().contains(plan.contested())) {
      return explainAnomaly(whole ? explorePlan(plan) : exploreScope(Scope.RECORDED_ORDER));
    }
    return whole ? explorePlan(plan) : clearSubtrees().orElseGet(this::exploreOrders);
  }

  /**
   * Production showed the race on a coupled key, so a stub's recorded reply may be what hides its
   * harm. Only the whole requests can clear it.
   */
  private Result explainAnomaly(Result first) {
    if (isReproduced(first) || needsLookup(first)) {
      return first;
    }
    boolean ranAllServices =
        plan.liveSet().getScope() == Scope.WHOLE
            && !plan.withAllServices().liveSet().exceeds(plan.liveSet());
    return ranAllServices ? checkStubs(first) : exploreAllServices();
  }

  /** Without a service that fails in the sandbox, the race can only be reproduced. */
  private Result exploreAllServices() {
    ReplayPlan whole = plan.withAllServices();
    Result result = explorePlan(whole);
    ReplayPlan conflicting = plan.withConflictingServices();
    return result.verdict instanceof Verdict.Inconclusive
            && whole.liveSet().exceeds(conflicting.liveSet())
        ? Optional.of(explorePlan(conflicting)).filter(SliceSearch::isReproduced).orElse(result)
        : checkStubs(result);
  }

  private static Result checkStubs(Result result) {
    return result.plan.liveSet().listStubbedConflicts().stream()
        .findFirst()
        .filter(unused -> result.verdict.dismissesWitness())
        .map(command -> new Result(createStubDoubt(command.origin().service()), result.plan))
        .orElse(result);
  }

  private static Verdict createStubDoubt(String service) {
    return new Verdict.Inconclusive(
        service + " did not run, and uses a key that the other request writes",
        "add it and its callers to services");
  }

  /** Returns the verdict of the smallest subtrees that clear the race in any order, if any do. */
  public Optional<Result> clearSubtrees() {
    if (plan.liveSet().getScope() == Scope.WHOLE) {
      return Optional.empty();
    }
    for (int callerCount = 0; callerCount <= MAX_CALLER_COUNT; callerCount++) {
      try {
        return SubtreePlanner.planSubtrees(plan, callerCount)
            .map(this::explorePlan)
            .filter(result -> result.verdict.dismissesWitness());
      } catch (SliceEscapedException e) {
        LOGGER.debug("subtrees with {} callers decide nothing: {}", callerCount, e.getMessage());
      }
    }
    return Optional.empty();
  }

  private Result exploreOrders() {
    Optional<Result> any = exploreAnyOrder();
    if (any.filter(result -> result.verdict.dismissesWitness() || needsLookup(result))
        .isPresent()) {
      return any.get();
    }
    Result recorded = exploreScope(Scope.RECORDED_ORDER);
    return isReproduced(recorded)
            || needsLookup(recorded)
            || any.map(Result::verdict).equals(Optional.of(recorded.verdict))
        ? recorded
        : exploreScope(Scope.FEASIBLE_ORDER);
  }

  private Optional<Result> exploreAnyOrder() {
    try {
      return Optional.of(exploreScope(Scope.ANY_ORDER));
    } catch (SliceEscapedException e) {
      LOGGER.debug("the paths in any order decide nothing: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private Result exploreScope(Scope scope) {
    plan = plan.withScope(scope);
    return explorePlan(plan);
  }

  private Result explorePlan(ReplayPlan slice) {
    Verdict verdict = exploration.apply(slice);
    LOGGER.debug(
        "{} of {} with {} processes: {}",
        slice.liveSet().getScope(),
        slice.contested().key(),
        slice.liveSet().getOrigins().size(),
        verdict instanceof Verdict.Reproduced reproduced
            ? reproduced.proof().evidence()
            : verdict.describeReason());
    Result result = new Result(verdict, slice);
    if (unprovenHarm == null && followsHarm.test(verdict)) {
      unprovenHarm = result;
    }
    return verdict.dismissesWitness() && unprovenHarm != null ? unprovenHarm : result;
  }

  private static boolean isReproduced(Result result) {
    return result.verdict instanceof Verdict.Reproduced;
  }

  /** The worker fetches the operation, and then repeats the search. */
  private static boolean needsLookup(Result result) {
    return result.verdict instanceof Verdict.Inconclusive doubt && doubt.missingOperation() != null;
  }
}
