package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Repeats a harmless rerun with the start of a minute, an hour or a day between the two actors'
 * clock readings. The recorded requests mostly share a second, so an idempotency key or a lock that
 * is named after the time guards only them. Production did not show these readings, so a harm is
 * only a doubt.
 */
record ClockBoundary(Testbed testbed, StoreSet stores) {
  private static final Duration MARGIN = Duration.ofMillis(50);

  /** In the order of their searches. Recorded credentials may not hold at a distant time. */
  private enum Period {
    MINUTE("a minute", ChronoUnit.MINUTES),
    DAY("a day", ChronoUnit.DAYS),
    HOUR("an hour", ChronoUnit.HOURS);

    private final String description;
    private final ChronoUnit unit;

    Period(String description, ChronoUnit unit) {
      this.description = description;
      this.unit = unit;
    }

    /** A longer period's start precedes {@code time}, so that no recorded deadline has passed. */
    Instant findBoundary(Instant time) {
      return time.plusSeconds(this == MINUTE ? 61 : -1).truncatedTo(unit);
    }

    /** Returns the actor that moves to another period than its recorded one. */
    int getMovedActor() {
      return this == MINUTE ? 1 : 0;
    }
  }

  Optional<Verdict> findDoubt(ReplayPlan pair, Supplier<Verdict> rerun) {
    Map<Integer, Optional<List<Object>>> unshiftedByActor = new HashMap<>();
    for (Period period : Period.values()) {
      Map<Long, Duration> offsets = computeOffsets(pair, period);
      if (offsets.isEmpty()) {
        break;
      }
      int actor = period.getMovedActor();
      try {
        // Without any offset, a database has its real time, which may be in the boundary's period.
        testbed.setClockOffsets(
            offsets.keySet().stream().collect(Collectors.toMap(id -> id, id -> Duration.ZERO)));
        Optional<List<Object>> unshifted =
            unshiftedByActor.computeIfAbsent(actor, unused -> listCallsAndKeys(pair, actor));
        testbed.setClockOffsets(offsets);
        // Searches only if a call or key depends on the clock.
        if (unshifted.isEmpty() || !unshifted.equals(listCallsAndKeys(pair, actor))) {
          Verdict verdict = rerun.get();
          if (!verdict.showsNoHarm()) {
            return Optional.of(createDoubt(period, verdict));
          }
          if (period == Period.DAY && verdict.dismissesWitness()) {
            // The requests did their work across midnight, where an hour begins too.
            break;
          }
        }
      } finally {
        testbed.setClockOffsets(Map.of());
      }
    }
    return Optional.empty();
  }

  private static Verdict createDoubt(Period period, Verdict verdict) {
    return Assumptions.createDoubt(
        "The harm is gone only at the recorded times. If %s begins between the two requests: "
            .formatted(period.description),
        verdict,
        "derive the idempotency key or the lock's name from the request alone, without the current time");
  }

  /** Returns no offsets unless each actor has its own traces. */
  private static Map<Long, Duration> computeOffsets(ReplayPlan pair, Period period) {
    List<Position> earlier = listPositions(pair, 0);
    List<Position> later = listPositions(pair, 1);
    Instant end = toInstant(earlier.stream().mapToLong(Position::endMicros).max().orElse(0));
    Instant start = toInstant(later.stream().mapToLong(Position::startMicros).min().orElse(0));
    Instant boundary = period.findBoundary(Collections.max(List.of(start, end)));
    Map<Long, Duration> offsets = new HashMap<>();
    earlier.forEach(
        position -> offsets.put(position.traceId(), Duration.between(end, boundary).minus(MARGIN)));
    if (later.stream().anyMatch(position -> offsets.containsKey(position.traceId()))) {
      return Map.of();
    }
    later.forEach(
        position ->
            offsets.put(position.traceId(), Duration.between(start, boundary).plus(MARGIN)));
    return offsets;
  }

  /** Returns empty if {@code actor} cannot run alone on the recorded state. */
  private Optional<List<Object>> listCallsAndKeys(ReplayPlan pair, int actor) {
    try {
      RunContext context = RunContext.start(testbed, stores, pair, /* recordedBuild= */ false);
      RunResult result =
          new Runner(context.withSeed(context.seed()), ProcessReuse.WARM)
              .executeWithStates(
                  Schedule.ofReference(List.of(actor)).withPerturbation(Perturbation.NONE));
      // A key that the server computes is in no access, and a lock's is gone at the end.
      return result.doubt() != null
          ? Optional.empty()
          : Optional.of(
              Stream.<Object>concat(
                      result
                          .run()
                          .streamEvents()
                          .map(
                              event ->
                                  event.kind() == EventKind.CALL
                                      ? event.operation().request()
                                      : event.accesses().stream().map(Access::resource).toList()),
                      result.statesAfterSteps().stream()
                          .flatMap(state -> state.entries().stream())
                          .map(StoreState.Entry::key)
                          .distinct())
                  .toList());
    } catch (SandboxException | LiveSetGrewException | IllegalArgumentException | IOException e) {
      return Optional.empty();
    }
  }

  private static List<Position> listPositions(ReplayPlan pair, int actor) {
    return pair.eventsByActor().get(actor).stream().map(Event::position).toList();
  }

  private static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
