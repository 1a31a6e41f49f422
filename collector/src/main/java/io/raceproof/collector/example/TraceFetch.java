package io.raceproof.collector.example;

import io.raceproof.collector.peer.LookupKey;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Fetches some traces and the deliveries that they caused. Confined to the collector's thread. */
final class TraceFetch {
  private static final int MAX_ROUND_COUNT = 7;
  private static final int MAX_MESSAGES_PER_TRACE = 8;
  private static final long CLOCK_MARGIN_MICROS = 2_000_000;

  private final ExampleService.EventLookup lookup;
  private final List<Long> traceIds;
  private final Consumer<ExampleExtractor> onResult;
  private final Map<EventId, Event> events = new HashMap<>();
  private final Set<Long> requestedIds = new HashSet<>();
  private int roundCount;

  private TraceFetch(
      ExampleService.EventLookup lookup, List<Long> traceIds, Consumer<ExampleExtractor> onResult) {
    this.lookup = lookup;
    this.traceIds = traceIds;
    this.onResult = onResult;
  }

  /**
   * Passes to {@code onResult} whatever the collectors have of the traces in {@code
   * startMicrosByTrace}.
   */
  static void start(
      ExampleService.EventLookup lookup,
      Map<Long, Long> startMicrosByTrace,
      Consumer<ExampleExtractor> onResult) {
    List<LookupKey> keys = new ArrayList<>();
    startMicrosByTrace.forEach(
        (id, micros) -> keys.add(createKey(LookupKey.Kind.TRACE, id, micros)));
    new TraceFetch(lookup, List.copyOf(startMicrosByTrace.keySet()), onResult).startRound(keys);
  }

  /** Returns the publishes of {@code trace} whose deliveries are fetched. */
  static Stream<Event> streamPublishes(Trace trace) {
    return trace.events().stream()
        .filter(ExampleExtractor::isPublish)
        .limit(MAX_MESSAGES_PER_TRACE);
  }

  static LookupKey createMessageKey(Event publish) {
    return createKey(
        LookupKey.Kind.MESSAGE,
        publish.messages().get(0).messageId(),
        publish.position().startMicros());
  }

  private void startRound(List<LookupKey> keys) {
    keys.removeIf(key -> !requestedIds.add(key.id()));
    if (keys.isEmpty() || roundCount++ == MAX_ROUND_COUNT) {
      onResult.accept(new ExampleExtractor(events.values()));
      return;
    }
    lookup.findEvents(
        keys,
        found -> {
          found.forEach(event -> events.merge(event.getId(), event, Event::selectCopy));
          startRound(listLinkedKeys());
        });
  }

  private List<LookupKey> listLinkedKeys() {
    ExampleExtractor extractor = new ExampleExtractor(events.values());
    List<LookupKey> keys = new ArrayList<>();
    for (long traceId : traceIds) {
      for (Trace trace : extractor.listCausedTraces(traceId)) {
        long startMicros = trace.events().get(0).position().traceStartMicros();
        keys.add(createKey(LookupKey.Kind.TRACE, trace.traceId(), startMicros));
        streamPublishes(trace).map(TraceFetch::createMessageKey).forEach(keys::add);
      }
    }
    return keys;
  }

  private static LookupKey createKey(LookupKey.Kind kind, long id, long micros) {
    return new LookupKey(kind, id, Math.max(0, micros - CLOCK_MARGIN_MICROS), micros);
  }
}
