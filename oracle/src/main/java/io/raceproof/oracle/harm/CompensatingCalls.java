package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Pairs the effects that an actor does not cause alone with its own earlier effects. */
record CompensatingCalls(Comparison comparison) {
  /** Lists the suspect run's accepted effects on routes that their actor does not call alone. */
  List<OutsideCall> listAddedEffects() {
    return streamEffects(comparison.getSuspect())
        .filter(
            call ->
                streamEffects(comparison.getSoloRun(call.getActor()))
                    .noneMatch(solo -> Effects.haveSameRoute(solo, call)))
        .toList();
  }

  /** Whether every added effect has an earlier one, and these pairs include all {@code cells}. */
  boolean coverCells(List<Cell> cells) {
    Set<Cell> pairedCells = new HashSet<>();
    for (OutsideCall call : listAddedEffects()) {
      Optional<Cell> earlierCell = findEarlierEffect(call);
      if (earlierCell.isEmpty()) {
        return false;
      }
      pairedCells.add(earlierCell.get());
      pairedCells.add(comparison.getSuspect().getCell(call));
    }
    return pairedCells.containsAll(cells);
  }

  /**
   * Finds an earlier effect of the same actor that has every id and number of {@code call}, occurs
   * in that actor's solo run too, and is accepted as often as {@code call}.
   */
  private Optional<Cell> findEarlierEffect(OutsideCall call) {
    Observation suspect = comparison.getSuspect();
    return streamEffects(suspect)
        .filter(earlier -> earlier.getActor() == call.getActor() && earlier.index() < call.index())
        .filter(earlier -> containsValuesOf(earlier, call))
        .map(suspect::getCell)
        .filter(
            cell ->
                comparison.getSoloRun(call.getActor()).getValue(cell) != null
                    && suspect.findNumber(cell).equals(suspect.findNumber(suspect.getCell(call))))
        .findFirst();
  }

  private boolean containsValuesOf(OutsideCall earlier, OutsideCall call) {
    Set<String> knownWords =
        Tokens.collectWords(
            Stream.concat(
                earlier.collectArgumentWords().stream(),
                Messages.listResults(earlier.getEvent()).stream().map(Leaf::value)));
    Cell cell = comparison.getSuspect().getCell(call);
    // The cell has noise masked, such as a timestamp or a generated id of the call itself.
    Set<String> stableWords =
        Tokens.collectWords(
            Stream.concat(
                comparison.getSuspect().collectWords(cell).stream(),
                Stream.of(cell.getKey().key())));
    return call.collectArgumentWords().stream()
        .filter(stableWords::contains)
        .flatMap(word -> Inputs.collectVariableWords(word).stream())
        .allMatch(knownWords::contains);
  }

  private static Stream<OutsideCall> streamEffects(Observation run) {
    return OutsideCall.selectAccepted(run.getCalls()).stream()
        .filter(call -> call.effect() != null && call.getActor() >= 0);
  }
}
