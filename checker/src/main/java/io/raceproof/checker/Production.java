package io.raceproof.checker;

import io.raceproof.payload.Documents;
import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Run;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The recorded events, and the orders between them that no clock error can explain. */
record Production(List<Event> events) {
  private static final Pattern ID = Pattern.compile("[\\w-]{4,}+");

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

  /** Returns the entry in whose process {@code event} ran. */
  Optional<Event> findEnclosingEntry(Event event) {
    return streamTrace(getTraceId(event))
        .filter(entry -> entry.kind() == EventKind.ENTRY && entry.origin().equals(event.origin()))
        .filter(
            entry ->
                event.getPath().isInside(entry.getPath().getPrefix(entry.getPath().depth() - 1)))
        .max(Comparator.comparingInt(entry -> entry.getPath().depth()));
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
   * Lists the later deliveries of the message of {@code delivery} to the same consumer. Equal
   * messages may share an id, so there are none unless the deliveries outnumber the publishes.
   */
  List<Event> listRedeliveries(Event delivery) {
    List<Event> deliveries =
        events.stream()
            .filter(other -> isRoot(other) && other.site().equals(delivery.site()))
            .filter(other -> !Collections.disjoint(listMessageIds(other), listMessageIds(delivery)))
            .toList();
    return deliveries.size() <= listPublishes(getTraceId(delivery)).size()
        ? List.of()
        : deliveries.stream().filter(other -> startsBefore(delivery, other)).toList();
  }

  /**
   * Whether the request that starts {@code traceId} has an id which a call or write of the trace
   * {@code causeId} may have exchanged before, and which the request of that trace lacks.
   */
  boolean mayCarryOutput(long traceId, long causeId) {
    Optional<Event> root = findRoot(traceId);
    if (root.isEmpty() || traceId == causeId) {
      return false;
    }
    Set<String> ids = collectIds(root.get());
    findRoot(causeId).map(Production::collectIds).ifPresent(ids::removeAll);
    return streamTrace(causeId)
        .filter(event -> Runs.isAction(event) && !startsBefore(root.get(), event))
        .flatMap(event -> Stream.concat(streamTexts(event), streamReplyTexts(event)))
        .anyMatch(text -> ids.stream().anyMatch(text::contains));
  }

  private static Set<String> collectIds(Event event) {
    return streamTexts(event)
        .flatMap(text -> ID.matcher(text).results())
        .map(MatchResult::group)
        .filter(word -> word.chars().anyMatch(Character::isDigit))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Stream<String> streamTexts(Event event) {
    if (event.operation().protocol() != Protocol.HTTP) {
      return Stream.of(event.operation().request().toUtf8());
    }
    RecordedRequest request = Steps.decodeRequest(event);
    return Stream.of(
        request.uri(), Documents.parseDocument(HttpBodies.decodeBody(request)).toString());
  }

  private static Stream<String> streamReplyTexts(Event event) {
    return event.kind() == EventKind.CALL
        ? Stream.of(event.operation().response().toUtf8(), Steps.describeAnswer(event).toString())
        : Stream.empty();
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

  /**
   * Whether a read that followed both writes returned the value of {@code survivor} and not that of
   * {@code replaced}, with no other recorded write of the resource that may lie in between.
   */
  boolean showsSurvivor(Event replaced, Event survivor) {
    return survivor.accesses().stream()
        .filter(write -> write.type() == AccessType.WRITE && replacesValue(write, replaced))
        .anyMatch(
            write ->
                events.stream()
                    .filter(read -> readsValue(read, write))
                    .filter(
                        read -> endsBeforeStart(replaced, read) && endsBeforeStart(survivor, read))
                    .anyMatch(
                        read ->
                            events.stream()
                                .filter(other -> !other.equals(replaced) && !other.equals(survivor))
                                .filter(
                                    other ->
                                        Steps.hasAccess(
                                            other, AccessType::isWrite, write.resource()))
                                .allMatch(
                                    other ->
                                        endsBeforeStart(other, replaced)
                                            || endsBeforeStart(read, other))));
  }

  private static boolean replacesValue(Access write, Event other) {
    return other.accesses().stream()
        .anyMatch(
            access ->
                access.type() == AccessType.WRITE
                    && access.resource().equals(write.resource())
                    && access.after().kind() != ValueSummary.Kind.UNKNOWN
                    && !access.after().isKnownEqual(write.after()));
  }

  private static boolean readsValue(Event event, Access write) {
    return event.accesses().stream()
        .anyMatch(
            access ->
                access.type() == AccessType.READ
                    && access.resource().equals(write.resource())
                    && access.before().isKnownEqual(write.after()));
  }

  static boolean endsBeforeStart(Event first, Event second) {
    return first.position().endMicros() + getUncertaintyMicros(first, second)
        < second.position().startMicros();
  }

  static boolean startsBefore(Event first, Event second) {
    return first.position().startMicros() + getUncertaintyMicros(first, second)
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
