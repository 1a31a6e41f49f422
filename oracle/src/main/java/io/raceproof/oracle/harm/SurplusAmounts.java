package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Decisions;
import io.raceproof.oracle.consequence.Healing;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds an amount that an actor moves in no serial order, because it saw half of another actor's
 * work. No serial order refuses that actor, so it is no {@link DoubleWins double win}.
 */
public record SurplusAmounts(Comparison comparison) {
  public Optional<Violation> findViolation() {
    return comparison.listActors().size() != 2
        ? Optional.empty()
        : comparison.getSuspect().listDifferences(comparison.getSeed()).stream()
            .filter(this::isLastingSurplus)
            .flatMap(
                cell ->
                    comparison
                        .streamActors()
                        .filter(actor -> addsOnlyWhenInterleaved(cell, actor))
                        .flatMap(
                            actor ->
                                findConsequence(cell, actor)
                                    .map(text -> createViolation(cell, actor).withConsequence(text))
                                    .stream())
                        .filter(unused -> new Healing(comparison).findRepair(cell).isEmpty()))
            .findFirst();
  }

  private boolean isLastingSurplus(Cell cell) {
    return comparison.getInputs().belongsToEntity(cell)
        && comparison.getSeed().getValue(cell) != null
        && comparison
            .streamSerialRuns()
            .noneMatch(run -> run.agreesOn(cell, comparison.getSuspect()))
        && !comparison.getContext().isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING)
        && !new Healing(comparison).expiresInTime(cell);
  }

  /**
   * An actor that loses a claim or omits work knows of the conflict, so its addition may be a
   * compensation. An addition of one may count such events.
   */
  private boolean addsOnlyWhenInterleaved(Cell cell, int actor) {
    Observation suspect = comparison.getSuspect();
    return findSurplus(cell)
            .filter(amount -> amount.abs().compareTo(BigDecimal.ONE) > 0)
            .isPresent()
        && suspect
            .streamWrites(cell)
            .anyMatch(
                write ->
                    write.getActor() == actor
                        && write.getResource().overlaps(cell.resource())
                        && comparison.isContentionStep(write.step()))
        && suspect.streamAccesses().noneMatch(access -> access.getType() == AccessType.FAILED_CLAIM)
        && comparison
            .streamActors()
            .noneMatch(
                each -> suspect.getBehavior(each).omitsActionOf(comparison.getSoloBehavior(each)));
  }

  /** Returns the distance from the one value that every serial order leaves. */
  private Optional<BigDecimal> findSurplus(Cell cell) {
    Observation serial = comparison.listFullRuns().get(0);
    return new Amounts(comparison, cell, 0)
        .findDelta(serial, comparison.getSuspect())
        .filter(unused -> comparison.streamFullRuns().allMatch(run -> run.agreesOn(cell, serial)));
  }

  /**
   * Code may also charge on purpose for a request that it finds in progress. That neither repeats
   * the other actor's amount nor follows from a read of two numbers in the middle of a transfer.
   */
  private Optional<String> findConsequence(Cell cell, int actor) {
    int other = 1 - actor;
    List<Cell> transferred = listTornNumbers(actor, other);
    boolean repeated =
        new Amounts(comparison, cell, other).findSoloDelta().equals(findSurplus(cell));
    if (!repeated && transferred.isEmpty()) {
      return Optional.empty();
    }
    return transferred.stream()
            .map(comparison::describeKind)
            .anyMatch(comparison.describeKind(cell)::equals)
        ? Optional.of("An amount is moved because of a total that no serial order has.")
        : new Decisions(comparison).findDecisionByNumber(List.of(cell), /* withOwnProbes= */ true);
  }

  /**
   * Lists the two numbers between which {@code writer} moves an amount, if {@code reader} reads one
   * before and one after its change.
   */
  private List<Cell> listTornNumbers(int reader, int writer) {
    List<Cell> numbers =
        comparison.getSoloRun(writer).listDifferences(comparison.getSeed()).stream()
            .filter(
                cell ->
                    new Amounts(comparison, cell, writer).findSoloDelta().isPresent()
                        && streamReads(cell, reader).findAny().isPresent())
            .toList();
    return numbers.size() == 2
            && numbers.stream()
                    .flatMap(cell -> new Amounts(comparison, cell, writer).findSoloDelta().stream())
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .signum()
                == 0
            && numbers.stream()
                    .filter(cell -> new Amounts(comparison, cell, reader).hasStaleRead())
                    .count()
                == 1
        ? numbers
        : List.of();
  }

  private Stream<StepAccess> streamReads(Cell cell, int actor) {
    return comparison
        .getSuspect()
        .streamAccesses(actor)
        .filter(
            read ->
                read.getType() == AccessType.READ && read.getResource().overlaps(cell.resource()));
  }

  private Violation createViolation(Cell cell, int actor) {
    List<Edge> edges =
        comparison.getGraph().findAntiDependencies(List.of(cell)).stream()
            .sorted(Comparator.comparing(edge -> edge.getActor() != actor))
            .toList();
    return new Violation(
        Violation.Kind.STALE_INPUT,
        List.of(cell),
        edges,
        Phrases.describeStaleRead(edges)
            + ", so "
            + Phrases.describeEnding(comparison, List.of(cell)));
  }
}
