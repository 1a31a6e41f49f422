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
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.SliceEscapedException;
import io.raceproof.replay.slice.SliceSearch;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns a candidate or a bundle into a verdict by running the services' real builds. Not
 * thread-safe.
 */
public final class Prover {
  private static final Verdict ORDERED =
      new Verdict.Ordered("A causal chain separates the accesses");
  private static final Verdict COMMUTING = new Verdict.Refuted("The accesses commute");
  private static final Verdict UNCERTAIN_ISSUE_ORDER =
      new Verdict.Inconclusive(
          "The verdict depends on which operation was issued first, which clock uncertainty or a chain of messages leaves open",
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

  private final ReaderSource readers;

  private ProcessReuse lastReuse = ProcessReuse.WARM;
  private @Nullable Schedule lastHarmfulSchedule;
  private CheckedCounter.@Nullable Limit lastLimit;

  /** Derives the last explored plan for a variant of its candidate. */
  private Function<Planner, ReplayPlan> lastPlanSelector = Prover::selectPair;

  public Prover(
      Testbed testbed,
      StoreSet stores,
      Declarations declarations,
      ProvenCauses provenCauses,
      ReaderSource readers) {
    this.readers = readers;
    this.provenCauses = provenCauses;
    this.testbed = testbed;
    this.stores = stores;
    this.declarations = declarations;
  }

  /**
   * Repeats the last proof on {@code variant}, a copy of its candidate with other data. It explores
   * only the proof's plan, starts with its schedule and reuses its processes.
   *
   * @param unrepairedKeys the keys for which no repair is searched
   */
  public Verdict proveVariant(
      Candidate variant, ReaderSource variantReaders, List<String> unrepairedKeys) {
    return explorePlan(
        planVariant(variant),
        new Exploration.Options(
            variantReaders,
            new Exploration.Goal(null, /* explainsAnomaly= */ false, lastLimit),
            provenCauses,
            lastReuse,
            new Exploration.Variant(Objects.requireNonNull(lastHarmfulSchedule), unrepairedKeys)));
  }

  /**
   * Whether the schedule of {@code proof}, the last one, takes the same path on {@code variant}.
   */
  public boolean repeatsPath(Candidate variant, Proof proof) {
    ReplayPlan plan = planVariant(variant);
    while (true) {
      try {
        RunContext context = RunContext.start(testbed, stores, plan, /* recordedBuild= */ true);
        RunResult result =
            new Runner(startFromLimit(context, lastLimit), lastReuse)
                .execute(Objects.requireNonNull(lastHarmfulSchedule));
        return result.doubt() == null
            && RunPaths.areEqual(
                result.run(), Objects.requireNonNull(proof.certificate()).suspect());
      } catch (LiveSetGrewException e) {
        // The next run has the added processes.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private ReplayPlan planVariant(Candidate variant) {
    return lastPlanSelector.apply(new Planner(variant, declarations, testbed::canStartService));
  }

  private static RunContext startFromLimit(
      RunContext context, CheckedCounter.@Nullable Limit limit) {
    return limit == null
        ? context
        : CheckedCounter.find(context.plan())
            .map(counter -> counter.startFrom(context, limit.value()))
            .orElse(context);
  }

  public Verdict proveCandidate(Candidate candidate) {
    if (!candidate.missingEvidence().isEmpty()) {
      return new Verdict.Inconclusive("The candidate is incomplete", "wait for a later occurrence");
    }
    return prove(candidate, null, true);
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
    return verdict instanceof Verdict.Reproduced
        ? new Repartitioning(testbed, stores, declarations)
            .applyTo(candidate)
            .map(moved -> prove(moved, bundle.proof(), withThirdActor))
            .orElse(verdict)
        : findDoubtOnReplicas(bundle, candidate, verdict, withThirdActor).orElse(verdict);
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
      boolean withFurtherActors =
          withThirdActor && !(verdict instanceof Verdict.Ordered) && !verdict.equals(COMMUTING);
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
   * Returns an action that makes {@link #proveVariant} repeat the plan that is the last one now.
   */
  private Runnable saveLastPlan() {
    Function<Planner, ReplayPlan> selector = lastPlanSelector;
    ProcessReuse reuse = lastReuse;
    Schedule schedule = lastHarmfulSchedule;
    CheckedCounter.Limit limit = lastLimit;
    return () -> {
      lastPlanSelector = selector;
      lastReuse = reuse;
      lastHarmfulSchedule = schedule;
      lastLimit = limit;
    };
  }

  private static ReplayPlan selectPair(Planner planner) {
    return planner.planPair().orElseThrow();
  }

  private Verdict provePlan(Candidate candidate, ReplayPlan plan, @Nullable Proof rerunProof) {
    boolean pair = plan.actors().size() == 2;
    boolean anomalous = rerunProof == null && candidate.witness().anomaly() != Anomaly.NONE;
    Exploration.Options options =
        new Exploration.Options(
            readers,
            new Exploration.Goal(rerunProof, anomalous && pair, findProvenLimit(plan, rerunProof)),
            provenCauses,
            ProcessReuse.WARM,
            null);
    Verdict verdict = ORDERED;
    ReplayPlan explored = plan;
    if (!pair || !rulesOutHarm(plan, new OutsideOrder(plan))) {
      if (pair && rerunProof == null && doActorsCommute(plan)) {
        return new ParallelLists(plan, readers).findDoubt().orElse(COMMUTING);
      }
      SliceSearch.Result result = exploreSlices(plan, options, anomalous);
      verdict = result.verdict();
      explored = result.plan();
    }
    // A read of one column and a write of another show no anomaly, and may do harm all the same.
    return rerunProof == null
            && pair
            && verdict.dismissesWitness()
            && needsUnlikelyOrder(explored, options)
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
                  return explorePlan(slice, options);
                })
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

  private static boolean doActorsCommute(ReplayPlan plan) {
    return Commutativity.commuteOn(
        plan.contested(), plan.eventsByActor().get(0), plan.eventsByActor().get(1));
  }

  /** Whether the pair is harmless only in an order that the clocks' readings contradict. */
  private boolean needsUnlikelyOrder(ReplayPlan plan, Exploration.Options options) {
    OutsideOrder likely = OutsideOrder.ofLikelyEdges(plan);
    return new OutsideOrder(plan).isStricterThan(likely)
        && !rulesOutHarm(plan, likely)
        && !doActorsCommute(plan)
        && !isCleared(plan, options.withOutsideOrder(likely));
  }

  private boolean isCleared(ReplayPlan plan, Exploration.Options options) {
    try {
      return explorePlan(plan, options).dismissesWitness();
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
            .map(value -> new CheckedCounter.Limit(value, /* recorded= */ true))
            .orElse(null);
  }

  private static boolean rulesOutHarm(ReplayPlan plan, OutsideOrder order) {
    return order.rulesOutHarm()
        && !InvariantEvaluator.constrainsWriteOrder(
            plan.declarations(), plan.eventsByActor().get(0));
  }

  private Verdict explorePlan(ReplayPlan plan, Exploration.Options options) {
    try {
      lastReuse = options.reuse();
      RunContext context = RunContext.start(testbed, stores, plan, options.recordedBuild());
      if (options.recordedBuild()) {
        context.checkBuilds();
      }
      CheckedCounter.Limit limit = options.goal().limit();
      RunContext start = startFromLimit(context, limit);
      OutsideOrder order = options.goal().outsideOrder();
      start = order == null ? start : start.withOutsideOrder(order);
      if (!options.recordedBuild()) {
        return new SampledRerun(start, options).explore();
      }
      Exploration exploration = new Exploration(start, options);
      Verdict verdict = exploration.explore();
      if (verdict instanceof Verdict.Reproduced && order == null) {
        lastHarmfulSchedule = exploration.getHarmfulSchedule();
        lastLimit = limit;
      }
      return verdict.dismissesWitness()
              && options.isFirstSearch()
              && plan.liveSet().getScope() != Scope.RECORDED_ORDER
          ? new ThresholdSearch(
                  context,
                  options,
                  exploration.getHistory(),
                  recorded -> explorePlan(plan, options.withLimit(recorded)))
              .findVerdict()
              .orElse(verdict)
          : verdict;
    } catch (LiveSetGrewException e) {
      return explorePlan(plan, options);
    } catch (StateLeakException e) {
      return options.variant() == null
          ? explorePlan(plan, options.withoutReuse())
          : new Verdict.Inconclusive("The variant diverges from its recording", "");
    } catch (SandboxException e) {
      return e.toVerdict();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
