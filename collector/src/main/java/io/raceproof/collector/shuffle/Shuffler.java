package io.raceproof.collector.shuffle;

import io.raceproof.analysis.window.BatchReceipt;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the accesses of owned batches to their shards in rounds, one message per collector and
 * round. A batch's receipt goes to its emitter's owner only after every shard has confirmed its
 * round in the same epoch. A new epoch replays the log, sending each batch's accesses only to the
 * partitions that have moved since. Confined to the collector's thread.
 */
public final class Shuffler {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shuffler.class);
  private static final int MAX_ROUND_COUNT = 16;

  /** Encoding a round blocks the thread that acknowledges batches. */
  private static final long MAX_ROUND_BYTES = 2 << 20;

  private static final long RESEND_MICROS = 1_000_000;

  /**
   * A round in flight.
   *
   * @param accessItems the batches whose accesses it carries
   * @param receipts the receipts of {@code accessItems}, released when the round is confirmed
   * @param receiptItems the batches whose receipts it carries
   */
  private record Round(
      List<ShuffleQueue.Item> accessItems,
      List<BatchReceipt> receipts,
      List<ShuffleQueue.Item> receiptItems,
      Map<Long, PeerMessage.ShuffleRequest> unconfirmed) {}

  private final Peers peers;
  private final Scheduler scheduler;
  private final ShuffleQueue queue;
  private final long roundBytes;
  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private final List<ShuffleQueue.Item> confirmedItems = new ArrayList<>();
  private final List<BatchReceipt> confirmedReceipts = new ArrayList<>();
  private ChunkWriter writer = new ChunkWriter(ClusterMap.EMPTY);
  private Consumer<LogEntry> onUnreadable = entry -> {};
  private long nextRoundId;
  private long pendingEventCount;
  private long recoveredMicros;
  private boolean backlogged;

  public Shuffler(Platform platform, CollectorSettings settings, BatchLog log, Peers peers) {
    this.peers = peers;
    this.scheduler = platform.scheduler();
    this.queue = new ShuffleQueue(log, platform.createWorker("replay"), settings.getQueueBytes());
    this.roundBytes = Math.min(MAX_ROUND_BYTES, settings.getQueueBytes() / MAX_ROUND_COUNT);
  }

  /** Sets the listener for owned copies that the log cannot read back. */
  public void setUnreadableListener(Consumer<LogEntry> listener) {
    onUnreadable = listener;
  }

  public void addBatch(LogEntry entry, Batch batch) {
    pendingEventCount += entry.getEventCount();
    queue.addItem(new ShuffleQueue.Item(entry, scheduler.getMonotonicMicros(), false), batch);
  }

  /** Queues a batch that another collector owned until now. */
  public void replayBatch(LogEntry entry) {
    queue.addItem(new ShuffleQueue.Item(entry, scheduler.getMonotonicMicros(), true), null);
  }

  public void startEpoch() {
    queue.replayLog(
        streamUnfinished().flatMap(List::stream).toList(), scheduler.getMonotonicMicros());
    rounds.clear();
    confirmedItems.clear();
    confirmedReceipts.clear();
    writer = new ChunkWriter(peers.getMap());
  }

  public void sendRounds() {
    if (!peers.isSelfMember()) {
      return;
    }
    while (rounds.size() < MAX_ROUND_COUNT
        && (queue.hasLoadedItem() || !confirmedItems.isEmpty())) {
      sendRound();
    }
    backlogged = queue.peekFirst() != null;
    queue.prefetchItems(roundBytes, this::sendRounds);
  }

  public void handleReply(Member sender, PeerMessage.ShuffleReply reply) {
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
   * Returns the receive time before which every owned batch and its receipt have been confirmed.
   */
  public long getProcessedMicros() {
    return streamOldestItems()
        .mapToLong(item -> item.entry.getReceivedMicros())
        .reduce(scheduler.getWallMicros(), Math::min);
  }

  /**
   * Returns how long the oldest batch has waited, not counting replays and silent peers, which
   * refusing batches would not shorten. Call it at every tick.
   */
  public long measureLagMicros() {
    long now = scheduler.getMonotonicMicros();
    if (streamOldestItems().anyMatch(item -> item.replayed)
        || !peers.getMap().collectors().stream().allMatch(peers::isResponsive)) {
      recoveredMicros = now;
    }
    return now
        - Math.max(
            recoveredMicros,
            streamOldestItems().mapToLong(item -> item.queuedMicros).reduce(now, Math::min));
  }

  public long getPendingEventCount() {
    return pendingEventCount;
  }

  private void sendRound() {
    long roundId = nextRoundId++;
    Round round =
        new Round(
            new ArrayList<>(), new ArrayList<>(), List.copyOf(confirmedItems), new HashMap<>());
    queue.drainItems(roundBytes, (item, batch) -> addToRound(round, item, batch));
    round.unconfirmed.putAll(writer.createRequests(roundId, confirmedReceipts));
    confirmedItems.clear();
    confirmedReceipts.clear();
    if (round.unconfirmed.isEmpty()) {
      finishRound(round);
    } else {
      rounds.put(roundId, round);
      sendUntilConfirmed(roundId);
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

  private void sendUntilConfirmed(long roundId) {
    Round round = rounds.get(roundId);
    if (round == null) {
      return;
    }
    for (Member member : peers.getMap().collectors()) {
      PeerMessage.ShuffleRequest request = round.unconfirmed.get(member.incarnation());
      if (request != null) {
        peers.sendMessage(member, request);
      }
    }
    scheduler.scheduleTask(RESEND_MICROS, () -> sendUntilConfirmed(roundId));
  }

  private void finishRound(Round round) {
    round.accessItems.stream()
        .filter(item -> item.readable)
        .forEach(item -> item.entry.setShuffledEpoch(peers.getEpoch()));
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
