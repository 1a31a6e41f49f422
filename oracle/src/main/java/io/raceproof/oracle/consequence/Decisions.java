package io.raceproof.oracle.consequence;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.protocol.event.Resource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds code that decides a declared effect, or whether it accepts a request that writes, by a
 * cell.
 */
public record Decisions(Comparison comparison) {
  private static final int MAX_CELL_COUNT = 3;

  /**
   * Describes a probe whose effects or acceptance after the suspect run match those after no
   * reference.
   */
  public Optional<String> findChangedDecision(List<Cell> cells) {
    return findProbe(
        cells,
        probe ->
            comparison.listReferences().stream()
                .allMatch(reference -> decidesOtherwise(probe, reference)));
  }

  /** Describes a probe whose effects or acceptance change with one of {@code cells}. */
  public Optional<String> findDependentDecision(List<Cell> cells) {
    return findDecisionByNumber(cells, /* withOwnProbes= */ true)
        .or(
            () ->
                findProbe(
                    cells,
                    probe ->
                        comparison.listReferences().stream()
                            .anyMatch(reference -> decidesOtherwise(probe, reference))));
  }

  /**
   * Describes a probe that decides otherwise when one of {@code cells} is zero than when it is
   * large.
   */
  public Optional<String> findDecisionByNumber(List<Cell> cells, boolean withOwnProbes) {
    Probes probes = new Probes(comparison);
    Observation suspect = comparison.getSuspect();
    List<Cell> numbers = cells.stream().filter(probes::isNumber).limit(MAX_CELL_COUNT).toList();
    // An actor's own request needs no reader lookup. It runs on the seed, where it is no duplicate.
    List<Function<Cell, Optional<Probes.BoundProbe>>> searches =
        List.of(
            cell ->
                probes.listOwnProbes(cell).stream()
                    .filter(
                        probe ->
                            withOwnProbes
                                && probes.dependsOnNumber(
                                    probe,
                                    Subject.SEED,
                                    suspect,
                                    cell,
                                    Decisions::haveOtherDecisions))
                    .findFirst(),
            cell ->
                new ExampleProbes(comparison)
                    .findDependentReader(cell, Decisions::haveOtherDecisions),
            cell ->
                probes
                    .streamProbes(
                        cell, reader -> !new ExampleProbes(comparison).canTest(reader, cell))
                    .filter(
                        probe ->
                            !probe.own()
                                && probes.dependsOnNumber(
                                    probe,
                                    suspect.getSubject(),
                                    suspect,
                                    cell,
                                    Decisions::haveOtherDecisions))
                    .findFirst());
    return searches.stream()
        .flatMap(
            search ->
                numbers.stream().flatMap(cell -> search.apply(cell).stream()).findFirst().stream())
        .findFirst()
        .map(Decisions::describeDecision);
  }

  private Optional<String> findProbe(List<Cell> cells, Predicate<Probes.BoundProbe> condition) {
    Map<Resource, Cell> cellsByKey = new LinkedHashMap<>();
    cells.stream()
        .filter(Cell::isState)
        .forEach(cell -> cellsByKey.putIfAbsent(cell.getKey(), cell));
    return cellsByKey.values().stream()
        .limit(MAX_CELL_COUNT)
        .flatMap(cell -> new Probes(comparison).streamProbes(cell))
        .filter(condition)
        .map(Decisions::describeDecision)
        .findFirst();
  }

  boolean decidesOtherwise(Probes.BoundProbe probe, Observation reference) {
    // A read-only request that fills a cache accepts nothing.
    boolean mayAccept = !Messages.hasSafeMethod(probe.root());
    return new Probes(comparison)
        .haveOtherResults(
            probe,
            comparison.getSuspect().toExperiment(),
            reference.toExperiment(),
            (first, second) ->
                Probes.haveOtherEffects(first, second)
                    || (mayAccept && haveOtherAcceptance(first, second)));
  }

  private static boolean haveOtherDecisions(Observation first, Observation second) {
    return Probes.haveOtherEffects(first, second) || haveOtherAcceptance(first, second);
  }

  private static boolean haveOtherAcceptance(Observation first, Observation second) {
    Behavior one = first.getBehavior(0);
    Behavior other = second.getBehavior(0);
    return !first.selectsOtherTarget(second, 0)
        && (!one.actions().equals(other.actions())
            || (one.hasOtherScriptResult(other) && !one.answer().isEmpty()))
        && (one.answer().isEmpty()
            ? !one.isJob()
            : one.hasOtherDecision(other) && other.hasOtherDecision(one));
  }

  private static String describeDecision(Probes.BoundProbe probe) {
    return Phrases.describeSite(probe.root().site())
        + " decides by this value what it accepts or which effect it causes.";
  }
}
