package io.raceproof.collector.shuffle;

import io.raceproof.collector.log.BatchLog;
import io.raceproof.collector.log.LogEntry;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.batch.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owned batches that wait for a shuffle round, in order. It caches their content up to a limit
 * and reads the rest back from the log. Confined to the collector's thread.
 */
final class ShuffleQueue {
  /** Bounds the time for which a round of small batches blocks the thread. */
  private static final int MAX_ROUND_ITEM_COUNT = 1024;

  /** A batch on its way through the shuffle. */
  static final class Item {
    final LogEntry entry;
    final long queuedMicros;

    /** Whether a change of epoch queued the batch again. */
    final boolean replayed;

    /** Whether the item's latest round could read the batch. */
    boolean readable;

    private @Nullable Batch batch;
    private boolean loaded;
    private boolean removed;

    Item(LogEntry entry, long queuedMicros, boolean replayed) {
      this.entry = entry;
      this.queuedMicros = queuedMicros;
      this.replayed = replayed;
    }

    private int getCachedBytes() {
      return batch == null ? 0 : batch.bytes().length();
    }
  }

  private final BatchLog log;
  private final Worker reader;
  private final long maxCachedBytes;
  private final Deque<Item> items = new ArrayDeque<>();
  private long cachedBytes;
  private boolean reading;

  ShuffleQueue(BatchLog log, Worker reader, long maxCachedBytes) {
    this.log = log;
    this.reader = reader;
    this.maxCachedBytes = maxCachedBytes;
  }

  void addItem(Item item, @Nullable Batch batch) {
    items.add(item);
    if (batch != null && cachedBytes < maxCachedBytes) {
      cacheBatch(item, batch);
    }
  }

  /** Queues {@code entries}, keeping the items that are queued or in {@code unfinished}. */
  void replayEntries(List<LogEntry> entries, List<Item> unfinished, long monotonicMicros) {
    Map<LogEntry, Item> all = new LinkedHashMap<>();
    Stream.concat(unfinished.stream(), items.stream()).forEach(item -> all.put(item.entry, item));
    entries.forEach(entry -> all.putIfAbsent(entry, new Item(entry, monotonicMicros, true)));
    items.clear();
    all.values().stream()
        .sorted(Comparator.comparingLong(item -> item.entry.getReceivedMicros()))
        .forEach(items::add);
  }

  @Nullable Item peekFirst() {
    return items.peekFirst();
  }

  long getMaxCachedBytes() {
    return maxCachedBytes;
  }

  boolean hasLoadedItem() {
    return !items.isEmpty() && items.getFirst().loaded;
  }

  /**
   * Removes loaded items whose {@code costs} total about {@code maxBytes}. An unreadable one is
   * passed with a null batch.
   */
  void drainItems(
      long maxBytes, ToLongFunction<LogEntry> costs, BiConsumer<Item, @Nullable Batch> consumer) {
    long bytes = 0;
    for (int count = 0;
        count < MAX_ROUND_ITEM_COUNT && bytes < maxBytes && hasLoadedItem();
        count++) {
      Item item = items.removeFirst();
      bytes += costs.applyAsLong(item.entry);
      consumer.accept(item, item.batch);
      evictBatch(item);
    }
  }

  /** Removes the leading items that were received before {@code micros}, without their content. */
  List<Item> removeItemsBefore(long micros) {
    List<Item> removed = new ArrayList<>();
    while (!items.isEmpty() && items.getFirst().entry.getReceivedMicros() < micros) {
      evictBatch(items.getFirst());
      // A running prefetch may still load the original item.
      Item item = items.removeFirst();
      item.removed = true;
      removed.add(new Item(item.entry, item.queuedMicros, item.replayed));
    }
    return removed;
  }

  /**
   * Reads the uncached batches among the first {@code maxBytes}, if any, then runs {@code
   * onLoaded}.
   */
  void prefetchItems(long maxBytes, ToLongFunction<LogEntry> costs, Runnable onLoaded) {
    List<Item> missing = new ArrayList<>();
    long bytes = 0;
    Iterator<Item> iterator = items.iterator();
    for (int count = 0;
        !reading && count < MAX_ROUND_ITEM_COUNT && bytes < maxBytes && iterator.hasNext();
        count++) {
      Item item = iterator.next();
      bytes += costs.applyAsLong(item.entry);
      if (!item.loaded) {
        missing.add(item);
      }
    }
    if (missing.isEmpty()) {
      return;
    }
    reading = true;
    reader.submitTask(
        () ->
            missing.stream().map(item -> Optional.ofNullable(log.readPrefix(item.entry))).toList(),
        batches -> {
          for (int index = 0; index < missing.size(); index++) {
            if (!missing.get(index).removed) {
              cacheBatch(missing.get(index), batches.get(index).orElse(null));
            }
          }
          reading = false;
          onLoaded.run();
        },
        failure -> reading = false);
  }

  private void evictBatch(Item item) {
    cachedBytes -= item.getCachedBytes();
    item.batch = null;
    item.loaded = false;
  }

  private void cacheBatch(Item item, @Nullable Batch batch) {
    item.batch = batch;
    item.loaded = true;
    cachedBytes += item.getCachedBytes();
  }
}
