package io.raceproof.collector.lookup;

import io.raceproof.collector.log.CopyKey;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.LinkIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The events that recent lookups found in each batch. Many witnesses share a slow request or a
 * related trace, and each lookup of it would decompress a whole batch for every service. A batch
 * never changes. Confined to one worker.
 */
final class MatchCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private record Key(CopyKey copy, long id) {}

  private final long maxBytes;

  /** In access order. */
  private final Map<Key, List<Event>> eventsByKey = new LinkedHashMap<>(16, 0.75f, true);

  private long byteCount;

  MatchCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the batch's events that carry one of {@code ids}, or null unless all are cached. */
  @Nullable List<Event> findEvents(CopyKey copy, Set<Long> ids) {
    List<Event> events = new ArrayList<>();
    Set<Event> added = Collections.newSetFromMap(new IdentityHashMap<>());
    for (long id : ids) {
      List<Event> cached = eventsByKey.get(new Key(copy, id));
      if (cached == null) {
        return null;
      }
      cached.stream().filter(added::add).forEach(events::add);
    }
    return events;
  }

  /** {@code events} are all of the batch's events that carry one of {@code ids}. */
  void addEvents(CopyKey copy, Set<Long> ids, List<Event> events) {
    Map<Long, List<Event>> eventsById = new LinkedHashMap<>();
    ids.forEach(id -> eventsById.put(id, new ArrayList<>()));
    for (Event event : events) {
      LongConsumer addEvent =
          id -> {
            List<Event> list = eventsById.get(id);
            if (list != null) {
              list.add(event);
            }
          };
      addEvent.accept(event.position().traceId());
      LinkIds.visitIds(event, addEvent, calleeId -> {});
    }
    eventsById.forEach((id, list) -> putEvents(copy, id, list));
  }

  /** {@code events} are all of the batch's events that a lookup of {@code id} needs. */
  void putEvents(CopyKey copy, long id, List<Event> events) {
    List<Event> replaced = eventsByKey.put(new Key(copy, id), events);
    byteCount += countBytes(events) - (replaced == null ? 0 : countBytes(replaced));
    for (Iterator<List<Event>> oldest = eventsByKey.values().iterator(); byteCount > maxBytes; ) {
      byteCount -= countBytes(oldest.next());
      oldest.remove();
    }
  }

  private static long countBytes(List<Event> events) {
    return ENTRY_OVERHEAD_BYTES + LookupResult.countBytes(events);
  }
}
