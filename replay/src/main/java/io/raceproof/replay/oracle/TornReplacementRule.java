package io.raceproof.replay.oracle;

import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import java.util.List;
import java.util.Optional;

/**
 * Two actors each replace a collection by deleting and refilling it, and it ends as a mixture. In
 * SQL, clearing a flag in all of its rows counts as deleting.
 */
final class TornReplacementRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    MaskedRun suspect = comparison.suspect();
    List<StepAccess> deletions =
        suspect
            .streamAccesses()
            .filter(
                access -> suspect.startsReplacement(access) || supersedesRows(comparison, access))
            .toList();
    return HarmRule.selectMostSevere(
        deletions.stream()
            .flatMap(
                first ->
                    deletions.stream()
                        .filter(second -> areCompeting(comparison, first, second))
                        .map(second -> judgeDeletions(comparison, first, second))));
  }

  /** An update that is followed by an insert only if it finds no row is a check. */
  private static boolean supersedesRows(Comparison comparison, StepAccess write) {
    return InsertedRows.supersedesRows(comparison.suspect(), write)
        && comparison.listSerialRuns().stream()
            .allMatch(
                run ->
                    run.streamWrites(write.getActor())
                        .filter(write::overlaps)
                        .anyMatch(InsertedRows::isInsert));
  }

  private static boolean areCompeting(Comparison comparison, StepAccess first, StepAccess second) {
    return second.index() > first.index()
        && !second.hasSameActor(first)
        && second.overlaps(first)
        && comparison.awareness().areMutuallyUnaware(first.getActor(), second.getActor());
  }

  private static Optional<Judgment> judgeDeletions(
      Comparison comparison, StepAccess first, StepAccess second) {
    return comparison
        .findWrongCell(
            cell ->
                comparison.suspect().coversCell(first, cell)
                    || InsertedRows.coversNewRow(first, cell))
        .map(cell -> diagnoseMixture(comparison, first, second, cell));
  }

  private static Judgment diagnoseMixture(
      Comparison comparison, StepAccess first, StepAccess second, Cell cell) {
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameSection(first, ScheduleStep.Mark.LOST_WRITE);
    diagnosis.blameSection(second, ScheduleStep.Mark.NONE);
    diagnosis.markHarmedCell(cell);
    return diagnosis.build(
        Harm.LOST_UPDATE,
        "Two requests each replaced "
            + first.getName()
            + " in several commands, and it holds parts of both: "
            + Phrases.describeEnding(cell, comparison.suspect(), comparison.listSerialRuns()));
  }
}
