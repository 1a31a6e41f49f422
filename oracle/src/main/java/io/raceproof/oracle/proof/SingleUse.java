package io.raceproof.oracle.proof;

import io.raceproof.oracle.comparison.Amounts;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Receipts;
import io.raceproof.oracle.comparison.Refusal;
import io.raceproof.oracle.comparison.cause.DoubleWins;
import io.raceproof.oracle.comparison.cause.Effects;
import io.raceproof.oracle.comparison.probe.Decisions;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.StoreState;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Oversell} about a thing that can be used once, such as a voucher, a seat or an
 * order's open status. Every actor marks it as used, the mark refuses the next actor, and both uses
 * last.
 */
record SingleUse(DoubleWins wins, Comparison comparison) {
  SingleUse(DoubleWins wins) {
    this(wins, wins.comparison());
  }

  Optional<Cell> findTwiceUsedCell() {
    List<Cell> marks = wins.listCheckedCells().stream().filter(this::isMark).toList();
    if (marks.isEmpty()
        || !(haveConflictingMarks(marks)
            || hasSurplusEffect()
            || hasSurplusAmount()
            || hasSurplusRecord())) {
      return Optional.empty();
    }
    List<Cell> flags = marks.stream().filter(cell -> !mayCount(cell)).toList();
    // A field that the use adds to a document cannot be reverted by itself.
    List<Cell> seeded =
        flags.stream().filter(cell -> comparison.getSeed().getValue(cell) != null).toList();
    // A number is a status code if an actor assigns it.
    return Stream.<Supplier<List<Cell>>>of(
            () -> flags,
            () -> seeded,
            () ->
                marks.stream()
                    .filter(
                        cell -> !mayCount(cell) || new Amounts(comparison, cell, 0).isAssigned())
                    .toList())
        .map(Supplier::get)
        .filter(this::decideRefusals)
        .map(cells -> cells.get(0))
        .findFirst();
  }

  /**
   * Whether every actor changes {@code cell}, and it ends as one of them leaves it alone. A key
   * that the first use creates with a time to live, or a time that it renews, is a limit on a rate.
   */
  private boolean isMark(Cell cell) {
    Observation seed = comparison.getSeed();
    Observation suspect = comparison.getSuspect();
    boolean lapses =
        seed.getValue(cell) == null
            ? seed.streamEntries(cell).findAny().isEmpty()
                && comparison.streamEntries(cell).anyMatch(StoreState.Entry::expiring)
            : Objects.toString(suspect.getValue(cell)).contains(Tokens.NOISE);
    return !lapses
        && wins.isLasting(cell)
        && comparison
            .streamActors()
            .anyMatch(actor -> comparison.getSoloRun(actor).agreesOn(cell, suspect))
        && comparison
            .streamActors()
            .allMatch(
                actor ->
                    !comparison.getSoloRun(actor).agreesOn(cell, seed)
                        && suspect
                            .streamAccesses(cell)
                            .anyMatch(
                                access ->
                                    access.getActor() == actor
                                        && access.getType() != AccessType.READ));
  }

  /** Whether {@code cell} is a number with other values than a flag has. */
  boolean mayCount(Cell cell) {
    List<Observation> runs = List.of(comparison.getSeed(), comparison.getSuspect());
    return cell.element() == null
        && comparison.getSuspect().getValue(cell) != null
        && comparison.getSeed().getValue(cell) != null
        && runs.stream().allMatch(run -> run.findNumber(cell).isPresent())
        && !runs.stream().allMatch(run -> Set.of("0", "1").contains(run.getValue(cell)));
  }

  private boolean decideRefusals(List<Cell> cells) {
    return wins.refusals().stream().allMatch(refusal -> refusal.dependsOn(cells));
  }

  /**
   * Whether the actors store different marks, such as two holders of one seat, and one replaces the
   * other.
   */
  private boolean haveConflictingMarks(List<Cell> marks) {
    List<Cell> conflicting =
        marks.stream()
            .filter(
                cell ->
                    isName(cell)
                        && !comparison.getSoloRun(0).agreesOn(cell, comparison.getSoloRun(1)))
            .toList();
    return !conflicting.isEmpty()
        && comparison
            .streamActors()
            .allMatch(actor -> comparison.getSuspect().isWrittenBy(conflicting.get(0), actor))
        && wins.refusals().stream().noneMatch(refusal -> adoptsMark(refusal, conflicting))
        // A record that a use creates is one mark as a whole.
        && (comparison.getSeed().streamEntries(conflicting.get(0)).findAny().isEmpty()
            || decideRefusals(conflicting));
  }

  /** Whether each actor stores a word in {@code cell}, or a number of its own request. */
  private boolean isName(Cell cell) {
    return !mayCount(cell)
        && comparison
            .streamActors()
            .allMatch(
                actor -> {
                  String value = comparison.getSoloRun(actor).getValue(cell);
                  return Tokens.parseNumber(value).isEmpty()
                      || comparison.getInputs().collectOwnWords(actor).contains(value);
                });
  }

  /**
   * Whether the later request answers or calls with the earlier one's value in place of its own.
   */
  private boolean adoptsMark(Refusal refusal, List<Cell> marks) {
    Observation alone = comparison.getSoloRun(refusal.actor());
    return !comparison.hasErrorStatus(refusal.serial(), refusal.actor())
        && marks.stream()
            .anyMatch(
                cell ->
                    hasOutput(refusal.serial(), refusal.actor(), refusal.before().getValue(cell))
                        && hasOutput(alone, refusal.actor(), alone.getValue(cell)));
  }

  private static boolean hasOutput(Observation run, int actor, @Nullable String value) {
    return Stream.concat(
            run.getBehavior(actor).answer().values().stream(),
            run.getBehavior(actor)
                .streamEvents()
                .filter(event -> event.kind() == EventKind.CALL)
                .flatMap(call -> Messages.listArguments(call).stream())
                .map(Leaf::value))
        .anyMatch(output -> output.equals(value));
  }

  /**
   * Whether each actor causes the declared effects that it causes alone, and they and the stores
   * match no serial order.
   */
  private boolean hasSurplusEffect() {
    Observation suspect = comparison.getSuspect();
    List<OutsideCall> calls = Effects.streamAccepted(suspect).toList();
    List<OutsideCall> repeats = new Effects(comparison).listRepeats(comparison.listDifferences());
    return !calls.isEmpty()
        && !comparison.matchesReference()
        && !comparison.haveSameIntent()
        && !suspect.repeatsIdempotencyKey()
        && comparison
            .streamFullRuns()
            .anyMatch(serial -> Effects.streamAccepted(serial).count() < calls.size())
        && (repeats.isEmpty() || Receipts.areSeparateAcceptances(repeats));
  }

  /**
   * Whether a number of an entity holds an amount that each refusal omits. A change by one may
   * count attempts, so it must decide something.
   */
  private boolean hasSurplusAmount() {
    List<Cell> numbers =
        comparison.findEvidence(
            cell -> isResult(cell) && cell.element() == null && holdsAllAmounts(cell));
    return !numbers.isEmpty()
        && (!comparison
                .findEvidence(cell -> numbers.contains(cell) && movesSeveralUnits(cell))
                .isEmpty()
            || new Decisions(comparison).findDecisionByNumber(numbers).isPresent());
  }

  private boolean holdsAllAmounts(Cell cell) {
    List<BigDecimal> deltas = listDeltas(cell);
    return !deltas.isEmpty()
        && comparison.getSuspect().getValue(cell) != null
        && (comparison.getSeed().getValue(cell) != null
            || comparison
                .getSuspect()
                .streamWrites(cell)
                .allMatch(write -> write.getType() == AccessType.INCREMENT))
        && new Amounts(comparison, cell, 0)
            .findDelta(comparison.getSeed(), comparison.getSuspect())
            .filter(
                total ->
                    total.compareTo(deltas.stream().reduce(BigDecimal.ZERO, BigDecimal::add)) == 0)
            .isPresent();
  }

  private boolean movesSeveralUnits(Cell cell) {
    return listDeltas(cell).stream().allMatch(delta -> delta.abs().compareTo(BigDecimal.ONE) > 0);
  }

  private List<BigDecimal> listDeltas(Cell cell) {
    return comparison
        .streamActors()
        .flatMap(actor -> new Amounts(comparison, cell, actor).findSoloDelta().stream())
        .toList();
  }

  /**
   * Whether each client keeps a record that its refusal omits, under an id that it has chosen or is
   * given.
   */
  private boolean hasSurplusRecord() {
    List<Cell> records = comparison.findEvidence(this::isResult);
    return !records.isEmpty()
        && !comparison.getSuspect().repeatsIdempotencyKey()
        && wins.refusals().stream()
            .allMatch(
                refusal ->
                    records.stream()
                        .anyMatch(
                            cell -> refusal.prevents(cell) && isHeldBy(cell, refusal.actor())));
  }

  private boolean isHeldBy(Cell cell, int actor) {
    Observation raw = comparison.getObserver().observeRaw(comparison.getSuspect().getSubject());
    Set<String> generatedIds =
        Tokens.collectWords(
            comparison.getSuspect().streamEntries(cell).map(entry -> entry.key().key()));
    generatedIds.removeAll(Tokens.collectWords(cell.getKey().key()));
    return !Collections.disjoint(
            generatedIds, Tokens.collectWords(raw.getBehavior(actor).answer().values().stream()))
        || (cell.element() == null
            && !comparison.haveSameIntent()
            && !Collections.disjoint(
                comparison.getInputs().collectIds(cell.resource()),
                comparison.getInputs().collectOwnWords(actor)));
  }

  private boolean isResult(Cell cell) {
    return comparison.getInputs().belongsToEntity(cell)
        && wins.isLasting(cell)
        && wins.refusals().stream().anyMatch(refusal -> refusal.prevents(cell));
  }
}
