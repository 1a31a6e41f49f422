package io.raceproof.collector.shuffle;

import io.raceproof.analysis.window.BatchReceipt;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.FormatException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the accesses of queued batches to their shards in rounds, one message per collector and
 * round. A batch's receipt goes to its emitter's owner only after every shard has confirmed its
 * round in the same epoch. Accesses go only to the partitions that have moved since their last
 * delivery. Confined to the collector's thread.
 */
final class ShufflePipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShufflePipeline.class);
  private static final int MAX_ROUND_COUNT = 16;
  private static final int PREFETCH_ROUND_COUNT = 4;

  /** Encoding a round blocks the thread that acknowledges batches. */
  private static final long MAX_ROUND_BYTES = 2 << 20;

  private static final long MAX_PAUSE_MICROS = 200_000;
  private static final long RESEND_MICROS = 1_000_000;
  private static final long MAX_EJECTION_WAIT_MICROS = 5_000_000;

  /**
   * A round in flight.
   *
   * @param accessItems the batches whose accesses it carries
   * @param receipts the receipts of {@code accessItems}, released when the round is confirmed
   * @param receiptItems the batches whose receipts it carries
   */
  private record Round(
      long startMicros,
      List<ShuffleQueue.Item> accessItems,
      List<BatchReceipt> receipts,
      List<ShuffleQueue.Item> receiptItems,
      Map<Long, PeerMessage.ShuffleRequest> unconfirmed) {}

  private final Peers peers;
  private final Scheduler scheduler;
  private final ShuffleQueue queue;
  private final long roundBytes;
  private final LongSupplier roundIds;
  private final Consumer<LogEntry> onUnreadable;
  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private final List<ShuffleQueue.Item> confirmedItems = new ArrayList<>();
  private final List<BatchReceipt> confirmedReceipts = new ArrayList<>();
  private ChunkWriter writer = new ChunkWriter(ClusterMap.EMPTY);

  private long pendingEventCount;
  private long recoveredMicros;
  private long noOutlierMicros;
  private boolean backlogged;

  private int maxRoundCount = MAX_ROUND_COUNT;
  private long maxResendMicros = RESEND_MICROS;
  private int pauseFactor;
  private boolean paused;

  ShufflePipeline(
      ShuffleQueue queue,
      Peers peers,
      Scheduler scheduler,
      LongSupplier roundIds,
      Consumer<LogEntry> onUnreadable) {
    this.queue = queue;
    this.peers = peers;
    this.scheduler = scheduler;
    this.roundIds = roundIds;
    this.onUnreadable = onUnreadable;
    this.roundBytes = Math.min(MAX_ROUND_BYTES, queue.getMaxCachedBytes() / MAX_ROUND_COUNT);
  }

  void addBatch(LogEntry entry, Batch batch) {
    pendingEventCount += entry.getEventCount();
    queue.addItem(new ShuffleQueue.Item(entry, scheduler.getMonotonicMicros(), false), batch);
  }

  void replayBatch(LogEntry entry) {
    queue.addItem(new ShuffleQueue.Item(entry, scheduler.getMonotonicMicros(), true), null);
  }

  /** Starts again with {@code entries} and the batches that the previous epoch left unfinished. */
  void startEpoch(List<LogEntry> entries) {
    // A departed collector's partitions have moved, so its confirmation would be void anyway.
    rounds.values().stream()
        .filter(round -> round.unconfirmed.keySet().stream().noneMatch(peers::isActive))
        .forEach(this::markShuffled);
    queue.replayEntries(
        entries, streamUnfinished().flatMap(List::stream).toList(), scheduler.getMonotonicMicros());
    rounds.clear();
    confirmedItems.clear();
    confirmedReceipts.clear();
    writer = new ChunkWriter(peers.getMap());
  }

  /** Starts again with only the receipts of {@code entries}, in their order. */
  void startReceipts(List<LogEntry> entries) {
    startEpoch(List.of());
    queue.removeItemsBefore(Long.MAX_VALUE);
    writer.skipAccessesThrough(Long.MAX_VALUE);
    entries.forEach(this::replayBatch);
  }

  /**
   * Hands the batches from before {@code micros} to {@code target}. Call it after {@link
   * #startEpoch}.
   */
  void moveBatchesBefore(long micros, ShufflePipeline target) {
    for (ShuffleQueue.Item item : queue.removeItemsBefore(micros)) {
      long eventCount = item.replayed ? 0 : item.entry.getEventCount();
      pendingEventCount -= eventCount;
      target.pendingEventCount += eventCount;
      target.queue.addItem(item, null);
    }
  }

  /** Sends only the receipts of the batches received through {@code micros}, in this epoch. */
  void skipAccessesThrough(long micros) {
    writer.skipAccessesThrough(micros);
  }

  void setMaxRoundCount(int count) {
    maxRoundCount = count;
  }

  /** Doubles the time between the resends of a round, up to {@code micros}. */
  void setMaxResendMicros(long micros) {
    maxResendMicros = micros;
  }

  /** Follows each round by a pause of {@code factor} times the time that it took the thread. */
  void setPauseFactor(int factor) {
    pauseFactor = factor;
  }

  void sendRounds() {
    if (!peers.isSelfMember()) {
      return;
    }
    while (!paused
        && rounds.size() < maxRoundCount
        && (queue.hasLoadedItem() || !confirmedItems.isEmpty())) {
      long startMicros = scheduler.getMonotonicMicros();
      sendRound();
      pauseRounds(pauseFactor * (scheduler.getMonotonicMicros() - startMicros));
    }
    backlogged = queue.peekFirst() != null;
    queue.prefetchItems(
        PREFETCH_ROUND_COUNT * roundBytes, writer::estimateCostBytes, this::sendRounds);
  }

  void handleReply(Member sender, PeerMessage.ShuffleReply reply) {
    Round round = rounds.get(reply.roundId());
    if (round != null
        && round.unconfirmed.remove(sender.incarnation()) != null
        && round.unconfirmed.isEmpty()) {
      rounds.remove(reply.roundId());
      finishRound(round);
      if (backlogged) {
        sendRounds();
      }
    }
  }

  /**
   * Returns the receive time of the oldest batch whose receipt is not confirmed, or {@link
   * Long#MAX_VALUE}.
   */
  long getOldestMicros() {
    return streamOldestItems()
        .mapToLong(item -> item.entry.getReceivedMicros())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns how long the oldest batch has waited, not counting replays, silent peers and outliers
   * that are about to be ejected, which sampling would not shorten. Call it at every tick.
   */
  long measureLagMicros() {
    long now = scheduler.getMonotonicMicros();
    if (peers.getMonitor().getSlowPeerDelayMillis().isEmpty()) {
      noOutlierMicros = now;
    } else if (now - noOutlierMicros < MAX_EJECTION_WAIT_MICROS) {
      recoveredMicros = now;
    }
    if (streamOldestItems().anyMatch(item -> item.replayed)
        || !peers.getMap().collectors().stream().allMatch(peers::isResponsive)) {
      recoveredMicros = now;
    }
    return now
        - Math.max(
            recoveredMicros,
            streamOldestItems().mapToLong(item -> item.queuedMicros).reduce(now, Math::min));
  }

  long getPendingEventCount() {
    return pendingEventCount;
  }

  private void pauseRounds(long durationMicros) {
    if (durationMicros > 0) {
      paused = true;
      scheduler.scheduleTask(
          Math.min(MAX_PAUSE_MICROS, durationMicros),
          () -> {
            paused = false;
            sendRounds();
          });
    }
  }

  private void sendRound() {
    long roundId = roundIds.getAsLong();
    Round round =
        new Round(
            scheduler.getMonotonicMicros(),
            new ArrayList<>(),
            new ArrayList<>(),
            List.copyOf(confirmedItems),
            new HashMap<>());
    writer.startRound(peers::readsParsedAccesses);
    queue.drainItems(
        roundBytes, writer::estimateCostBytes, (item, batch) -> addToRound(round, item, batch));
    round.unconfirmed.putAll(writer.createRequests(roundId, confirmedReceipts));
    confirmedItems.clear();
    confirmedReceipts.clear();
    if (round.unconfirmed.isEmpty()) {
      finishRound(round);
    } else {
      rounds.put(roundId, round);
      sendUntilConfirmed(roundId, /* resend= */ false);
    }
  }

  /** A batch that cannot be read gets no receipt, so its windows stay incomplete. */
  private void addToRound(Round round, ShuffleQueue.Item item, @Nullable Batch batch) {
    round.accessItems.add(item);
    item.readable = batch != null;
    if (batch == null) {
      onUnreadable.accept(item.entry);
      return;
    }
    try {
      Set<Long> patternIds =
          writer.addBatch(batch, item.entry.getShuffledEpoch(), item.entry.getReceivedMicros());
      round.receipts.add(
          new BatchReceipt(batch.header(), item.entry.getReceivedMicros(), patternIds));
    } catch (FormatException e) {
      LOGGER.warn(
          "The access section of {} is malformed: {}", item.entry.getBatchId(), e.getMessage());
    }
  }

  private void sendUntilConfirmed(long roundId, boolean resend) {
    Round round = rounds.get(roundId);
    if (round == null) {
      return;
    }
    for (Member member : peers.getMap().collectors()) {
      PeerMessage.ShuffleRequest request = round.unconfirmed.get(member.incarnation());
      // A request is lost only if the peer has answered later ones. Otherwise it is still queued.
      if (request != null
          && !(resend
              && peers.getMonitor().getDelayMicros(member.incarnation())
                  >= scheduler.getMonotonicMicros() - round.startMicros)) {
        peers.sendMessage(member, request);
      }
    }
    long waitedMicros = scheduler.getMonotonicMicros() - round.startMicros;
    scheduler.scheduleTask(
        Math.max(RESEND_MICROS, Math.min(maxResendMicros, waitedMicros)),
        () -> sendUntilConfirmed(roundId, /* resend= */ true));
  }

  private void markShuffled(Round round) {
    round.accessItems.stream()
        .filter(item -> item.readable && !writer.skipsAccesses(item.entry.getReceivedMicros()))
        .forEach(item -> item.entry.setShuffledEpoch(writer.getEpoch()));
  }

  private void finishRound(Round round) {
    markShuffled(round);
    confirmedItems.addAll(round.accessItems);
    confirmedReceipts.addAll(round.receipts);
    pendingEventCount -=
        round.receiptItems.stream()
            .filter(item -> !item.replayed)
            .mapToLong(item -> item.entry.getEventCount())
            .sum();
  }

  private Stream<List<ShuffleQueue.Item>> streamUnfinished() {
    return Stream.concat(
        Stream.of(confirmedItems),
        rounds.values().stream()
            .flatMap(round -> Stream.of(round.receiptItems, round.accessItems)));
  }

  /** Returns the first item of the queue and of each stage after it. */
  private Stream<ShuffleQueue.Item> streamOldestItems() {
    return Stream.concat(
        streamUnfinished().flatMap(items -> items.stream().limit(1)),
        Stream.ofNullable(queue.peekFirst()));
  }
}
