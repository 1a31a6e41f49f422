package io.raceproof.collector.lookup;

import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.cluster.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers lookups from the log: the in-memory index selects batches, and a worker decompresses
 * them. Confined to the collector's thread.
 */
public final class LookupServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LookupServer.class);
  private static final int MAX_TRACE_BATCH_COUNT = 1024;
  private static final int MAX_MESSAGE_BATCH_COUNT = 128;

  private static final long INTERIM_REPLY_MICROS = 500_000;

  private record RequestId(long incarnation, long requestId) {}

  private final BatchLog log;
  private final Peers peers;
  private final ReadScheduler reads;
  private final MatchCache cache;

  /** A search decodes hundreds of batches at once, so candidates' lookups must not wait for it. */
  private final ReadScheduler searchReads;

  private final MatchCache searchCache;
  private final Consumer<LogEntry> onUnreadable;

  private final Set<RequestId> running = new HashSet<>();

  public LookupServer(
      BatchLog log,
      Peers peers,
      Worker worker,
      Worker searchWorker,
      long cacheBytes,
      Consumer<LogEntry> onUnreadable) {
    cache = new MatchCache(cacheBytes);
    searchCache = new MatchCache(cacheBytes);
    searchReads = new ReadScheduler(searchWorker, peers.getClock());
    this.onUnreadable = onUnreadable;
    this.log = log;
    this.peers = peers;
    this.reads = new ReadScheduler(worker, peers.getClock());
  }

  public void handleRequest(Member sender, PeerMessage.LookupRequest request) {
    RequestId id = new RequestId(sender.incarnation(), request.requestId());
    if (!running.add(id)) {
      return;
    }
    Set<LogEntry> entries = new LinkedHashSet<>();
    Map<LogEntry, Set<Long>> idsByEntry = new HashMap<>();
    List<BatchId> unread = new ArrayList<>();
    List<OperationSearch> searches = new ArrayList<>();
    for (LookupKey key : request.keys()) {
      if (key.kind() == LookupKey.Kind.OPERATION) {
        searches.add(new OperationSearch(log, searchCache, key));
        continue;
      }
      List<LogEntry> matches =
          log.findEntries(key.id(), key.fromMicros())
              .filter(entry -> entry.isOwned() || request.includeReplicas())
              .sorted(
                  Comparator.comparingLong(
                      entry -> Math.abs(entry.getCreatedMicros() - key.nearMicros())))
              .toList();
      matches.forEach(
          entry ->
              idsByEntry.computeIfAbsent(entry, unused -> new LinkedHashSet<>()).add(key.id()));
      if (key.kind() == LookupKey.Kind.TRACE) {
        matches.stream().limit(MAX_TRACE_BATCH_COUNT).forEach(entries::add);
        matches.stream()
            .skip(MAX_TRACE_BATCH_COUNT)
            .forEach(entry -> unread.add(entry.getBatchId()));
      } else {
        matches.stream().limit(MAX_MESSAGE_BATCH_COUNT).forEach(entries::add);
      }
    }
    if (searches.isEmpty() && entries.isEmpty()) {
      // In a large cluster, most collectors have nothing, and need no worker and no timer.
      running.remove(id);
      peers.sendMessage(
          sender,
          new PeerMessage.LookupReply(
              request.epoch(), request.requestId(), false, List.of(), List.of(), List.of()));
      return;
    }
    if (searches.isEmpty()) {
      List<BatchId> matchingIds =
          Stream.concat(unread.stream(), entries.stream().map(LogEntry::getBatchId)).toList();
      peers
          .getClock()
          .scheduleTask(
              INTERIM_REPLY_MICROS,
              () -> {
                if (running.contains(id)) {
                  peers.sendMessage(
                      sender,
                      new PeerMessage.LookupReply(
                          request.epoch(),
                          request.requestId(),
                          true,
                          List.of(),
                          List.of(),
                          matchingIds));
                }
              });
    }
    // If both copies are read, each holder spends its limit on its own batches first.
    List<LookupRead.Match> ownedFirst =
        entries.stream()
            .sorted(Comparator.comparing(entry -> !entry.isOwned()))
            .map(entry -> new LookupRead.Match(entry, idsByEntry.getOrDefault(entry, Set.of())))
            .toList();
    LookupRead read =
        new LookupRead(
            log, searches.isEmpty() ? cache : searchCache, request, ownedFirst, searches, unread);
    (searches.isEmpty() ? reads : searchReads)
        .submitRead(
            entries.stream().mapToLong(LogEntry::getLength).sum(),
            read::readSlice,
            reply -> {
              read.getCorruptEntries().stream()
                  .filter(entry -> !entry.isUnreadable())
                  .forEach(onUnreadable);
              running.remove(id);
              peers.sendMessage(sender, reply);
            },
            failure -> {
              running.remove(id);
              LOGGER.warn("Lookup {} of {} failed", request.requestId(), sender.id(), failure);
            });
  }
}
