package io.raceproof.collector.lookup;

import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.OperationQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Asks every collector of one epoch for the events of some ids. If one is slow to read, the other
 * copies of its batches are used. A lookup fails if the epoch changes. Confined to the collector's
 * thread.
 *
 * <p>Lookups begin with a small limit on each reply. Those that exceed it are repeated with the
 * maximum, one at a time, which bounds the memory of the replies.
 */
public final class LookupClient implements Lookups {
  private static final long RETRY_MICROS = 2_000_000;

  /** The last of several slow collectors gets this multiple of the others' time in addition. */
  private static final int OUTLIER_FACTOR = 3;

  private static final int SMALL_REPLY_BYTES = 2 << 20;

  /** How many full replies one lookup keeps, however many collectors answer. */
  private static final int MAX_FULL_REPLY_COUNT = 2;

  private record Lookup(
      PeerMessage.LookupRequest request,
      Map<Long, PeerMessage.LookupReply> replies,
      Consumer<LookupResult> onResult,
      Runnable onFailure,
      long createdMicros,
      Set<Long> slowIncarnations,
      Map<Long, Long> byteCounts) {
    boolean hasFinalReply(Member member) {
      PeerMessage.LookupReply reply = replies.get(member.incarnation());
      return reply != null && !reply.interim();
    }

    boolean isLarge() {
      return request.maxReplyBytes() > SMALL_REPLY_BYTES;
    }
  }

  private final Peers peers;
  private final Scheduler scheduler;
  private final Map<Long, Lookup> lookups = new LinkedHashMap<>();
  private final Deque<Lookup> waitingLargeLookups = new ArrayDeque<>();
  private long nextRequestId;

  public LookupClient(Peers peers, Scheduler scheduler) {
    this.peers = peers;
    this.scheduler = scheduler;
  }

  @Override
  public void startLookup(
      List<LookupKey> keys, Consumer<LookupResult> onResult, Runnable onFailure) {
    startRequest(
        new PeerMessage.LookupRequest(
            peers.getEpoch(), nextRequestId++, keys, false, SMALL_REPLY_BYTES),
        onResult,
        onFailure);
  }

  /** Completes {@code result} as {@link OperationSource#findOperations} describes. */
  public void findOperations(
      OperationQuery query, long nearMicros, CompletableFuture<List<Event>> result) {
    startLookup(
        List.of(LookupKey.ofOperation(query, nearMicros)),
        found -> result.complete(OperationSearch.selectNearest(found.events(), nearMicros)),
        () -> findOperations(query, nearMicros, result));
  }

  @Override
  public int getPendingCount() {
    return lookups.size() + waitingLargeLookups.size();
  }

  public void startEpoch() {
    List<Lookup> failed =
        Stream.concat(lookups.values().stream(), waitingLargeLookups.stream()).toList();
    waitingLargeLookups.clear();
    lookups.clear();
    failed.forEach(lookup -> lookup.onFailure.run());
  }

  public void handleReply(Member sender, PeerMessage.LookupReply reply) {
    Lookup lookup = lookups.get(reply.requestId());
    if (lookup == null) {
      return;
    }
    if (!lookup.hasFinalReply(sender)) {
      lookup.replies.put(sender.incarnation(), limitReply(lookup, sender, reply));
    }
    if (reply.interim()) {
      lookup.slowIncarnations.add(sender.incarnation());
    }
    long interimCount =
        lookup.replies.values().stream().filter(PeerMessage.LookupReply::interim).count();
    if (lookup.replies.size() < peers.getMap().collectors().size() || interimCount > 1) {
      return;
    }
    if (interimCount == 0
        || lookup.slowIncarnations.size() == 1
        || lookup.request.includeReplicas()) {
      finishLookup(lookup, interimCount > 0);
    } else {
      // Among several slow collectors one is always the last, and replicas would triple the reads.
      scheduler.scheduleTask(
          OUTLIER_FACTOR * (scheduler.getMonotonicMicros() - lookup.createdMicros),
          () -> {
            if (lookups.containsKey(reply.requestId())) {
              finishLookup(lookup, /* interim= */ true);
            }
          });
    }
  }

  /** Treats the batches of a reply that does not fit as unread. */
  private static PeerMessage.LookupReply limitReply(
      Lookup lookup, Member sender, PeerMessage.LookupReply reply) {
    long byteCount = LookupResult.countBytes(reply.events());
    long keptBytes = lookup.byteCounts.values().stream().mapToLong(Long::longValue).sum();
    if (keptBytes + byteCount <= (long) MAX_FULL_REPLY_COUNT * lookup.request.maxReplyBytes()
        || reply.readBatches().isEmpty()) {
      lookup.byteCounts.put(sender.incarnation(), byteCount);
      return reply;
    }
    return new PeerMessage.LookupReply(
        reply.epoch(),
        reply.requestId(),
        false,
        List.of(),
        List.of(),
        Stream.concat(reply.readBatches().stream(), reply.unreadBatches().stream()).toList());
  }

  private void startRequest(
      PeerMessage.LookupRequest request, Consumer<LookupResult> onResult, Runnable onFailure) {
    Lookup lookup =
        new Lookup(
            request,
            new LinkedHashMap<>(),
            onResult,
            onFailure,
            scheduler.getMonotonicMicros(),
            new HashSet<>(),
            new HashMap<>());
    if (lookup.isLarge()) {
      waitingLargeLookups.add(lookup);
      startNextLargeLookup();
    } else {
      sendLookup(lookup);
    }
  }

  private void startNextLargeLookup() {
    if (!waitingLargeLookups.isEmpty() && lookups.values().stream().noneMatch(Lookup::isLarge)) {
      sendLookup(waitingLargeLookups.remove());
    }
  }

  private void sendLookup(Lookup lookup) {
    lookups.put(lookup.request.requestId(), lookup);
    sendUntilAnswered(lookup.request.requestId());
  }

  private void sendUntilAnswered(long requestId) {
    Lookup lookup = lookups.get(requestId);
    if (lookup != null) {
      peers.getMap().collectors().stream()
          .filter(member -> !lookup.hasFinalReply(member))
          .forEach(member -> peers.sendMessage(member, lookup.request));
      scheduler.scheduleTask(RETRY_MICROS, () -> sendUntilAnswered(requestId));
    }
  }

  private void finishLookup(Lookup lookup, boolean interim) {
    Set<BatchId> unread = new LinkedHashSet<>();
    lookup.replies.values().forEach(reply -> unread.addAll(reply.unreadBatches()));
    lookup.replies.values().forEach(reply -> reply.readBatches().forEach(unread::remove));
    boolean needsLargeLookup =
        !lookup.isLarge()
            && lookup.replies.values().stream()
                .anyMatch(
                    reply ->
                        !reply.interim() && !Collections.disjoint(unread, reply.unreadBatches()));
    if (interim && !unread.isEmpty() && lookup.request.includeReplicas() && !needsLargeLookup) {
      return;
    }
    lookups.remove(lookup.request.requestId());
    startNextLargeLookup();
    if (needsLargeLookup || (!unread.isEmpty() && !lookup.request.includeReplicas())) {
      startRequest(
          new PeerMessage.LookupRequest(
              peers.getEpoch(),
              nextRequestId++,
              lookup.request.keys(),
              true,
              needsLargeLookup ? PeerMessage.LookupRequest.MAX_REPLY_BYTES : SMALL_REPLY_BYTES),
          lookup.onResult,
          lookup.onFailure);
      return;
    }
    List<Event> events = new ArrayList<>();

    for (PeerMessage.LookupReply reply : lookup.replies.values()) {
      events.addAll(reply.events());
    }
    List<MissingEvidence> missing =
        unread.stream()
            .map(
                id ->
                    new MissingEvidence(
                        MissingEvidence.Cause.PARTIAL_TRACE,
                        id.emitterId(),
                        id.sequence(),
                        id.sequence(),
                        "a batch has no readable copy, or lies past the size limit of a trace"))
            .toList();
    lookup.onResult.accept(new LookupResult(events, missing));
  }
}
