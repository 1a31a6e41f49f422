package io.raceproof.checker;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.run.Run;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The recorded events, and the orders between them that no clock error can explain. */
record Production(List<Event> events) {
  static Production of(List<Trace> traces) {
    return new Production(traces.stream().flatMap(trace -> trace.events().stream()).toList());
  }

  /** Returns the part of the recording whose traces {@code run} replays. */
  Production selectTraces(Run run) {
    Set<Long> traceIds =
        run.steps().stream().map(step -> getTraceId(step.event())).collect(Collectors.toSet());
    return new Production(
        events.stream().filter(event -> traceIds.contains(getTraceId(event))).toList());
  }

  Stream<Event> streamTrace(long traceId) {
    return events.stream().filter(event -> getTraceId(event) == traceId);
  }

  /** A changed build has other sites, so only its root entries have recorded counterparts. */
  Optional<Event> findRecorded(Event replayed) {
    return streamTrace(getTraceId(replayed))
        .filter(
            event -> event.getPath().equals(replayed.getPath()) && event.kind() == replayed.kind())
        .filter(event -> isRoot(event) || event.site().equals(replayed.site()))
        .findFirst();
  }

  Optional<Event> findRoot(long traceId) {
    return streamTrace(traceId).filter(Production::isRoot).findFirst();
  }

  /**
   * Lists the commands of other traces that published a message equal to the one that started
   * {@code traceId}.
   */
  List<Event> listPublishes(long traceId) {
    return findRoot(traceId).stream()
        .flatMap(
            root ->
                events.stream()
                    .filter(
                        event ->
                            event.kind() == EventKind.COMMAND
                                && getTraceId(event) != traceId
                                && !Collections.disjoint(
                                    listMessageIds(event), listMessageIds(root))))
        .toList();
  }

  /**
   * Whether only the trace {@code publisherId} can have published the message that started {@code
   * consumerId}.
   */
  boolean isSolePublisher(long publisherId, long consumerId) {
    List<Event> publishes = listPublishes(consumerId);
    return publishes.stream().allMatch(publish -> getTraceId(publish) == publisherId)
        && publishes.stream()
            .anyMatch(
                publish ->
                    streamTrace(consumerId).noneMatch(event -> endsBeforeStart(event, publish)));
  }

  /**
   * Whether {@code event} handles a message from the queue of {@code delivery}, in a process that
   * had handled all its recorded messages before the process of {@code delivery} began with its
   * own.
   */
  boolean mayHandOver(Event event, Event delivery) {
    return findRoot(getTraceId(event))
        .filter(
            earlier ->
                MessageLink.shareOrderingKey(earlier.messages(), delivery.messages())
                    && Collections.disjoint(listMessageIds(earlier), listMessageIds(delivery))
                    && earlier.origin().service().equals(delivery.origin().service())
                    && streamDeliveries(earlier.origin())
                        .flatMap(own -> streamTrace(getTraceId(own)))
                        .allMatch(
                            own ->
                                streamDeliveries(delivery.origin())
                                    .allMatch(other -> endsBeforeStart(own, other))))
        .isPresent();
  }

  private Stream<Event> streamDeliveries(Origin origin) {
    return events.stream()
        .filter(
            event -> isRoot(event) && !event.messages().isEmpty() && event.origin().equals(origin));
  }

  static boolean endsBeforeStart(Event first, Event second) {
    return first.position().endMicros() + getUncertaintyMicros(first, second)
        < second.position().startMicros();
  }

  static long getUncertaintyMicros(Event first, Event second) {
    return first.origin().emitterId() == second.origin().emitterId()
        ? 0
        : Stream.of(first, second).mapToLong(event -> event.task().clockUncertaintyMicros()).sum();
  }

  static long getTraceId(Event event) {
    return event.position().traceId();
  }

  static boolean isRoot(Event event) {
    return event.kind() == EventKind.ENTRY && event.getPath().depth() == 1;
  }

  private static List<Long> listMessageIds(Event event) {
    return event.messages().stream().map(MessageLink::messageId).toList();
  }
}
