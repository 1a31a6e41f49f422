package io.raceproof.collector.lookup;

import static io.raceproof.protocol.cluster.OperationSource.MAX_EVENT_COUNT;

import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.CopyKey;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.witness.OperationQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Scans batches for an {@link OperationQuery}: the nearest ones, and all that its {@link
 * OperationQuery#findIndexedId index} names or that its {@link OperationQuery#coversService
 * service} has sent.
 */
final class OperationSearch {
  private static final int MAX_UNINDEXED_BATCH_COUNT = 512;

  private final BatchLog log;
  private final MatchCache cache;
  private final LookupKey key;
  private final OperationQuery query;
  private final List<LogEntry> unindexedEntries;
  private final List<LogEntry> indexedEntries;

  /** Lists the batches, on the collector's thread. */
  OperationSearch(BatchLog log, MatchCache cache, LookupKey key) {
    this.cache = cache;
    this.log = log;
    this.key = key;
    query = new OperationQuery(key.emitterId(), key.id());
    unindexedEntries =
        log.listEntries(
            entry ->
                entry.isOwned()
                    && (query.coversAllEmitters()
                        || entry.getBatchId().emitterId() == key.emitterId())
                    && entry.getEventCount() > 0);
    indexedEntries =
        query.findIndexedId().stream()
            .boxed()
            .flatMap(id -> log.findEntries(id, key.fromMicros()))
            .filter(LogEntry::isOwned)
            .toList();
  }

  static List<Event> selectNearest(List<Event> events, long nearMicros) {
    return events.stream()
        .distinct()
        .sorted(
            Comparator.comparingLong(
                event -> Math.abs(event.position().startMicros() - nearMicros)))
        .limit(MAX_EVENT_COUNT)
        .toList();
  }

  /** Reads the batches until enough events match, on the cache's thread. */
  List<Event> readMatches() {
    List<LogEntry> entries = query.coversService() ? listServiceEntries() : listNearestEntries();
    // The order of batches from several emitters is not that of their events.
    int sufficientCount = query.coversAllEmitters() ? Integer.MAX_VALUE : MAX_EVENT_COUNT;
    List<Event> matches = new ArrayList<>();
    Predicate<Batch> batchFilter =
        query.selectsByKey() ? new KeyTraceFilter(query::matchesKey) : batch -> true;
    for (int index = 0; index < entries.size() && matches.size() < sufficientCount; index++) {
      readCandidates(entries.get(index), batchFilter).stream()
          .filter(query::matches)
          .forEach(matches::add);
    }
    matches.removeIf(
        event -> query.coversAllEmitters() && event.position().startMicros() >= key.nearMicros());
    return selectNearest(matches, key.nearMicros());
  }

  private List<LogEntry> listNearestEntries() {
    Stream<LogEntry> nearest =
        unindexedEntries.stream()
            .sorted(
                Comparator.comparingLong(
                    entry -> Math.abs(entry.getCreatedMicros() - key.nearMicros())))
            .limit(MAX_UNINDEXED_BATCH_COUNT);
    return Stream.concat(nearest, indexedEntries.stream()).distinct().toList();
  }

  /** Reads one batch of each emitter, because only events name their service. */
  private List<LogEntry> listServiceEntries() {
    return unindexedEntries.stream()
        .filter(entry -> entry.getCreatedMicros() >= key.fromMicros())
        .collect(Collectors.groupingBy(entry -> entry.getBatchId().emitterId()))
        .values()
        .stream()
        .filter(
            entries ->
                entries.stream()
                    .flatMap(entry -> readEvents(entry, batch -> true).stream())
                    .limit(1)
                    .anyMatch(event -> query.matchesService(event.origin())))
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(entry -> entry.getBatchId().sequence()))
        .toList();
  }

  /** Every search for a refund scans the calls to one callee, so those are decoded once. */
  private List<Event> readCandidates(LogEntry entry, Predicate<Batch> filter) {
    if (query.findIndexedId().isEmpty()) {
      return readEvents(entry, filter);
    }
    long calleeId = query.findIndexedId().getAsLong();
    CopyKey copy = new CopyKey(entry.getBatchId(), entry.getReceivedMicros());
    List<Event> calls = cache.findEvents(copy, Set.of(calleeId));
    if (calls == null) {
      List<Event> events = readEvents(entry, batch -> true);
      calls =
          events.stream()
              .filter(
                  event -> event.kind() == EventKind.CALL && LinkIds.hashCallee(event) == calleeId)
              .toList();
      // A failed read has no events, and may succeed later.
      if (!events.isEmpty()) {
        cache.putEvents(copy, calleeId, calls);
      }
    }
    return calls;
  }

  private List<Event> readEvents(LogEntry entry, Predicate<Batch> filter) {
    try {
      Batch batch = log.readBatch(entry);
      return batch == null || !filter.test(batch) ? List.of() : batch.decodeEvents();
    } catch (FormatException malformed) {
      // A trace lookup reports the batch if a witness needs it.
      return List.of();
    }
  }
}
