package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunResult;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Repeats one reproduced race on variants: copies of its candidate with other data. It uses only
 * that race's plan and processes. Not thread-safe.
 */
public final class VariantRunner {
  private static final int MAX_ADDED_PROCESS_COUNT = 2;

  private final ReproducedRace race;

  /** The same race with more services live, if its validation had to add any. */
  private final @Nullable ReproducedRace wholeRace;

  private final ProvenCauses provenCauses;
  private final Function<Candidate, ReplayPlan> planner;
  private final PlanExplorer explorer;

  VariantRunner(
      ReproducedRace race,
      @Nullable ReproducedRace wholeRace,
      ProvenCauses provenCauses,
      Function<Candidate, ReplayPlan> planner,
      PlanExplorer explorer) {
    this.race = race;
    this.wholeRace = wholeRace;
    this.provenCauses = provenCauses;
    this.planner = planner;
    this.explorer = explorer;
  }

  /** Runs the race's schedule on {@code variant}, and compares it with the run in {@code proof}. */
  public PathComparison comparePath(Candidate variant, Proof proof) {
    ReplayPlan plan = planVariant(variant);
    Set<String> liveRoutes = plan.liveSet().getRoutes();
    while (true) {
      try {
        RunResult result = explorer.repeatSchedule(plan, race, race.schedule());
        return result.doubt() == null
                && RunPaths.areEqual(
                    result.run(), Objects.requireNonNull(proof.certificate()).suspect())
            ? PathComparison.EQUAL
            : PathComparison.DIFFERENT;
      } catch (LiveSetGrewException e) {
        // A slice also starts again when it learns that the order on a key matters.
        if (!plan.liveSet().getRoutes().equals(liveRoutes)) {
          return plan.liveSet().getOrigins().size() > getMaxProcessCount()
              ? PathComparison.DIFFERENT
              : PathComparison.INCOMPARABLE;
        }
      }
    }
  }

  /**
   * Whether {@code variant} keeps the race's path in the services that only its validation ran. A
   * rerun has them live, and they may need words that their stubs do not.
   */
  public boolean keepsWholePath(Candidate variant) {
    if (wholeRace == null) {
      return true;
    }
    ReplayPlan plan = planVariant(variant).withConflictingServices();
    plan.adoptGrowth(wholeRace.plan());
    while (true) {
      try {
        RunResult result = explorer.repeatSchedule(plan, wholeRace, wholeRace.schedule());
        return result.doubt() == null && RunPaths.areEqual(result.run(), wholeRace.result().run());
      } catch (LiveSetGrewException e) {
        // The next run has the changed live set.
      }
    }
  }

  /** Runs the race's schedule on {@code variant} as an experiment, whose calls all get a reply. */
  public List<Event> listEvents(Candidate variant) {
    return explorer
        .repeatSchedule(
            planVariant(variant), race, race.schedule().withPerturbation(Perturbation.NONE))
        .run()
        .streamEvents()
        .toList();
  }

  /**
   * Searches {@code variant} for a proof, starting with the race's schedule.
   *
   * @param unrepairedKeys the keys for which no repair is searched
   */
  public Verdict proveVariant(
      Candidate variant, ReaderSource readers, List<String> unrepairedKeys) {
    return explorer.explorePlan(
        planVariant(variant),
        new Exploration.Options(
            readers,
            new Exploration.Goal(null, /* explainsAnomaly= */ false, race.limit()),
            provenCauses,
            race.reuse(),
            new Exploration.Variant(race.schedule(), unrepairedKeys, getMaxProcessCount())));
  }

  /** A token that no stub accepts would otherwise start the rest of a deep checkout. */
  private int getMaxProcessCount() {
    return race.plan().liveSet().getOrigins().size() + MAX_ADDED_PROCESS_COUNT;
  }

  private ReplayPlan planVariant(Candidate variant) {
    ReplayPlan plan = planner.apply(variant);
    plan.adoptGrowth(race.plan());
    return plan;
  }
}
