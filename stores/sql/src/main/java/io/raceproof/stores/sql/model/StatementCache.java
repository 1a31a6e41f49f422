package io.raceproof.stores.sql.model;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/** Parses each statement template once. Its memory is bounded. Thread-safe. */
public final class StatementCache {

  private final Map<String, CompletableFuture<StatementModel>> models = new ConcurrentHashMap<>();
  private final AtomicLong cachedBytes = new AtomicLong();
  private final Executor executor;
  private final long capacityBytes;

  /** Parsing runs on {@code executor}. */
  public StatementCache(Executor executor, long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.executor = executor;
  }

  /** Returns the model of {@code template}, which is UNPARSED while the executor is saturated. */
  public CompletableFuture<StatementModel> getModel(String template) {
    CompletableFuture<StatementModel> model = models.get(template);
    if (model != null) {
      return model;
    }
    try {
      model =
          CompletableFuture.supplyAsync(() -> StatementParser.parseTemplate(template), executor);
    } catch (RejectedExecutionException saturated) {
      return CompletableFuture.completedFuture(StatementModel.ofKind(StatementModel.Kind.UNPARSED));
    }
    long sizeBytes = estimateBytes(template);
    if (cachedBytes.addAndGet(sizeBytes) > capacityBytes) {
      cachedBytes.set(sizeBytes);
      models.clear();
    }
    models.put(template, model);
    return model;
  }

  /** A model has a few objects for each column and value. */
  private static long estimateBytes(String template) {
    return 512L
        + template.length()
        + 128 * template.chars().filter(character -> character == ',').count();
  }
}
