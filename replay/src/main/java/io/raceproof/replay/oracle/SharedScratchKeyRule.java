package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import java.util.Optional;
import java.util.stream.Stream;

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
            .flatMap(cell -> judgeCell(comparison, cell)));
  }

  /** Judges each write to another key by the last writer of {@code cell}. */
  private static Stream<Optional<Judgment>> judgeCell(Comparison comparison, Cell cell) {
    MaskedRun suspect = comparison.suspect();
    StepAccess result = suspect.findLastWrite(cell).orElse(null);
    if (result == null || !comparison.roles().isOrderSensitive(cell.getKey())) {
      return Stream.empty();
    }
    return suspect
        .streamWrites(result.getActor())
        .filter(own -> own.getType() == AccessType.WRITE && !own.overlaps(result))
        .map(own -> judgeWrite(comparison, own, result, cell));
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
        .flatMap(read -> judgeReadBack(comparison, own, read, cell));
  }

  private static Optional<Judgment> judgeReadBack(
      Comparison comparison, StepAccess own, StepAccess read, Cell cell) {
    Optional<StepAccess> other = findInterveningWrite(comparison, own, read);
    if (other.isEmpty()) {
      return Optional.empty();
    }
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameAccess(own, ScheduleStep.Mark.LOST_WRITE);
    diagnosis.markAccess(other.get(), ScheduleStep.Mark.HARMFUL_WRITE);
    diagnosis.markAccess(read, ScheduleStep.Mark.NONE);
    diagnosis.markHarmedCell(cell);
    String summary =
        Phrases.describeCode(read)
            + " read back another request's value from "
            + read.getName()
            + ", so "
            + Phrases.describeEnding(cell, comparison.suspect(), comparison.listSerialRuns());
    return Optional.of(diagnosis.build(Harm.LOST_UPDATE, summary));
  }

  /** Finds an unaware actor's write to the resource of {@code own}, between it and {@code read}. */
  private static Optional<StepAccess> findInterveningWrite(
      Comparison comparison, StepAccess own, StepAccess read) {
    Awareness awareness = comparison.awareness();
    return comparison
        .suspect()
        .streamAccesses()
        .filter(other -> other.getType() == AccessType.WRITE)
        .filter(other -> !other.hasSameActor(own) && other.overlaps(own))
        .filter(other -> other.index() > own.index() && other.index() < read.index())
        .filter(other -> awareness.areMutuallyUnaware(own.getActor(), other.getActor()))
        .findFirst();
  }
}
