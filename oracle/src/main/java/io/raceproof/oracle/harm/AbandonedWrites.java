package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Acceptance;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Decisions;
import io.raceproof.oracle.consequence.Healing;
import io.raceproof.oracle.consequence.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds the work of a request that contention made fail after it had written, and that nothing
 * undid.
 */
public record AbandonedWrites(Comparison comparison) {
  public Optional<Violation> findViolation() {
    if (comparison.streamFullRuns().anyMatch(run -> comparison.listDifferences(run).isEmpty())) {
      return Optional.empty();
    }
    return comparison
        .streamActors()
        .filter(
            actor ->
                comparison.getAcceptance(actor) == Acceptance.REFUSED
                    && !comparison.isReadOnly(actor)
                    && !comparison.getSoloBehavior(actor).answer().isEmpty()
                    && comparison
                        .getSuspect()
                        .getBehavior(actor)
                        .omitsActionOf(comparison.getSoloBehavior(actor))
                    && !reactsToFailure(actor))
        .flatMap(
            actor ->
                listAbandonedCells(actor).stream().flatMap(cell -> judgeCell(cell, actor).stream()))
        .min(Comparator.comparing(violation -> violation.doubt() != null));
  }

  /** A write or call that only this interleaving causes may be a compensation. */
  private boolean reactsToFailure(int actor) {
    return comparison.getSuspect().getBehavior(actor).steps().stream()
        .filter(comparison::isContentionStep)
        .map(RunStep::event)
        .anyMatch(
            event ->
                event.kind() == EventKind.CALL
                    || event.accesses().stream().anyMatch(access -> access.type().isWrite()));
  }

  /** What every serial refusal leaves too, such as a count of attempts, is left on purpose. */
  private List<Cell> listAbandonedCells(int actor) {
    Observation suspect = comparison.getSuspect();
    Observation alone = comparison.getSoloRun(actor);
    List<Observation> others =
        comparison.listReferences().stream().filter(run -> !run.hasActor(actor)).toList();
    return alone.listDifferences(comparison.getSeed()).stream()
        .filter(
            cell ->
                cell.isState()
                    && alone.getValue(cell) != null
                    && Tokens.parseNumber(suspect.getValue(cell)).isPresent()
                    && suspect.isWrittenBy(cell, actor)
                    && !others.isEmpty()
                    && others.stream().noneMatch(run -> run.agreesOn(cell, suspect))
                    && !new Healing(comparison).expiresInTime(cell)
                    && !comparison
                        .getContext()
                        .isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING))
        .filter(
            cell ->
                comparison
                    .streamFullRuns()
                    .noneMatch(
                        serial ->
                            serial.isWrittenBy(cell, actor)
                                && serial
                                    .getBehavior(actor)
                                    .omitsActionOf(alone.getBehavior(actor))))
        .toList();
  }

  /**
   * Whether the actor changes the number by more than one, unless a serial order refuses it. A
   * count of attempts advances by one, and a cost per attempt is also charged to refused requests.
   */
  private boolean paysFixedPrice(Cell cell, int actor) {
    return Refusal.listAll(comparison).stream()
            .anyMatch(refusal -> refusal.actor() == actor && refusal.isAnswered())
        && comparison.streamEntries(cell).noneMatch(StoreState.Entry::expiring)
        && comparison
            .getSoloRun(actor)
            .findNumber(cell)
            .flatMap(after -> comparison.getSeed().findNumber(cell).map(after::subtract))
            .filter(step -> step.abs().compareTo(BigDecimal.ONE) > 0)
            .isPresent()
        && !comparison.getObserver().dependsOnClock(comparison.getSuspect().getSubject(), cell);
  }

  /**
   * Whether the number already refuses {@code actor} at its value in {@code reference}, and no
   * reader tells the suspect run's value from that one, as with a cursor past its end.
   */
  private boolean isUnobservedOvershoot(Cell cell, int actor, Observation reference) {
    return Refusal.listAll(comparison).stream()
            .anyMatch(
                refusal ->
                    refusal.actor() == actor
                        && refusal.listCheckedCells().contains(cell)
                        && refusal.dependsOn(List.of(cell)))
        && new Probes(comparison).findObserver(cell, reference).isEmpty()
        && new Decisions(comparison).findChangedDecision(List.of(cell)).isEmpty();
  }

  private Optional<Violation> judgeCell(Cell cell, int actor) {
    Observation without =
        comparison.listReferences().stream()
            .filter(run -> !run.hasActor(actor))
            .findFirst()
            .orElseThrow();
    List<Edge> edges =
        new DoubleWins(comparison, Refusal.listAll(comparison)).listEdges(List.of(cell));
    Violation violation =
        new Violation(
            Violation.Kind.ABANDONED_WRITE,
            List.of(cell),
            edges,
            Phrases.describeStaleRead(edges)
                + " and fails only after it has written, so "
                + Phrases.describeEnding(comparison, List.of(cell)));
    Violation doubtful =
        violation.withDoubt(
            "no experiment shows whether that matters", Remedies.declareCell(comparison, cell));
    Results results = new Results(comparison);
    if (cell.element() != null) {
      return Optional.of(cell)
          .filter(
              record ->
                  results.returnsId(comparison.getSoloRun(actor), record, actor)
                      && !results.returnsId(comparison.getSuspect(), record, actor))
          .map(
              record ->
                  new Probes(comparison)
                      .findObserver(record, without)
                      .filter(unused -> new Healing(comparison).findRepair(record).isEmpty())
                      .map(
                          reader ->
                              violation.withConsequence(
                                  Phrases.describeSite(reader)
                                      + " returns the record of a request that failed."))
                      .orElse(doubtful));
    }
    return Optional.of(cell)
        .filter(comparison.getInputs()::belongsToEntity)
        .flatMap(
            number ->
                new Decisions(comparison)
                    .findDecisionByNumber(List.of(number), /* withOwnProbes= */ true))
        .map(
            decision ->
                (results.carriesAmount(cell, actor) || paysFixedPrice(cell, actor))
                        && !isUnobservedOvershoot(cell, actor, without)
                        && new Healing(comparison).findRepair(cell).isEmpty()
                    ? violation.withConsequence(decision)
                    : doubtful);
  }
}
