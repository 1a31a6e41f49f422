package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Perturbation;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Repeats a harmless rerun with the start of a minute or of a longer period between the two actors'
 * clock readings. The recorded requests mostly share a second, so an idempotency key or a lock that
 * is named after the time guards only them. Production did not show these readings, so a harm is
 * only a doubt.
 */
record ClockBoundary(Testbed testbed, StoreSet stores) {
  private static final Duration MARGIN = Duration.ofMillis(50);

  /** Longer than a year, so that every calendar period has begun since. */
  private static final Duration MAX_PERIOD = Duration.ofDays(400);

  private static final Duration MINUTE = Duration.ofMinutes(1);

  /** A call may hold the day, and a lock's name the month. */
  private static final int MAX_PERIOD_COUNT = 3;

  private static final Pattern WORD = Pattern.compile("[\\w:.+-]++");

  Optional<Verdict> findDoubt(ReplayPlan pair, Supplier<Verdict> rerun) {
    Instant next = findOverlapTime(pair).plusSeconds(61).truncatedTo(ChronoUnit.MINUTES);
    Map<Long, Duration> offsets = computeOffsets(pair, next);
    if (offsets.isEmpty()) {
      return Optional.empty();
    }
    // Without any offset, a database has its real time, which may be in the boundary's minute.
    Map<Long, Duration> noOffsets =
        offsets.keySet().stream().collect(Collectors.toMap(id -> id, id -> Duration.ZERO));
    try {
      Optional<List<String>> unshifted = listCallsAndKeys(pair, 1, noOffsets);
      Optional<Verdict> doubt =
          unshifted.isPresent() && unshifted.equals(listCallsAndKeys(pair, 1, offsets))
              ? Optional.empty()
              : searchAcross(pair, next, "a minute begins", rerun);
      return doubt.or(() -> findDoubtOnLongerPeriods(pair, next, rerun));
    } finally {
      testbed.setClockOffsets(Map.of());
    }
  }

  /**
   * Finds the start of each longer period by bisection, as the last minute at which a word of a
   * call or key changed. It lies before {@code next}, so that no recorded deadline has passed.
   */
  private Optional<Verdict> findDoubtOnLongerPeriods(
      ReplayPlan pair, Instant next, Supplier<Verdict> rerun) {
    Set<String> words = collectWordsBefore(pair, next);
    Instant earliest = next.minus(MAX_PERIOD);
    words.removeAll(collectWordsBefore(pair, earliest));
    if (!words.isEmpty()) {
      // A period may have begun in the last minute or begin in the next, but not in both.
      Set<String> lastingWords = collectWordsBefore(pair, next.minus(MINUTE));
      lastingWords.addAll(collectWordsBefore(pair, next.plus(MINUTE)));
      words.retainAll(lastingWords);
    }
    for (int count = 0; count < MAX_PERIOD_COUNT && !words.isEmpty(); count++) {
      Instant boundary = findLastChange(pair, words, earliest, next);
      Optional<Verdict> doubt =
          searchAcross(
              pair,
              boundary,
              "a period that a call or key names begins, as at " + boundary + ",",
              rerun);
      if (doubt.isPresent()) {
        return doubt;
      }
      words.retainAll(collectWordsBefore(pair, boundary));
    }
    return Optional.empty();
  }

  /**
   * The first actor uses all {@code words} just before {@code end}, and not just before {@code
   * start}.
   */
  private Instant findLastChange(ReplayPlan pair, Set<String> words, Instant start, Instant end) {
    long halfMinutes = Duration.between(start, end).toMinutes() / 2;
    if (halfMinutes == 0) {
      return start;
    }
    Instant middle = start.plus(halfMinutes, ChronoUnit.MINUTES);
    return collectWordsBefore(pair, middle).containsAll(words)
        ? findLastChange(pair, words, start, middle)
        : findLastChange(pair, words, middle, end);
  }

  private Set<String> collectWordsBefore(ReplayPlan pair, Instant boundary) {
    return listCallsAndKeys(pair, 0, computeOffsets(pair, boundary)).stream()
        .flatMap(List::stream)
        .flatMap(text -> WORD.matcher(text).results())
        .map(MatchResult::group)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Optional<Verdict> searchAcross(
      ReplayPlan pair, Instant boundary, String condition, Supplier<Verdict> rerun) {
    testbed.setClockOffsets(computeOffsets(pair, boundary));
    return Optional.of(rerun.get())
        .filter(verdict -> !verdict.showsNoHarm())
        .map(verdict -> createDoubt(condition, verdict));
  }

  private static Verdict createDoubt(String condition, Verdict verdict) {
    return Assumptions.createDoubt(
        "The harm is gone only at the recorded times. If %s between the two requests: "
            .formatted(condition),
        verdict,
        "derive the idempotency key or the lock's name from the request alone, without the current time");
  }

  private static Instant findOverlapTime(ReplayPlan pair) {
    return toInstant(
        Math.max(
            listPositions(pair, 0).stream().mapToLong(Position::endMicros).max().orElse(0),
            listPositions(pair, 1).stream().mapToLong(Position::startMicros).min().orElse(0)));
  }

  /** Returns no offsets unless each actor has its own traces. */
  private static Map<Long, Duration> computeOffsets(ReplayPlan pair, Instant boundary) {
    List<Position> earlier = listPositions(pair, 0);
    List<Position> later = listPositions(pair, 1);
    Instant end = toInstant(earlier.stream().mapToLong(Position::endMicros).max().orElse(0));
    Instant start = toInstant(later.stream().mapToLong(Position::startMicros).min().orElse(0));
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
  private Optional<List<String>> listCallsAndKeys(
      ReplayPlan pair, int actor, Map<Long, Duration> offsets) {
    testbed.setClockOffsets(offsets);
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
              Stream.concat(
                      result
                          .run()
                          .streamEvents()
                          .map(
                              event ->
                                  event.kind() == EventKind.CALL
                                      ? event.operation().request().toUtf8()
                                      : event.accesses().stream()
                                          .map(Access::resource)
                                          .toList()
                                          .toString()),
                      result.statesAfterSteps().stream()
                          .flatMap(state -> state.entries().stream())
                          .map(entry -> entry.key().toString())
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
