package io.raceproof.replay.proof;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.RandomDraw;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Repeats a harmless rerun on the other paths that a new build's random numbers select, as in a
 * gradual rollout. Production did not show these numbers, so a harm is only a doubt.
 */
record RandomBranches(Testbed testbed, StoreSet stores) {
  private static final List<RandomDraw> EXTREMES = List.of(RandomDraw.MINIMUM, RandomDraw.MAXIMUM);

  /** What a run did, apart from its values. */
  private record Path(List<Site> sites, Set<Branch> branches) {
    static Path of(RunResult result) {
      return new Path(
          result.run().streamEvents().map(Event::site).toList(),
          result.comparedValues().branches());
    }
  }

  Optional<Verdict> findDoubt(ReplayPlan pair, Supplier<Verdict> rerun) {
    try {
      if (pair.listActors().stream().noneMatch(actor -> hasRandomBranch(pair, actor))) {
        return Optional.empty();
      }
      // Two paths may each be safe with itself, and not with the other.
      for (RandomDraw first : EXTREMES) {
        for (RandomDraw second : EXTREMES) {
          assignDraws(pair, List.of(first, second));
          Verdict verdict = rerun.get();
          if (!verdict.showsNoHarm()) {
            return Optional.of(
                Assumptions.createDoubt(
                    "The harm is gone only for some random numbers. For others: ",
                    verdict,
                    "apply the fix to every request"));
          }
        }
      }
      return Optional.empty();
    } finally {
      testbed.setRandomDraws(Map.of());
    }
  }

  /**
   * An agent reports the branches after a request's last event with its next event, so they count
   * for the next run of that actor. Only runs that follow one of the same actor are comparable.
   */
  private boolean hasRandomBranch(ReplayPlan pair, int actor) {
    Optional<Path> firstMinimum = findPath(pair, actor, RandomDraw.MINIMUM);
    Optional<Path> maximum = findPath(pair, actor, RandomDraw.MAXIMUM);
    return !maximum.equals(firstMinimum)
        && !maximum.equals(findPath(pair, actor, RandomDraw.MINIMUM));
  }

  /** Returns empty if {@code actor} cannot run alone. */
  private Optional<Path> findPath(ReplayPlan pair, int actor, RandomDraw draw) {
    assignDraws(pair, List.of(draw, draw));
    try {
      RunContext context = RunContext.start(testbed, stores, pair, /* recordedBuild= */ false);
      return Runner.executeProbe(
              context.withSeed(context.seed()), ProcessReuse.WARM, List.of(actor))
          .map(Path::of);
    } catch (SandboxException | LiveSetGrewException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assignDraws(ReplayPlan pair, List<RandomDraw> drawsByActor) {
    Map<Long, RandomDraw> drawsByTrace = new HashMap<>();
    for (int actor : pair.listActors()) {
      pair.eventsByActor()
          .get(actor)
          .forEach(event -> drawsByTrace.put(event.position().traceId(), drawsByActor.get(actor)));
    }
    testbed.setRandomDraws(drawsByTrace);
  }
}
