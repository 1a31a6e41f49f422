package io.raceproof.emitter;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The events whose outlines were sent before their {@link EventHold} was released. An event leaves
 * only after that release. Past a limit, all events of a hold are discarded, which leaves their
 * trace incomplete and no other. Confined to the emitter's thread.
 */
final class WithheldContents {
  /** How long after a hold's first outline its events are kept. */
  static final long TIMEOUT_MICROS = 2 * EventHold.EXTENDED_TIMEOUT_MICROS;

  private static final long MAX_TOTAL_BYTES = 2 << 20;

  /** No shorter number is replaced in an earlier event when a response names it. */
  private static final long MIN_SECRET_NUMBER = 100_000;

  private final Map<EventHold, Group> groups = new LinkedHashMap<>();
  private long totalBytes;

  private static final class Group {
    final List<Event> events = new ArrayList<>();
    final long startMicros;
    long sizeBytes;

    Group(long startMicros) {
      this.startMicros = startMicros;
    }
  }

  /** Returns {@code event} without the numbers that its access records would show in clear. */
  static Event removeLongNumbers(Event event) {
    return mapValues(event, WithheldContents::removeLongNumber);
  }

  static Event removeValues(Event event) {
    return mapValues(
        event, value -> value.equals(ValueSummary.ABSENT) ? value : ValueSummary.UNKNOWN);
  }

  private static Event mapValues(Event event, UnaryOperator<ValueSummary> mapper) {
    return event.withAccesses(
        event.accesses().stream()
            .map(
                access ->
                    new Access(
                        access.resource(),
                        access.type(),
                        mapper.apply(access.before()),
                        mapper.apply(access.after())))
            .toList());
  }

  private static ValueSummary removeLongNumber(ValueSummary value) {
    return value.number() >= MIN_SECRET_NUMBER ? ValueSummary.UNKNOWN : value;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  void addEvent(Event event, EventHold hold, long sizeBytes, long nowMicros) {
    Group group = groups.computeIfAbsent(hold, unused -> new Group(nowMicros));
    group.events.add(event);
    group.sizeBytes += sizeBytes;
    totalBytes += sizeBytes;
  }

  /** Passes on the revised events of the released holds, in their order of addition. */
  void drainReleasedEvents(Consumer<Event> consumer) {
    for (Iterator<Map.Entry<EventHold, Group>> entries = groups.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<EventHold, Group> entry = entries.next();
      EventHold hold = entry.getKey();
      Group group = entry.getValue();
      if (hold.isReleased()) {
        entries.remove();
        totalBytes -= group.sizeBytes;
        for (Event event : group.events) {
          if (!hold.withholdsContent(event)) {
            consumer.accept(hold.reviseEvent(event));
          }
        }
      }
    }
  }

  /**
   * Discards the events of the holds that have timed out, and then of the largest until the others
   * fit. {@code nowMicros} is {@link Long#MAX_VALUE} to discard all.
   */
  void enforceLimits(long nowMicros) {
    discardHolds(
        groups.entrySet().stream()
            .filter(
                entry ->
                    nowMicros == Long.MAX_VALUE
                        || nowMicros - entry.getValue().startMicros >= TIMEOUT_MICROS)
            .toList(),
        0);
    if (totalBytes > MAX_TOTAL_BYTES) {
      discardHolds(
          groups.entrySet().stream()
              .sorted(Comparator.comparingLong(entry -> -entry.getValue().sizeBytes))
              .toList(),
          MAX_TOTAL_BYTES);
    }
  }

  private void discardHolds(List<Map.Entry<EventHold, Group>> entries, long targetBytes) {
    for (int index = 0; index < entries.size() && totalBytes > targetBytes; index++) {
      totalBytes -= entries.get(index).getValue().sizeBytes;
      groups.remove(entries.get(index).getKey());
    }
  }
}
