package io.raceproof.oracle.consequence;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Resource;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds code that decides a declared effect, or whether it accepts a request that writes, by a
 * cell.
 */
public record Decisions(Comparison comparison) {
  private static final int MAX_CELL_COUNT = 3;
  private static final BigDecimal LARGE_STEP = BigDecimal.valueOf(1_000_000);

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
    Probes probes = new Probes(comparison);
    List<Cell> numbers =
        cells.stream()
            .filter(
                cell ->
                    cell.isState()
                        && cell.element() == null
                        && Tokens.parseNumber(comparison.getSuspect().getValue(cell)).isPresent())
            .limit(MAX_CELL_COUNT)
            .toList();
    // The actors' own requests come first, because they need no reader lookup.
    for (Function<Cell, Stream<Probes.BoundProbe>> source :
        List.<Function<Cell, Stream<Probes.BoundProbe>>>of(
            cell -> probes.listOwnProbes(cell).stream(), probes::streamProbes)) {
      for (Cell cell : numbers) {
        Optional<String> decision =
            source
                .apply(cell)
                .filter(probe -> dependsOnNumber(probe, cell))
                .map(Decisions::describeDecision)
                .findFirst();
        if (decision.isPresent()) {
          return decision;
        }
      }
    }
    return findProbe(
        cells,
        probe ->
            comparison.listReferences().stream()
                .anyMatch(reference -> decidesOtherwise(probe, reference)));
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

  private boolean decidesOtherwise(Probes.BoundProbe probe, Observation reference) {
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

  /** An actor's own request runs on the seed, where it is no duplicate of itself. */
  private boolean dependsOnNumber(Probes.BoundProbe probe, Cell cell) {
    Observation suspect = comparison.getSuspect();
    BigDecimal largest =
        suspect
            .findNumber(cell)
            .orElseThrow()
            .abs()
            .max(comparison.getSeed().findNumber(cell).orElse(BigDecimal.ZERO));
    List<Experiment> experiments =
        Stream.of(BigDecimal.ZERO, largest.add(LARGE_STEP))
            .flatMap(value -> CellEditor.writeCell(suspect, cell, value.toPlainString()).stream())
            .map(
                edit ->
                    Experiment.of(probe.own() ? Subject.SEED : suspect.getSubject())
                        .withFinalEdits(List.of(edit)))
            .toList();
    return experiments.size() == 2
        && new Probes(comparison)
            .haveOtherResults(
                probe,
                experiments.get(0),
                experiments.get(1),
                (first, second) ->
                    Probes.haveOtherEffects(first, second) || haveOtherAcceptance(first, second));
  }

  private static boolean haveOtherAcceptance(Observation first, Observation second) {
    Behavior one = first.getBehavior(0);
    Behavior other = second.getBehavior(0);
    boolean selectsTarget =
        first.streamAlternativeWrites(second, 0).findAny().isPresent()
            && second.streamAlternativeWrites(first, 0).findAny().isPresent();
    return !selectsTarget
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
