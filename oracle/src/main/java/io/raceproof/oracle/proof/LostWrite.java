package io.raceproof.oracle.proof;

import io.raceproof.oracle.comparison.Amounts;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.cause.Attribution;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.probe.Contrast;
import io.raceproof.oracle.comparison.probe.Decisions;
import io.raceproof.oracle.comparison.probe.Healing;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.ProofKind;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * An acknowledged write is permanently replaced by one that had not seen it, or the store refuses
 * it and its client is not told. Its cell is declared {@code business}, or decides a declared
 * effect or an acceptance, or it held the client's own data.
 */
record LostWrite(Comparison comparison, Violation violation) {
  Optional<ProvenHarm> findProof() {
    boolean dropped = violation.kind() == Violation.Kind.DROPPED_UPDATE;
    if (!dropped && violation.kind() != Violation.Kind.OVERWRITTEN_UPDATE) {
      return Optional.empty();
    }
    Edge edge = violation.edges().get(0);
    int victim = dropped ? edge.getActor() : edge.target().getActor();
    List<Cell> lost =
        violation.cells().stream()
            .filter(
                cell ->
                    cell.isState()
                        && !comparison.getSoloRun(victim).agreesOn(cell, comparison.getSeed())
                        && (dropped ? isRefusedByStore(cell, victim) : isReplaced(cell, victim)))
            .toList();
    if (lost.isEmpty()
        || !comparison.isToldOfSuccess(victim)
        || comparison.matchesReference()
        || !new Healing(comparison).isPermanent(lost.get(0))) {
      return Optional.empty();
    }
    Attribution attribution = new Attribution(comparison, violation);
    Optional<Cell> business = lost.stream().filter(comparison.getContext()::isBusiness).findFirst();
    if (business.isPresent()) {
      return Optional.of(
          ProvenHarm.ofHigh(
              ProofKind.LOST_WRITE,
              attribution.nameCell(business.get()),
              List.of(),
              "The key is declared as business data."));
    }
    Optional<Contrast> decision = new Decisions(comparison).findDependentDecision(lost);
    if (decision.isPresent()) {
      // A limit on a rate promises no exact count, whatever amounts it adds up.
      return decision
          .filter(contrast -> !contrast.limitsRate())
          .map(
              contrast ->
                  ProvenHarm.ofHigh(
                      ProofKind.LOST_WRITE,
                      attribution.nameCell(lost.get(0)),
                      contrast.listRuns(),
                      Decisions.describeDecision(contrast)));
    }
    return lost.stream()
        .filter(cell -> holdsOwnData(cell, victim))
        .findFirst()
        .map(cell -> ProvenHarm.ofLow(ProofKind.LOST_WRITE, attribution.nameCell(cell), List.of()));
  }

  /**
   * Whether the store refuses the conditional write of {@code victim}, which goes on as it does
   * alone.
   */
  private boolean isRefusedByStore(Cell cell, int victim) {
    Behavior actual = comparison.getSuspect().getBehavior(victim);
    Behavior alone = comparison.getSoloBehavior(victim);
    return comparison
            .getSuspect()
            .streamAccesses(cell)
            .anyMatch(
                write -> write.getActor() == victim && write.getType() == AccessType.FAILED_CLAIM)
        && !actual.answer().isEmpty()
        && actual.answer().equals(alone.answer())
        && actual.listOperationKeys().containsAll(alone.listOperationKeys());
  }

  /**
   * Whether another actor replaces the key of {@code cell} after {@code victim} has written it, and
   * has not read it in between.
   */
  private boolean isReplaced(Cell cell, int victim) {
    List<StepAccess> accesses = comparison.getSuspect().streamAccesses(cell).toList();
    return accesses.stream()
        .filter(write -> write.getActor() == victim && write.isWrite())
        .anyMatch(
            write ->
                accesses.stream()
                    .filter(
                        later ->
                            later.index() > write.index()
                                && later.getActor() != victim
                                && later.overlaps(write))
                    .takeWhile(later -> later.getType() != AccessType.READ)
                    .anyMatch(later -> later.isWrite() && !later.isAddition()));
  }

  /**
   * Whether {@code cell} belongs to an entity, and holds an amount, a setting or an item of the
   * victim's client.
   */
  private boolean holdsOwnData(Cell cell, int victim) {
    Observation alone = comparison.getSoloRun(victim);
    if (!comparison.getInputs().belongsToEntity(cell)
        || alone.getBehavior(victim).hasSafeMethod()) {

      return false;
    }
    boolean ownWord =
        !Collections.disjoint(
            comparison.getInputs().collectOwnWords(victim), alone.collectWords(cell));
    boolean reverted =
        comparison
            .streamActors()
            .filter(other -> other != victim)
            .allMatch(other -> comparison.getSoloRun(other).agreesOn(cell, comparison.getSeed()));
    if (cell.element() != null) {
      return ownWord && isProcessed(cell);
    }
    String value = Objects.toString(alone.getValue(cell), "");
    return Tokens.parseNumber(value).isPresent()
        ? (reverted && (ownWord || new Amounts(comparison, cell, victim).movesSeveralUnits()))
            || addsAmount(cell, victim)
        // A serial order also replaces a value that only names the last writer.
        : (ownWord && !comparison.findEvidence(cell::equals).isEmpty())
            || (reverted && !value.contains(Tokens.NOISE));
  }

  /**
   * Whether other code than the victim's and read-only requests reads the collection. A list that
   * is only displayed may be a history, which drops items by design.
   */
  private boolean isProcessed(Cell cell) {
    return new Probes(comparison).hasConsumer(cell);
  }

  /** Whether {@code victim} adds more than one to the number, as opposed to assigning it. */
  private boolean addsAmount(Cell cell, int victim) {
    Amounts amounts = new Amounts(comparison, cell, victim);
    return amounts.movesSeveralUnits()
        && (comparison.getSoloRun(victim).streamWrites(cell).allMatch(StepAccess::isAddition)
            || (amounts.isArgument() && accumulates(cell))
            || amounts.keepsDelta());
  }

  /**
   * From zero, an assignment of the argument looks like an addition, unless a serial order shows a
   * sum.
   */
  private boolean accumulates(Cell cell) {
    return comparison.getSeed().findNumber(cell).orElseThrow().signum() != 0
        || comparison
            .streamFullRuns()
            .anyMatch(
                serial ->
                    comparison
                        .streamActors()
                        .noneMatch(actor -> comparison.getSoloRun(actor).agreesOn(cell, serial)));
  }
}
