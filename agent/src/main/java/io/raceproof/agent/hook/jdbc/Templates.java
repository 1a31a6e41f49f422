package io.raceproof.agent.hook.jdbc;

import static io.raceproof.agent.sql.SharedTemplates.MODELS;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.memory.BoundedCache;
import io.raceproof.agent.sql.SharedTemplates;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.model.StatementModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Caches templates, and parses them on a background thread. Thread-safe. */
final class Templates {
  private static final long BYTES_PER_SLOT = 80;
  private static final int MAX_CACHED_SQL_LENGTH = 4096;
  private static final long PARSE_TIMEOUT_NANOS = 200_000_000;
  private static final StatementModel UNPARSED =
      StatementModel.ofKind(StatementModel.Kind.UNPARSED);

  private Templates() {}

  /** Starts loading the parser's classes, ahead of the first statement. */
  static void preloadParser() {
    var unused = MODELS.getModel("UPDATE t SET n = n + ? WHERE id IN (SELECT max(id) FROM t)");
  }

  /** Whether the application has recently used {@code sql}. */
  static boolean isCached(String sql, SqlDialect dialect) {
    return SharedTemplates.getTemplates(dialect).get(sql) != null;
  }

  static SqlTemplate getTemplate(String sql, SqlDialect dialect) {
    BoundedCache<String, SqlTemplate> templates = SharedTemplates.getTemplates(dialect);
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
    return awaitModel(requestModel(statement.template()), PARSE_TIMEOUT_NANOS);
  }

  /** As {@link #getModel}, with one timeout for all {@code statements}. */
  static List<StatementModel> listModels(List<SqlStatement> statements) {
    if (statements.size() == 1) {
      return List.of(getModel(statements.get(0)));
    }
    long deadlineNanos = System.nanoTime() + PARSE_TIMEOUT_NANOS;
    Map<String, CompletableFuture<StatementModel>> requested = new HashMap<>();
    List<StatementModel> models = new ArrayList<>(statements.size());
    for (SqlStatement statement : statements) {
      models.add(
          awaitModel(
              requested.computeIfAbsent(statement.template(), Templates::requestModel),
              deadlineNanos - System.nanoTime()));
    }
    return models;
  }

  private static CompletableFuture<StatementModel> requestModel(String template) {
    try (Activation ignored = Tracer.suppress()) {
      return MODELS.getModel(template);
    }
  }

  private static StatementModel awaitModel(
      CompletableFuture<StatementModel> model, long timeoutNanos) {
    try (Activation ignored = Tracer.suppress()) {
      return model.get(timeoutNanos, TimeUnit.NANOSECONDS);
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
}
