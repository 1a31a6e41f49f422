package io.raceproof.collector.lookup;

import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.OperationQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Scans batches for an {@link OperationQuery}: the nearest ones, and all that its {@link
 * OperationQuery#findIndexedId index} names.
 */
final class OperationSearch {
  private static final int MAX_UNINDEXED_BATCH_COUNT = 512;
  private static final int MAX_EVENT_COUNT = 4;

  private final BatchLog log;
  private final LookupKey key;
  private final OperationQuery query;
  private final List<LogEntry> unindexedEntries;
  private final List<LogEntry> indexedEntries;

  /** Lists the batches, on the collector's thread. */
  OperationSearch(BatchLog log, LookupKey key) {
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

  /** Reads the batches until enough events match, on any thread. */
  List<Event> readMatches() {
    Stream<LogEntry> nearest =
        unindexedEntries.stream()
            .sorted(
                Comparator.comparingLong(
                    entry -> Math.abs(entry.getCreatedMicros() - key.nearMicros())))
            .limit(MAX_UNINDEXED_BATCH_COUNT);
    List<LogEntry> entries = Stream.concat(nearest, indexedEntries.stream()).distinct().toList();
    // The order of batches from several emitters is not that of their events.
    int sufficientCount = query.coversAllEmitters() ? Integer.MAX_VALUE : MAX_EVENT_COUNT;
    List<Event> matches = new ArrayList<>();
    for (int index = 0; index < entries.size() && matches.size() < sufficientCount; index++) {
      try {
        Batch batch = log.readBatch(entries.get(index));
        if (batch != null) {
          batch.decodeEvents().stream().filter(query::matches).forEach(matches::add);
        }
      } catch (FormatException malformed) {
        // A trace lookup reports the batch if a witness needs it.
      }
    }
    matches.removeIf(
        event -> query.coversAllEmitters() && event.position().startMicros() >= key.nearMicros());
    return selectNearest(matches, key.nearMicros());
  }
}
