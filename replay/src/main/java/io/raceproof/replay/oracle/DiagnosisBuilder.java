package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.finding.Severity;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Collects the resources, root causes and marked steps of one harm. */
final class DiagnosisBuilder {
  private final Comparison comparison;
  private final MaskedRun suspect;
  private final Set<String> resources = new LinkedHashSet<>();
  private final Set<String> rootCauses = new LinkedHashSet<>();
  private final Map<Integer, ScheduleStep.Mark> marks = new TreeMap<>();

  DiagnosisBuilder(Comparison comparison) {
    this.comparison = comparison;
    this.suspect = comparison.suspect();
  }

  String getContestedKey() {
    return resources.stream().findFirst().orElse("shared state");
  }

  void markStep(int index, ScheduleStep.Mark mark) {
    marks.putIfAbsent(index, mark);
  }

  /** Marks an access and lists its key, without blaming its code. */
  void markAccess(StepAccess access, ScheduleStep.Mark mark) {
    resources.add(access.getResource().key());
    markStep(access.index(), mark);
  }

  void blameAccess(StepAccess access, ScheduleStep.Mark mark) {
    markAccess(access, mark);
    addRootCause(access, access.getSite().frames());
  }

  /** Blames the code between a read and the same actor's writes to that key. */
  void blameSection(StepAccess read, ScheduleStep.Mark mark) {
    blameAccess(read, mark);
    suspect
        .streamWrites(read.getActor())
        .filter(write -> write.index() > read.index() && write.overlaps(read))
        .forEach(
            write -> {
              addRootCause(write, write.getSite().frames());
              // Endpoints that share the method around the read and the write share the root cause.
              List<String> writeMethods =
                  write.getSite().frames().stream().map(DiagnosisBuilder::formatMethod).toList();
              List<CodeFrame> frames = read.getSite().frames();
              IntStream.range(0, frames.size())
                  .filter(
                      index ->
                          writeMethods.contains(formatMethod(frames.get(index)))
                              && !write.getSite().frames().contains(frames.get(index)))
                  .max()
                  .ifPresent(index -> addRootCause(read, frames.subList(0, index + 1)));
            });
  }

  /**
   * Blames, for each actor, the last check that would have seen another actor's write in a serial
   * run and missed it in the suspect run.
   */
  void blameChecks() {
    for (int actor : suspect.actorOrder()) {
      for (int other : suspect.actorOrder()) {
        if (actor != other) {
          comparison
              .findRunAfter(actor, other)
              .flatMap(
                  after ->
                      findMissedCheck(after, actor, other, AccessType.READ)
                          .or(() -> findMissedCheck(after, actor, other, AccessType.UPDATE)))
              .ifPresent(read -> blameSection(read, ScheduleStep.Mark.STALE_READ));
        }
      }
    }
  }

  /** Marks the last write to {@code cell}, and blames it if nothing else is to blame. */
  void markHarmedCell(Cell cell) {
    suspect.findLastWrite(cell).ifPresent(this::markHarmfulWrite);
  }

  void markHarmfulWrite(StepAccess write) {
    if (rootCauses.isEmpty()) {
      blameAccess(write, ScheduleStep.Mark.HARMFUL_WRITE);
    } else {
      markAccess(write, ScheduleStep.Mark.HARMFUL_WRITE);
    }
  }

  /**
   * Returns the harm, unless the suspect run does something after its first marked step that may
   * repair it.
   */
  Judgment build(Harm harm, String summary) {
    if (resources.isEmpty()) {
      suspect
          .streamAccesses()
          .filter(this::isContestedBusinessAccess)
          .forEach(access -> markAccess(access, ScheduleStep.Mark.NONE));
    }
    int firstIndex = marks.keySet().stream().findFirst().orElse(0);
    Optional<String> compensation =
        comparison.awareness().findCompensation(findFirstHarmIndex().orElse(firstIndex));
    if (compensation.isPresent() && harm != Harm.INVARIANT_VIOLATION) {
      return new Judgment.Undecided(
          summary
              + ", but "
              + compensation.get()
              + " happens only in this interleaving and may undo that",
          Remedies.declareInvariant(getContestedKey()));
    }
    if (rootCauses.isEmpty()) {
      Site site = suspect.steps().get(firstIndex).event().site();
      rootCauses.add(site.service() + " " + formatLocation(site, site.frames()));
    }
    return new Judgment.Harmful(
        new Diagnosis(
            harm, Severity.HIGH, summary, List.copyOf(resources), List.copyOf(rootCauses)),
        Map.copyOf(marks));
  }

  private boolean isContestedBusinessAccess(StepAccess access) {
    return comparison.roles().isBusiness(suspect.maskKey(access))
        && suspect
            .streamAccesses()
            .anyMatch(
                write -> write.isWrite() && !write.hasSameActor(access) && write.overlaps(access));
  }

  private Optional<Integer> findFirstHarmIndex() {
    return marks.entrySet().stream()
        .filter(mark -> mark.getValue() != ScheduleStep.Mark.STALE_READ)
        .filter(mark -> mark.getValue() != ScheduleStep.Mark.NONE)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private Optional<StepAccess> findMissedCheck(
      MaskedRun after, int actor, int other, AccessType type) {
    return after
        .streamAccesses(actor)
        .filter(
            read ->
                read.getType() == type
                    && read.mayBeCheck()
                    && countEarlierWrites(after, read, other) > 0)
        .flatMap(
            informed ->
                suspect
                    .streamAccesses(actor)
                    .filter(
                        read ->
                            read.mayBeCheck()
                                && read.repeats(informed)
                                && countEarlierWrites(suspect, read, other)
                                    < countEarlierWrites(after, informed, other)
                                && sawDifferentValues(read, informed)))
        .reduce((earlier, later) -> later);
  }

  /**
   * A read of a SQL snapshot belongs to an earlier statement, whose response says nothing of it.
   */
  private static boolean sawDifferentValues(StepAccess first, StepAccess second) {
    return !first.access().before().equals(second.access().before())
        || !first
            .getEvent()
            .operation()
            .response()
            .equals(second.getEvent().operation().response());
  }

  private static long countEarlierWrites(MaskedRun run, StepAccess read, int writer) {
    return run.streamWrites(writer)
        .filter(write -> write.index() < read.index() && write.overlaps(read))
        .count();
  }

  private void addRootCause(StepAccess access, List<CodeFrame> frames) {
    String key = access.getResource().key();
    for (String pattern :
        List.of(KeyPattern.inferPattern(key), comparison.inputs().inferKeyPattern(key))) {
      rootCauses.add(
          access.getSite().service()
              + " "
              + pattern
              + " "
              + formatLocation(access.getSite(), frames));
    }
  }

  private static String formatLocation(Site site, List<CodeFrame> frames) {
    return frames.isEmpty()
        ? site.endpoint()
        : frames.stream().map(DiagnosisBuilder::formatMethod).collect(Collectors.joining("<"));
  }

  private static String formatMethod(CodeFrame frame) {
    return frame.className() + "." + frame.methodName();
  }
}
