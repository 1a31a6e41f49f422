package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import java.util.Optional;

/**
 * An actor wrote a key to read it back later, and stored what another had written there meanwhile.
 */
final class SharedScratchKeyRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    MaskedRun suspect = comparison.suspect();
    return HarmRule.selectMostSevere(
        comparison.listNovelCells().stream()
            .filter(suspect.cells()::contains)
            .flatMap(
                cell ->
                    suspect.findLastWrite(cell).stream()
                        .filter(result -> comparison.roles().isOrderSensitive(cell.getKey()))
                        .flatMap(
                            result ->
                                suspect
                                    .streamWrites(result.getActor())
                                    .filter(
                                        own ->
                                            own.getType() == AccessType.WRITE
                                                && !own.overlaps(result))
                                    .map(own -> judgeWrite(comparison, own, result, cell)))));
  }

  private static Optional<Judgment> judgeWrite(
      Comparison comparison, StepAccess own, StepAccess result, Cell cell) {
    MaskedRun suspect = comparison.suspect();
    return suspect
        .streamAccesses(own.getActor())
        .filter(
            read ->
                read.getType().isRead()
                    && read.overlaps(own)
                    && read.index() > own.index()
                    && read.index() <= result.index())
        .findFirst()
        .flatMap(
            read ->
                suspect
                    .streamAccesses()
                    .filter(
                        other ->
                            other.getType() == AccessType.WRITE
                                && !other.hasSameActor(own)
                                && other.overlaps(own)
                                && other.index() > own.index()
                                && other.index() < read.index())
                    .filter(
                        other ->
                            comparison
                                .awareness()
                                .areMutuallyUnaware(own.getActor(), other.getActor()))
                    .findFirst()
                    .map(
                        other -> {
                          DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
                          diagnosis.blameAccess(own, ScheduleStep.Mark.LOST_WRITE);
                          diagnosis.markAccess(other, ScheduleStep.Mark.HARMFUL_WRITE);
                          diagnosis.markAccess(read, ScheduleStep.Mark.NONE);
                          diagnosis.markHarmedCell(cell);
                          return diagnosis.build(
                              Harm.LOST_UPDATE,
                              Phrases.describeCode(read)
                                  + " read back another request's value from "
                                  + read.getName()
                                  + ", so "
                                  + Phrases.describeEnding(
                                      cell, suspect, comparison.listSerialRuns()));
                        }));
  }
}
