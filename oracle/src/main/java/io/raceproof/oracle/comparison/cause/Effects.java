package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.Inputs;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.protocol.event.KeyPattern;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a declared effect that happens more or less often than in every reference, or with other
 * arguments.
 */
public record Effects(Comparison comparison) {
  public Optional<Violation> findViolation() {
    List<Cell> cells = comparison.findEvidence(Effects::isEffect);
    if (cells.isEmpty()) {
      return Optional.empty();
    }
    List<Edge> edges = new DoubleWins(comparison).listEdges(cells);
    List<OutsideCall> repeats = listRepeats(cells);
    String ending =
        repeats.isEmpty() ? Phrases.describeEnding(comparison, cells) : describeRepeats(cells);
    return Optional.of(
        !repeats.isEmpty() && concernSameEntity(repeats, edges)
            ? new Violation(
                Violation.Kind.REPEATED_EFFECT,
                cells,
                edges,
                ending
                    + edges.stream()
                        .limit(1)
                        .map(edge -> " for " + edge.source().getKey().key())
                        .collect(Collectors.joining()))
            : new Violation(
                findSurplusCall(cells).isPresent()
                    ? Violation.Kind.DOUBLE_WIN
                    : Violation.Kind.STALE_INPUT,
                cells,
                edges,
                Phrases.describeStaleRead(edges) + ", so " + ending));
  }

  /**
   * Lists the accepted calls on one route among {@code cells}, if they are several and more than in
   * any serial order.
   */
  public List<OutsideCall> listRepeats(List<Cell> cells) {
    return findSurplusCall(cells).flatMap(this::findRepeats).orElse(List.of());
  }

  private Optional<List<OutsideCall>> findRepeats(OutsideCall surplus) {
    return Optional.of(listCalls(comparison.getSuspect(), surplus))
        .filter(calls -> calls.size() > Math.max(1, countSerialCalls(calls.get(0))));
  }

  /** Names every repeated route, because a decision on the outcome covers them all. */
  private String describeRepeats(List<Cell> cells) {
    return streamSurplusCalls(cells)
        .flatMap(surplus -> findRepeats(surplus).stream())
        .map(
            calls ->
                calls.get(0).getAddress()
                    + Phrases.describeAcceptance(comparison)
                    + Phrases.describeCount(calls.size())
                    + " instead of "
                    + Phrases.describeCount(countSerialCalls(calls.get(0))))
        .distinct()
        .collect(Collectors.joining(", and "));
  }

  /** Finds the last call among {@code cells} that some serial order has less often. */
  private Optional<OutsideCall> findSurplusCall(List<Cell> cells) {
    return streamSurplusCalls(cells).reduce((earlier, later) -> later);
  }

  private Stream<OutsideCall> streamSurplusCalls(List<Cell> cells) {
    Observation suspect = comparison.getSuspect();
    return streamAccepted(suspect)
        .filter(
            call -> {
              Cell cell = suspect.getCell(call);
              return cells.contains(cell)
                  && comparison
                      .streamFullRuns()
                      .anyMatch(
                          serial ->
                              suspect
                                      .findNumber(cell)
                                      .orElseThrow()
                                      .compareTo(serial.findNumber(cell).orElseThrow())
                                  > 0);
            });
  }

  private long countSerialCalls(OutsideCall example) {
    return comparison
        .streamFullRuns()
        .mapToLong(run -> listCalls(run, example).size())
        .max()
        .orElseThrow();
  }

  /** Lists the accepted effects of {@code run} on the route of {@code example}. */
  public static List<OutsideCall> listCalls(Observation run, OutsideCall example) {
    return streamAccepted(run).filter(call -> haveSameRoute(call, example)).toList();
  }

  /** Two buyers of the last unit are each charged once, which no idempotency key would prevent. */
  private boolean concernSameEntity(List<OutsideCall> calls, List<Edge> edges) {
    Inputs inputs = comparison.getInputs();
    return calls.stream().map(comparison.getSuspect()::getCell).distinct().count() < calls.size()
        || calls.stream()
            .allMatch(
                call ->
                    edges.stream()
                            .allMatch(
                                edge ->
                                    call.collectArgumentWords()
                                        .containsAll(inputs.collectIds(edge.source().getKey())))
                        && comparison
                            .getSuspect()
                            .streamAccesses(call.getActor())
                            .allMatch(
                                access ->
                                    Collections.disjoint(
                                        inputs.collectIds(access.getKey()),
                                        inputs.collectOwnWords(call.getActor()))));
  }

  public static Stream<OutsideCall> streamAccepted(Observation run) {
    return OutsideCall.selectAccepted(run.getCalls()).stream()
        .filter(call -> call.effect() != null);
  }

  private static boolean haveSameRoute(OutsideCall call, OutsideCall other) {
    return call.effect() != null
        && KeyPattern.inferPattern(call.getAddress())
            .equals(KeyPattern.inferPattern(other.getAddress()));
  }

  private static boolean isEffect(Cell cell) {
    return cell.kind() == Cell.Kind.EFFECT;
  }
}
