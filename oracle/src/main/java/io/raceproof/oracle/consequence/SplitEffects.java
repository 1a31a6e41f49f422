package io.raceproof.oracle.consequence;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Site;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds code that sends the total of a serial order in more calls, as a settlement of two batches
 * does. A duplicate would raise that total.
 */
public record SplitEffects(Comparison comparison) {
  /** Finds such a reader of {@code cell}, unless another probe decides otherwise. */
  public Optional<Site> findReader(Cell cell) {
    Probes probes = new Probes(comparison);
    for (Observation serial : comparison.listFullRuns()) {
      List<Probes.BoundProbe> splitting =
          probes
              .streamProbes(
                  cell,
                  reader ->
                      reader.trace().findRootEntry().filter(Messages::hasSafeMethod).isEmpty())
              .filter(probe -> !probe.own() && splitsTotal(probe, serial))
              .toList();
      if (!splitting.isEmpty()
          && probes
              .streamProbes(cell)
              .filter(probe -> !splitting.contains(probe))
              .noneMatch(probe -> new Decisions(comparison).decidesOtherwise(probe, serial))) {
        return Optional.of(splitting.get(0).root().site());
      }
    }
    return Optional.empty();
  }

  private boolean splitsTotal(Probes.BoundProbe probe, Observation serial) {
    List<OutsideCall> actual = listEffects(probe, comparison.getSuspect());
    if (actual.size() < 2) {
      return false;
    }
    List<OutsideCall> expected = listEffects(probe, serial);
    return actual.size() > expected.size()
        && sumArguments(expected).entrySet().stream()
            .filter(total -> total.getValue().signum() != 0)
            .anyMatch(sumArguments(actual).entrySet()::contains);
  }

  private List<OutsideCall> listEffects(Probes.BoundProbe probe, Observation before) {
    return new Probes(comparison)
        .runProbe(probe, before.toExperiment()).stream()
            .flatMap(run -> listEffects(run).stream())
            .toList();
  }

  /**
   * Whether an argument has other values in {@code actual} than in {@code expected}, and their sum.
   */
  public static boolean redistributesTotal(Observation actual, Observation expected) {
    Map<String, List<BigDecimal>> actualValues = groupArguments(listEffects(actual));
    Map<String, BigDecimal> actualTotals = sumArguments(listEffects(actual));
    Map<String, BigDecimal> expectedTotals = sumArguments(listEffects(expected));
    List<String> changedNames =
        groupArguments(listEffects(expected)).entrySet().stream()
            .filter(
                argument ->
                    !argument
                        .getValue()
                        .containsAll(actualValues.getOrDefault(argument.getKey(), List.of())))
            .map(Map.Entry::getKey)
            .toList();
    return actualTotals.keySet().equals(expectedTotals.keySet())
        && !changedNames.isEmpty()
        && expectedTotals.entrySet().stream()
            .filter(total -> changedNames.contains(total.getKey()))
            .allMatch(actualTotals.entrySet()::contains);
  }

  private static List<OutsideCall> listEffects(Observation run) {
    return OutsideCall.selectAccepted(run.getCalls()).stream()
        .filter(call -> call.effect() != null)
        .toList();
  }

  /** Returns the values of each numeric argument, without trailing zeros. */
  private static Map<String, List<BigDecimal>> groupArguments(List<OutsideCall> calls) {
    Map<String, List<BigDecimal>> values = new HashMap<>();
    for (OutsideCall call : calls) {
      for (Leaf argument : call.listArguments()) {
        Tokens.parseNumber(argument.value())
            .ifPresent(
                number ->
                    values
                        .computeIfAbsent(
                            call.getAddress() + " " + argument.getName(),
                            unused -> new ArrayList<>())
                        .add(number.stripTrailingZeros()));
      }
    }
    return values;
  }

  /** Returns the total of each numeric argument, without trailing zeros. */
  private static Map<String, BigDecimal> sumArguments(List<OutsideCall> calls) {
    Map<String, BigDecimal> totals = new HashMap<>();
    groupArguments(calls)
        .forEach(
            (name, values) -> values.forEach(value -> totals.merge(name, value, BigDecimal::add)));
    totals.replaceAll((name, total) -> total.stripTrailingZeros());
    return totals;
  }
}
