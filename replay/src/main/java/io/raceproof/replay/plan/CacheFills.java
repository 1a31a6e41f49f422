package io.raceproof.replay.plan;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.replay.plan.InertKeys.Use;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Recognizes a cache that is filled from data which no actor writes: a read misses, its handler
 * only reads, and then stores what it read. A flag that guards later work has the same miss and the
 * same write, but loads no value in between.
 */
final class CacheFills {
  private final Recording recording;
  private final List<Event> actorEvents;
  private final Declarations declarations;
  private final Set<Resource> writtenKeys;

  CacheFills(Recording recording, List<Event> actorEvents, Declarations declarations) {
    this.recording = recording;
    this.declarations = declarations;
    this.actorEvents = actorEvents;
    writtenKeys =
        InertKeys.streamUses(actorEvents)
            .filter(use -> use.access().type().isWrite())
            .map(use -> use.access().resource().withoutField())
            .collect(Collectors.toSet());
  }

  /**
   * Returns the sites that run only after a miss, if each of {@code uses} is a lookup or a fill of
   * {@code value}, and every lookup comes from code that fills.
   */
  Optional<Set<Site>> findMissSites(List<Use> uses, ValueSummary value) {
    List<Use> lookups = uses.stream().filter(use -> !use.access().type().isWrite()).toList();
    Set<Site> lookupSites = new HashSet<>();
    Set<Site> missSites = new HashSet<>();
    List<Use> unfilled = new ArrayList<>(lookups.stream().filter(CacheFills::isMiss).toList());
    for (Use fill : uses.stream().filter(use -> use.access().type().isWrite()).toList()) {
      Optional<Use> miss =
          unfilled.stream().filter(use -> isInSameHandler(use.event(), fill.event())).findFirst();
      if (miss.isEmpty()) {
        return Optional.empty();
      }
      List<Event> loads = listStepsBetween(miss.get().event(), fill.event());
      if (loads.isEmpty()
          || !loads.stream().allMatch(this::onlyReadsUnwrittenData)
          || !isLoaded(value, loads, fill.event())) {
        return Optional.empty();
      }
      unfilled.remove(miss.get());
      lookupSites.add(miss.get().event().site());
      loads.forEach(load -> missSites.add(load.site()));
      missSites.add(fill.event().site());
    }
    return unfilled.isEmpty()
            && lookups.stream().noneMatch(lookup -> isRefusingHit(lookup, lookups))
            && lookups.stream().allMatch(use -> lookupSites.contains(use.event().site()))
        ? Optional.of(missSites)
        : Optional.empty();
  }

  /** Whether a hit ends its handler, which then answers otherwise than after a miss. */
  private boolean isRefusingHit(Use lookup, List<Use> lookups) {
    Optional<Event> handler = recording.findEnclosingEntry(lookup.event());
    return !isMiss(lookup)
        && actorEvents.stream()
            .filter(event -> event.kind() == EventKind.CALL || Events.isWrite(event))
            .noneMatch(event -> isInSameHandler(lookup.event(), event))
        && lookups.stream()
            .filter(CacheFills::isMiss)
            .map(miss -> recording.findEnclosingEntry(miss.event()))
            .anyMatch(other -> !describeShape(other).equals(describeShape(handler)));
  }

  private static Optional<Map<String, String>> describeShape(Optional<Event> handler) {
    return handler.filter(Events::isHttpExchange).map(ResponseShapes::describeShape);
  }

  private static boolean isMiss(Use use) {
    return use.access().before().equals(ValueSummary.ABSENT);
  }

  private boolean isInSameHandler(Event earlier, Event later) {
    return Events.precedes(earlier, later)
        && recording.findEnclosingEntry(earlier).equals(recording.findEnclosingEntry(later));
  }

  /** Includes what the callees of those steps do after their responses. */
  private List<Event> listStepsBetween(Event miss, Event fill) {
    List<Event> steps =
        actorEvents.stream()
            .filter(event -> event.kind() == EventKind.COMMAND || event.kind() == EventKind.CALL)
            .filter(event -> Events.precedes(miss, event))
            .toList();
    List<Event> awaited = steps.stream().filter(event -> Events.precedes(event, fill)).toList();
    return steps.stream()
        .filter(
            event ->
                awaited.stream()
                    .anyMatch(
                        other -> other.equals(event) || event.getPath().isInside(other.getPath())))
        .toList();
  }

  /** What an unwatched callee does is unknown, unless its call is a read. */
  private boolean onlyReadsUnwrittenData(Event step) {
    return step.kind() == EventKind.CALL
        ? Events.isReadingCall(step, declarations)
            || (recording.findCalleeEntry(step).isPresent()
                && Events.findDependencyKind(step, declarations) != Dependency.Kind.EFFECT)
        : !Events.isPublish(step)
            && step.accesses().stream()
                .allMatch(
                    access ->
                        access.type() == AccessType.READ
                            && !writtenKeys.contains(access.resource().withoutField()));
  }

  /**
   * Whether {@code value} is the result of one of {@code loads} or a part of the handler's
   * response. A flag may equal any of them by chance, so 0 and 1 never count.
   */
  private boolean isLoaded(ValueSummary value, List<Event> loads, Event fill) {
    if (value.kind() == ValueSummary.Kind.NUMBER && Math.abs(value.number()) <= 1) {
      return false;
    }
    Stream<ValueSummary> replied =
        streamRepliedValues(
            Stream.concat(loads.stream(), recording.findEnclosingEntry(fill).stream()));
    return Stream.concat(InertKeys.streamUses(loads).map(use -> use.access().before()), replied)
        .anyMatch(value::isKnownEqual);
  }

  /** Streams the fields of the responses among {@code events}. */
  static Stream<ValueSummary> streamRepliedValues(Stream<Event> events) {
    return events
        .filter(Events::isHttpExchange)
        .flatMap(exchange -> HttpFields.parseResponse(exchange).values().stream())
        .map(text -> ValueSummary.of(Bytes.ofUtf8(text)));
  }
}
