package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Two actors were allotted the same item or record name, where a serial run gives each its own. A
 * stale number that is only copied into a record is not enough: it may be informational.
 */
final class DuplicateAllocationRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    if (comparison.matchesReference()) {
      return Optional.empty();
    }
    return HarmRule.selectMostSevere(
        StaleRead.listAll(comparison.suspect()).stream()
            .filter(
                stale ->
                    stale.read().isPlainRead()
                        && comparison
                            .awareness()
                            .areMutuallyUnaware(stale.getReader(), stale.getWriter()))
            .map(
                stale ->
                    comparison
                        .findRunAfter(stale.getReader(), stale.getWriter())
                        .flatMap(after -> judgeRead(comparison, after, stale))));
  }

  /** {@code after} is the serial run in which the reader of {@code stale} follows its writer. */
  private static Optional<Judgment> judgeRead(
      Comparison comparison, MaskedRun after, StaleRead stale) {
    MaskedRun suspect = comparison.suspect();
    return suspect
        .streamAccesses(stale.getReader())
        .filter(
            second ->
                second.getType() != AccessType.READ
                    && second.index() > stale.read().index()
                    && comparison.roles().isBusiness(suspect.maskKey(second)))
        .filter(second -> hasOtherTarget(suspect, second, after))
        .flatMap(
            second ->
                suspect
                    .streamWrites(stale.getWriter())
                    .filter(first -> first.getResource().equals(second.getResource()))
                    .filter(
                        first ->
                            second.overlaps(stale.read())
                                ? handsOutTwice(suspect, first, second)
                                : replacesRecord(comparison, first, second))
                    .map(first -> diagnoseAllocation(comparison, stale, first, second)))
        .findFirst();
  }

  /** Whether the command of {@code access} addresses another key or member in {@code after}. */
  private static boolean hasOtherTarget(MaskedRun suspect, StepAccess access, MaskedRun after) {
    List<Resource> targets =
        after
            .streamAccesses(access.getActor())
            .filter(
                other ->
                    other.step().stepKey().equals(access.step().stepKey())
                        && other.getSite().equals(access.getSite()))
            .map(other -> after.mask().maskResource(other.getResource()))
            .toList();
    return !targets.isEmpty()
        && !targets.contains(suspect.mask().maskResource(access.getResource()));
  }

  /**
   * Two workers that do the same with one item, as two relays of an outbox do, may be idempotent.
   */
  private static boolean handsOutTwice(MaskedRun run, StepAccess first, StepAccess second) {
    Set<Resource> firstHolders = collectHolders(run, first);
    Set<Resource> secondHolders = collectHolders(run, second);
    return first.access().after().kind() == ValueSummary.Kind.ABSENT
        && !firstHolders.containsAll(secondHolders)
        && !secondHolders.containsAll(firstHolders);
  }

  /** Returns where the actor of {@code removal} stores the member that it takes out of a pool. */
  private static Set<Resource> collectHolders(MaskedRun run, StepAccess removal) {
    String item = removal.getResource().field();
    return run.streamWrites(removal.getActor())
        .filter(
            write ->
                write.getType() == AccessType.WRITE
                    && !write.getName().contains(item)
                    && Text.decodeRequest(write.getEvent()).contains(item))
        .map(write -> run.mask().maskResource(write.getResource()))
        .collect(Collectors.toSet());
  }

  private static boolean replacesRecord(
      Comparison comparison, StepAccess first, StepAccess second) {
    MaskedRun suspect = comparison.suspect();
    return second.getType() == AccessType.WRITE
        && comparison.experiment().seed().findValue(second.getResource()).isEmpty()
        && !suspect.maskCommand(first).equals(suspect.maskCommand(second));
  }

  private static Judgment diagnoseAllocation(
      Comparison comparison, StaleRead stale, StepAccess first, StepAccess second) {
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameSection(stale.read(), ScheduleStep.Mark.STALE_READ);
    diagnosis.markAccess(first, ScheduleStep.Mark.NONE);
    diagnosis.markHarmfulWrite(second);
    return diagnosis.build(
        Harm.STALE_CHECK,
        "Concurrent requests acted on a stale read of "
            + stale.read().getName()
            + ", so both took "
            + second.getName()
            + ", although a serial order gives each its own");
  }
}
