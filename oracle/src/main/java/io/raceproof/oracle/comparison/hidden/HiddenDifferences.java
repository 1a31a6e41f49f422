package io.raceproof.oracle.comparison.hidden;

import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.Receipts;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.probe.Healing;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.NoiseLabel;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what sets a suspect run apart from every serial order, although no cell shows it. Cells
 * omit responses, unanswered calls, the order of elements and which generated values are equal, so
 * their agreement alone clears no run.
 *
 * @param raw the comparison with nothing masked
 */
public record HiddenDifferences(Comparison raw, Judge judge) {
  /** The oracle's ways to judge a difference that the run's cells lack. */
  public interface Judge {
    Judgment judgeViolation(Violation violation);

    /** Judges the run again, with the generated values in {@code cells} as data. */
    Judgment judgeUnmasked(Set<Cell> cells);

    /** Judges the run again, with the arrays in {@code key} compared by index. */
    Judgment judgeIndexed(Resource key);

    /** Judges the run again, with the masked values that {@code label} selects told apart. */
    Judgment judgeLabeled(NoiseLabel label);
  }

  public Optional<Judgment> judgeDifference() {
    return findUnsettledCall()
        .or(this::findUnsharedKey)
        .or(this::findSharedAnswer)
        .or(this::findLostReordering)
        .or(this::findDivergedCopy)
        .or(this::findSecondGrant)
        .or(new MaskedDifferences(raw, judge)::judgeDifference)
        .or(this::findSurplusMessage)
        .or(
            () ->
                new UnappliedAmounts(raw)
                    .findViolation()
                    .or(new UnappliedWrites(raw)::findViolation)
                    .or(new OverwrittenChanges(raw)::findViolation)
                    .or(new SpuriousRejections(raw)::findViolation)
                    .map(judge::judgeViolation))
        .or(new ReversedReplacements(raw)::findDoubt)
        .or(new SpuriousRejections(raw)::findDoubt)
        .or(new MergedWorkItems(raw)::findDoubt);
  }

  /** A third party may have accepted a call that it did not answer with a success. */
  private Optional<Judgment> findUnsettledCall() {
    List<OutsideCall> calls = raw.getSuspect().getCalls();
    long count = OutsideCall.countUnrefused(calls);
    List<OutsideCall> accepted = OutsideCall.selectAccepted(calls);
    return calls.stream()
        .filter(
            call ->
                count > accepted.size()
                    && OutsideCall.countUnrefused(List.of(call))
                        > OutsideCall.selectAccepted(List.of(call)).size()
                    && raw.streamFullRuns()
                        .allMatch(serial -> OutsideCall.countUnrefused(serial.getCalls()) < count))
        .findFirst()
        .map(
            call ->
                new Judgment.Undecided(
                    call.getAddress()
                        + " is sent more often than in any serial order, and no reply shows whether it was accepted",
                    "wait for an occurrence in which the third party answers with a success or a refusal"));
  }

  /**
   * Addresses of one pattern are taken for one third party, unless each issues a receipt for a key.
   */
  private Optional<Judgment> findUnsharedKey() {
    List<List<OutsideCall>> unshared = listUnsharedKeys(raw.getSuspect());
    return unshared.stream()
        .filter(
            calls ->
                raw.streamFullRuns()
                    .allMatch(serial -> listUnsharedKeys(serial).size() < unshared.size()))
        .findFirst()
        .map(
            calls ->
                new Judgment.Undecided(
                    calls.stream()
                            .map(OutsideCall::getAddress)
                            .distinct()
                            .collect(Collectors.joining(" and "))
                        + " get one idempotency key, and each answers with a receipt of its own",
                    "send all attempts with one key to one address"));
  }

  private static List<List<OutsideCall>> listUnsharedKeys(Observation run) {
    return run.getCalls().stream()
        .filter(
            call ->
                call.effect() != null
                    && call.findIdempotencyKey().isPresent()
                    && !OutsideCall.selectAccepted(List.of(call)).isEmpty())
        .collect(
            Collectors.groupingBy(
                OutsideCall::findIdempotencyKey, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(
            calls ->
                calls.stream().map(OutsideCall::getAddress).distinct().count() > 1
                    && Receipts.areDifferent(calls))
        .toList();
  }

  /** A Redis channel stores no message, so one that no live subscriber receives is in no cell. */
  private Optional<Judgment> findSurplusMessage() {
    long count = countUnreceivedMessages(raw.getSuspect());
    if (!raw.streamFullRuns().allMatch(serial -> countUnreceivedMessages(serial) < count)) {
      return Optional.empty();
    }
    Cell contested = new Cell(Cell.Kind.STATE, raw.getTrial().contested(), "", null);
    return Optional.of(
        judgeCell(
            contested,
            () ->
                new Judgment.Undecided(
                    "The requests PUBLISH more messages than in any serial order, and no recorded subscriber shows their result",
                    "attach the agent to a subscriber of the channel")));
  }

  /** A message that only contention causes may report that contention. */
  private long countUnreceivedMessages(Observation run) {
    return run.getRun().steps().stream()
        .filter(step -> step.event().kind() == EventKind.COMMAND && !raw.isContentionStep(step))
        .map(RunStep::event)
        .filter(
            event ->
                event.operation().protocol().isKeyValueStore()
                    && event.accesses().isEmpty()
                    && !event.messages().isEmpty()
                    && !Healing.isDelivered(event, run))
        .count();
  }

  /** Two requests that write are given one value, as when a number is read and then advanced. */
  private Optional<Judgment> findSharedAnswer() {
    Observation suspect = raw.getSuspect();
    for (List<Integer> pair : listPairs()) {
      for (String name : suspect.getBehavior(pair.get(0)).answer().keySet()) {
        Predicate<Observation> equal =
            run ->
                Objects.equals(
                    getAnswer(run, pair.get(0), name), getAnswer(run, pair.get(1), name));
        if (equal.test(suspect)
            && raw.streamFullRuns().noneMatch(equal)
            && pair.stream().noneMatch(raw::isReadOnly)
            && raw.streamFullRuns()
                .allMatch(
                    serial ->
                        pair.stream()
                            .allMatch(
                                actor ->
                                    serial
                                        .getBehavior(actor)
                                        .actions()
                                        .equals(suspect.getBehavior(actor).actions())))
            && pair.stream()
                .anyMatch(
                    actor ->
                        Objects.equals(
                                getAnswer(raw.getSoloRun(actor), actor, name),
                                getAnswer(suspect, actor, name))
                            || rereadsCounter(actor))
            && pair.stream().anyMatch(raw.getGraph()::hasStaleRead)) {
          String value = Objects.requireNonNull(getAnswer(suspect, pair.get(0), name));
          return findTakenElement(value)
              .filter(cell -> !isBookkeeping(cell))
              .or(this::findAnswerSource)
              .map(
                  cell ->
                      judgeAnswers(
                          Violation.Kind.SHARED_ANSWER,
                          cell,
                          "two clients are both given "
                              + value
                              + ", which no serial order gives twice"));
        }
      }
    }
    return Optional.empty();
  }

  /** A declaration on a request counter says nothing of other data that was read stale. */
  private Optional<Cell> findAnswerSource() {
    Optional<Cell> first = streamSharedCells().findFirst();
    return first
        .filter(cell -> !isBookkeeping(cell))
        .or(
            () ->
                streamSharedCells()
                    .filter(
                        cell ->
                            !isBookkeeping(cell)
                                && raw.getSuspect()
                                    .streamAccesses(cell)
                                    .anyMatch(
                                        read ->
                                            read.getType() == AccessType.READ
                                                && raw.getGraph().isStale(read)))
                    .findFirst())
        .or(() -> first);
  }

  /** Finds the element of a collection that holds {@code value} and that the run has removed. */
  private Optional<Cell> findTakenElement(@Nullable String value) {
    return streamSharedCells()
        .filter(
            cell ->
                raw.getSuspect().getValue(cell) == null
                    && !new Healing(raw).expiresInTime(cell)
                    && cell.element() != null
                    && cell.element().equals(value))
        .findFirst();
  }

  /** Any other answer that shows both actors' work only reports the current state. */
  private boolean rereadsCounter(int actor) {
    Observation suspect = raw.getSuspect();
    return suspect
        .streamAccesses(actor)
        .filter(draw -> draw.access().isUnitIncrement())
        .anyMatch(
            draw ->
                suspect
                    .streamAccesses(actor)
                    .anyMatch(
                        read ->
                            read.getType() == AccessType.READ
                                && read.index() > draw.index()
                                && read.overlaps(draw)));
  }

  /**
   * A document ends as one actor alone leaves it, and only the order of its elements shows that.
   */
  private Optional<Judgment> findLostReordering() {
    return streamSharedCells()
        .filter(
            cell ->
                cell.element() != null
                    && raw.getSuspect()
                        .streamWrites(cell)
                        .allMatch(write -> write.getType() == AccessType.WRITE)
                    && raw.streamFullRuns().noneMatch(serial -> hasSameContent(serial, cell))
                    && raw.streamFullRuns()
                        .anyMatch(
                            serial ->
                                serial.listDifferences(raw.getSuspect()).stream()
                                    .noneMatch(other -> other.getKey().equals(cell.getKey())))
                    && raw.streamActors()
                        .map(raw::getSoloRun)
                        .anyMatch(alone -> hasSameContent(alone, cell)))
        .findFirst()
        .map(cell -> judgeCell(cell, () -> judge.judgeIndexed(cell.getKey())));
  }

  /** Two keys hold one generated value after every serial order, and two after the suspect run. */
  private Optional<Judgment> findDivergedCopy() {
    Observation suspect = raw.getSuspect();
    List<Cell> cells =
        streamSharedCells()
            .filter(
                cell ->
                    cell.element() == null
                        && raw.streamFullRuns().anyMatch(serial -> !serial.agreesOn(cell, suspect)))
            .toList();
    for (Cell cell : cells) {
      for (Cell copy : cells) {
        Predicate<Observation> equal =
            run -> Objects.equals(run.getValue(cell), run.getValue(copy));
        if (!equal.test(suspect)
            && raw.streamFullRuns().allMatch(equal)
            && new MaskedDifferences(raw, judge).isGeneratedId(cell)
            && Stream.of(cell, copy).noneMatch(new Healing(raw)::expiresInTime)) {
          return Optional.of(
              judgeCell(
                  isBookkeeping(copy) ? copy : cell,
                  () -> judge.judgeUnmasked(Set.of(cell, copy))));
        }
      }
    }
    return Optional.empty();
  }

  /** Each winner of a check is given a generated value of its own, and the store keeps one. */
  private Optional<Judgment> findSecondGrant() {
    return streamSharedCells()
        .filter(
            cell ->
                cell.element() == null
                    && raw.streamActors()
                        .allMatch(
                            actor ->
                                raw.getSuspect()
                                    .getBehavior(actor)
                                    .answer()
                                    .containsValue(raw.getSoloRun(actor).getValue(cell)))
                    && !raw.getSoloRun(0).agreesOn(cell, raw.getSoloRun(1))
                    && raw.streamFullRuns()
                        .allMatch(
                            serial ->
                                !raw.streamActors()
                                    .allMatch(actor -> serial.isWrittenBy(cell, actor)))
                    && !new Healing(raw).expiresInTime(cell)
                    && new MaskedDifferences(raw, judge).isGeneratedId(cell))
        .findFirst()
        .map(
            cell ->
                judgeAnswers(
                    Violation.Kind.DOUBLE_WIN,
                    cell,
                    "each client is given a generated value of its own for "
                        + Phrases.describeCell(cell)
                        + ", which a serial order creates once"));
  }

  private Judgment judgeAnswers(Violation.Kind kind, Cell cell, String ending) {
    return judgeCell(
        cell, () -> judge.judgeViolation(Violation.of(raw, kind, List.of(cell), ending)));
  }

  private Judgment judgeCell(Cell cell, Supplier<Judgment> judgment) {
    return isBookkeeping(cell)
        ? new Judgment.Benign(cell.getKey().key() + " is declared as bookkeeping")
        : judgment.get();
  }

  private boolean isBookkeeping(Cell cell) {
    return raw.getContext().isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING);
  }

  /** Streams the cells of the keys that several actors write, those of the contested key first. */
  private Stream<Cell> streamSharedCells() {
    Observation suspect = raw.getSuspect();
    return Stream.concat(suspect.streamCells(), raw.getSeed().streamCells())
        .distinct()
        .filter(cell -> suspect.streamWrites(cell).map(StepAccess::getActor).distinct().count() > 1)
        .sorted(
            Comparator.comparing(
                cell -> !raw.haveSamePattern(cell.getKey(), raw.getTrial().contested())));
  }

  private boolean hasSameContent(Observation run, Cell cell) {
    return run.getFinalState()
        .findValue(cell.getKey())
        .equals(raw.getSuspect().getFinalState().findValue(cell.getKey()));
  }

  private List<List<Integer>> listPairs() {
    return raw.streamActors()
        .flatMap(
            first ->
                raw.streamActors()
                    .filter(second -> first < second)
                    .map(second -> List.of(first, second)))
        .toList();
  }

  private static @Nullable String getAnswer(Observation run, int actor, String name) {
    return run.getBehavior(actor).answer().get(name);
  }
}
