package io.raceproof.checker;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pairs each step of a suspect run with the recorded event that it repeats, and tells in which
 * order production performed two of them. Steps are named by their indexes. Immutable.
 */
final class RecordedRun {
  private final Production production;
  private final Certificate certificate;
  private final List<RunStep> steps;
  private final List<Optional<Event>> counterparts;

  RecordedRun(Production production, Certificate certificate) {
    this.production = production;
    this.certificate = certificate;
    steps = certificate.suspect().steps();
    counterparts =
        IntStream.range(0, steps.size()).mapToObj(index -> match(production, index)).toList();
  }

  Optional<Event> findCounterpart(int index) {
    return counterparts.get(index);
  }

  /** A step that only one side takes, as to fill a cache, shifts the paths of the later steps. */
  private Optional<Event> match(Production production, int index) {
    Event replayed = getEvent(index);
    List<Event> recorded =
        production
            .streamTrace(Production.getTraceId(replayed))
            .filter(event -> Steps.haveSameSite(event, replayed))
            .toList();
    BiPredicate<Event, Event> sameRequest =
        (first, second) -> first.operation().request().equals(second.operation().request());
    return findOccurrence(recorded, index, sameRequest)
        .or(() -> production.findRecorded(replayed))
        .or(() -> findOccurrence(recorded, index, (first, second) -> true));
  }

  private Optional<Event> findOccurrence(
      List<Event> recorded, int index, BiPredicate<Event, Event> similar) {
    Event replayed = getEvent(index);
    long earlierCount =
        steps.subList(0, index).stream()
            .map(RunStep::event)
            .filter(event -> Steps.haveSameSite(event, replayed) && similar.test(event, replayed))
            .count();
    return recorded.stream()
        .filter(event -> similar.test(event, replayed))
        .skip(earlierCount)
        .findFirst();
  }

  /**
   * Whether production's times or values show that the step {@code earlier} took effect before the
   * conflicting step {@code later}. If neither order is shown, both are false.
   */
  boolean showsOrder(int earlier, int later) {
    if (counterparts.get(earlier).isEmpty() || counterparts.get(later).isEmpty()) {
      return false;
    }
    Event first = counterparts.get(earlier).get();
    Event second = counterparts.get(later).get();
    if (Production.endsBeforeStart(first, second)) {
      return true;
    }
    // A third request may have restored a value, so values decide only what times leave open.
    return !Production.endsBeforeStart(second, first)
        && (haveConsecutiveValues(first, second)
            || production.showsSurvivor(first, second)
            || (earlier < later && (hasResultOfOrder(earlier) || hasResultOfOrder(later)))
            || hasStatementOfOrder(earlier, later));
  }

  /**
   * A transaction's failed claims are accesses of its end, but their results are those of its
   * statements. Whether {@code later} is such an end, and a statement since {@code earlier} has a
   * result of that order.
   */
  private boolean hasStatementOfOrder(int earlier, int later) {
    return Steps.hasAccess(getEvent(later), AccessType.FAILED_CLAIM::equals)
        && IntStream.range(earlier + 1, later)
            .filter(index -> steps.get(index).actorIndex() == steps.get(later).actorIndex())
            .filter(index -> Steps.isSql(getEvent(index)) && getEvent(index).accesses().isEmpty())
            .anyMatch(this::hasResultOfOrder);
  }

  /** Whether production certainly sent the step {@code earlier} before the step {@code later}. */
  boolean showsStartOrder(int earlier, int later) {
    return counterparts
        .get(earlier)
        .flatMap(
            first ->
                counterparts.get(later).filter(second -> Production.startsBefore(first, second)))
        .isPresent();
  }

  private static boolean haveConsecutiveValues(Event first, Event second) {
    return first.accesses().stream()
        .anyMatch(
            earlier ->
                second.accesses().stream()
                    .filter(later -> later.resource().equals(earlier.resource()))
                    .anyMatch(later -> isConsecutive(earlier, later)));
  }

  private static boolean isConsecutive(Access earlier, Access later) {
    return earlier.type().isWrite()
        ? changesValue(earlier)
            && earlier.after().isKnownEqual(later.before())
            && !later.after().isKnownEqual(earlier.before())
        : later.type().isWrite()
            && changesValue(later)
            && earlier.before().isKnownEqual(later.before());
  }

  private static boolean changesValue(Access write) {
    return !write.before().isKnownEqual(write.after());
  }

  /** Whether a step has its recorded result, although a serial order gives it another one. */
  boolean hasResultOfOrder(int index) {
    RunStep step = steps.get(index);
    return hasRecordedResult(index)
        && certificate.references().stream()
            .flatMap(run -> run.steps().stream())
            .filter(other -> other.stepKey().equals(step.stepKey()))
            .anyMatch(other -> !haveSameResult(other.event(), step.event()));
  }

  boolean hasRecordedResult(int index) {
    return counterparts
        .get(index)
        .filter(event -> haveSameResult(event, getEvent(index)))
        .isPresent();
  }

  /** Whether the read at {@code index} gives its actor the values that it had in production. */
  boolean hasRecordedInput(int index) {
    return hasRecordedResult(index) || streamSavedFills(index).findAny().isPresent();
  }

  /** Whether the run lacks the recorded {@code write} because a read already found its value. */
  boolean isSavedFill(Event write) {
    return IntStream.range(0, steps.size())
        .anyMatch(index -> streamSavedFills(index).anyMatch(write::equals));
  }

  /**
   * If production's counterpart of the read at {@code index} found nothing, streams its process's
   * later writes that only stored what the run reads. Two requests that miss one cache entry do so.
   */
  private Stream<Event> streamSavedFills(int index) {
    List<Access> reads = getEvent(index).accesses();
    return counterparts.get(index).stream()
        .filter(miss -> listReadValues(miss).equals(List.of(ValueSummary.ABSENT)))
        .flatMap(
            miss ->
                production
                    .streamTrace(Production.getTraceId(miss))
                    .filter(write -> write.origin().equals(miss.origin()))
                    .filter(write -> Production.endsBeforeStart(miss, write)))
        .filter(write -> !write.accesses().isEmpty() && write.messages().isEmpty())
        .filter(
            write ->
                write.accesses().stream()
                    .allMatch(
                        access -> reads.stream().anyMatch(read -> storesResult(access, read))));
  }

  private static boolean storesResult(Access write, Access read) {
    return write.type() == AccessType.WRITE
        && read.type() == AccessType.READ
        && write.resource().equals(read.resource())
        && write.after().isKnownEqual(read.before())
        && !read.before().equals(ValueSummary.ABSENT);
  }

  private static boolean haveSameResult(Event first, Event second) {
    List<ValueSummary> values = listReadValues(first);
    return first.operation().response().equals(second.operation().response())
        || (!values.isEmpty() && values.equals(listReadValues(second)));
  }

  private static List<ValueSummary> listReadValues(Event event) {
    return event.accesses().stream()
        .filter(access -> access.type().isRead())
        .map(Access::before)
        .filter(value -> value.kind() != ValueSummary.Kind.UNKNOWN)
        .distinct()
        .toList();
  }

  private Event getEvent(int index) {
    return steps.get(index).event();
  }
}
