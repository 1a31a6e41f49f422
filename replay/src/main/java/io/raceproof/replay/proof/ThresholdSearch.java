package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.threshold.ComparedLiterals;
import io.raceproof.replay.threshold.Extrapolation;
import io.raceproof.replay.threshold.Threshold;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the harmless search of two actors from the states in which their code decides otherwise.
 * Far from a limit or a milestone, every order of two additions ends alike.
 *
 * <p>The comparisons that the services evaluate predict those states. A limit that only the store
 * evaluates is found by bisection, and a milestone among the numbers in its commands. Such a state
 * is extrapolated, so a harm there is only a doubt. Used once.
 */
final class ThresholdSearch {
  private static final int MAX_SEARCH_COUNT = 8;
  private static final int MAX_LITERAL_SEARCH_COUNT = 16;
  private static final String REMEDY =
      "wait for an occurrence at that value, or make the check and the write atomic";

  /** {@code actor} compares, after repetitions of the other actor's change of {@code key}. */
  private record Direction(int actor, Resource key, Extrapolation extrapolation) {}

  private record Start(Direction direction, Threshold threshold) {
    BigDecimal computeDistance() {
      Extrapolation extrapolation = direction.extrapolation;
      return extrapolation
          .computeLevel(threshold.repetitionCount())
          .subtract(extrapolation.computeLevel(BigDecimal.ZERO))
          .abs();
    }
  }

  private final RunContext context;
  private final ReplayPlan plan;
  private final Exploration.Options options;
  private final RunHistory history;
  private final @Nullable Function<CheckedCounter.Limit, Verdict> recordedSearch;
  private final Set<Threshold.Side> testedSides = new HashSet<>();
  private final Set<BigDecimal> testedRecordedValues = new HashSet<>();
  private @Nullable Verdict benign;
  private boolean refusalTested;

  /**
   * @param history the runs of the harmless search from the seed of {@code context}
   * @param recordedSearch searches from a value that production's counter had, and may prove a
   *     harm; null in a rerun
   */
  ThresholdSearch(
      RunContext context,
      Exploration.Options options,
      RunHistory history,
      @Nullable Function<CheckedCounter.Limit, Verdict> recordedSearch) {
    this.context = context;
    this.options = options;
    this.history = history;
    this.recordedSearch = recordedSearch;
    plan = context.plan();
  }

  /** Returns the verdict that replaces the harmless one, if any does. */
  Optional<Verdict> findVerdict() throws IOException {
    List<Direction> directions = listDirections(plan.contested());
    Optional<Verdict> doubt = searchThresholds(directions);
    if (doubt.isEmpty() && !refusalTested && mayHideCheck()) {
      doubt = searchStoreLimit(directions);
    }
    if (doubt.isEmpty() && !directions.isEmpty()) {
      doubt = searchLiterals(directions.get(0));
    }
    for (Resource counter : plan.liveSet().listFeedingCounters()) {
      if (doubt.isEmpty()) {
        doubt = searchThresholds(listDirections(counter));
      }
    }
    return doubt.or(() -> Optional.ofNullable(benign));
  }

  private List<Direction> listDirections(Resource key) throws IOException {
    List<Direction> directions = new ArrayList<>();
    if (plan.actors().size() != 2) {
      return directions;
    }
    context.seed().resetStores();
    StoreState seed = context.stores().snapshotState();
    for (int actor : plan.listActors()) {
      List<StoreState> states =
          List.of(List.of(1 - actor), List.of(actor), List.of(1 - actor, actor)).stream()
              .flatMap(order -> history.findReference(order).stream())
              .map(result -> result.run().finalState())
              .toList();
      if (states.size() == 3) {
        directions.add(
            new Direction(
                actor,
                key,
                new Extrapolation(
                    new Extrapolation.States(seed, states.get(0), states.get(1), states.get(2)),
                    key)));
      }
    }
    directions.removeIf(direction -> direction.extrapolation.isEmpty());
    return directions;
  }

  private Optional<Verdict> searchThresholds(List<Direction> directions) throws IOException {
    List<Start> starts = new ArrayList<>();
    for (Direction direction : directions) {
      listThresholds(history, direction.actor)
          .forEach(threshold -> starts.add(new Start(direction, threshold)));
    }
    // The code behind a threshold gets witnesses of its own in production, but not in a rerun.
    // A feeding counter's operands are always serial, but the writes that they decide are not.
    if (options.recordedBuild()
        && directions.stream().allMatch(direction -> direction.key.equals(plan.contested()))
        && !findStaleOperands(starts).occurInAnyRun()) {
      return Optional.empty();
    }
    markTestedSides(history);
    starts.removeIf(
        start ->
            start.threshold.isAtSeed()
                || !start.direction.extrapolation.isPossible(start.threshold.repetitionCount()));
    int searchCount = 0;
    for (Start start : selectConfirmedStarts(starts)) {
      Threshold threshold = start.threshold;
      if (testedSides.contains(threshold.side()) || isRefusedAlone(start)) {
        continue;
      }
      if (++searchCount > MAX_SEARCH_COUNT) {
        return Optional.of(
            new Verdict.Inconclusive(
                "The code compares %s with more than %d thresholds, of which the nearest did no harm"
                    .formatted(start.direction.key.key(), MAX_SEARCH_COUNT),
                REMEDY));
      }
      Optional<Verdict> doubt = searchFrom(start.direction, threshold.repetitionCount());
      if (doubt.isPresent()) {
        return doubt;
      }
    }
    return findUntestableStart(starts);
  }

  private StaleOperands findStaleOperands(List<Start> starts) {
    return new StaleOperands(
        plan,
        history,
        starts.stream()
            .map(start -> start.threshold.side().hit().site())
            .collect(Collectors.toSet()));
  }

  /**
   * Returns, nearest first, the starts whose operands follow the contested key as predicted. Others
   * follow another key, or a digit that a parser reads. One run tests all that it reaches.
   */
  private List<Start> selectConfirmedStarts(List<Start> starts) {
    List<Start> open = new ArrayList<>(starts);
    open.removeIf(start -> !canWriteState(start));
    open.sort(Comparator.comparing(Start::computeDistance));
    List<Start> confirmed = new ArrayList<>();
    while (!open.isEmpty()) {
      Start farthest = open.get(open.size() - 1);
      BigDecimal count = farthest.threshold.getCountBeyond();
      Optional<RunResult> probe = runAlone(farthest.direction, count);
      for (Start start : List.copyOf(open)) {
        Optional<Comparison> actual =
            probe
                .filter(result -> start.direction.equals(farthest.direction))
                .flatMap(
                    result -> result.comparedValues().findComparison(start.threshold.side().hit()));
        if (actual.isPresent() || start.equals(farthest)) {
          open.remove(start);
          actual
              .filter(comparison -> start.threshold.predicts(comparison, count))
              .ifPresent(comparison -> confirmed.add(start));
        }
      }
    }
    confirmed.sort(Comparator.comparing(Start::computeDistance));
    return confirmed;
  }

  /** A test such as {@code stock == 0} may refuse its actor at one of its two thresholds. */
  private boolean isRefusedAlone(Start start) {
    return start.threshold.first().operator() == Comparison.Operator.EQUAL
        && !isAccepted(start.direction, start.threshold.repetitionCount());
  }

  private static boolean canWriteState(Start start) {
    return start.direction.extrapolation.canWriteState(start.threshold.getCountBeyond());
  }

  private Optional<Verdict> findUntestableStart(List<Start> starts) {
    List<Start> untestable =
        starts.stream()
            .filter(start -> !canWriteState(start))
            .filter(start -> start.direction.extrapolation.hasStep(start.threshold.getSlope()))
            .toList();
    return untestable.isEmpty() || !findStaleOperands(untestable).precedeBothWrites()
        ? Optional.empty()
        : Optional.of(
            new Verdict.Inconclusive(
                ("Both requests write %s after comparing a stale value of it. The result changes at %s,"
                        + " which the sandbox cannot store: it edits only text and JSON, with up to %d elements or %d rows")
                    .formatted(
                        plan.contested().key(),
                        untestable
                            .get(0)
                            .direction
                            .extrapolation
                            .computeLevel(untestable.get(0).threshold.repetitionCount())
                            .toPlainString(),
                        Extrapolation.MAX_ELEMENT_COUNT,
                        Extrapolation.MAX_ROW_COUNT),
                REMEDY));
  }

  /** Whether both actors may have passed a check that only the store evaluates. */
  private boolean mayHideCheck() {
    // A workflow checks in an earlier trace than it writes, so its witness has no anomaly.
    boolean sharesCheck = options.goal().explainsAnomaly() || !plan.actors().followUps().isEmpty();
    return !options.recordedBuild()
        || new PathCoverage(plan, null).hasOverlappedUpdates()
        || (sharesCheck && CheckedCounter.find(plan).isPresent());
  }

  /** Searches from the last state in which the actor with the larger step is accepted. */
  private Optional<Verdict> searchStoreLimit(List<Direction> directions) throws IOException {
    for (Direction direction : directions) {
      long maxCount = direction.extrapolation.getMaxSearchCount();
      if (direction.extrapolation.repeatsSmallerStep()
          && direction.extrapolation.canWriteState(BigDecimal.valueOf(maxCount))) {
        long count =
            findLastAccepted(maxCount, each -> isAccepted(direction, BigDecimal.valueOf(each)))
                .orElse(0);
        return count == 0 ? Optional.empty() : searchFrom(direction, BigDecimal.valueOf(count));
      }
    }
    return Optional.empty();
  }

  /** Searches around each number that only a statement or a script compares. */
  private Optional<Verdict> searchLiterals(Direction direction) throws IOException {
    ComparedLiterals literals = new ComparedLiterals(direction.key);
    List<BigDecimal> counts =
        history.listSuspects().stream()
            .filter(RunResult::feasible)
            .flatMap(result -> literals.listNumbers(result.run()).stream())
            .distinct()
            .flatMap(number -> direction.extrapolation.listCountsBefore(number).stream())
            .distinct()
            .toList();
    for (BigDecimal count : counts.subList(0, Math.min(counts.size(), MAX_LITERAL_SEARCH_COUNT))) {
      Optional<Verdict> doubt = searchFrom(direction, count);
      if (doubt.isPresent()) {
        return doubt;
      }
    }
    return counts.size() <= MAX_LITERAL_SEARCH_COUNT
        ? Optional.empty()
        : Optional.of(
            new Verdict.Inconclusive(
                "The commands on %s compare numbers that need more than %d searches, of which the first did no harm"
                    .formatted(direction.key.key(), MAX_LITERAL_SEARCH_COUNT),
                REMEDY));
  }

  /** Takes count 0 as accepted, and returns empty if {@code maxCount} is accepted too. */
  static OptionalLong findLastAccepted(long maxCount, LongPredicate isAccepted) {
    if (isAccepted.test(maxCount)) {
      return OptionalLong.empty();
    }
    long accepted = 0;
    long refused = maxCount;
    while (refused - accepted > 1) {
      long count = accepted + Math.min(accepted + 1, (refused - accepted) / 2);
      if (isAccepted.test(count)) {
        accepted = count;
      } else {
        refused = count;
      }
    }
    return OptionalLong.of(accepted);
  }

  private Optional<Verdict> searchFrom(Direction direction, BigDecimal count) throws IOException {
    Optional<Verdict> recorded =
        direction.key.equals(plan.contested())
            ? searchFromRecordedValues(direction.extrapolation, count)
            : Optional.empty();
    if (recorded.isPresent()) {
      return recorded;
    }
    CheckedCounter.Limit limit =
        new CheckedCounter.Limit(
            direction.key, direction.extrapolation.computeLevel(count), /* recorded= */ false);
    RunContext start = createContext(direction, count);
    if (!EditedSeed.canLoad(start.seed())) {
      return Optional.empty();
    }
    Exploration exploration = new Exploration(start, options.withLimit(limit));
    Verdict verdict = exploration.explore();
    markTestedSides(exploration.getHistory());
    refusalTested |=
        exploration
            .getHistory()
            .findReference(List.of(1 - direction.actor, direction.actor))
            .filter(
                serial ->
                    !direction.extrapolation.hasChangedLevels(
                        count.add(BigDecimal.ONE), serial.run().finalState()))
            .isPresent();
    if (verdict instanceof Verdict.Benign && options.recordedBuild()) {
      benign = verdict;
    }
    if (verdict.dismissesWitness() || exploration.lacksOnlyWork()) {
      return Optional.empty();
    }
    return Optional.of(Assumptions.createDoubt(limit.describeAssumption(), verdict, REMEDY));
  }

  private Optional<Verdict> searchFromRecordedValues(
      Extrapolation extrapolation, BigDecimal count) {
    BigDecimal seedLevel = extrapolation.computeLevel(BigDecimal.ZERO);
    for (BigDecimal value :
        CheckedCounter.find(plan)
            .map(counter -> counter.listRecordedValues(plan))
            .orElse(List.of())) {
      if (recordedSearch != null
          && value.compareTo(seedLevel) != 0
          && extrapolation.isNear(count, value)
          && testedRecordedValues.add(value)) {
        Verdict verdict =
            recordedSearch.apply(
                new CheckedCounter.Limit(plan.contested(), value, /* recorded= */ true));
        if (verdict instanceof Verdict.Reproduced) {
          return Optional.of(verdict);
        }
      }
    }
    return Optional.empty();
  }

  private void markTestedSides(RunHistory runs) {
    plan.listActors().stream()
        .flatMap(actor -> listThresholds(runs, actor).stream())
        .filter(Threshold::isAtSeed)
        .forEach(threshold -> testedSides.add(threshold.side()));
  }

  private static List<Threshold> listThresholds(RunHistory runs, int actor) {
    return runs.findReference(List.of(actor))
        .flatMap(
            alone ->
                runs.findReference(List.of(1 - actor, actor))
                    .map(
                        serial ->
                            Threshold.listAll(alone.comparedValues(), serial.comparedValues())))
        .orElse(List.of());
  }

  private boolean isAccepted(Direction direction, BigDecimal count) {
    return runAlone(direction, count)
        .filter(
            result -> direction.extrapolation.hasChangedLevels(count, result.run().finalState()))
        .isPresent();
  }

  private Optional<RunResult> runAlone(Direction direction, BigDecimal count) {
    return Runner.executeProbe(
        createContext(direction, count), options.reuse(), List.of(direction.actor));
  }

  private RunContext createContext(Direction direction, BigDecimal count) {
    return context.withExtrapolatedSeed(
        new EditedSeed(
            context.seed(),
            /* reportsUnknownReads= */ false,
            () -> direction.extrapolation.writeState(context.stores(), count)));
  }
}
