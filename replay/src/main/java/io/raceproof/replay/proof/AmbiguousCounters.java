package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.CounterResult;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.OutsideOrder;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.stores.api.Placeholder;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * Repeats a harmless search from a counter's other possible start value. If two increments cancel
 * out and were in flight together, neither their results nor their times show which came first, and
 * the seed is a guess.
 */
record AmbiguousCounters(RunContext context, Exploration.Options options) {
  /** Lists each such counter with its two start values. */
  static List<Placeholder> listCounters(ReplayPlan plan) {
    return CounterResult.streamPairs(plan.eventsByActor().get(0), plan.eventsByActor().get(1))
        .filter(
            pair ->
                undoesIncrement(pair.first(), pair.second())
                    && undoesIncrement(pair.second(), pair.first()))
        .map(
            pair ->
                new Placeholder(
                    pair.first().increment().resource(),
                    List.of(
                        Long.toString(pair.first().getNumber()),
                        Long.toString(pair.second().getNumber()))))
        .distinct()
        .toList();
  }

  /** Whether {@code later} may have followed {@code earlier}, and found its result. */
  private static boolean undoesIncrement(CounterResult later, CounterResult earlier) {
    Event event = later.event();
    return later.increment().before().isKnownEqual(earlier.increment().after())
        && !Events.isCertainlyBefore(
            event.position().endMicros(),
            event,
            earlier.event().position().startMicros(),
            earlier.event());
  }

  Optional<Verdict> findDoubt() throws IOException {
    for (Placeholder counter : listCounters(context.plan())) {
      context.seed().resetStores();
      StoreState seed = context.stores().snapshotState();
      // An absent counter is 0.
      int seededIndex = counter.alternatives().indexOf(counter.findValue(seed).orElse("0"));
      Optional<Verdict> doubt =
          seededIndex < 0
              ? Optional.empty()
              : searchFrom(counter, counter.alternatives().get(1 - seededIndex));
      if (doubt.isPresent()) {
        return doubt;
      }
    }
    return Optional.empty();
  }

  private Optional<Verdict> searchFrom(Placeholder counter, String value) throws IOException {
    Resource key = counter.cell().withoutField();
    CheckedCounter.Limit limit =
        new CheckedCounter.Limit(key, new BigDecimal(value), /* recorded= */ false);
    // An order that only the slow increment's start suggests would put that increment first again.
    RunContext unordered = context.withOutsideOrder(OutsideOrder.ofLikelyEdges(context.plan()));
    Exploration exploration =
        new Exploration(
            ComparedSamples.assignCell(unordered, counter, value), options.withLimit(limit));
    Verdict verdict = exploration.explore();
    return verdict.dismissesWitness() || exploration.lacksOnlyWork()
        ? Optional.empty()
        : Optional.of(
            Assumptions.createDoubt(
                limit.describeAssumption(), verdict, "wait for a later occurrence"));
  }
}
