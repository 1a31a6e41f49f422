package io.raceproof.collector.lookup;

import io.raceproof.collector.peer.LookupKey;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.LinkIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * For each key of a lookup, the events that link to its id and are nearest to its time. Adding
 * events costs only the keys that they name. Not thread-safe.
 */
final class NearestLinks {
  private static final int MAX_EVENT_COUNT = 16;

  private final Map<Long, List<LookupKey>> keysById;
  private final Map<LookupKey, List<Event>> eventsByKey = new LinkedHashMap<>();
  private long byteCount;

  NearestLinks(List<LookupKey> keys) {
    keys.forEach(key -> eventsByKey.put(key, List.of()));
    keysById = eventsByKey.keySet().stream().collect(Collectors.groupingBy(LookupKey::id));
  }

  /** Returns false and changes nothing if the kept events would exceed {@code maxBytes}. */
  boolean tryAddEvents(List<Event> events, long maxBytes) {
    Map<LookupKey, List<Event>> changed = new HashMap<>();
    for (Event event : events) {
      LinkIds.streamIds(event)
          .boxed()
          .flatMap(id -> keysById.getOrDefault(id, List.of()).stream())
          .forEach(
              key ->
                  changed
                      .computeIfAbsent(key, unused -> new ArrayList<>(getEvents(key)))
                      .add(event));
    }
    changed.replaceAll(NearestLinks::selectNearest);
    long nextByteCount = byteCount;
    for (Map.Entry<LookupKey, List<Event>> entry : changed.entrySet()) {
      nextByteCount +=
          LookupResult.countBytes(entry.getValue())
              - LookupResult.countBytes(getEvents(entry.getKey()));
    }
    if (nextByteCount > maxBytes) {
      return false;
    }
    byteCount = nextByteCount;
    eventsByKey.putAll(changed);
    return true;
  }

  List<Event> listEvents() {
    return eventsByKey.values().stream().flatMap(List::stream).toList();
  }

  private List<Event> getEvents(LookupKey key) {
    return eventsByKey.getOrDefault(key, List.of());
  }

  private static List<Event> selectNearest(LookupKey key, List<Event> events) {
    Map<EventId, Event> distinct = new LinkedHashMap<>();
    events.forEach(event -> distinct.putIfAbsent(event.getId(), event));
    return distinct.values().stream()
        .sorted(
            Comparator.comparingLong(
                event -> Math.abs(event.position().startMicros() - key.nearMicros())))
        .limit(MAX_EVENT_COUNT)
        .toList();
  }
}
