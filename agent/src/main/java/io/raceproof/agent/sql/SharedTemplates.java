package io.raceproof.agent.sql;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.agent.memory.BoundedCache;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.model.StatementCache;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The process's caches of SQL templates and their models. Thread-safe. */
public final class SharedTemplates {
  private static final int MAX_QUEUED_SHORT_COUNT = 256;
  private static final int MAX_QUEUED_LONG_COUNT = 16;

  /** The character tables of JSqlParser's lexer. */
  private static final long PARSER_BYTES = 5 << 20;

  private static final long MODEL_CACHE_BYTES = 3 << 20;

  public static final StatementCache MODELS =
      new StatementCache(
          createExecutor(MAX_QUEUED_SHORT_COUNT),
          createExecutor(MAX_QUEUED_LONG_COUNT),
          MODEL_CACHE_BYTES);

  private static final Map<SqlDialect, BoundedCache<String, SqlTemplate>> TEMPLATES =
      new ConcurrentHashMap<>();

  static {
    AgentMemory.getBudget().addBytes(PARSER_BYTES + MODEL_CACHE_BYTES);
  }

  private SharedTemplates() {}

  public static BoundedCache<String, SqlTemplate> getTemplates(SqlDialect dialect) {
    return TEMPLATES.computeIfAbsent(dialect, unused -> new BoundedCache<>());
  }

  private static Executor createExecutor(int maxQueuedCount) {
    return AgentRuntime.getBackend().isReplay()
        ? Runnable::run
        : new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(maxQueuedCount),
            task -> AgentThreads.createThread("raceproof-sql-parser", task));
  }
}
