package io.raceproof.collector.lookup;

import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.CopyKey;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Event;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the batches of one lookup, in slices. One thread at a time may use it. */
final class LookupRead {
  private static final Logger LOGGER = LoggerFactory.getLogger(LookupRead.class);

  /** Takes a few milliseconds to decode, for which a more urgent lookup waits. */
  private static final int SLICE_BYTES = 1 << 20;

  private final BatchLog log;
  private final MatchCache cache;
  private final PeerMessage.LookupRequest request;
  private final Iterator<Match> entries;
  private final List<OperationSearch> searches;
  private final LongHashSet ids = new LongHashSet();
  private final List<Event> events = new ArrayList<>();
  private final List<BatchId> read = new ArrayList<>();
  private final List<BatchId> unread;
  private final List<LogEntry> corrupt = new ArrayList<>();
  private final NearestLinks links;
  private long traceBytes;
  private boolean full;

  /** A batch to read, and the lookup's ids that the log's index has for it. */
  record Match(LogEntry entry, Set<Long> ids) {}

  /** {@code skipped} are the matching batches that {@code entries} omits. */
  LookupRead(
      BatchLog log,
      MatchCache cache,
      PeerMessage.LookupRequest request,
      List<Match> entries,
      List<OperationSearch> searches,
      List<BatchId> skipped) {
    this.log = log;
    this.cache = cache;
    this.request = request;
    this.entries = entries.iterator();
    this.searches = searches;
    unread = new ArrayList<>(skipped);
    links = new NearestLinks(request.keys());
    request.keys().forEach(key -> ids.add(key.id()));
  }

  /** Returns the reply after the last slice. Blocks. */
  Optional<PeerMessage.LookupReply> readSlice() {
    for (long byteCount = 0; entries.hasNext() && (full || byteCount < SLICE_BYTES); ) {
      Match match = entries.next();
      byteCount += match.entry.getLength();
      readEntry(match);
    }
    if (entries.hasNext()) {
      return Optional.empty();
    }
    events.addAll(links.listEvents());
    searches.forEach(search -> events.addAll(search.readMatches()));
    return Optional.of(
        new PeerMessage.LookupReply(
            request.epoch(), request.requestId(), false, events, read, unread));
  }

  List<LogEntry> getCorruptEntries() {
    return corrupt;
  }

  private void readEntry(Match match) {
    LogEntry entry = match.entry;
    List<Event> matches = full ? null : readMatches(entry, match.ids);
    if (matches == null) {
      unread.add(entry.getBatchId());
      return;
    }
    Map<Boolean, List<Event>> byTraceMatch =
        matches.stream()
            .collect(Collectors.partitioningBy(event -> ids.contains(event.position().traceId())));
    List<Event> traceEvents = byTraceMatch.getOrDefault(true, List.of());
    traceBytes += LookupResult.countBytes(traceEvents);
    full =
        !links.tryAddEvents(
            byTraceMatch.getOrDefault(false, List.of()), request.maxReplyBytes() - traceBytes);
    (full ? unread : read).add(entry.getBatchId());
    if (!full) {
      events.addAll(traceEvents);
    }
  }

  /**
   * Returns the events of {@code entry} that carry one of {@code entryIds}, or null if it is
   * unreadable.
   */
  private @Nullable List<Event> readMatches(LogEntry entry, Set<Long> entryIds) {
    CopyKey copy = new CopyKey(entry.getBatchId(), entry.getReceivedMicros());
    List<Event> cached = cache.findEvents(copy, entryIds);
    if (cached != null) {
      return cached;
    }
    try {
      Batch batch = log.readBatch(entry);
      if (batch == null) {
        corrupt.add(entry);
        return null;
      }
      List<Event> found = batch.findEvents(id -> ids.contains(id) && entryIds.contains(id));
      cache.addEvents(copy, entryIds, found);
      return found;
    } catch (FormatException e) {
      LOGGER.warn("The payload of {} is malformed: {}", entry.getBatchId(), e.getMessage());
      return null;
    }
  }
}
