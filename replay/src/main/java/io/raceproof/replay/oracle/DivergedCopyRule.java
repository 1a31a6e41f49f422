package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Two copies of one value, which agree after every serial run, end in disagreement. */
final class DivergedCopyRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    return comparison.matchesReference()
        ? Optional.empty()
        : findStaleFill(comparison).or(() -> findCrossedWrites(comparison));
  }

  /** Finds a copy filled from a stale read after the source's writer evicted or refreshed it. */
  private static Optional<Judgment> findStaleFill(Comparison comparison) {
    return HarmRule.selectMostSevere(
        comparison.listNovelCells().stream().map(cell -> judgeLastFill(comparison, cell)));
  }

  private static Optional<Judgment> judgeLastFill(Comparison comparison, Cell cell) {
    MaskedRun suspect = comparison.suspect();
    StepAccess fill = suspect.findLastWrite(cell).orElse(null);
    if (fill == null || !followsMiss(suspect, fill)) {
      return Optional.empty();
    }
    return findSourceRead(suspect, fill)
        .filter(stale -> isFilledAsAlone(comparison, stale, cell))
        .filter(stale -> evictsCopy(suspect, stale.getWriter(), fill))
        .filter(stale -> suspect.streamWrites(stale.getReader()).noneMatch(stale.read()::overlaps))
        .map(stale -> diagnoseStaleFill(comparison, stale.read(), fill, cell));
  }

  private static Judgment diagnoseStaleFill(
      Comparison comparison, StepAccess read, StepAccess fill, Cell cell) {
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameAccess(fill, ScheduleStep.Mark.HARMFUL_WRITE);
    diagnosis.markAccess(read, ScheduleStep.Mark.STALE_READ);
    return diagnosis.build(
        Harm.DIVERGED_COPY,
        Phrases.describeCode(fill)
            + " filled "
            + fill.getName()
            + " from a stale read of "
            + read.getName()
            + " after its invalidation, so "
            + Phrases.describeEnding(cell, comparison.suspect(), comparison.listSerialRuns()));
  }

  /**
   * Finds the filler's read of a source that another actor then wrote, before or after the fill.
   */
  private static Optional<StaleRead> findSourceRead(MaskedRun run, StepAccess fill) {
    return run.streamAccesses(fill.getActor())
        .filter(read -> read.isPlainRead() && read.index() < fill.index() && !read.overlaps(fill))
        .flatMap(read -> StaleRead.streamInvalidations(run, read))
        .findFirst();
  }

  private static boolean followsMiss(MaskedRun run, StepAccess fill) {
    return fill.getType() != AccessType.DELETE
        && run.streamAccesses(fill.getActor())
            .anyMatch(
                read -> read.isPlainRead() && read.index() < fill.index() && read.overlaps(fill));
  }

  /** An eviction that finds the copy absent changes nothing, so any attempt counts. */
  private static boolean evictsCopy(MaskedRun run, int writer, StepAccess fill) {
    return run.streamAccesses(writer)
        .anyMatch(access -> access.getType() != AccessType.READ && access.overlaps(fill));
  }

  private static boolean isFilledAsAlone(Comparison comparison, StaleRead stale, Cell cell) {
    return comparison
        .findRun(List.of(stale.getReader()))
        .filter(solo -> solo.cells().agreesOn(cell, comparison.suspect().cells()))
        .isPresent();
  }

  /** Finds two keys to which each actor writes one value, and whose last writers differ. */
  private static Optional<Judgment> findCrossedWrites(Comparison comparison) {
    List<Cell> contested =
        comparison
            .suspect()
            .cells()
            .streamCells()
            .filter(cell -> isContested(comparison, cell))
            .toList();
    return HarmRule.selectMostSevere(
        contested.stream()
            .flatMap(
                source ->
                    contested.stream()
                        .filter(copy -> differOnlyInSuspect(comparison, source, copy))
                        .map(copy -> judgeDisagreement(comparison, source, copy))));
  }

  /**
   * Whether several actors overwrite {@code cell}, and it ends as in some serial runs but not all.
   */
  private static boolean isContested(Comparison comparison, Cell cell) {
    MaskedRun suspect = comparison.suspect();
    List<MaskedRun> serialRuns = comparison.listSerialRuns();
    return !cell.counted()
        && comparison.roles().isBusiness(cell.getKey())
        && serialRuns.stream().anyMatch(run -> !run.cells().agreesOn(cell, suspect.cells()))
        && serialRuns.stream().anyMatch(run -> run.cells().agreesOn(cell, suspect.cells()))
        && countOverwriters(suspect, cell) > 1;
  }

  private static long countOverwriters(MaskedRun run, Cell cell) {
    return run.streamWrites(cell)
        .filter(StepAccess::isOverwrite)
        .map(StepAccess::getActor)
        .distinct()
        .count();
  }

  private static boolean differOnlyInSuspect(Comparison comparison, Cell source, Cell copy) {
    return !copy.getKey().equals(source.getKey())
        && !haveEqualValues(comparison.suspect(), source, copy)
        && comparison.listSerialRuns().stream().allMatch(run -> haveEqualValues(run, source, copy));
  }

  private static Optional<Judgment> judgeDisagreement(
      Comparison comparison, Cell source, Cell copy) {
    MaskedRun suspect = comparison.suspect();
    Cells seed = comparison.seed().cells();
    if (seed.contains(source)
        && seed.contains(copy)
        && !haveEqualValues(comparison.seed(), source, copy)) {
      return Optional.empty();
    }
    String summary =
        Phrases.describeEnding(source, suspect, List.of())
            + " but "
            + Phrases.describeEnding(copy, suspect, List.of())
            + ", although they agree after every serial order";
    boolean declared =
        Stream.of(source, copy)
            .allMatch(
                cell ->
                    comparison
                        .roles()
                        .isDeclared(cell.getKey(), ResourceDeclaration.Kind.BUSINESS));
    if (!declared && !describeSameEntity(comparison, source, copy)) {
      return Optional.of(
          new Judgment.Undecided(
              summary + "; the keys may be independent",
              Remedies.declareResource(source.resource().key())
                  + ", and the same for "
                  + copy.resource().key()));
    }
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    Stream.of(source, copy)
        .flatMap(cell -> suspect.findLastWrite(cell).stream())
        .sorted(Comparator.comparingInt(StepAccess::index))
        .forEach(write -> diagnosis.blameAccess(write, ScheduleStep.Mark.HARMFUL_WRITE));
    Stream.of(source, copy)
        .flatMap(suspect::streamWrites)
        .forEach(write -> diagnosis.blameAccess(write, ScheduleStep.Mark.LOST_WRITE));
    return Optional.of(diagnosis.build(Harm.DIVERGED_COPY, summary));
  }

  /**
   * Copies are named after the same entity and hold the same request parameter. A user's last order
   * and a shop's last order are not copies, although they can agree.
   */
  private static boolean describeSameEntity(Comparison comparison, Cell source, Cell copy) {
    Inputs inputs = comparison.inputs();
    Set<String> entity =
        inputs.findIdTokens(source.resource().key() + " " + source.resource().field());
    return !entity.isEmpty()
        && entity.equals(inputs.findIdTokens(copy.resource().key() + " " + copy.resource().field()))
        && entity.stream().noneMatch(inputs::isRepeatedValue)
        && !inputs.isRepeatedValue(comparison.suspect().cells().getValue(source));
  }

  private static boolean haveEqualValues(MaskedRun run, Cell first, Cell second) {
    return run.cells().getValue(first).equals(run.cells().getValue(second));
  }
}
