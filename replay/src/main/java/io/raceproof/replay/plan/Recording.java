package io.raceproof.replay.plan;

import io.raceproof.analysis.trace.TraceBodies;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.EntryPoints;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A candidate's traces with whole bodies, and the links between their events. Immutable. */
public final class Recording {
  private final Map<Long, Trace> tracesById = new LinkedHashMap<>();
  private final Map<EventId, Event> eventsById = new LinkedHashMap<>();
  private final Map<EventId, Event> publishesByDelivery = new HashMap<>();

  private final EntryPoints entryPoints;

  public Recording(List<Trace> traces) {
    traces.stream()
        .map(TraceBodies::fillBodies)
        .forEach(
            trace -> {
              tracesById.put(trace.traceId(), trace);
              trace.events().forEach(event -> eventsById.put(event.getId(), event));
            });
    List<Event> publishes = streamEvents().filter(Events::isPublish).toList();
    streamEvents()
        .filter(Events::isDelivery)
        .forEach(delivery -> linkToPublish(delivery, publishes));
    entryPoints = new EntryPoints(eventsById.values());
  }

  /** Equal messages have equal ids, so {@code delivery} belongs to the latest publish before it. */
  private void linkToPublish(Event delivery, List<Event> publishes) {
    long deliveryMicros = delivery.position().startMicros();
    publishes.stream()
        .filter(publish -> Events.shareMessage(publish, delivery))
        .filter(
            publish ->
                !Events.isCertainlyBefore(
                    deliveryMicros, delivery, publish.position().startMicros(), publish))
        .max(Events.BY_START)
        .ifPresent(publish -> publishesByDelivery.put(delivery.getId(), publish));
  }

  /** Whether it holds single events that an earlier replay of the candidate lacked. */
  public boolean hasBorrowedEvents() {
    return tracesById.values().stream().anyMatch(trace -> trace.findRootEntry().isEmpty());
  }

  public List<Trace> listTraces() {
    return List.copyOf(tracesById.values());
  }

  public Trace getTrace(long traceId) {
    return tracesById.getOrDefault(traceId, new Trace(traceId, List.of()));
  }

  public Stream<Event> streamEvents() {
    return eventsById.values().stream();
  }

  public Optional<Event> findEvent(EventId id) {
    return Optional.ofNullable(eventsById.get(id));
  }

  public Optional<Event> findRoot(Event event) {
    return getTrace(event.position().traceId()).findRootEntry();
  }

  public Optional<Event> findCalleeEntry(Event call) {
    return findEvent(new EventId(call.position().traceId(), call.getPath().appendStep(0)));
  }

  public EntryPoints getEntryPoints() {
    return entryPoints;
  }

  public Optional<Event> findPublish(Event delivery) {
    return Optional.ofNullable(publishesByDelivery.get(delivery.getId()));
  }

  /** Lists {@code root}, the root entry of its publisher, and so on. */
  List<Event> listPublishers(Event root) {
    List<Event> roots = new ArrayList<>();
    for (Optional<Event> next = Optional.of(root);
        next.isPresent() && !roots.contains(next.get());
        next = findPublish(next.get()).flatMap(this::findRoot)) {
      roots.add(next.get());
    }
    return roots;
  }

  /**
   * Returns the values that first appear in the response of the HTTP entry {@code root}, each with
   * the name of its field.
   */
  Map<String, String> findIssuedValues(Event root) {
    Map<String, String> namesByValue = new HashMap<>();
    HttpFields.parseResponse(root).forEach((name, value) -> namesByValue.putIfAbsent(value, name));
    Set<String> allocatedIds =
        Events.findAllocatedIds(getTrace(root.position().traceId()).events().stream());
    HttpFields.parseRequest(root).values().stream()
        .filter(value -> !allocatedIds.contains(value))
        .forEach(namesByValue::remove);
    return namesByValue;
  }

  /** Returns the deliveries of the messages of {@code publish}, earliest first. */
  public List<Event> listDeliveries(Event publish) {
    return streamEvents()
        .filter(
            delivery ->
                Events.isDelivery(delivery)
                    && Events.shareMessage(publish, delivery)
                    && (delivery.messages().size() > 1
                        || findPublish(delivery).equals(Optional.of(publish))))
        .sorted(Events.BY_START)
        .toList();
  }

  /**
   * Returns the entries on the way from the root to {@code event}, including {@code event} itself.
   */
  public Stream<Event> streamEnclosingEntries(Event event) {
    return IntStream.range(0, event.getPath().depth())
        .mapToObj(
            depth ->
                findEvent(
                    new EventId(
                        event.position().traceId(),
                        event.getPath().getPrefix(depth).appendStep(0))))
        .flatMap(Optional::stream)
        .filter(entry -> entry.kind() == EventKind.ENTRY);
  }

  /** Returns the entry in whose process {@code event} ran. */
  public Optional<Event> findEnclosingEntry(Event event) {
    for (int depth = event.getPath().depth() - 1; depth >= 0; depth--) {
      Event entry =
          eventsById.get(
              new EventId(
                  event.position().traceId(), event.getPath().getPrefix(depth).appendStep(0)));
      if (entry != null && entry.kind() == EventKind.ENTRY) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  /** Whether the trace of {@code root} saw a value that the other wrote, and not the reverse. */
  boolean followsByValues(Event root, Event otherRoot) {
    return readsFrom(root, otherRoot) && !readsFrom(otherRoot, root);
  }

  private boolean readsFrom(Event readerRoot, Event writerRoot) {
    List<Access> reads = listAccesses(readerRoot);
    return listAccesses(writerRoot).stream()
        .filter(
            write -> write.type().isWrite() && write.after().kind() != ValueSummary.Kind.UNKNOWN)
        .anyMatch(
            write ->
                reads.stream()
                    .anyMatch(
                        read ->
                            read.resource().equals(write.resource())
                                && read.before().equals(write.after())));
  }

  private List<Access> listAccesses(Event root) {
    return streamEvents()
        .filter(event -> event.position().traceId() == root.position().traceId())
        .flatMap(event -> event.accesses().stream())
        .toList();
  }
}
