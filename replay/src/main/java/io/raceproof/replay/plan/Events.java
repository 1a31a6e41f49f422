package io.raceproof.replay.plan;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.stores.api.StoreDrivers;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Predicates on single events and pairs of events, recorded or replayed. */
public final class Events {
  public static final Comparator<Event> BY_START =
      Comparator.comparingLong(event -> event.position().startMicros());

  private Events() {}

  public static boolean isDelivery(Event event) {
    return event.kind() == EventKind.ENTRY && !event.messages().isEmpty();
  }

  /** Whether {@code event} is an HTTP request with its response. */
  public static boolean isHttpExchange(Event event) {
    return event.operation().protocol() == Protocol.HTTP && !event.operation().response().isEmpty();
  }

  public static boolean isPublish(Event event) {
    return event.kind() == EventKind.COMMAND && !event.messages().isEmpty();
  }

  public static boolean isWrite(Event event) {
    return event.accesses().stream().anyMatch(access -> access.type().isWrite());
  }

  static boolean isInsert(Event event) {
    return event.operation().protocol().isDatabase()
        && event.accesses().stream().anyMatch(access -> access.type() == AccessType.APPEND);
  }

  /** Whether {@code command} only reads, and finds its keys absent. */
  static boolean findsNothing(Event command) {
    return command.accesses().stream()
        .allMatch(
            access ->
                !access.type().isWrite() && access.before().kind() == ValueSummary.Kind.ABSENT);
  }

  public static boolean shareMessage(Event first, Event second) {
    return first.messages().stream()
        .anyMatch(
            link ->
                second.messages().stream()
                    .anyMatch(other -> other.messageId() == link.messageId()));
  }

  /** Whether the broker hands out the two events' messages in publish order. */
  public static boolean shareQueue(Event first, Event second) {
    return MessageLink.shareOrderingKey(first.messages(), second.messages());
  }

  public static boolean reachesConsumer(Event publish, Event entry) {
    return Events.isDelivery(entry)
        && entry.operation().protocol() == publish.operation().protocol()
        && StoreDrivers.getBrokerDriver(publish).reachesConsumer(publish, entry);
  }

  /** Whether the events access one resource and at least one of them may write it. */
  public static boolean conflict(Event first, Event second) {
    return hasAccessPair(
        first,
        second,
        (access, other) ->
            access.resource().overlaps(other.resource())
                && (access.type() != AccessType.READ || other.type() != AccessType.READ));
  }

  /** Whether the program order of one trace puts {@code earlier} before {@code later}. */
  static boolean precedes(Event earlier, Event later) {
    return earlier.position().traceId() == later.position().traceId()
        && earlier.position().label().precedes(later.position().label())
        && !later.position().label().unjoined().contains(earlier.getPath())
        // A call's reply follows the work behind it.
        && !(earlier.kind() == EventKind.CALL && later.getPath().isInside(earlier.getPath()));
  }

  /** Whether an access of {@code first} and one of {@code second} satisfy {@code condition}. */
  static boolean hasAccessPair(Event first, Event second, BiPredicate<Access, Access> condition) {
    return first.accesses().stream()
        .anyMatch(
            access -> second.accesses().stream().anyMatch(other -> condition.test(access, other)));
  }

  /**
   * Whether a time of {@code first} precedes a time of {@code second} whatever their clocks'
   * errors.
   */
  public static boolean isCertainlyBefore(
      long firstMicros, Event first, long secondMicros, Event second) {
    return firstMicros + first.getUncertaintyMicros(second) < secondMicros;
  }

  /** Returns the results of the increments among {@code events}, and their generated keys. */
  public static Set<String> findAllocatedIds(Stream<Event> events) {
    return events.flatMap(event -> listAllocatedIds(event).stream()).collect(Collectors.toSet());
  }

  static List<String> listAllocatedIds(Event event) {
    return Stream.concat(
            event.accesses().stream()
                .filter(Access::isUnitIncrement)
                .map(access -> Long.toString(access.after().number())),
            StoreDrivers.findStoreDriver(event.operation().protocol()).stream()
                .flatMap(driver -> driver.listAllocatedIds(event).stream()))
        .toList();
  }

  /** Returns a call's method, target and generalized path. */
  public static String describeRoute(Event call) {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return request.method()
        + " "
        + call.operation().target()
        + KeyPattern.inferPattern(request.getPath());
  }

  public static Dependency.Kind findDependencyKind(Event call, Declarations declarations) {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return declarations
        .findDependency(request.method(), call.operation().target() + request.getPath())
        .map(Dependency::kind)
        .orElse(Dependency.Kind.OPAQUE);
  }

  /** Whether {@code call} is a declared query, or has a safe method and no declaration. */
  public static boolean isReadingCall(Event call, Declarations declarations) {
    Dependency.Kind kind = findDependencyKind(call, declarations);
    return kind == Dependency.Kind.QUERY
        || (kind == Dependency.Kind.OPAQUE && Messages.hasSafeMethod(call));
  }

  /**
   * Returns a copy of the entry {@code template} at another position, so that it shares no random
   * values with it.
   */
  public static Event moveEntry(Event template, long traceId, StepPath path) {
    Position old = template.position();
    return new Event(
        template.kind(),
        template.origin(),
        template.site(),
        new Position(
            traceId,
            new Label(path, List.of(), false),
            old.traceStartMicros(),
            old.startMicros(),
            old.endMicros()),
        template.task(),
        template.operation(),
        template.accesses(),
        template.messages());
  }
}
