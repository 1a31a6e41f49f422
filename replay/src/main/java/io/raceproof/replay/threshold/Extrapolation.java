package io.raceproof.replay.threshold;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The states that repetitions of one actor's change would leave in the numbers, collections and
 * rows to which both actors add. Immutable.
 */
public final class Extrapolation {
  /** Each run loads and compares them all. A search on 5,000 rows took 100 s. */
  public static final int MAX_ROW_COUNT = 1200;

  public static final int MAX_ELEMENT_COUNT = 12_000;

  /** The distances within which a limit is searched that no comparison shows. */
  private static final int SIZE_SEARCH_DISTANCE = 1000;

  private static final int NUMBER_SEARCH_DISTANCE = 1_000_000;

  /** The seed, the state after each actor alone, and that after both, {@code repeated} first. */
  public record States(StoreState seed, StoreState repeated, StoreState other, StoreState both) {}

  private record Trend(
      Accumulator accumulator, BigDecimal start, BigDecimal step, BigDecimal otherStep) {
    BigDecimal computeLevel(BigDecimal count) {
      return start
          .add(step.multiply(count))
          .setScale(Math.max(0, Math.max(start.scale(), step.scale())), RoundingMode.HALF_UP);
    }

    boolean canWriteLevel(BigDecimal count) {
      int maxSize = accumulator instanceof Accumulator.Rows ? MAX_ROW_COUNT : MAX_ELEMENT_COUNT;
      return accumulator.isWritable()
          && (!accumulator.isSize() || computeLevel(count).doubleValue() <= maxSize);
    }
  }

  private final List<Trend> trends;

  /** Covers the keys with the pattern of {@code contested}. */
  public Extrapolation(States states, Resource contested) {
    trends = new ArrayList<>();
    for (Accumulator accumulator : listCandidates(states, contested)) {
      BigDecimal start = accumulator.measureLevel(states.seed);
      BigDecimal step = accumulator.measureLevel(states.repeated).subtract(start);
      BigDecimal otherStep = accumulator.measureLevel(states.other).subtract(start);
      BigDecimal total = accumulator.measureLevel(states.both).subtract(start);
      // The first request may also create what a later one reuses, such as a header element.
      boolean sumsSteps =
          accumulator.isSize()
              ? step.signum() == otherStep.signum()
                  && total.abs().compareTo(step.abs().max(otherStep.abs())) > 0
              : total.compareTo(step.add(otherStep)) == 0;
      if (step.signum() * otherStep.signum() != 0 && sumsSteps) {
        trends.add(new Trend(accumulator, start, step, otherStep));
      }
    }
  }

  private static List<Accumulator> listCandidates(States states, Resource contested) {
    List<Accumulator> candidates = new ArrayList<>();
    List<StoreState.Entry> entries = Accumulator.listEntries(states.repeated, contested);
    for (StoreState.Entry entry : entries) {
      List<StoredValue.Element> changed = new ArrayList<>(entry.value().elements());
      changed.removeAll(Accumulator.listElements(states.seed, entry));
      if (entry.value().shape() != StoredValue.Shape.SEQUENCE) {
        for (StoredValue.Element element : changed) {
          FieldQuantity.listAll(element.value())
              .forEach(
                  each -> candidates.add(new Accumulator.InField(entry, element.name(), each)));
        }
      }
      (changed.isEmpty() ? entry.value().elements() : changed)
          .stream()
              .findFirst()
              .ifPresent(element -> candidates.add(new Accumulator.Elements(entry, element)));
    }
    entries.stream()
        .filter(row -> states.seed.findValue(row.key()).isEmpty())
        .findFirst()
        .flatMap(
            row ->
                Accumulator.listEntries(states.both, contested).stream()
                    .filter(other -> states.repeated.findValue(other.key()).isEmpty())
                    .findFirst()
                    .map(other -> new Accumulator.Rows(row, other)))
        .ifPresent(candidates::add);
    return candidates;
  }

  public boolean isEmpty() {
    return trends.isEmpty();
  }

  /** Whether both actors move everything in one direction, and the other by at least as much. */
  public boolean repeatsSmallerStep() {
    return trends.stream().allMatch(trend -> trend.step.signum() == trend.otherStep.signum())
        && trends.stream()
            .noneMatch(trend -> trend.step.abs().compareTo(trend.otherStep.abs()) > 0);
  }

  public boolean hasStep(BigDecimal amount) {
    return trends.stream().anyMatch(trend -> trend.step.abs().compareTo(amount.abs()) == 0);
  }

  /** Returns the level that stands for the state after {@code count} repetitions. */
  public BigDecimal computeLevel(BigDecimal count) {
    return getLeadingTrend().computeLevel(count);
  }

  /** Whether {@code level} is less than one of the actors' steps from that of {@code count}. */
  public boolean isNear(BigDecimal count, BigDecimal level) {
    Trend trend = getLeadingTrend();
    BigDecimal distance = trend.computeLevel(count).subtract(level).abs();
    return distance.compareTo(trend.step.abs().max(trend.otherStep.abs())) < 0;
  }

  /**
   * Lists the repetition counts from which neither, one or both actors bring the level to {@code
   * level}.
   */
  public List<BigDecimal> listCountsBefore(BigDecimal level) {
    Trend trend = getLeadingTrend();
    return Stream.of(trend.step.add(trend.otherStep), trend.step, trend.otherStep, BigDecimal.ZERO)
        .map(level::subtract)
        .filter(start -> start.signum() >= 0)
        .map(
            start ->
                start
                    .subtract(trend.start)
                    .divide(trend.step, Threshold.COUNT_SCALE, RoundingMode.HALF_UP))
        .filter(count -> count.signum() != 0 && isPossible(count) && canWriteState(count))
        .distinct()
        .toList();
  }

  private Trend getLeadingTrend() {
    return trends.stream().max(Comparator.comparing(trend -> trend.step.abs())).orElseThrow();
  }

  /** A size is never negative, and neither was a number that has only grown since it was zero. */
  public boolean isPossible(BigDecimal count) {
    Trend leading = getLeadingTrend();
    return trends.stream()
        .filter(
            trend ->
                trend.accumulator.isSize()
                    || (trend.equals(leading) && count.signum() < 0 && trend.start.signum() >= 0))
        .allMatch(trend -> trend.computeLevel(count).signum() >= 0);
  }

  public boolean canWriteState(BigDecimal count) {
    return trends.stream().allMatch(trend -> trend.canWriteLevel(count));
  }

  /** Changes stores that hold the seed to the state after {@code count} repetitions. */
  public void writeState(StoreSet stores, BigDecimal count) throws IOException {
    for (Trend trend : trends) {
      trend.accumulator.writeLevel(stores, trend.computeLevel(count));
    }
  }

  /** Whether every level of {@code after} differs from that after {@code count} repetitions. */
  public boolean hasChangedLevels(BigDecimal count, StoreState after) {
    return trends.stream()
        .allMatch(
            trend ->
                trend.accumulator.measureLevel(after).compareTo(trend.computeLevel(count)) != 0);
  }

  /** Returns the repetition count up to which a limit is searched that no comparison shows. */
  public long getMaxSearchCount() {
    return trends.stream()
        .mapToLong(
            trend -> {
              double pathToZero = trend.step.signum() < 0 ? trend.start.abs().doubleValue() : 0;
              double distance = pathToZero + NUMBER_SEARCH_DISTANCE;
              if (trend.accumulator.isSize()) {
                distance = trend.step.signum() < 0 ? pathToZero : SIZE_SEARCH_DISTANCE;
              }
              return (long) (distance / trend.step.abs().doubleValue());
            })
        .min()
        .orElse(0);
  }
}
