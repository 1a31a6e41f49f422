package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An actor replaced another's write with a value that it derived from a stale read. */
final class LostUpdateRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    if (comparison.matchesReference()) {
      return Optional.empty();
    }
    MaskedRun suspect = comparison.suspect();
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    List<String> summaries = new ArrayList<>();
    for (Overwrite overwrite : listOverwrites(comparison)) {
      if (!overwrite.isReadModifyWrite() && !summaries.isEmpty()) {
        break;
      }
      findHarmedCell(comparison, overwrite)
          .ifPresent(
              cell -> {
                blameOverwrite(diagnosis, suspect, overwrite);
                diagnosis.markHarmedCell(cell);
                summaries.add(describeLoss(comparison, overwrite, cell));
              });
    }
    return summaries.stream()
        .findFirst()
        .map(summary -> diagnosis.build(Harm.LOST_UPDATE, summary));
  }

  private static void blameOverwrite(
      DiagnosisBuilder diagnosis, MaskedRun suspect, Overwrite overwrite) {
    StepAccess lost = overwrite.lost;
    diagnosis.markAccess(lost, ScheduleStep.Mark.LOST_WRITE);
    diagnosis.blameSection(overwrite.stale.read(), ScheduleStep.Mark.STALE_READ);
    diagnosis.blameAccess(overwrite.write, ScheduleStep.Mark.HARMFUL_WRITE);
    if (lost.isOverwrite()) {
      suspect
          .streamAccesses(lost.getActor())
          .filter(read -> read.isPlainRead() && read.index() < lost.index() && read.overlaps(lost))
          .reduce((earlier, later) -> later)
          .ifPresent(read -> diagnosis.blameSection(read, ScheduleStep.Mark.NONE));
    }
  }

  private static String describeLoss(Comparison comparison, Overwrite overwrite, Cell cell) {
    return "An update to "
        + overwrite.lost.getName()
        + " was lost: "
        + Phrases.describeCode(overwrite.write)
        + " replaced it after a stale read, so "
        + Phrases.describeEnding(cell, comparison.suspect(), comparison.listSerialRuns());
  }

  /** Lists the suspect run's overwrites, those of the key that was read first. */
  private static List<Overwrite> listOverwrites(Comparison comparison) {
    return StaleRead.listAll(comparison.suspect()).stream()
        .flatMap(stale -> streamOverwrites(comparison, stale))
        .sorted(
            Comparator.comparing((Overwrite overwrite) -> !overwrite.isReadModifyWrite())
                .thenComparing(overwrite -> !overwrite.stale.read().isPlainRead()))
        .toList();
  }

  private static Stream<Overwrite> streamOverwrites(Comparison comparison, StaleRead stale) {
    return stale
        .streamLaterWrites(comparison.suspect())
        .filter(write -> write.isOverwrite() || dependsOnStaleValue(comparison, stale, write))
        .flatMap(write -> streamOverwritesBy(comparison.suspect(), stale, write));
  }

  private static Stream<Overwrite> streamOverwritesBy(
      MaskedRun run, StaleRead stale, StepAccess write) {
    return StepAccess.selectLoopEnds(
            run.streamWrites(stale.getWriter())
                .filter(lost -> lost.index() > stale.read().index() && lost.index() < write.index())
                .filter(lost -> lost.overlaps(write)))
        .map(lost -> new Overwrite(stale, lost, write));
  }

  /**
   * Whether an atomic command, such as a script, got other arguments than it would from a fresh
   * read.
   */
  private static boolean dependsOnStaleValue(
      Comparison comparison, StaleRead stale, StepAccess write) {
    return (write.getType() == AccessType.UPDATE || write.getType() == AccessType.CLAIM)
        && comparison.awareness().areMutuallyUnaware(stale.getReader(), stale.getWriter())
        && comparison
            .findRunAfter(stale.getReader(), stale.getWriter())
            .filter(
                after ->
                    after
                        .streamAccesses()
                        .anyMatch(
                            fresh ->
                                fresh.repeats(write)
                                    && !after
                                        .maskCommand(fresh)
                                        .equals(comparison.suspect().maskCommand(write))))
            .isPresent();
  }

  private static Optional<Cell> findHarmedCell(Comparison comparison, Overwrite overwrite) {
    MaskedRun suspect = comparison.suspect();
    int reader = overwrite.stale.getReader();
    int writer = overwrite.stale.getWriter();
    Predicate<Cell> overwritten =
        cell ->
            suspect.coversCell(overwrite.write, cell) && suspect.coversCell(overwrite.lost, cell);
    Optional<Cell> novelCell = comparison.listNovelCells().stream().filter(overwritten).findFirst();
    boolean unaware = comparison.awareness().areMutuallyUnaware(reader, writer);
    if (!overwrite.isReadModifyWrite()) {
      // A total or mirror, computed from another key, replaced a fresher one.
      boolean backsOff =
          Contender.find(comparison, reader, writer).filter(Contender::backsOff).isPresent();
      return novelCell
          .filter(cell -> unaware && comparison.roles().isOrderSensitive(cell.getKey()))
          .filter(cell -> !backsOff || !comparison.isUnreadNote(cell));
    }
    return comparison
        .findWrongCell(overwritten)
        .filter(cell -> !isMeasurement(comparison, reader, cell))
        .or(
            () ->
                unaware
                    ? findMissingTransfer(comparison, overwrite, overwritten)
                    : Optional.empty());
  }

  /**
   * Finds the harm where the key ends as if the reader had seen the write and moved it elsewhere,
   * as a checkout empties a cart into an order, but the write arrived nowhere.
   */
  private static Optional<Cell> findMissingTransfer(
      Comparison comparison, Overwrite overwrite, Predicate<Cell> overwritten) {
    int reader = overwrite.stale.getReader();
    int writer = overwrite.stale.getWriter();
    boolean persistsWhenLast =
        comparison
            .findRunAfter(writer, reader)
            .filter(run -> containsWrite(run, comparison.suspect(), overwrite.lost))
            .filter(
                run ->
                    comparison
                        .streamBusinessDifferences(comparison.suspect(), run)
                        .anyMatch(overwritten))
            .isPresent();
    Stream<Cell> skippedCleanup =
        comparison.findRunAfter(reader, writer).stream()
            .flatMap(after -> streamSkippedCleanup(comparison, after, overwrite.stale));
    return persistsWhenLast
        ? Stream.concat(comparison.listGains(reader, writer).stream(), skippedCleanup)
            .filter(overwritten.negate())
            .findFirst()
        : Optional.empty();
  }

  /**
   * Whether the actor of {@code lost}, a write of {@code suspect}, writes the same resource in
   * {@code run}.
   */
  private static boolean containsWrite(MaskedRun run, MaskedRun suspect, StepAccess lost) {
    Resource lostResource = suspect.mask().maskResource(lost.getResource());
    return run.streamWrites(lost.getActor())
        .anyMatch(write -> run.mask().maskResource(write.getResource()).overlaps(lostResource));
  }

  /**
   * Returns the writer's cells that the reader deletes only in the serial run {@code after}, such
   * as the index entry of the replaced value.
   */
  private static Stream<Cell> streamSkippedCleanup(
      Comparison comparison, MaskedRun after, StaleRead stale) {
    MaskedRun suspect = comparison.suspect();
    Predicate<StepAccess> byReader = write -> write.getActor() == stale.getReader();
    Predicate<StepAccess> byWriter = write -> write.getActor() == stale.getWriter();
    return comparison
        .streamBusinessDifferences(suspect, after)
        .filter(
            cell -> !after.cells().contains(cell) && after.streamWrites(cell).anyMatch(byReader))
        .filter(cell -> suspect.streamWrites(cell).allMatch(byWriter));
  }

  /**
   * Whether {@code cell} is a global number that moves by no amount of the request, in code that
   * times itself.
   */
  private static boolean isMeasurement(Comparison comparison, int actor, Cell cell) {
    KeyRoles roles = comparison.roles();
    if (roles.isEntityScoped(cell.getKey())
        || roles.isDeclared(cell.getKey(), ResourceDeclaration.Kind.BUSINESS)) {
      return false;
    }
    BigDecimal initial = comparison.seed().cells().findNumber(cell).orElse(BigDecimal.ZERO);
    return comparison
        .findRun(List.of(actor))
        .filter(solo -> solo.measuresDuration(actor))
        .flatMap(solo -> solo.cells().findNumber(cell))
        .map(value -> value.subtract(initial).abs().stripTrailingZeros().toPlainString())
        .filter(
            amount ->
                !amount.equals("1")
                    && !Text.splitTokens(amount).allMatch(comparison.inputs()::isDataToken))
        .isPresent();
  }

  /** The reader of {@code stale} performed {@code write}, which replaced {@code lost}. */
  private record Overwrite(StaleRead stale, StepAccess lost, StepAccess write) {
    boolean isReadModifyWrite() {
      return stale.read().overlaps(lost);
    }
  }
}
