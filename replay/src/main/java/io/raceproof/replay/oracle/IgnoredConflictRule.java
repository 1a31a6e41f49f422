package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.Optional;

/** A conditional write failed, and its request reported success without noticing. */
final class IgnoredConflictRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    return HarmRule.selectMostSevere(
        comparison
            .suspect()
            .streamAccesses()
            .filter(claim -> failsOnlyInSuspect(comparison, claim))
            .filter(claim -> isFailureIgnored(comparison, claim))
            .map(claim -> judgeClaim(comparison, claim)));
  }

  private static boolean failsOnlyInSuspect(Comparison comparison, StepAccess claim) {
    return claim.getType() == AccessType.FAILED_CLAIM
        && comparison.roles().isOrderSensitive(comparison.suspect().maskKey(claim))
        && comparison.listSerialRuns().stream()
            .allMatch(run -> run.streamWrites(claim.getActor()).anyMatch(claim::repeats));
  }

  private static boolean isFailureIgnored(Comparison comparison, StepAccess claim) {
    return comparison
        .findRun(List.of(claim.getActor()))
        .filter(solo -> actsIdentically(comparison.suspect(), solo, claim.getActor()))
        .isPresent();
  }

  /** Reports a lost update if the resource of {@code claim} differs from every serial run. */
  private static Optional<Judgment> judgeClaim(Comparison comparison, StepAccess claim) {
    List<MaskedRun> serialRuns = comparison.listSerialRuns();
    if (serialRuns.stream().anyMatch(run -> findDifferingCell(comparison, run, claim).isEmpty())) {
      return Optional.empty();
    }
    return findDifferingCell(comparison, serialRuns.get(0), claim)
        .map(cell -> diagnoseLoss(comparison, claim, cell));
  }

  private static Optional<Cell> findDifferingCell(
      Comparison comparison, MaskedRun serialRun, StepAccess claim) {
    MaskedRun suspect = comparison.suspect();
    return comparison
        .streamBusinessDifferences(suspect, serialRun)
        .filter(cell -> suspect.coversCell(claim, cell))
        .findFirst();
  }

  private static Judgment diagnoseLoss(Comparison comparison, StepAccess claim, Cell cell) {
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameAccess(claim, ScheduleStep.Mark.LOST_WRITE);
    return diagnosis.build(
        Harm.LOST_UPDATE,
        "An update to "
            + claim.getName()
            + " was lost: "
            + Phrases.describeCode(claim)
            + " ignored that its conditional write failed, so "
            + Phrases.describeEnding(cell, comparison.suspect(), comparison.listSerialRuns()));
  }

  /**
   * Whether the actor sends the very same commands and responses in both runs, and answers a
   * mutating request.
   */
  private static boolean actsIdentically(MaskedRun suspect, MaskedRun solo, int actor) {
    return suspect.answersMutation(actor)
        && listOutput(suspect, actor).equals(listOutput(solo, actor));
  }

  private static List<String> listOutput(MaskedRun run, int actor) {
    return run.steps().stream()
        .filter(step -> step.actorIndex() == actor)
        .map(RunStep::event)
        .filter(event -> event.operation().protocol() != Protocol.RUNTIME)
        .map(IgnoredConflictRule::describeOutput)
        .map(run.mask()::maskText)
        .sorted()
        .toList();
  }

  private static String describeOutput(Event event) {
    return event.kind() == EventKind.CALL
        ? event.site().frames().toString()
        : Text.decodeOutput(event);
  }
}
