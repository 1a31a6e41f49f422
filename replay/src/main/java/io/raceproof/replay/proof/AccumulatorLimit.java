package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Scheduler;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * Repeats a harmless search where a check starts to refuse, if both actors read and then add to
 * state that is no {@link CheckedCounter}: rows, a collection, a column or an absent number. That
 * state is extrapolated, so a harm is only a doubt.
 */
record AccumulatorLimit(RunContext context, List<Accumulator> accumulators) {
  static Optional<Verdict> findDoubt(RunContext context, Exploration.Options options)
      throws IOException {
    ReplayPlan plan = context.plan();
    if (plan.actors().size() != 2 || !new PathCoverage(plan, null).hasOverlappedUpdates()) {
      return Optional.empty();
    }
    context.seed().resetStores();
    StoreState seed = context.stores().snapshotState();
    if (CheckedCounter.find(plan).flatMap(counter -> counter.findNumber(seed)).isPresent()) {
      return Optional.empty();
    }
    try {
      Accumulator.States states =
          new Accumulator.States(
              seed,
              runActors(context, List.of(0)),
              runActors(context, List.of(1)),
              runActors(context, List.of(0, 1)));
      List<Accumulator> accumulators = states.listAccumulators(plan.contested());
      boolean secondIsLarger =
          accumulators.stream()
              .anyMatch(
                  each ->
                      states
                              .measureStep(each, states.second())
                              .abs()
                              .compareTo(states.measureStep(each, states.first()).abs())
                          > 0);
      return new AccumulatorLimit(context, accumulators)
          .exploreLimit(secondIsLarger ? 1 : 0, options);
    } catch (SandboxException unloadableState) {
      return Optional.empty();
    }
  }

  private Optional<Verdict> exploreLimit(int largerActor, Exploration.Options options)
      throws IOException {
    int maxCount =
        accumulators.stream().mapToInt(Accumulator::getMaxRepetitionCount).min().orElse(0);
    int count =
        maxCount == 0
            ? 0
            : (int)
                CheckedCounter.findLastAccepted(
                        maxCount, distance -> isAccepted(largerActor, (int) distance))
                    .orElse(0);
    if (count == 0) {
      return Optional.empty();
    }
    RunContext start = addRepetitions(count);
    start.seed().resetStores();
    BigDecimal level = accumulators.get(0).measureLevel(context.stores().snapshotState());
    CheckedCounter.Limit limit = new CheckedCounter.Limit(level, /* recorded= */ false);
    Verdict verdict = new Exploration(start, options.withLimit(limit)).explore();
    return verdict instanceof Verdict.Inconclusive doubt
            && doubt.reason().startsWith(limit.describeAssumption(context.plan()))
        ? Optional.of(verdict)
        : Optional.empty();
  }

  private boolean isAccepted(int actor, int count) {
    try {
      RunContext start = addRepetitions(count);
      start.seed().resetStores();
      StoreState before = context.stores().snapshotState();
      StoreState after = runActors(start, List.of(actor));
      return accumulators.stream()
          .allMatch(each -> each.measureLevel(after).compareTo(each.measureLevel(before)) != 0);
    } catch (SandboxException | LiveSetGrewException | IOException refusal) {
      return false;
    }
  }

  private RunContext addRepetitions(int count) {
    return context.withEditedSeed(
        new EditedSeed(
            context.seed(),
            /* reportsUnknownReads= */ false,
            () -> {
              for (Accumulator accumulator : accumulators) {
                accumulator.addRepetitions(context.stores(), count);
              }
            }));
  }

  private static StoreState runActors(RunContext context, List<Integer> order) throws IOException {
    Schedule schedule = Schedule.ofReference(order).withPerturbation(Perturbation.NONE);
    return Scheduler.executeSchedule(context.withSeed(context.seed()), schedule, false)
        .run()
        .finalState();
  }
}
