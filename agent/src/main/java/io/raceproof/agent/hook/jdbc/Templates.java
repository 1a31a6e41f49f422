package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.agent.memory.BoundedCache;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.model.StatementCache;
import io.raceproof.stores.sql.model.StatementModel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Caches templates, and parses them on a background thread. Thread-safe. */
final class Templates {
  private static final int MAX_QUEUED_PARSE_COUNT = 256;
  private static final long BYTES_PER_SLOT = 80;

  /** The character tables of JSqlParser's lexer. */
  private static final long PARSER_BYTES = 5 << 20;

  private static final int MAX_CACHED_SQL_LENGTH = 4096;
  private static final long PARSE_TIMEOUT_MILLIS = 200;
  private static final long MODEL_CACHE_BYTES = 3 << 20;
  private static final StatementModel UNPARSED =
      StatementModel.ofKind(StatementModel.Kind.UNPARSED);
  private static final StatementCache MODELS =
      new StatementCache(
          AgentRuntime.getBackend().isReplay() ? Runnable::run : createExecutor(),
          MODEL_CACHE_BYTES);
  private static final Map<SqlDialect, BoundedCache<String, SqlTemplate>> TEMPLATES =
      new ConcurrentHashMap<>();

  static {
    AgentMemory.getBudget().addBytes(PARSER_BYTES + MODEL_CACHE_BYTES);
  }

  private Templates() {}

  /** Starts loading the parser's classes, ahead of the first statement. */
  static void preloadParser() {
    var unused = MODELS.getModel("UPDATE t SET n = n + ? WHERE id IN (SELECT max(id) FROM t)");
  }

  static SqlTemplate getTemplate(String sql, SqlDialect dialect) {
    BoundedCache<String, SqlTemplate> templates =
        TEMPLATES.computeIfAbsent(dialect, unused -> new BoundedCache<>());
    SqlTemplate template = templates.get(sql);
    if (template == null) {
      template = SqlTemplate.of(sql, dialect);

      if (sql.length() <= MAX_CACHED_SQL_LENGTH) {
        templates.put(sql, template, 2L * sql.length() + BYTES_PER_SLOT * template.slots().size());
      }
    }
    return template;
  }

  /** Returns an UNPARSED model if the template is new and its parsing takes too long. */
  static StatementModel getModel(SqlStatement statement) {

    try (Activation ignored = Tracer.suppress()) {
      return MODELS.getModel(statement.template()).get(PARSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return UNPARSED;
    } catch (ExecutionException | TimeoutException e) {
      return UNPARSED;
    }
  }

  /** As {@link #getModel}, without waiting for the parser. */
  static StatementModel getModelNow(SqlStatement statement) {
    return MODELS
        .getModel(statement.template())
        .exceptionally(failure -> UNPARSED)
        .getNow(UNPARSED);
  }

  private static Executor createExecutor() {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new LinkedBlockingQueue<>(MAX_QUEUED_PARSE_COUNT),
        task -> DaemonThreads.createThread("raceproof-sql-parser", task));
  }
}
