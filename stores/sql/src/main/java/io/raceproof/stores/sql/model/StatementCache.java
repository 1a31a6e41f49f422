package io.raceproof.stores.sql.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Parses each statement template once. Its memory is bounded, and long templates, such as generated
 * inserts of many rows, neither evict nor delay short ones. Thread-safe.
 */
public final class StatementCache {
  /** A longer template is not parsed. */
  static final int MAX_TEMPLATE_LENGTH = 64 * 1024;

  private static final int MAX_SHORT_LENGTH = 2048;

  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final Executor shortExecutor;
  private final Executor longExecutor;
  private final long capacityBytes;

  /** Guarded by this. */
  private long cachedBytes;

  private record Entry(String template, CompletableFuture<StatementModel> model, long sizeBytes) {}

  /** Parsing runs on {@code executor}. */
  public StatementCache(Executor executor, long capacityBytes) {
    this(executor, executor, capacityBytes);
  }

  /** Parsing runs on one of the executors, by the template's length. */
  public StatementCache(Executor shortExecutor, Executor longExecutor, long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.shortExecutor = shortExecutor;
    this.longExecutor = longExecutor;
  }

  /** Returns the model of {@code template}, which is UNPARSED while its executor is saturated. */
  public CompletableFuture<StatementModel> getModel(String template) {
    if (template.length() > MAX_TEMPLATE_LENGTH) {
      return getUnparsedModel();
    }
    Entry entry = entries.get(template);
    if (entry != null) {
      return entry.model;
    }
    try {
      CompletableFuture<StatementModel> model =
          CompletableFuture.supplyAsync(
              () -> StatementParser.parseTemplate(template),
              template.length() <= MAX_SHORT_LENGTH ? shortExecutor : longExecutor);
      addEntry(new Entry(template, model, estimateBytes(template)));
      return model;
    } catch (RejectedExecutionException saturated) {
      return getUnparsedModel();
    }
  }

  private static CompletableFuture<StatementModel> getUnparsedModel() {
    return CompletableFuture.completedFuture(StatementModel.ofKind(StatementModel.Kind.UNPARSED));
  }

  /** Past the capacity, evicts the largest entries until half of it is free. */
  private synchronized void addEntry(Entry added) {
    if (cachedBytes + added.sizeBytes > capacityBytes) {
      List<Entry> bySize = new ArrayList<>(entries.values());
      bySize.sort(Comparator.comparingLong(Entry::sizeBytes));
      while (!bySize.isEmpty() && cachedBytes > capacityBytes / 2) {
        Entry largest = bySize.remove(bySize.size() - 1);
        entries.remove(largest.template);
        cachedBytes -= largest.sizeBytes;
      }
    }
    if (entries.putIfAbsent(added.template, added) == null) {
      cachedBytes += added.sizeBytes;
    }
  }

  /** A model has a few objects for each column and value. */
  private static long estimateBytes(String template) {
    return 512L
        + template.length()
        + 128 * template.chars().filter(character -> character == ',').count();
  }
}
