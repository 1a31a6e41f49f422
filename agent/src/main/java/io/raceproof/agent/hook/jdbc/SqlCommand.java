package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.EventContent;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.PostgresClock;
import io.raceproof.stores.sql.model.SqlClassifier;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.StatementModel;
import java.lang.ref.WeakReference;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Records, and in replay mode gates, one call that reaches the server. A failure of the recording
 * never reaches the caller.
 */
final class SqlCommand {
  private static final SqlResult EXPECTED_RESULT = SqlResult.ofUpdateCount(SqlResult.UNKNOWN_COUNT);
  private static final int MAX_DESCRIPTION_LENGTH = 120;

  /** Weak, so that an idle thread retains nothing of its last trace. */
  private static final ThreadLocal<WeakReference<TraceClassifiers>> CLASSIFIERS =
      ThreadLocal.withInitial(() -> new WeakReference<>(null));

  /** Keeps classifiers alive for as long as a task that has used them. */
  private static final WeakIdentityMap<Task, TraceClassifiers> TASK_CLASSIFIERS =
      new WeakIdentityMap<>();

  /** A function whose value an intervening statement would change. */
  private static final Pattern PREVIOUS_RESULT = Pattern.compile("(?i)(found_rows|row_count) ?\\(");

  private static final Pattern MIGRATION =
      Pattern.compile("(?i)(create|alter|drop|rename|comment|grant|revoke) ");

  private final SqlContent.Header header;

  SqlCommand(SqlContent.Header header) {
    this.header = header;
  }

  static void countUnwatched(String description) {
    AgentRuntime.getBackend()
        .countUnwatched(
            "jdbc",
            description.substring(0, Math.min(description.length(), MAX_DESCRIPTION_LENGTH)));
  }

  /**
   * Lets the sandbox move a sequence that a migration has just created to its range of generated
   * keys.
   */
  void announceSequence(List<SqlStatement> statements) {
    if (AgentRuntime.getBackend().isReplay()
        && statements.get(0).template().regionMatches(true, 0, "select", 0, 6)) {
      AgentRuntime.getBackend()
          .prepareStore(header.createOperation(statements, Bytes.EMPTY, Completion.PENDING, null));
    }
  }

  /** Asks the sandbox whether the implicit commit of {@code statements} is a step of its own. */
  private boolean hasSeparateCommit(List<SqlStatement> statements) {
    if (!AgentRuntime.getBackend().isReplay()
        || header.kind() != SqlRequest.Kind.AUTOCOMMIT
        || statements.size() != 1) {
      return false;
    }
    StatementModel model = Templates.getModel(statements.get(0));
    return model.kind().isWrite()
        && model.scans().size() > 1
        && AgentRuntime.getBackend()
                .executeOperation(
                    createStep(SqlRequest.Kind.COMMIT, 0)
                        .header
                        .createOperation(statements, Bytes.EMPTY, Completion.PENDING, null))
            != null;
  }

  /** Lets a schedule run other steps between an autocommit statement and its commit. */
  private @Nullable Object executeInTransaction(
      List<SqlStatement> statements, Statement source, DriverCall call) throws Throwable {
    Transaction transaction = new Transaction();
    try (Statement boundary = source.getConnection().createStatement()) {
      DriverCall commit =
          new DriverCall(
              boundary,
              Statement.class.getMethod("execute", String.class),
              new Object[] {"COMMIT"});
      boundary.execute("BEGIN");
      try {
        return createStep(SqlRequest.Kind.EXECUTE, transaction.getId())
            .executeStatements(statements, source, call, transaction::addExecution);
      } finally {
        transaction.endTransaction(true);
        var unused =
            createStep(SqlRequest.Kind.COMMIT, transaction.getId())
                .settleWrites(transaction.getWrites(), commit);
      }
    }
  }

  private SqlCommand createStep(SqlRequest.Kind kind, long transactionId) {
    SqlSession session = header.session();
    return new SqlCommand(
        new SqlContent.Header(
            header.identity(),
            new SqlSession(session.server(), transactionId, session.snapshotReads()),
            kind,
            header.tables(),
            header.storeUnknown()));
  }

  @Nullable Object executeStatements(
      List<SqlStatement> statements,
      Statement source,
      DriverCall call,
      Consumer<Execution> listener)
      throws Throwable {
    if (hasSeparateCommit(statements)) {
      return executeInTransaction(statements, source, call);
    }
    List<Execution> expected = new ArrayList<>(statements.size());
    for (SqlStatement statement : statements) {
      StatementModel model = Templates.getModel(statement);
      if (model.kind() == StatementModel.Kind.UNPARSED
          && (Tracer.isInsideEntry() || !MIGRATION.matcher(statement.template()).lookingAt())) {
        countUnwatched("unparsed SQL: " + statement.template());
      }
      expected.add(new Execution(statement, model, EXPECTED_RESULT));
    }
    return recordCall(
        expected,
        source,
        call,
        (returned, failure) -> {
          List<Execution> executions =
              new ResultCapture(source, expected).captureResults(returned, failure);
          executions.forEach(listener);
          return executions;
        });
  }

  /** Commits or rolls back {@code writes}. */
  @Nullable Object settleWrites(List<Execution> writes, DriverCall call) throws Throwable {
    return recordCall(
        writes,
        null,
        call,
        (returned, failure) ->
            failure == null
                ? writes
                : writes.stream()
                    .map(write -> write.withResult(ResultCapture.convertFailure(failure)))
                    .toList());
  }

  private @Nullable Object recordCall(
      List<Execution> expected, @Nullable Statement source, DriverCall call, ResultSource results)
      throws Throwable {
    PendingCommand command = beginCommand(expected, source);
    if (command == null) {
      return call.invokeDriver();
    }
    Object returned;
    try {
      returned = call.invokeDriver();
    } catch (Throwable failure) {
      // After a lost connection, the statements may or may not have taken effect.
      boolean replied =
          failure instanceof SQLException error
              && !String.valueOf(error.getSQLState()).startsWith("08");
      finishCommand(
          command,
          replied ? Completion.REPLIED : Completion.FAILED,
          () -> replied ? results.listExecutions(null, (SQLException) failure) : expected);
      throw failure;
    }
    // A write's result is needed by its transaction's end, which may not be sampled out.
    if (!(isQuery(expected) && trySkipCommand(command))) {
      finishCommand(command, Completion.REPLIED, () -> results.listExecutions(returned, null));
    }
    return returned;
  }

  private static boolean isQuery(List<Execution> executions) {
    return executions.size() == 1 && executions.get(0).model().kind() == StatementModel.Kind.SELECT;
  }

  private static boolean trySkipCommand(PendingCommand pending) {
    try {
      return pending.command.trySkipEvent();
    } catch (RuntimeException | Error failure) {
      pending.command.discard();
      reportFailure(failure);
      return true;
    }
  }

  private @Nullable PendingCommand beginCommand(
      List<Execution> expected, @Nullable Statement source) {
    try {
      Task task = Tracer.getOrStartTask();
      if (task == null) {
        return null;
      }
      SqlContent content =
          new SqlContent(header, getClassifier(task), expected, Completion.PENDING);
      String operation =
          header.kind().executesStatements()
              ? expected.get(0).statement().template()
              : header.kind().name();
      Command command =
          Command.beginAt(
              task,
              Tracer.captureSite(task, operation),
              content.estimateBytes(),
              () -> content.hashKeys(task.getRedactor()));
      if (command == null) {
        return null;
      }
      if (AgentRuntime.getBackend().isReplay()) {
        EventContent pending = content.createContent(task.getRedactor());
        command.gate(pending.operation(), pending.accesses()).join();
        if (source != null && needsServerClock(expected)) {
          setServerClock(source, pending.operation());
        }
      }
      return new PendingCommand(command, content);
    } catch (RuntimeException | Error failure) {
      reportFailure(failure);
      return null;
    }
  }

  private boolean needsServerClock(List<Execution> executions) {
    return header.identity().dialect() == SqlDialect.MYSQL
        ? !PREVIOUS_RESULT.matcher(executions.get(0).statement().template()).find()
        : executions.stream()
            .map(execution -> execution.statement().template())
            .distinct()
            .anyMatch(PostgresClock::readsClock);
  }

  /** Gives the session the time that the sandbox assigns to the {@code pending} statement. */
  private static void setServerClock(Statement source, Operation pending) {
    Operation reply = AgentRuntime.getBackend().executeOperation(pending);
    if (reply != null) {
      try (Activation ignored = Tracer.suppress();
          Statement statement = source.getConnection().createStatement()) {
        statement.execute(reply.request().toUtf8());
      } catch (SQLException connectionUnusable) {
        // The service's own statement reports the failure.
      }
    }
  }

  private static void finishCommand(
      PendingCommand pending, Completion completion, Callable<List<Execution>> source) {
    try {
      pending.command.finish(pending.content.withOutcome(source.call(), completion));
    } catch (Exception | Error failure) {
      pending.command.discard();
      reportFailure(failure);
    }
  }

  private static void reportFailure(Throwable failure) {
    AgentRuntime.getBackend().reportFailure("jdbc", failure);
  }

  private SqlClassifier getClassifier(Task task) {
    TraceClassifiers classifiers = CLASSIFIERS.get().get();
    if (classifiers == null || classifiers.traceId != task.getTraceId()) {
      classifiers = new TraceClassifiers(task.getTraceId(), new HashMap<>());
      CLASSIFIERS.set(new WeakReference<>(classifiers));
    }
    TASK_CLASSIFIERS.put(task, classifiers);
    return classifiers.byStore.computeIfAbsent(
        header.identity(), store -> new SqlClassifier(store.toString()));
  }

  private interface ResultSource {
    List<Execution> listExecutions(@Nullable Object returned, @Nullable SQLException failure)
        throws SQLException, ReflectiveOperationException;
  }

  private record PendingCommand(Command command, SqlContent content) {}

  /** What this thread has read in its current trace. */
  private record TraceClassifiers(long traceId, Map<SqlIdentity, SqlClassifier> byStore) {}
}
