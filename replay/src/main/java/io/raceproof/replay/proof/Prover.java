package io.raceproof.replay.proof;

import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.Commutativity;
import io.raceproof.replay.plan.OutsideOrder;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.schedule.SliceEscapedException;
import io.raceproof.replay.slice.SliceSearch;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a candidate or a bundle into a verdict by running the services' real builds. Not
 * thread-safe.
 */
public final class Prover {
  private static final int MAX_NARROW_PROCESS_COUNT = 8;

  private static final Verdict ORDERED =
      new Verdict.Ordered(
          "The accesses did not overlap, and their trace, a client or a dependency may impose their order");
  private static final Verdict COMMUTING = new Verdict.Refuted("The accesses commute");
  private static final Verdict UNCERTAIN_ISSUE_ORDER =
      new Verdict.Inconclusive(
          "The verdict depends on which operation was issued first, or on whether one request caused the other, which the recording leaves open",
          "wait for a later occurrence");

  private static final Verdict UNCERTAIN_OUTSIDE_ORDER =
      new Verdict.Inconclusive(
          "The verdict depends on whether the requests overlapped, which clock uncertainty leaves open",
          "wait for a later occurrence");

  /** Of the verdicts on a witness's plans, the first in this list counts. */
  private static final List<Class<? extends Verdict>> VERDICT_PRECEDENCE =
      List.of(
          Verdict.Reproduced.class,
          Verdict.Inconclusive.class,
          Verdict.Benign.class,
          Verdict.Refuted.class,
          Verdict.Ordered.class);

  private final Testbed testbed;
  private final StoreSet stores;
  private final Declarations declarations;
  private final ProvenCauses provenCauses;

  private final SearchMemo readers;

  private final PlanExplorer explorer;

  private final Set<Verdict> unprovenHarms = new HashSet<>();

  private @Nullable ReproducedRace lastRace;

  /** As in {@link VariantRunner}. */
  private @Nullable ReproducedRace wholeRace;

  /** Derives the last explored plan for a variant of its candidate. */
  private Function<Planner, ReplayPlan> lastPlanSelector = Prover::selectPair;

  public Prover(
      Testbed testbed,
      StoreSet stores,
      Declarations declarations,
      ProvenCauses provenCauses,
      ReaderSource readers,
      DismissalStore dismissals) {
    this.readers = new SearchMemo(dismissals, readers);
    this.provenCauses = provenCauses;
    this.testbed = testbed;
    this.stores = stores;
    this.declarations = declarations;
    explorer = new PlanExplorer(testbed, stores, race -> lastRace = race, unprovenHarms::add);
  }

  /** Returns the runner for variants of the candidate that was last reproduced. */
  public VariantRunner createVariantRunner() {
    Function<Planner, ReplayPlan> selector = lastPlanSelector;
    return new VariantRunner(
        Objects.requireNonNull(lastRace),
        wholeRace,
        provenCauses,
        variant -> selector.apply(new Planner(variant, declarations, testbed::canStartService)),
        explorer);
  }

  public Verdict proveCandidate(Candidate candidate) {
    if (!candidate.missingEvidence().isEmpty()) {
      return new Verdict.Inconclusive("The candidate is incomplete", "wait for a later occurrence");
    }
    return prove(candidate, null, true);
  }

  /**
   * Returns why {@code proof}, which {@link #proveCandidate} has just returned, must not make a new
   * report. See {@link ReportValidation}.
   */
  public Optional<Veto> findVeto(Proof proof) {
    if (!SuspectJudge.isReport(proof) || provenCauses.isReported(proof)) {
      return Optional.empty();
    }
    ReproducedRace race = Objects.requireNonNull(lastRace);
    ReportValidation.Result result =
        new ReportValidation(explorer, readers, provenCauses, race, proof, new ProcessWarmUp())
            .validateRace();
    if (result instanceof ReportValidation.Passed passed) {
      wholeRace = passed.race().equals(race) ? null : passed.race();
      return Optional.empty();
    }
    return Optional.of((Veto) result);
  }

  /** Searches the bundle's requests for harm again, on whichever build the catalog has. */
  public Verdict rerunBundle(Bundle bundle) {
    boolean withThirdActor = bundle.proof().actors().size() > 2;
    Candidate candidate = bundle.candidate().withEvents(bundle.proof().borrowedEvents());
    Verdict verdict = prove(candidate, bundle.proof(), withThirdActor);
    if (verdict instanceof Verdict.Ordered) {
      return new Verdict.Inconclusive(
          "The recorded requests are now taken to be ordered, so nothing ran on this build",
          "wait for a later occurrence");
    }
    if (verdict instanceof Verdict.Reproduced) {
      try {
        return new Repartitioning(testbed, stores, declarations)
            .applyTo(candidate)
            .map(moved -> prove(moved, bundle.proof(), withThirdActor))
            .orElse(verdict);
      } catch (SandboxException failedPublisher) {
        return failedPublisher.toVerdict();
      }
    }
    return findDoubtOnReplicas(bundle, candidate, verdict, withThirdActor)
        .or(() -> findDoubtOnCircumstances(bundle, candidate, verdict, withThirdActor))
        .orElse(verdict);
  }

  private Optional<Verdict> findDoubtOnCircumstances(
      Bundle bundle, Candidate candidate, Verdict verdict, boolean withThirdActor) {
    if (!verdict.dismissesWitness()) {
      return Optional.empty();
    }
    Supplier<Verdict> rerun = () -> prove(candidate, bundle.proof(), withThirdActor);
    return new Planner(candidate, declarations, testbed::canStartService)
        .planPair()
        .map(ReplayPlan::withAllServices)
        .flatMap(
            pair ->
                new ClockBoundary(testbed, stores)
                    .findDoubt(pair, rerun)
                    .or(() -> new RandomBranches(testbed, stores).findDoubt(pair, rerun))
                    .or(
                        () ->
                            new MemoryLocks(testbed, stores, bundle.proof())
                                .findDoubt(candidate, pair)));
  }

  private Optional<Verdict> findDoubtOnReplicas(
      Bundle bundle, Candidate candidate, Verdict verdict, boolean withThirdActor) {
    if (!verdict.dismissesWitness()) {
      return Optional.empty();
    }
    return new SecondInstance(
            testbed,
            stores,
            variant -> new Planner(variant, declarations, testbed::canStartService).planPair())
        .findDoubt(
            candidate,
            bundle.replicatedServices(),
            moved -> prove(moved, bundle.proof(), withThirdActor));
  }

  private Verdict prove(Candidate candidate, @Nullable Proof rerunProof, boolean withThirdActor) {
    try {
      Planner planner = new Planner(candidate, declarations, testbed::canStartService);
      lastPlanSelector = Prover::selectPair;
      Verdict verdict =
          planner.planPair().map(pair -> provePlan(candidate, pair, rerunProof)).orElse(ORDERED);
      if (verdict instanceof Verdict.Inconclusive doubt && doubt.missingOperation() != null) {
        // The publishers may have written what the deliveries lack.
        lastPlanSelector = variant -> variant.planPublishers().orElseThrow();
        verdict =
            planner
                .planPublishers()
                .flatMap(plan -> provePublishers(candidate, plan, rerunProof))
                .orElse(verdict);
      }
      // An overtaken insert and a requeued task do their harm in the pair's recorded order.
      boolean withFurtherActors =
          withThirdActor
              && !verdict.equals(COMMUTING)
              && (!(verdict instanceof Verdict.Ordered)
                  || candidate.witness().anomaly() == Anomaly.NONE);
      List<ReplayPlan> widerPlans = listWiderPlans(planner, withFurtherActors);
      for (ReplayPlan plan : widerPlans) {
        if (!(verdict instanceof Verdict.Reproduced)
            || (rerunProof == null && !hasProof(verdict))) {
          Runnable restoreLastPlan = saveLastPlan();
          int index = widerPlans.indexOf(plan);
          lastPlanSelector = variant -> listWiderPlans(variant, true).get(index);
          Verdict wider = provePlan(candidate, plan, rerunProof);
          if (appliesToWitness(wider, plan, rerunProof)
              && (hasProof(wider)
                  || VERDICT_PRECEDENCE.indexOf(wider.getClass())
                      < VERDICT_PRECEDENCE.indexOf(verdict.getClass()))) {
            verdict = wider;
          } else {
            restoreLastPlan.run();
          }
        }
      }
      return verdict.dismissesWitness()
              && rerunProof == null
              && planner.planUncertainIssueOrders().stream()
                  .anyMatch(plan -> !provePlan(candidate, plan, rerunProof).dismissesWitness())
          ? UNCERTAIN_ISSUE_ORDER
          : verdict;
    } catch (SandboxException e) {
      return e.toVerdict();
    }
  }

  /**
   * Ids that clients chose may join requests that are no workflow, such as a view and a purchase.
   * What the earlier ones leave then differs by design, so only the contested key and effects
   * count.
   */
  private static boolean appliesToWitness(
      Verdict verdict, ReplayPlan plan, @Nullable Proof rerunProof) {
    if (plan.actors().followUps().stream().allMatch(followUp -> followUp.chosenNames().isEmpty())
        || verdict instanceof Verdict.Refuted) {
      return true;
    }
    if (rerunProof != null) {
      return rerunProof.actors().stream()
          .anyMatch(actor -> actor.traceId() == plan.actors().roots().get(0).position().traceId());
    }
    return verdict instanceof Verdict.Reproduced confirmed
        && Objects.requireNonNull(confirmed.proof().certificate()).differences().stream()
            .anyMatch(
                difference ->
                    difference.kind() == Certificate.Difference.Kind.EFFECT
                        || (difference.kind() == Certificate.Difference.Kind.KEY
                            && plan.isContested(difference.name())));
  }

  /** A delivery that is borrowed from the other actor may serialize the pair, and hide its harm. */
  private Optional<Verdict> provePublishers(
      Candidate candidate, ReplayPlan plan, @Nullable Proof rerunProof) {
    return Optional.of(provePlan(candidate, plan, rerunProof))
        .filter(verdict -> verdict instanceof Verdict.Reproduced || plan.hasAllDeliveries());
  }

  private static List<ReplayPlan> listWiderPlans(Planner planner, boolean withFurtherActors) {
    List<ReplayPlan> plans =
        new ArrayList<>(planner.planWorkflows().or(planner::planChosenWorkflows).stream().toList());
    if (withFurtherActors) {
      plans.addAll(planner.planFurtherActors());
    }
    return plans;
  }

  private static boolean hasProof(Verdict verdict) {
    return verdict instanceof Verdict.Reproduced reproduced
        && !Objects.requireNonNull(reproduced.proof().assessment()).proofs().isEmpty();
  }

  /**
   * Returns an action that makes {@link #createVariantRunner} use the plan that is the last one
   * now.
   */
  private Runnable saveLastPlan() {
    Function<Planner, ReplayPlan> selector = lastPlanSelector;
    ReproducedRace race = lastRace;
    return () -> {
      lastPlanSelector = selector;
      lastRace = race;
    };
  }

  private static ReplayPlan selectPair(Planner planner) {
    return planner.planPair().orElseThrow();
  }

  private Verdict provePlan(Candidate candidate, ReplayPlan plan, @Nullable Proof rerunProof) {
    return rerunProof != null
        ? searchPlan(candidate, plan, rerunProof)
        : readers.obtainVerdict(
            plan,
            candidate.witness().anomaly() != Anomaly.NONE && plan.actors().size() == 2,
            () -> searchPlan(candidate, plan, null));
  }

  private Verdict searchPlan(Candidate candidate, ReplayPlan plan, @Nullable Proof rerunProof) {
    boolean pair = plan.actors().size() == 2;
    boolean anomalous = rerunProof == null && candidate.witness().anomaly() != Anomaly.NONE;
    Exploration.Options options =
        new Exploration.Options(
            readers,
            new Exploration.Goal(rerunProof, anomalous && pair, findProvenLimit(plan, rerunProof)),
            provenCauses,
            ProcessReuse.WARM,
            /* variant= */ null);
    Verdict verdict = ORDERED;
    ReplayPlan explored = plan;
    if (!pair || !rulesOutHarm(plan, new OutsideOrder(plan))) {
      if (pair && rerunProof == null && readsOnlyConstants(candidate, plan)) {
        return COMMUTING;
      }
      if (pair && rerunProof == null && doActorsCommute(plan)) {
        return new ParallelLists(plan, readers)
            .findDoubt()
            .or(new CounterLists(plan, readers)::findDoubt)
            .orElse(COMMUTING);
      }
      SliceSearch.Result result = exploreSlices(plan, options, anomalous);
      verdict = result.verdict();
      explored = result.plan();
    }
    // A read of one column and a write of another show no anomaly, and may do harm all the same.
    return rerunProof == null
            && pair
            && verdict.dismissesWitness()
            && needsUnlikelyOrder(explored, options, verdict)
        ? UNCERTAIN_OUTSIDE_ORDER
        : verdict;
  }

  private SliceSearch.Result exploreSlices(
      ReplayPlan plan, Exploration.Options options, boolean anomalous) {
    SliceSearch.Result result =
        new SliceSearch(
                plan,
                slice -> {
                  if (anomalous && slice.liveSet().getScope().expectsProof()) {
                    // An anomaly is often a harm, whose proof would wait for a second start.
                    testbed.preferFreshProcesses(slice.liveSet().getOrigins());
                  }
                  if (options.recordedBuild() && isWideSearch(slice)) {
                    testbed.yieldToProofs();
                  }
                  return explorer.explorePlan(slice, options);
                },
                unprovenHarms::contains)
            .findVerdict(
                !options.recordedBuild()
                    ? SliceSearch.Expectation.RERUN
                    : anomalous ? SliceSearch.Expectation.ANOMALY : SliceSearch.Expectation.NONE);
    if (result.verdict() instanceof Verdict.Reproduced) {
      Scope scope = result.plan().liveSet().getScope();
      lastPlanSelector = lastPlanSelector.andThen(variant -> variant.withScope(scope));
    }
    return result;
  }

  /** Such a search follows one in production's order that found no proof. */
  private static boolean isWideSearch(ReplayPlan slice) {
    return slice.liveSet().getScope() == Scope.FEASIBLE_ORDER
        && slice.liveSet().getOrigins().size() > MAX_NARROW_PROCESS_COUNT;
  }

  /** The key's other conflicts, such as those between its writes, have witnesses of their own. */
  private static boolean readsOnlyConstants(Candidate candidate, ReplayPlan plan) {
    return Stream.of(candidate.witness().first(), candidate.witness().second())
        .flatMap(id -> candidate.findEvent(id).stream())
        .anyMatch(
            event -> plan.liveSet().getInertKeys().readsOnlyConstants(event, plan.contested()));
  }

  private static boolean doActorsCommute(ReplayPlan plan) {
    return plan.liveSet().listFeedingCounters().isEmpty()
        && Commutativity.commuteOn(
            plan.contested(), plan.eventsByActor().get(0), plan.eventsByActor().get(1));
  }

  /** Whether the pair is harmless only in an order that the recording does not show. */
  private boolean needsUnlikelyOrder(
      ReplayPlan plan, Exploration.Options options, Verdict verdict) {
    OutsideOrder likely = OutsideOrder.ofLikelyEdges(plan);
    return new OutsideOrder(plan).isStricterThan(likely)
        && !rulesOutHarm(plan, likely)
        && !doActorsCommute(plan)
        && (!verdict.equals(ORDERED)
            || new SliceSearch(
                    plan, slice -> explorer.explorePlan(slice, options), unprovenHarms::contains)
                .clearSubtrees()
                .isEmpty())
        && !isCleared(plan, options.withOutsideOrder(likely));
  }

  private boolean isCleared(ReplayPlan plan, Exploration.Options options) {
    try {
      return explorer.explorePlan(plan, options).dismissesWitness();
    } catch (SliceEscapedException harm) {
      return false;
    }
  }

  /** A rerun starts from the proof's own value, which need not be the one that its actors read. */
  private static CheckedCounter.@Nullable Limit findProvenLimit(
      ReplayPlan plan, @Nullable Proof proof) {
    Certificate certificate = proof == null ? null : proof.certificate();
    return certificate == null
        ? null
        : CheckedCounter.find(plan)
            .flatMap(counter -> counter.findNumber(certificate.seed()))
            .map(value -> new CheckedCounter.Limit(plan.contested(), value, /* recorded= */ true))
            .orElse(null);
  }

  private static boolean rulesOutHarm(ReplayPlan plan, OutsideOrder order) {
    return order.rulesOutHarm()
        && !InvariantEvaluator.constrainsWriteOrder(
            plan.declarations(), plan.eventsByActor().get(0));
  }
}
