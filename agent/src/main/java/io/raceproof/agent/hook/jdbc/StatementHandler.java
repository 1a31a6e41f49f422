package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.model.SqlValue;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects a statement's parameters and batch, and intercepts its execution. Confined to the
 * statement's thread.
 */
final class StatementHandler extends Delegate {
  private final Statement statement;
  private final @Nullable SqlTemplate template;
  private final Session session;
  private final Object connectionProxy;
  private final List<SqlValue> parameters = new ArrayList<>();
  private final List<SqlStatement> batch = new ArrayList<>();

  /** {@code template} is null unless the statement is prepared. */
  StatementHandler(
      Statement statement,
      @Nullable SqlTemplate template,
      Session session,
      Object connectionProxy) {
    super(statement);
    this.statement = statement;
    this.template = template;
    this.session = session;
    this.connectionProxy = connectionProxy;
  }

  @Override
  @Nullable Object handleCall(Object proxy, DriverCall call) throws Throwable {
    return switch (call.getName()) {
      case "execute", "executeQuery", "executeUpdate", "executeLargeUpdate" ->
          session.executeStatements(splitWrites(bindStatement(call)), statement, call);
      case "executeBatch", "executeLargeBatch" -> {
        List<SqlStatement> statements = List.copyOf(batch);
        batch.clear();
        yield statements.isEmpty()
            ? call.invokeDriver()
            : session.executeStatements(statements, statement, call);
      }
      case "getConnection" -> connectionProxy;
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
            && parts.stream().allMatch(part -> Templates.getModel(part).kind().isWrite())
        ? parts
        : List.of(script);
  }

  private void noteCall(DriverCall call) {
    if (call.getName().equals("addBatch")) {
      if (batch.size() < Transaction.MAX_STATEMENT_COUNT) {
        batch.add(bindStatement(call));
      } else {
        SqlCommand.countUnwatched(
            "statement beyond a batch's first " + Transaction.MAX_STATEMENT_COUNT);
      }
    } else if (call.getName().equals("clearBatch")) {
      batch.clear();
    } else if (call.isDeclaredBy(PreparedStatement.class)
        && call.getArgument(0) instanceof Integer position) {
      while (parameters.size() < position) {
        parameters.add(SqlValue.UNKNOWN);
      }
      parameters.set(
          position - 1,
          call.getName().equals("setNull") ? SqlValue.NULL : convertParameter(call.getArgument(1)));
    }
  }

  private static SqlValue convertParameter(@Nullable Object value) {
    try {
      return ResultCapture.limitSize(JdbcValues.convertParameter(value));
    } catch (SQLException | RuntimeException unreadable) {
      return SqlValue.UNKNOWN;
    }
  }

  private SqlStatement bindStatement(DriverCall call) {
    return template == null || call.getArgument(0) != null
        ? session.getTemplate(String.valueOf(call.getArgument(0))).bindParameters(List.of())
        : template.bindParameters(parameters);
  }
}
