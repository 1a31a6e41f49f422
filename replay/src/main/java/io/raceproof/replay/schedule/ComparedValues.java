package io.raceproof.replay.schedule;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.replay.threshold.Operands;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The comparisons that application code evaluated in one run. An operand that differs between two
 * runs depends on what differed in their inputs.
 *
 * @param comparisonsByHit in order of evaluation
 * @param branches the outcomes of those, and of the tests that have no operands
 */
public record ComparedValues(Map<Hit, Comparison> comparisonsByHit, Set<Branch> branches) {
  /** One instruction in one trace. */
  public record Site(long traceId, int siteId) {}

  /** {@code ordinal} counts the earlier evaluations of {@code site}. */
  public record Hit(Site site, int ordinal) {
    public Hit moveBy(int offset) {
      return new Hit(site, ordinal + offset);
    }
  }

  /** A comparison whose operands differ between two runs. */
  public record Change(Hit hit, Comparison before, Comparison after) {
    /** Returns the operand that is equal in both runs, if one is. */
    public Optional<String> findFixedOperand() {
      return before.left().equals(after.left())
          ? Optional.of(before.left())
          : Optional.of(before.right()).filter(after.right()::equals);
    }
  }

  public static ComparedValues of(List<Comparison> comparisons) {
    Map<Site, Integer> hitCounts = new HashMap<>();
    Map<Hit, Comparison> comparisonsByHit = new LinkedHashMap<>();
    Set<Branch> branches = new HashSet<>();
    for (Comparison comparison : comparisons) {
      if (comparison.operator() == Comparison.Operator.SEARCH) {
        // The test of its result is the branch.
        continue;
      }
      branches.add(toBranch(comparison));
      if (comparison.operator() == Comparison.Operator.TEST) {
        continue;
      }
      Site site = new Site(comparison.traceId(), comparison.siteId());
      comparisonsByHit.put(new Hit(site, hitCounts.merge(site, 1, Integer::sum) - 1), comparison);
    }
    return new ComparedValues(comparisonsByHit, branches);
  }

  public static Branch toBranch(Comparison comparison) {
    int textOrder = comparison.left().compareTo(comparison.right());
    boolean outcome =
        Operands.parse(comparison)
            .map(Operands::isTrue)
            .orElseGet(
                () ->
                    switch (comparison.operator()) {
                      case LESS -> textOrder < 0;
                      case GREATER -> textOrder > 0;
                      case EQUAL, REMAINDER, TEST, SEARCH -> textOrder == 0;
                    });
    return new Branch(comparison.traceId(), comparison.siteId(), outcome);
  }

  public Optional<Comparison> findComparison(Hit hit) {
    return Optional.ofNullable(comparisonsByHit.get(hit));
  }

  /** Returns the last evaluation of {@code site}. */
  public Optional<Comparison> findLastComparison(Site site) {
    Hit last = new Hit(site, 0);
    while (comparisonsByHit.containsKey(last.moveBy(1))) {
      last = last.moveBy(1);
    }
    return findComparison(last);
  }

  /** Lists the comparisons of this run that have other operands in {@code other}. */
  public List<Change> listChanges(ComparedValues other) {
    return comparisonsByHit.entrySet().stream()
        .flatMap(
            own ->
                other
                    .findComparison(own.getKey())
                    .filter(after -> !after.equals(own.getValue()))
                    .map(after -> new Change(own.getKey(), own.getValue(), after))
                    .stream())
        .toList();
  }
}
