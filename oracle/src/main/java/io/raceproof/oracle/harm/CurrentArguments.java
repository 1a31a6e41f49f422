package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes a run that causes the effects of a serial order with other arguments, although no
 * request acts on a stale value. Each argument was true when its step ran.
 */
record CurrentArguments(Comparison comparison) {
  boolean explainEffects() {
    return comparison.getSuspect().streamAccesses().allMatch(this::isCurrent)
        && comparison
            .streamFullRuns()
            .filter(
                serial ->
                    comparison.listDifferences(serial).stream()
                        .anyMatch(cell -> cell.kind() == Cell.Kind.EFFECT))
            .anyMatch(
                serial ->
                    comparison.streamActors().allMatch(actor -> explainEffects(actor, serial)));
  }

  private boolean explainEffects(int actor, Observation serial) {
    List<OutsideCall> actual = listEffects(comparison.getSuspect(), actor);
    List<OutsideCall> expected = listEffects(serial, actor);
    return actual.size() == expected.size()
        && countEffects(serial) == countEffects(comparison.getSuspect())
        && IntStream.range(0, actual.size())
            .allMatch(
                index ->
                    Effects.haveSameRoute(actual.get(index), expected.get(index))
                        && (readsOnlyToUpdate(actor)
                            || differsInCopies(
                                comparison.getSuspect().getCell(actual.get(index)),
                                serial.getCell(expected.get(index)))));
  }

  /** Whether each shared value that {@code actor} reads is the input of its own next write. */
  private boolean readsOnlyToUpdate(int actor) {
    List<StepAccess> reads =
        comparison
            .getSuspect()
            .streamAccesses(actor)
            .filter(
                read ->
                    read.getType() == AccessType.READ
                        && hasForeignWrite(read, -1, Integer.MAX_VALUE))
            .toList();
    return !reads.isEmpty() && reads.stream().allMatch(read -> findNextWrite(read).isPresent());
  }

  private boolean differsInCopies(Cell actual, Cell expected) {
    Set<String> storedWords =
        Tokens.collectWords(comparison.streamAllRuns().flatMap(this::streamChangedValues));
    return actual.getKey().equals(expected.getKey())
        && Tokens.alignTexts(
                Objects.requireNonNull(actual.element()),
                Objects.requireNonNull(expected.element()))
            .stream()
            .filter(Tokens.Pair::differs)
            .allMatch(pair -> storedWords.contains(pair.first()) && !isSharedSequenceNumber(pair));
  }

  /** A request that reads a sequence after its increment may get the other request's number. */
  private boolean isSharedSequenceNumber(Tokens.Pair pair) {
    return Tokens.parseNumber(pair.second())
            .map(BigDecimal.ONE::add)
            .filter(next -> next.toPlainString().equals(pair.first()))
            .isPresent()
        && comparison.getSuspect().getCalls().stream()
                .filter(call -> call.collectArgumentWords().contains(pair.first()))
                .count()
            > 1;
  }

  private Stream<String> streamChangedValues(Observation run) {
    return run.listDifferences(comparison.getSeed()).stream()
        .filter(cell -> cell.isState() && cell.element() == null)
        .flatMap(cell -> Stream.ofNullable(run.getValue(cell)));
  }

  /** Whether no other actor's write makes {@code access} stale, or is replaced by it unseen. */
  private boolean isCurrent(StepAccess access) {
    return switch (access.getType()) {
      case READ ->
          findNextWrite(access)
              .map(write -> !hasForeignWrite(access, access.index(), write.index()))
              .orElseGet(
                  () ->
                      streamOwnAccesses(access).anyMatch(StepAccess::isWrite)
                          ? access.getActor() < 0 || !readsReplacedWrite(access)
                          : !hasForeignWrite(access, access.index(), Integer.MAX_VALUE));
      case WRITE, DELETE ->
          !hasForeignWrite(access, -1, Integer.MAX_VALUE)
              || streamOwnAccesses(access)
                  .anyMatch(read -> read.getType().isRead() && read.index() < access.index());
      default -> true;
    };
  }

  /** Whether {@code read} gets another actor's value, which keeps nothing of its own write. */
  private boolean readsReplacedWrite(StepAccess read) {
    Observation suspect = comparison.getSuspect();
    Observation alone = comparison.getSoloRun(read.getActor());
    return streamOwnAccesses(read)
            .anyMatch(
                write -> write.isWrite() && hasForeignWrite(read, write.index(), read.index()))
        && alone.listDifferences(comparison.getSeed()).stream()
            .filter(
                cell ->
                    cell.isState()
                        && cell.resource().overlaps(read.getResource())
                        && !suspect.agreesOn(cell, alone))
            .anyMatch(
                cell ->
                    comparison
                            .streamActors()
                            .anyMatch(other -> comparison.getSoloRun(other).agreesOn(cell, suspect))
                        && isSentBy(read.getActor(), cell));
  }

  private boolean isSentBy(int actor, Cell cell) {
    Observation suspect = comparison.getSuspect();
    return listEffects(suspect, actor).stream()
        .anyMatch(
            call ->
                call.collectArgumentWords()
                    .containsAll(Tokens.collectWords(Objects.toString(suspect.getValue(cell)))));
  }

  private Optional<StepAccess> findNextWrite(StepAccess read) {
    return streamOwnAccesses(read)
        .filter(write -> write.isWrite() && write.index() >= read.index())
        .findFirst();
  }

  private Stream<StepAccess> streamOwnAccesses(StepAccess access) {
    return comparison.getSuspect().streamAccesses(access.getActor()).filter(access::overlaps);
  }

  private boolean hasForeignWrite(StepAccess access, int afterIndex, int beforeIndex) {
    return comparison
        .getSuspect()
        .streamAccesses()
        .filter(write -> write.index() > afterIndex && write.index() < beforeIndex)
        .anyMatch(
            write ->
                write.isWrite() && write.getActor() != access.getActor() && write.overlaps(access));
  }

  private static long countEffects(Observation run) {
    return Effects.streamAccepted(run).count();
  }

  private static List<OutsideCall> listEffects(Observation run, int actor) {
    return Effects.streamAccepted(run).filter(call -> call.getActor() == actor).toList();
  }
}
