package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Operations that were issued in a causal order took effect in reverse, and the outcome differs
 * from that of the issue order.
 */
final class OrderViolationRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    List<Integer> issueOrder = comparison.experiment().issueOrder();
    return comparison
        .findRun(issueOrder)
        .filter(run -> issueOrder.size() > 1)
        .map(reference -> streamReversals(comparison, reference).map(Reversal::judgeOutcome))
        .flatMap(HarmRule::selectMostSevere);
  }

  private static Stream<Reversal> streamReversals(Comparison comparison, MaskedRun reference) {
    List<Integer> issueOrder = comparison.experiment().issueOrder();
    MaskedRun suspect = comparison.suspect();
    return suspect
        .streamAccesses()
        .filter(late -> late.isWrite() && issueOrder.contains(late.getActor()))
        .filter(late -> comparison.roles().isBusiness(suspect.maskKey(late)))
        .flatMap(
            late ->
                streamEarlyAccesses(suspect, issueOrder, late)
                    .map(early -> new Reversal(comparison, reference, early, late)));
  }

  /**
   * Returns the accesses to the resource of {@code late} that were issued after it but ran before
   * it.
   */
  private static Stream<StepAccess> streamEarlyAccesses(
      MaskedRun run, List<Integer> issueOrder, StepAccess late) {
    return run.streamAccesses()
        .filter(early -> early.index() < late.index() && early.overlaps(late))
        .filter(
            early -> issueOrder.indexOf(early.getActor()) > issueOrder.indexOf(late.getActor()));
  }

  /**
   * Two accesses in reverse of their issue order.
   *
   * @param early the later-issued access, which took effect first
   * @param late the earlier-issued write
   */
  private record Reversal(
      Comparison comparison, MaskedRun reference, StepAccess early, StepAccess late) {
    Optional<Judgment> judgeOutcome() {
      return judgeOverwrite().or(this::judgePrematureRead);
    }

    /** Judges an older value that replaced a newer one. */
    Optional<Judgment> judgeOverwrite() {
      MaskedRun suspect = comparison.suspect();
      if (early.getType() == AccessType.READ
          || late.getType() == AccessType.APPEND
          || late.getType() == AccessType.INCREMENT) {
        return Optional.empty();
      }
      return comparison
          .streamBusinessDifferences(suspect, reference)
          .filter(
              cell ->
                  suspect.coversCell(late, cell)
                      && suspect.coversCell(early, cell)
                      && comparison.roles().isOrderSensitive(cell.getKey()))
          .filter(
              cell ->
                  endsAsAlone(suspect, late.getActor(), cell)
                      && (endsAsAlone(reference, early.getActor(), cell)
                          || winsInIssueOrder(cell)
                          || early.getType() == AccessType.INCREMENT))
          .min(Comparator.comparing(cell -> Text.containsDigit(suspect.cells().getValue(cell))))
          .map(
              cell ->
                  diagnoseViolation(
                      "An older write to "
                          + late.getName()
                          + " by "
                          + Phrases.describeCode(late)
                          + " replaced a newer one",
                      cell));
    }

    /** Judges a step that ran before the write that it needs, and failed permanently. */
    Optional<Judgment> judgePrematureRead() {
      MaskedRun suspect = comparison.suspect();
      boolean retried =
          suspect
              .streamAccesses()
              .anyMatch(again -> again.index() > late.index() && again.repeats(early));
      // If the writer is affected too, the two merely swapped winner and loser.
      if (!early.getType().isRead()
          || early.getType() == AccessType.INCREMENT
          || retried
          || !actsAsInReference(late.getActor())
          || actsAsInReference(early.getActor())) {
        return Optional.empty();
      }
      String cause =
          Phrases.describeCode(early)
              + " read "
              + early.getName()
              + " before the write by "
              + Phrases.describeCode(late)
              + " that was issued first";
      return reference
          .cells()
          .streamDifferences(suspect.cells())
          .filter(this::isMissingResult)
          .min(Comparator.comparing(cell -> !comparison.roles().isBusiness(cell.getKey())))
          .map(
              cell ->
                  RetryEvidence.find(comparison, reference, early.getActor())
                      .<Judgment>map(
                          evidence ->
                              new Judgment.Undecided(
                                  cause + ", but " + evidence,
                                  Remedies.declareInvariant(
                                      comparison.roles().unmaskKey(cell.getKey()))))
                      .orElseGet(() -> diagnoseViolation(cause, cell)));
    }

    /**
     * Whether the differing {@code cell} is a result that the reader produces in the issue order.
     */
    private boolean isMissingResult(Cell cell) {
      int reader = early.getActor();
      if (cell.isEffect()) {
        return true;
      }
      if (comparison.roles().isBusiness(cell.getKey())) {
        return reference.streamWrites(cell).anyMatch(write -> write.getActor() == reader)
            || comparison
                .suspect()
                .streamWrites(cell)
                .anyMatch(
                    write -> write.getActor() == reader && write.getType() == AccessType.INCREMENT);
      }
      Set<Behavior.Action> performed =
          comparison.awareness().getBehavior(comparison.suspect(), reader).actions();
      return early.access().before().kind() == ValueSummary.Kind.ABSENT
          && !comparison.roles().isDeclared(cell.getKey(), ResourceDeclaration.Kind.BOOKKEEPING)
          && comparison
              .suspect()
              .streamWrites(reader)
              .noneMatch(
                  write -> write.overlaps(early) || comparison.suspect().coversCell(write, cell))
          && reference
              .streamWrites(cell)
              .anyMatch(
                  write ->
                      write.getActor() == reader
                          && write.getType() == AccessType.APPEND
                          && !performed.contains(Behavior.Action.of(write)));
    }

    private boolean actsAsInReference(int actor) {
      Awareness awareness = comparison.awareness();
      return awareness
              .getBehavior(comparison.suspect(), actor)
              .equals(awareness.getBehavior(reference, actor))
          && collectResults(comparison.suspect(), actor).equals(collectResults(reference, actor));
    }

    /** Collects the actor's commands on business state, each with whether it succeeded. */
    private Set<String> collectResults(MaskedRun run, int actor) {
      return Stream.concat(
              run.streamAccesses(actor)
                  .filter(
                      access ->
                          access.getType() != AccessType.READ
                              && comparison.roles().isBusiness(run.maskKey(access)))
                  .map(
                      access ->
                          run.maskCommand(access)
                              + access.isWrite()
                              + (access.getType() == AccessType.UPDATE
                                  ? run.mask().maskBytes(access.getEvent().operation().response())
                                  : "")),
              run.outsideCalls().stream()
                  .filter(call -> call.step().actorIndex() == actor)
                  .map(call -> run.mask().maskText(call.describeArguments())))
          .collect(Collectors.toSet());
    }

    /** The newer request may do nothing alone, because it needs what the older one created. */
    private boolean winsInIssueOrder(Cell cell) {
      return early.isOverwrite()
          && reference
              .findLastWrite(cell)
              .filter(
                  write ->
                      write.repeats(early)
                          && reference
                              .maskCommand(write)
                              .equals(comparison.suspect().maskCommand(early)))
              .isPresent();
    }

    private boolean endsAsAlone(MaskedRun run, int actor, Cell cell) {
      return comparison
          .findRun(List.of(actor))
          .filter(solo -> solo.cells().agreesOn(cell, run.cells()))
          .isPresent();
    }

    private Judgment diagnoseViolation(String cause, Cell cell) {
      DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
      diagnosis.blameAccess(late, ScheduleStep.Mark.OUT_OF_ORDER);
      diagnosis.blameAccess(
          early, early.isWrite() ? ScheduleStep.Mark.LOST_WRITE : ScheduleStep.Mark.STALE_READ);
      diagnosis.markHarmedCell(cell);
      return diagnosis.build(
          Harm.ORDER_VIOLATION,
          cause + ", so " + Phrases.describeEnding(cell, comparison.suspect(), List.of(reference)));
    }
  }
}
