package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.QueuedOperations;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import java.sql.PreparedStatement;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects a statement's parameters and batch, and intercepts its execution. Confined to the
 * statement's thread.
 */
final class StatementHandler implements CallHandler {
  private final @Nullable SqlTemplate template;
  private final Session session;

  private final BoundParameters parameters = new BoundParameters();
  private @Nullable QueuedOperations<SqlStatement> batch;

  /** {@code template} is null unless the statement is prepared. */
  StatementHandler(@Nullable SqlTemplate template, Session session) {
    this.template = template;
    this.session = session;
  }

  @Override
  public @Nullable Object handleCall(DriverCall call) throws Throwable {
    Statement statement = (Statement) call.getTarget();
    if (call.getName().startsWith("execute") || call.getName().equals("addBatch")) {
      session.redirectClock(call);
    }
    return switch (call.getName()) {
      case "execute", "executeQuery", "executeUpdate", "executeLargeUpdate" ->
          session.executeStatements(splitWrites(bindStatement(call)), statement, call);
      case "executeBatch", "executeLargeBatch" -> {
        List<SqlStatement> statements = batch == null ? List.of() : batch.takeOperations();
        batch = null;
        if (statements == null) {
          session.noteUnrecordedWrites();
        }
        yield statements == null || statements.isEmpty()
            ? call.invokeDriver()
            : session.executeStatements(statements, statement, call);
      }
      case "close" -> {
        InterceptionAdvice.removeHandler(statement);
        clearBatch();
        parameters.clearValues();
        yield call.invokeDriver();
      }
      case "setQueryTimeout" -> AgentRuntime.getBackend().isReplay() ? null : call.invokeDriver();
      default -> {
        Object result = call.invokeDriver();
        noteCall(call);
        yield result;
      }
    };
  }

  /** Treats several writes in one string as a batch. */
  private static List<SqlStatement> splitWrites(SqlStatement script) {
    List<SqlStatement> parts =
        script.template().indexOf(';') < 0 ? List.of() : script.splitStatements();
    return !parts.isEmpty()
            && parts.size() <= Transaction.MAX_STATEMENT_COUNT
            && Templates.listModels(parts).stream().allMatch(model -> model.kind().isWrite())
        ? parts
        : List.of(script);
  }

  private void noteCall(DriverCall call) {
    if (call.getName().equals("addBatch")) {
      batch = batch == null ? new QueuedOperations<>() : batch;
      if (batch.countOperations() < Transaction.MAX_STATEMENT_COUNT) {
        SqlStatement added = bindStatement(call);
        batch.addOperation(added, SqlContent.estimateBytes(added));
      } else {
        SqlCommand.countUnwatched(
            "statement beyond a batch's first " + Transaction.MAX_STATEMENT_COUNT);
      }
    } else if (call.getName().equals("clearBatch")) {
      clearBatch();
    } else if (call.getName().equals("clearParameters")) {
      parameters.clearValues();
    } else if (call.isDeclaredBy(PreparedStatement.class)
        && call.getArgument(0) instanceof Integer position) {
      parameters.setValue(
          position - 1, call.getName().equals("setNull") ? null : call.getArgument(1));
    }
  }

  private void clearBatch() {
    if (batch != null) {
      batch.dropOperations();
      batch = null;
    }
  }

  private SqlStatement bindStatement(DriverCall call) {
    return template == null || call.getArgument(0) != null
        ? session.getTemplate(String.valueOf(call.getArgument(0))).bindParameters(List.of())
        : template.bindParameters(parameters.getValues());
  }
}
