package io.raceproof.oracle.proof;

import io.raceproof.oracle.comparison.Amounts;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.OwnOutputs;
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
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.ProofKind;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * An acknowledged write is permanently replaced by one that had not seen it, or the store refuses
 * it and its client is not told. Its cell is declared {@code business}, or held the client's own
 * data, or decides a declared effect or an acceptance and holds a chosen value or an {@link
 * ExactCount}.
 */
record LostWrite(Comparison comparison, Violation violation) {
  Optional<ProvenHarm> findProof() {
    boolean dropped = violation.kind() == Violation.Kind.DROPPED_UPDATE;
    if (!dropped && violation.kind() != Violation.Kind.OVERWRITTEN_UPDATE) {
      return Optional.empty();
    }
    Edge edge = violation.edges().get(0);
    int victim = dropped ? edge.getActor() : edge.target().getActor();
    List<Cell> replaced =
        violation.cells().stream()
            .filter(
                cell ->
                    cell.isState()
                        && !comparison.getSoloRun(victim).agreesOn(cell, comparison.getSeed())
                        && (dropped ? isRefusedByStore(cell, victim) : isReplaced(cell, victim)))
            .toList();
    List<Cell> lost =
        replaced.stream().filter(cell -> !isReplacedSerially(cell, replaced)).toList();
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
    Decisions decisions = new Decisions(comparison);
    Optional<Contrast> decision = decisions.findDependentDecision(lost);
    // A limit on a rate promises no exact count, whatever amounts it adds up.
    if (decision.filter(Contrast::limitsRate).isPresent()) {
      return Optional.empty();
    }
    if (decision.isEmpty()) {
      return findOwnData(lost, victim)
          .map(
              cell ->
                  ProvenHarm.ofLow(ProofKind.LOST_WRITE, attribution.nameCell(cell), List.of()));
    }
    return lost.stream()
        .filter(cell -> holdsChosenValue(cell, victim))
        .findFirst()
        .or(() -> findOwnData(lost, victim))
        .map(cell -> createProof(cell, decision.get()))
        .or(
            () ->
                lost.stream()
                    .flatMap(
                        cell ->
                            new ExactCount(comparison, cell, victim)
                                .findDecision().map(exact -> createProof(cell, exact)).stream())
                    .findFirst());
  }

  /**
   * Whether a serial order ends with the same value in {@code cell}, and differs only in other
   * {@code replaced} cells. Those are then the lost ones, as a count of edits beside a setting is.
   */
  private boolean isReplacedSerially(Cell cell, List<Cell> replaced) {
    Observation suspect = comparison.getSuspect();
    return comparison
        .streamFullRuns()
        .filter(comparison.listReferences()::contains)
        .filter(serial -> serial.agreesOn(cell, suspect))
        .anyMatch(
            serial ->
                violation.cells().stream()
                    .allMatch(
                        other -> replaced.contains(other) || serial.agreesOn(other, suspect)));
  }

  private ProvenHarm createProof(Cell cell, Contrast decision) {
    return ProvenHarm.ofHigh(
        ProofKind.LOST_WRITE,
        new Attribution(comparison, violation).nameCell(cell),
        decision.listRuns(),
        Decisions.describeDecision(decision));
  }

  /**
   * Whether {@code cell} is no number, or each serial order ends with one of the different numbers
   * that the actors store alone. A count or an average does not.
   */
  private boolean holdsChosenValue(Cell cell, int victim) {
    Observation alone = comparison.getSoloRun(victim);
    return cell.element() != null
        || Tokens.parseNumber(alone.getValue(cell)).isEmpty()
        || (!comparison
                .streamActors()
                .allMatch(actor -> comparison.getSoloRun(actor).agreesOn(cell, alone))
            && !combinesChanges(cell));
  }

  private Optional<Cell> findOwnData(List<Cell> lost, int victim) {
    return lost.stream().filter(cell -> holdsOwnData(cell, victim)).findFirst();
  }

  /**
   * Whether the store refuses the conditional write of {@code victim}, which goes on as it does
   * alone. One that stores the row count does not.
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
        && actual.listOperationKeys().containsAll(alone.listOperationKeys())
        && !new OwnOutputs(comparison, victim).hasStoredChanges();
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
    if (!(comparison.getInputs().belongsToEntity(cell)
            || comparison.getInputs().isSelectedByArgument(cell))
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
            || totalsArguments(cell)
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

  /**
   * Whether {@code victim} adds more than one to the number, as opposed to assigning it. From zero,
   * an assignment of the argument looks like an addition, unless the victim reads the number and a
   * serial order shows a sum.
   */
  private boolean addsAmount(Cell cell, int victim) {
    Amounts amounts = new Amounts(comparison, cell, victim);
    return amounts.movesSeveralUnits()
        && (comparison.getSoloRun(victim).streamWrites(cell).allMatch(StepAccess::isAddition)
            || (amounts.isArgument()
                && comparison
                    .getSoloRun(victim)
                    .streamAccesses(cell)
                    .anyMatch(access -> access.getType().isRead())
                && (comparison.getSeed().findNumber(cell).orElseThrow().signum() != 0
                    || combinesChanges(cell)))
            || (amounts.keepsDelta()
                && comparison.getObserver().evaluate(amounts::isClampedAtZero) == Ternary.NO));
  }

  /**
   * Whether the last request of each serial order adds an amount that it states, and one of them
   * more than one. A total that is recomputed from its parts is never read, and so has no seed.
   */
  private boolean totalsArguments(Cell cell) {
    List<Optional<BigDecimal>> amounts =
        comparison.getTrial().listFullOrders().stream()
            .map(
                order ->
                    new Amounts(comparison, cell, order.get(order.size() - 1))
                        .findStatedDelta(order))
            .toList();
    return amounts.size() > 1
        && amounts.stream().allMatch(Optional::isPresent)
        && amounts.stream()
            .anyMatch(amount -> amount.orElseThrow().abs().compareTo(BigDecimal.ONE) > 0);
  }

  /** Whether a serial order ends with a value that no actor stores alone. */
  private boolean combinesChanges(Cell cell) {
    return comparison
        .streamFullRuns()
        .anyMatch(
            serial ->
                comparison
                    .streamActors()
                    .noneMatch(actor -> comparison.getSoloRun(actor).agreesOn(cell, serial)));
  }
}
