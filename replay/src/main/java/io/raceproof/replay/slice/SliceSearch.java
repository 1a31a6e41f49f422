package io.raceproof.replay.slice;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.plan.SubtreePlanner;
import io.raceproof.replay.schedule.SliceEscapedException;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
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

  /** What the search expects of its plan, which only decides the order of the scopes. */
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
  private ReplayPlan plan;

  public SliceSearch(ReplayPlan plan, Function<ReplayPlan, Verdict> exploration) {
    this.plan = plan;
    this.exploration = exploration;
  }

  public Result findVerdict(Expectation expectation) {
    if (expectation == Expectation.RERUN) {
      return exploreAllServices();
    }
    if (plan.liveSet().getScope() == Scope.WHOLE) {
      return explorePlan(plan);
    }
    Optional<Result> recorded =
        expectation == Expectation.ANOMALY && isLikelyHarm()
            ? Optional.of(exploreScope(Scope.RECORDED_ORDER))
            : Optional.empty();
    return recorded
        .filter(result -> isReproduced(result) || needsLookup(result))
        .or(this::clearSubtrees)
        .orElseGet(() -> exploreOrders(recorded));
  }

  /** Without a service that fails in the sandbox, the race can only be reproduced. */
  private Result exploreAllServices() {
    ReplayPlan whole = plan.withAllServices();
    Result result = explorePlan(whole);
    if (result.verdict.dismissesWitness()) {
      return whole.liveSet().listStubbedConflicts().stream()
          .findFirst()
          .map(command -> new Result(createStubDoubt(command.origin().service()), whole))
          .orElse(result);
    }
    ReplayPlan conflicting = plan.withConflictingServices();
    return isReproduced(result) || !whole.liveSet().exceeds(conflicting.liveSet())
        ? result
        : Optional.of(explorePlan(conflicting)).filter(SliceSearch::isReproduced).orElse(result);
  }

  private static Verdict createStubDoubt(String service) {
    return new Verdict.Inconclusive(
        service + " did not run, and uses a key that the other request writes",
        "add it and its callers to services");
  }

  /** An actor that production refused makes the references run every service that it skipped. */
  private boolean isLikelyHarm() {
    return !plan.liveSet().getInertKeys().contains(plan.contested())
        && plan.listActors().stream()
                .map(
                    actor ->
                        plan.eventsByActor().get(actor).stream()
                            .filter(event -> event.kind() == EventKind.CALL)
                            .filter(call -> !plan.liveSet().isForwarded(call))
                            .flatMap(call -> plan.recording().findCalleeEntry(call).stream())
                            .map(Event::site)
                            .collect(Collectors.toSet()))
                .filter(callees -> !callees.isEmpty())
                .distinct()
                .count()
            <= 1;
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

  private Result exploreOrders(Optional<Result> knownRecorded) {
    Optional<Result> any = exploreAnyOrder();
    if (any.filter(result -> result.verdict.dismissesWitness() || needsLookup(result))
        .isPresent()) {
      return any.get();
    }
    Result recorded = knownRecorded.orElseGet(() -> exploreScope(Scope.RECORDED_ORDER));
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
    return new Result(verdict, slice);
  }

  private static boolean isReproduced(Result result) {
    return result.verdict instanceof Verdict.Reproduced;
  }

  /** The worker fetches the operation, and then repeats the search. */
  private static boolean needsLookup(Result result) {
    return result.verdict instanceof Verdict.Inconclusive doubt && doubt.missingOperation() != null;
  }
}
