package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Healing;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Finds a number that ends as after a serial order, while a client gets an answer that does not
 * belong to that order: it is told of a change that the number does not include.
 *
 * @param raw the comparison with nothing masked
 */
public record UnappliedAmounts(Comparison raw) {
  public Optional<Violation> findViolation() {
    for (List<Integer> order : raw.getTrial().listFullOrders()) {
      List<Integer> earlier = order.subList(0, order.size() - 1);
      if (!raw.getTrial().serialOrders().contains(earlier)) {
        continue;
      }
      Observation before = raw.getSerialRun(earlier);
      Observation serial = raw.getSerialRun(order);
      for (Cell cell : before.listDifferences(raw.getSeed())) {
        Amounts amounts = new Amounts(raw, cell, order.get(order.size() - 1));
        if (isUnapplied(amounts, before, serial)
            && hasStaleAnswer(amounts, serial)
            && decidesAnswer(amounts, before, serial)
            && (reportsDelta(amounts, before, serial)
                || appliesAllAmounts(amounts, before, serial))) {
          return Optional.of(createViolation(amounts, before, serial));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Whether the cell ends as in {@code serial}, where the actor changes it otherwise than alone.
   */
  private boolean isUnapplied(Amounts amounts, Observation before, Observation serial) {
    Cell cell = amounts.cell();
    return cell.isState()
        && serial.agreesOn(cell, raw.getSuspect())
        && amounts.findSoloDelta().isPresent()
        && !amounts.findSoloDelta().equals(amounts.findDelta(before, serial))
        && amounts.hasStaleRead()
        && !raw.isReadOnly(amounts.actor())
        && !raw.getContext().isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING)
        && !new Healing(raw).expiresInTime(cell);
  }

  /**
   * Whether the actor answers as it does alone, and no order with this final value explains that.
   */
  private boolean hasStaleAnswer(Amounts amounts, Observation serial) {
    int actor = amounts.actor();
    // The unmasked test comes first, because masking repeats the runs.
    return keepsSoloAnswer(actor, serial, UnaryOperator.identity())
        && keepsSoloAnswer(actor, serial, this::maskRun)
        && !maskRun(raw.getSuspect())
            .getBehavior(actor)
            .hasOtherDecision(maskRun(raw.getSoloRun(actor)).getBehavior(actor))
        && raw.streamFullRuns()
            .filter(run -> run.agreesOn(amounts.cell(), raw.getSuspect()))
            .allMatch(
                run ->
                    raw.streamActors().anyMatch(each -> keepsSoloAnswer(each, run, this::maskRun)))
        && !new DoubleWins(raw, Refusal.listAll(raw)).isLimitedInTime();
  }

  /** Whether the suspect run keeps a value of the solo answer that {@code serial} changes. */
  private boolean keepsSoloAnswer(int actor, Observation serial, UnaryOperator<Observation> mask) {
    Behavior alone = mask.apply(raw.getSoloRun(actor)).getBehavior(actor);
    return !mask.apply(raw.getSuspect())
        .getBehavior(actor)
        .listRetainedPositions(alone, mask.apply(serial).getBehavior(actor))
        .isEmpty();
  }

  /** Whether the cell's value in {@code before} suffices to cause the answer in {@code serial}. */
  private boolean decidesAnswer(Amounts amounts, Observation before, Observation serial) {
    Behavior expected = maskRun(serial).getBehavior(amounts.actor());
    return before
        .findNumber(amounts.cell())
        .flatMap(initial -> amounts.createExperiment(raw.getSoloRun(amounts.actor()), initial))
        .flatMap(raw.getObserver()::observeMasked)
        .filter(run -> run.getBehavior(amounts.actor()).answer().equals(expected.answer()))
        .isPresent();
  }

  /**
   * Whether one position of the answer holds the size of the change, for two different sizes. Zero
   * does not count as one, since a result code of 0 or 1 would match the change of a flag.
   */
  private boolean reportsDelta(Amounts amounts, Observation before, Observation serial) {
    int actor = amounts.actor();
    Observation alone = raw.getSoloRun(actor);
    BigDecimal soloDelta = amounts.findSoloDelta().orElseThrow();
    return alone.getBehavior(actor).answer().keySet().stream()
        .filter(
            name ->
                hasAmount(alone.getBehavior(actor), name, soloDelta)
                    && hasAmount(raw.getSuspect().getBehavior(actor), name, soloDelta))
        .anyMatch(
            name ->
                amounts
                        .findDelta(before, serial)
                        .filter(delta -> hasAmount(serial.getBehavior(actor), name, delta))
                        .isPresent()
                    || amounts
                        .observeWithOffset(alone)
                        .filter(
                            run ->
                                run.agreesOn(amounts.cell(), alone)
                                    && hasAmount(
                                        run.getBehavior(actor), name, soloDelta.add(soloDelta)))
                        .isPresent());
  }

  private static boolean hasAmount(Behavior behavior, String name, BigDecimal delta) {
    return Tokens.parseNumber(behavior.answer().get(name))
        .filter(number -> number.signum() != 0 && number.abs().compareTo(delta.abs()) == 0)
        .isPresent();
  }

  private Violation createViolation(Amounts amounts, Observation before, Observation serial) {
    Cell cell = amounts.cell();
    int actor = amounts.actor();
    List<Edge> edges =
        raw.getGraph().findAntiDependencies(List.of(cell)).stream()
            .sorted(Comparator.comparing(edge -> edge.getActor() != actor))
            .toList();
    Violation violation =
        new Violation(
            Violation.Kind.SHARED_ANSWER,
            List.of(cell),
            edges,
            Phrases.describeStaleRead(edges)
                + " and answers as if it ran alone, although "
                + Phrases.describeCell(cell)
                + " ends as "
                + raw.getSuspect().getValue(cell)
                + ", as after a serial order that gives it another answer");
    boolean samePath =
        raw.getSuspect()
            .getBehavior(actor)
            .listOperationKeys()
            .equals(raw.getSoloBehavior(actor).listOperationKeys());
    boolean refusedSerially =
        Refusal.listAll(raw).stream()
            .anyMatch(refusal -> refusal.actor() == actor && refusal.isAnswered());
    if (samePath
        && refusedSerially
        && appliesAllAmounts(amounts, before, serial)
        && claimsChange(amounts)
        && !disclosesRefusedWrites(cell)) {
      return violation.withConsequence(
          "More is handed out than exists, and the store does not show it.");
    }
    // If the actor changes nothing serially, it may only repeat the other request and its answer.
    return samePath && !serial.agreesOn(cell, before) && reportsDelta(amounts, before, serial)
        ? violation
        : violation.withDoubt(
            "no experiment shows whether that matters", Remedies.declareCell(raw, cell));
  }

  /**
   * Whether the answer claims a change that is missing. A counter that saturates has the cells of a
   * clamped debit, so acceptance alone is no such claim. The answer must hold the amount, or hide
   * that the store refused the write, which an answer that follows the number does not.
   */
  private boolean claimsChange(Amounts amounts) {
    Behavior actual = raw.getSuspect().getBehavior(amounts.actor());
    List<String> derivedNames = listDerivedPositions(amounts);
    return (derivedNames.isEmpty() && isRefusedByStore(amounts))
        || actual.answer().keySet().stream()
            .filter(name -> !derivedNames.contains(name))
            .anyMatch(name -> hasAmount(actual, name, amounts.findSoloDelta().orElseThrow()));
  }

  /**
   * Whether the store refused a write to {@code cell}, and no actor with such a write claims its
   * change. The other actors' writes applied, so their claims are true.
   */
  private boolean disclosesRefusedWrites(Cell cell) {
    List<Amounts> refusedAmounts =
        raw.streamActors()
            .map(actor -> new Amounts(raw, cell, actor))
            .filter(amounts -> amounts.findSoloDelta().isPresent() && isRefusedByStore(amounts))
            .toList();
    return !refusedAmounts.isEmpty()
        && refusedAmounts.stream()
            .allMatch(amounts -> !claimsChange(amounts) || reportsZeroDelta(amounts));
  }

  /** Whether the answer has 0 at a position that holds the amount in the actor's solo run. */
  private boolean reportsZeroDelta(Amounts amounts) {
    Behavior actual = raw.getSuspect().getBehavior(amounts.actor());
    Behavior alone = raw.getSoloBehavior(amounts.actor());
    List<String> derivedNames = listDerivedPositions(amounts);
    return actual.answer().keySet().stream()
        .filter(name -> !derivedNames.contains(name))
        .filter(name -> hasAmount(alone, name, amounts.findSoloDelta().orElseThrow()))
        .flatMap(name -> Tokens.parseNumber(actual.answer().get(name)).stream())
        .anyMatch(number -> number.signum() == 0);
  }

  /** Lists the positions of the answer that change with the initial number, apart from noise. */
  private List<String> listDerivedPositions(Amounts amounts) {
    int actor = amounts.actor();
    Observation alone = raw.getSoloRun(actor);
    List<String> noise =
        maskRun(alone).getBehavior(actor).listAnswerDifferences(alone.getBehavior(actor));
    return amounts.observeWithOffset(alone).stream()
        .flatMap(
            run -> run.getBehavior(actor).listAnswerDifferences(alone.getBehavior(actor)).stream())
        .filter(name -> !noise.contains(name))
        .toList();
  }

  private boolean isRefusedByStore(Amounts amounts) {
    int actor = amounts.actor();
    return raw.getSuspect().getBehavior(actor).hasOtherScriptResult(raw.getSoloBehavior(actor))
        || raw.getSuspect()
            .streamAccesses(amounts.cell())
            .anyMatch(
                write -> write.getActor() == actor && write.getType() == AccessType.FAILED_CLAIM);
  }

  /** Whether {@code serial} applies the actor's amount too if the seed has enough for it. */
  private boolean appliesAllAmounts(Amounts amounts, Observation before, Observation serial) {
    return amounts
        .observeWithOffset(serial)
        .filter(run -> run.isWrittenBy(amounts.cell(), amounts.actor()) && amounts.isAdditive())
        .flatMap(run -> amounts.findDelta(before, run))
        .filter(delta -> delta.signum() == 0)
        .isPresent();
  }

  private Observation maskRun(Observation run) {
    return raw.getObserver().observeMasked(run.getSubject());
  }
}
