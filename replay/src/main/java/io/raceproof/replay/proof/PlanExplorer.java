package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.replay.plan.OutsideOrder;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a plan's processes and explores it, and starts again when its live set grows or its
 * processes turn out to remember requests.
 *
 * @param raceListener receives each race that is reproduced on the recorded build and data
 * @param unprovenHarmListener receives each doubt with which the reproduction of a harm failed
 */
record PlanExplorer(
    Testbed testbed,
    StoreSet stores,
    Consumer<ReproducedRace> raceListener,
    Consumer<Verdict> unprovenHarmListener) {
  Verdict explorePlan(ReplayPlan plan, Exploration.Options options) {
    Exploration.Variant variant = options.variant();
    if (variant != null && plan.liveSet().getOrigins().size() > variant.maxProcessCount()) {
      return new Verdict.Inconclusive(
          "The variant needs more than " + variant.maxProcessCount() + " processes", "");
    }
    try {
      RunContext context = startPlan(plan, options.recordedBuild());
      CheckedCounter.Limit limit = options.goal().limit();
      RunContext start = startFromLimit(context, limit);
      OutsideOrder order = options.goal().outsideOrder();
      start = order == null ? start : start.withOutsideOrder(order);
      if (!options.recordedBuild()) {
        if (options.reuse() == ProcessReuse.WARM
            && variant == null
            && !testbed.hasFreshProcesses()) {
          // After an earlier replay of these requests, no run would show what the build caches.
          testbed.restartProcessesWithSpares();
        }
        Verdict rerun = new SampledRerun(start, options).explore();
        // A fix may fail only when its cache misses, which no warm process repeats.
        return rerun.showsNoHarm() && plan.lazyLoads().tryDisable()
            ? explorePlan(plan, options.withoutReuse())
            : rerun;
      }
      Exploration exploration = new Exploration(start, options);
      Verdict verdict = exploration.explore();
      if (verdict instanceof Verdict.Inconclusive && exploration.hasShownHarm()) {
        unprovenHarmListener.accept(verdict);
      }
      if (verdict instanceof Verdict.Reproduced && order == null && options.variant() == null) {
        TrialJudge.JudgedRun harmful = Objects.requireNonNull(exploration.getHarmfulRun());
        raceListener.accept(
            new ReproducedRace(plan, options.reuse(), harmful.schedule(), harmful.result(), limit));
      }
      if (!verdict.dismissesWitness()
          || !options.isFirstSearch()
          || plan.liveSet().getScope() == Scope.RECORDED_ORDER) {
        return verdict;
      }
      Optional<Verdict> doubt = new AmbiguousCounters(context, options).findDoubt();
      return doubt.isPresent()
          ? doubt.get()
          : new ThresholdSearch(
                  context,
                  options,
                  exploration.getHistory(),
                  recorded -> explorePlan(plan, options.withLimit(recorded)))
              .findVerdict()
              .orElse(verdict);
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

  /**
   * Runs only {@code schedule}, from the start of {@code race}. Throws {@link LiveSetGrewException}
   * as a run does.
   */
  RunResult repeatSchedule(ReplayPlan plan, ReproducedRace race, Schedule schedule) {
    try {
      RunContext context = RunContext.start(testbed, stores, plan, /* recordedBuild= */ true);
      return new Runner(startFromLimit(context, race.limit()), race.reuse()).execute(schedule);

    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With {@code recordedBuild}, it throws unless the processes run production's builds. */
  RunContext startPlan(ReplayPlan plan, boolean recordedBuild) throws IOException {
    RunContext context = RunContext.start(testbed, stores, plan, recordedBuild);
    if (recordedBuild) {
      context.checkBuilds();
    }
    return context;
  }

  static RunContext startFromLimit(RunContext context, CheckedCounter.@Nullable Limit limit) {
    return limit == null
        ? context
        : CheckedCounter.find(context.plan())
            .map(counter -> counter.startFrom(context, limit.value()))
            .orElse(context);
  }
}
