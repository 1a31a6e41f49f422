package io.raceproof.collector.candidate;

import io.raceproof.analysis.trace.CopiedRequests;
import io.raceproof.analysis.trace.StoreAliases;
import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * The events fetched for one witness, and the bounded closure of its two traces over message links
 * in both directions. Confined to the candidates' thread.
 */
final class TraceClosure {
  private static final int MAX_TRACE_COUNT = 24;
  private static final int MAX_MESSAGE_COUNT = 64;
  private static final int MAX_CHECK_MESSAGE_COUNT = 12;

  /** One message of an event in the closure, and whether the other side's event was found. */
  record Link(long messageId, long orderingKey, Event event, boolean resolved) {
    boolean isDelivery() {
      return event.kind() == EventKind.ENTRY;
    }
  }

  private record EventKey(EventId id, long emitterId) {}

  private final Witness offeredWitness;
  private final Map<EventKey, Event> fetchedEvents = new LinkedHashMap<>();
  private final Map<Long, Map<StepPath, Event>> eventsByTrace = new HashMap<>();
  private final Map<Long, Trace> sortedTraces = new HashMap<>();
  private final Map<Long, List<Event>> eventsByMessage = new HashMap<>();
  private final List<Long> traceIds = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final Set<Long> relatedTraceIds = new LinkedHashSet<>();
  private final List<Link> checkLinks = new ArrayList<>();
  private final Set<String> omissions = new LinkedHashSet<>();
  private Set<Event> otherAttempts = Set.of();
  private Witness witness;

  private long byteCount;

  TraceClosure(Witness witness) {
    offeredWitness = witness;
    this.witness = witness;
    computeClosure();
  }

  /** Returns the offered witness, with the ids of {@link CopiedRequests} if it pairs such. */
  Witness getWitness() {
    return witness;
  }

  /** Returns the id under which collectors store the events of the trace {@code traceId}. */
  long getRecordedTraceId(long traceId) {
    if (traceId == witness.first().traceId()) {
      return offeredWitness.first().traceId();
    }
    return traceId == witness.second().traceId() ? offeredWitness.second().traceId() : traceId;
  }

  void addEvents(List<Event> events) {
    boolean changed = false;
    for (Event event : events) {
      EventKey key = new EventKey(event.getId(), event.origin().emitterId());
      Event known = fetchedEvents.get(key);
      changed |= known == null || (known.isOutline() && !event.isOutline());
      fetchedEvents.merge(key, event, Event::selectCopy);
    }
    // The rounds that wait for a delivery find only known events.
    if (!changed) {
      return;
    }
    CopiedRequests.Separation separation =
        CopiedRequests.separateRequests(
            offeredWitness,
            StoreAliases.unifyStores(fetchedEvents.values(), offeredWitness.keyHash()));
    witness = separation.witness();
    eventsByTrace.clear();
    sortedTraces.clear();
    eventsByMessage.clear();
    byteCount = 0;
    otherAttempts = CopiedRequests.findOtherAttempts(witness, separation.events());
    for (Event event : separation.events()) {
      if (!otherAttempts.isEmpty() && otherAttempts.contains(event)) {
        continue;
      }
      if (eventsByTrace
              .computeIfAbsent(event.position().traceId(), unused -> new HashMap<>())
              .putIfAbsent(event.getPath(), event)
          == null) {
        byteCount += LookupResult.countBytes(event);
        event
            .messages()
            .forEach(
                link ->
                    eventsByMessage
                        .computeIfAbsent(link.messageId(), unused -> new ArrayList<>())
                        .add(event));
      }
    }
    computeClosure();
  }

  /** Returns the witness's traces, then those linked to them, in breadth-first order. */
  List<Trace> listRequiredTraces() {
    return traceIds.stream().map(this::getTrace).toList();
  }

  /** Returns the witness's related traces that are outside the closure. */
  List<Trace> listRelatedTraces() {
    return relatedTraceIds.stream()
        .filter(id -> !traceIds.contains(id))
        .map(this::getTrace)
        .toList();
  }

  /** Describes what the limits exclude from the closure. */
  List<String> listOmissions() {
    List<String> descriptions = new ArrayList<>(omissions);
    if (otherAttempts.stream()
        .anyMatch(event -> traceIds.contains(event.position().traceId()) && mayHaveEffect(event))) {
      descriptions.add("the effects of another attempt of a retried call");
    }
    return descriptions;
  }

  private static boolean mayHaveEffect(Event event) {
    return event.kind() == EventKind.CALL
        || (event.kind() == EventKind.COMMAND && !event.messages().isEmpty())
        || event.accesses().stream().anyMatch(access -> access.type().isWrite());
  }

  long getByteCount() {
    return byteCount;
  }

  List<Link> getLinks() {
    return links;
  }

  /** Returns the services that have had a delivery of a message with {@code messageId}. */
  Set<String> listServedServices(long messageId) {
    return eventsByMessage.getOrDefault(messageId, List.of()).stream()
        .filter(event -> event.kind() == EventKind.ENTRY)
        .map(event -> event.origin().service())
        .collect(Collectors.toSet());
  }

  /** Returns the messages of the related checks. They are looked up, but never waited for. */
  List<Link> getCheckLinks() {
    return checkLinks;
  }

  /** Returns all traces of which an event was fetched, also those outside the closure. */
  List<Trace> listFetchedTraces() {
    return eventsByTrace.keySet().stream().map(this::getTrace).toList();
  }

  Trace getTrace(long traceId) {
    return sortedTraces.computeIfAbsent(
        traceId,
        id -> new Trace(id, List.copyOf(eventsByTrace.getOrDefault(id, Map.of()).values())));
  }

  private void computeClosure() {
    traceIds.clear();
    links.clear();
    omissions.clear();
    computeRelatedTraces();
    includeTrace(witness.first().traceId());
    includeTrace(witness.second().traceId());
    for (int index = 0; index < traceIds.size(); index++) {
      for (Event event : getTrace(traceIds.get(index)).events()) {
        for (MessageLink message : event.messages()) {
          if (links.size() == MAX_MESSAGE_COUNT) {
            omissions.add("the messages after the first " + MAX_MESSAGE_COUNT);
            return;
          }
          links.add(followMessage(event, message, this::includeTrace));
        }
      }
    }
  }

  /**
   * Two writes at one site may each follow a check in another trace. The workflow of that check
   * then includes its publisher and its deliveries.
   */
  private void computeRelatedTraces() {
    checkLinks.clear();
    relatedTraceIds.clear();
    relatedTraceIds.addAll(witness.relatedTraceIds());
    List<Event> events =
        witness.relatedTraceIds().stream()
            .map(this::getTrace)
            .filter(this::mayBeCheck)
            .flatMap(trace -> trace.events().stream())
            .toList();
    for (Event event : events) {
      for (MessageLink message : event.messages()) {
        if (checkLinks.size() < MAX_CHECK_MESSAGE_COUNT) {
          checkLinks.add(followMessage(event, message, this::includeRelatedTrace));
        } else {
          omissions.add(
              "the messages of earlier checks after the first " + MAX_CHECK_MESSAGE_COUNT);
        }
      }
    }
  }

  /** Whether the related {@code trace} may start the workflow of one side of the witness. */
  boolean mayBeCheck(Trace trace) {
    return witness.anomaly() == Anomaly.NONE
        && witness.signature().firstSiteId() == witness.signature().secondSiteId()
        && trace.events().stream()
            .flatMap(event -> event.accesses().stream())
            .noneMatch(
                access ->
                    access.type().isWrite() && access.resource().hashKey() == witness.keyHash());
  }

  private Link followMessage(Event event, MessageLink message, LongConsumer traceIdConsumer) {
    List<Event> found = findCounterparts(event, message.messageId());
    found.forEach(counterpart -> traceIdConsumer.accept(counterpart.position().traceId()));
    return new Link(message.messageId(), message.orderingKey(), event, !found.isEmpty());
  }

  private void includeTrace(long traceId) {
    addTraceId(traceIds, traceId, MAX_TRACE_COUNT);
  }

  private void includeRelatedTrace(long traceId) {
    addTraceId(relatedTraceIds, traceId, witness.relatedTraceIds().size() + MAX_TRACE_COUNT);
  }

  private void addTraceId(Collection<Long> ids, long traceId, int maxCount) {
    if (ids.contains(traceId)) {
      return;
    }
    if (ids.size() < maxCount) {
      ids.add(traceId);
    } else {
      omissions.add("the linked traces after the first " + MAX_TRACE_COUNT);
    }
  }

  /**
   * Returns a delivery's publish, or a publish's deliveries. Messages with equal content share an
   * id, so time picks among them: after an equal publish, only the first delivery at each site
   * counts.
   */
  private List<Event> findCounterparts(Event event, long messageId) {
    List<Event> events =
        eventsByMessage.getOrDefault(messageId, List.of()).stream()
            .sorted(Comparator.comparingLong(other -> other.position().startMicros()))
            .toList();
    if (event.kind() == EventKind.ENTRY) {
      return events.stream()
          .filter(other -> other.kind() != EventKind.ENTRY && mayPrecede(other, event))
          .reduce((earlier, later) -> later)
          .stream()
          .toList();
    }
    List<Event> deliveries = new ArrayList<>();
    boolean republished = false;
    for (Event other : events) {
      if (other.kind() != EventKind.ENTRY) {
        republished |= other.position().startMicros() > event.position().startMicros();
      } else if (mayPrecede(event, other)
          && !(republished
              && deliveries.stream().map(Event::site).anyMatch(other.site()::equals))) {
        deliveries.add(other);
      }
    }
    return deliveries;
  }

  private static boolean mayPrecede(Event publish, Event delivery) {
    return publish.position().startMicros() - publish.task().clockUncertaintyMicros()
        <= delivery.position().startMicros() + delivery.task().clockUncertaintyMicros();
  }
}
