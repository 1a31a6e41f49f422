package io.raceproof.replay.plan;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds an insert that committed after a later one, while a request in between read and acted on
 * the later row. If that request advances a cursor, the harm shows only when it runs again.
 */
record OvertakenInserts(Recording recording, Resource contested) {
  /**
   * Lists, for each insert that may have overtaken {@code commit}, both inserting requests and the
   * reader, which runs once more after all three.
   */
  List<ActorSet> listActors(Event read, Event commit) {
    List<Event> readerEvents = recording.getTrace(read.position().traceId()).events();
    if (!hasAccess(read, AccessType.READ)
        || !isInsert(commit)
        || readerEvents.stream().noneMatch(Events::isWrite)
        || readerEvents.stream().anyMatch(this::isInsert)) {
      return List.of();
    }
    Event reader = recording.findRoot(read).orElseThrow();
    Event writer = recording.findRoot(commit).orElseThrow();
    return recording
        .streamEvents()
        .filter(
            other ->
                isInsert(other)
                    && !Events.isDelivery(reader)
                    && other.position().endMicros() > writer.position().startMicros()
                    && other.position().startMicros() < read.position().endMicros())
        .flatMap(other -> recording.findRoot(other).stream())
        .filter(third -> !third.equals(writer))
        .distinct()
        .<ActorSet>map(
            third ->
                new ActorSet.Traces(
                    Stream.of(writer, third, reader).sorted(Events.BY_START).toList(),
                    List.of(
                        new FollowUp(
                            Events.moveEntry(
                                reader, ~reader.position().traceId(), reader.getPath()),
                            reader,
                            read,
                            Map.of()))))
        .toList();
  }

  private boolean isInsert(Event event) {
    return Events.isInsert(event) && hasAccess(event, AccessType.APPEND);
  }

  private boolean hasAccess(Event event, AccessType type) {
    return event.accesses().stream()
        .anyMatch(access -> access.type() == type && access.resource().overlaps(contested));
  }
}
