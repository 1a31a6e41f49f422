package io.raceproof.replay.oracle;

import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.protocol.witness.Candidate;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Two actors each took the last of a quantity and wrote back the remainder. The state is that of a
 * serial run, which refuses the second, so only a probe tells this from a status set twice: given
 * enough for both, each moves a quantity by its own amount again.
 */
final class LastQuantityRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    return streamCandidates(comparison)
        .filter(
            candidate -> comparison.listQuantityRuns().stream().anyMatch(candidate::isConfirmedBy))
        .findFirst()
        .map(candidate -> diagnoseLoss(comparison, candidate));
  }

  /**
   * Lists the seed entries to probe with, each altered so that one number suffices for both actors.
   */
  static List<StoreState.Entry> listProbes(Comparison comparison) {
    return streamCandidates(comparison)
        .flatMap(
            candidate ->
                comparison.experiment().seed().entries().stream()
                    .filter(entry -> entry.key().overlaps(candidate.stale.read().getResource()))
                    .map(candidate::replaceNumber))
        .distinct()
        .toList();
  }

  private static Stream<Candidate> streamCandidates(Comparison comparison) {
    MaskedRun suspect = comparison.suspect();
    return StaleRead.listAll(suspect).stream()
        .filter(
            stale ->
                stale.write().isOverwrite()
                    && comparison
                        .awareness()
                        .areMutuallyUnaware(stale.getReader(), stale.getWriter()))
        .flatMap(
            stale ->
                comparison
                    .streamBusinessDifferences(suspect, comparison.seed())
                    .filter(
                        cell ->
                            !cell.counted()
                                && suspect.coversCell(stale.read(), cell)
                                && suspect.coversCell(stale.write(), cell))
                    .flatMap(cell -> findCandidate(comparison, stale, cell).stream()));
  }

  private static Optional<Candidate> findCandidate(
      Comparison comparison, StaleRead stale, Cell cell) {
    BigDecimal initial = comparison.seed().cells().findNumber(cell).orElse(null);
    StepAccess write = comparison.suspect().findLastWrite(cell).orElseThrow();
    boolean refusedWhenSecond =
        comparison
            .findRunAfter(stale.getReader(), stale.getWriter())
            .filter(after -> after.streamWrites(cell).noneMatch(write::hasSameActor))
            .isPresent();
    if (initial == null
        || !refusedWhenSecond
        || !write.isOverwrite()
        || !write.hasSameActor(stale.read())) {
      return Optional.empty();
    }
    List<BigDecimal> amounts =
        Stream.of(stale.getReader(), stale.getWriter())
            .map(
                actor ->
                    comparison
                        .findRun(List.of(actor))
                        .flatMap(solo -> solo.cells().findNumber(cell))
                        .orElse(initial)
                        .subtract(initial))
            .toList();
    return amounts.get(0).signum() * amounts.get(1).signum() > 0
        ? Optional.of(
            new Candidate(stale, write, cell, initial, amounts.get(0).add(amounts.get(1))))
        : Optional.empty();
  }

  private static Judgment diagnoseLoss(Comparison comparison, Candidate candidate) {
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.markAccess(candidate.stale.write(), ScheduleStep.Mark.LOST_WRITE);
    diagnosis.blameSection(candidate.stale.read(), ScheduleStep.Mark.STALE_READ);
    diagnosis.blameAccess(candidate.write, ScheduleStep.Mark.HARMFUL_WRITE);
    return diagnosis.build(
        Harm.LOST_UPDATE,
        "An update to "
            + candidate.write.getName()
            + " was lost: two requests each changed it from "
            + candidate.initial.toPlainString()
            + " and succeeded, although a serial order refuses the second, so "
            + Phrases.describeEnding(candidate.cell, comparison.suspect(), List.of())
            + ", which accounts for only one of them");
  }

  /**
   * The reader's {@code write} replaced the other's, and together they would move {@code cell} by
   * {@code total}.
   */
  private record Candidate(
      StaleRead stale, StepAccess write, Cell cell, BigDecimal initial, BigDecimal total) {
    boolean isConfirmedBy(MaskedRun probe) {
      return probe.streamWrites(cell).map(StepAccess::getActor).distinct().count() > 1
          && probe
              .cells()
              .findNumber(cell)
              .filter(number -> number.compareTo(initial) == 0)
              .isPresent();
    }

    StoreState.Entry replaceNumber(StoreState.Entry entry) {
      return new StoreState.Entry(
          entry.key(),
          new StoredValue(
              entry.value().shape(),
              entry.value().elements().stream().map(this::replaceInElement).toList()),
          entry.ttlMillis());
    }

    private StoredValue.Element replaceInElement(StoredValue.Element element) {
      if (!DisplayText.escapeBytes(element.name()).equals(cell.resource().field())) {
        return element;
      }
      String member = cell.path().substring(cell.path().lastIndexOf('.') + 1);
      String text =
          element
              .value()
              .toUtf8()
              .replaceAll(
                  "("
                      + Pattern.quote(member)
                      + "[\"\\s:=]*)"
                      + Pattern.quote(initial.toPlainString())
                      + (initial.scale() > 0 ? "0*" : "")
                      + "(?![\\d.])",
                  "$1" + Matcher.quoteReplacement(initial.subtract(total).toPlainString()));
      return new StoredValue.Element(element.name(), Bytes.ofUtf8(text));
    }
  }
}
