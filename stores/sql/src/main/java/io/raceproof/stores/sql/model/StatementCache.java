package io.raceproof.stores.sql.model;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/** Parses each statement template once. Its memory is bounded. Thread-safe. */
public final class StatementCache {
  private static final long MAX_CACHED_CHARACTERS = 1 << 20;
  private final Map<String, CompletableFuture<StatementModel>> models = new ConcurrentHashMap<>();
  private final AtomicLong cachedCharacters = new AtomicLong();
  private final Executor executor;

  /** Parsing runs on {@code executor}. */
  public StatementCache(Executor executor) {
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
    if (cachedCharacters.addAndGet(template.length()) > MAX_CACHED_CHARACTERS) {
      cachedCharacters.set(template.length());
      models.clear();
    }
    models.put(template, model);
    return model;
  }
}
