package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.Recording;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether production ran recorded events in a proof's order, by their times and by the
 * values that they saw.
 *
 * @param writeOrderMatters false if it makes no difference which of two stale writers wins
 */
record ObservedOrder(Recording recording, boolean writeOrderMatters) {
  /** Whether nothing shows that production ordered a conflict of {@code events} otherwise. */
  boolean allowsOrder(List<Event> events) {
    return IntStream.range(0, events.size())
        .allMatch(
            index ->
                events.stream()
                    .skip(index + 1L)
                    .filter(later -> Events.conflict(events.get(index), later))
                    .allMatch(later -> allowsPair(events.get(index), later)));
  }

  private boolean allowsPair(Event earlier, Event later) {
    if (writeOrderMatters || !Events.isWrite(earlier) || !Events.isWrite(later)) {
      return !follows(earlier, later);
    }
    // The other order of two writes does the same harm only if both writers had read before them.
    List<Event> reads = streamEarlierReads(earlier, later).toList();
    return reads.isEmpty()
        ? !follows(earlier, later)
        : reads.stream().anyMatch(read -> !follows(read, later));
  }

  private boolean follows(Event event, Event other) {
    if (event.position().endMicros() < other.position().startMicros()) {
      return false;
    }
    return other.position().endMicros() < event.position().startMicros()
        || (Events.isWrite(other) && hasSeenWrite(event, other));
  }

  /** Whether {@code event} saw the value of {@code write}, and not the one that it replaced. */
  private boolean hasSeenWrite(Event event, Event write) {
    return event.accesses().stream()
        .filter(seen -> seen.before().kind() != ValueSummary.Kind.UNKNOWN)
        .anyMatch(
            seen ->
                write.accesses().stream()
                    .filter(written -> written.resource().equals(seen.resource()))
                    .anyMatch(written -> isResultOf(event, seen, write, written)));
  }

  /** A SQL write does not reveal its value, but the same query has another result after it. */
  private boolean isResultOf(Event event, Access seen, Event write, Access written) {
    List<ValueSummary> replaced =
        streamEarlierReads(write, event)
            .filter(read -> read.operation().request().equals(event.operation().request()))
            .flatMap(read -> read.accesses().stream())
            .filter(read -> read.resource().equals(seen.resource()))
            .map(Access::before)
            .toList();
    return !replaced.contains(seen.before())
        && !written.before().equals(seen.before())
        && (written.after().kind() == ValueSummary.Kind.UNKNOWN
            ? !replaced.isEmpty()
            : written.after().equals(seen.before()));
  }

  /** Returns what the trace of {@code write} read before it of the resources of {@code other}. */
  private Stream<Event> streamEarlierReads(Event write, Event other) {
    return recording.getTrace(write.position().traceId()).events().stream()
        .filter(read -> read.position().label().precedes(write.position().label()))
        .filter(
            read ->
                read.accesses().stream()
                    .filter(access -> access.type() == AccessType.READ)
                    .anyMatch(
                        access ->
                            other.accesses().stream()
                                .anyMatch(each -> each.resource().overlaps(access.resource()))));
  }
}
