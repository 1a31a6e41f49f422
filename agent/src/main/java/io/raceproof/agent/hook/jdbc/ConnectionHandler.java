package io.raceproof.agent.hook.jdbc;

import static java.util.Objects.requireNonNull;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlTemplate;
import java.sql.Connection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Intercepts a connection's statements and transaction boundaries. */
final class ConnectionHandler implements CallHandler {
  private final Session session;

  ConnectionHandler(Session session) {
    this.session = session;
  }

  @Override
  public @Nullable Object handleCall(DriverCall call) throws Throwable {
    Object argument = call.getArgument(0);
    return switch (call.getName()) {
      case "createStatement",
          "prepareStatement",
          "prepareCall",
          "clientPrepareStatement",
          "serverPrepareStatement" -> {
        session.redirectClock(call);
        Object statement = requireNonNull(call.invokeDriver());
        // Reading the stack costs more than all other work for a statement.
        if (!(argument instanceof String known && session.isApplicationSql(known))
            && call.isMadeByDriver()) {
          InterceptionAdvice.removeHandler(statement);
        } else {
          SqlTemplate template = argument instanceof String sql ? session.getTemplate(sql) : null;
          InterceptionAdvice.addHandler(statement, new StatementHandler(template, session));
        }
        yield statement;
      }
      // A multi-host connection returns its current physical connection.
      case "unwrap" -> {
        Object unwrapped = call.invokeDriver();
        if (unwrapped instanceof Connection) {
          InterceptionAdvice.addHandler(unwrapped, this);
        }
        yield unwrapped;
      }
      case "commit" -> session.endTransaction(SqlRequest.Kind.COMMIT, call);
      case "setAutoCommit" -> session.setAutoCommit(Objects.equals(argument, true), call);
      case "close" -> session.endTransaction(SqlRequest.Kind.ROLLBACK, call);
      case "rollback" ->
          argument == null
              ? session.endTransaction(SqlRequest.Kind.ROLLBACK, call)
              : session.rollBackTo(argument, call);
      case "setSavepoint" -> session.addSavepoint(requireNonNull(call.invokeDriver()));
      case "setTransactionIsolation", "setCatalog", "setSchema" -> {
        call.invokeDriver();
        session.noteSetting(call.getName(), argument);
        yield null;
      }
      // In a sandbox, a statement that waits on a lock is blocked, however long the schedule takes.
      case "setNetworkTimeout" -> AgentRuntime.getBackend().isReplay() ? null : call.invokeDriver();
      default -> call.invokeDriver();
    };
  }
}
