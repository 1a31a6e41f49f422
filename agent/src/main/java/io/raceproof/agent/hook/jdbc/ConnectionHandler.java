package io.raceproof.agent.hook.jdbc;

import static java.util.Objects.requireNonNull;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlTemplate;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Intercepts a connection's statements and transaction boundaries. */
final class ConnectionHandler extends Delegate {
  private final Session session;

  ConnectionHandler(Connection connection, Session session) {
    super(connection);
    this.session = session;
  }

  @Override
  @Nullable Object handleCall(Object proxy, DriverCall call) throws Throwable {
    Object argument = call.getArgument(0);
    return switch (call.getName()) {
      case "createStatement", "prepareStatement", "prepareCall" -> {
        SqlTemplate template = argument instanceof String sql ? session.getTemplate(sql) : null;
        yield new StatementHandler(
                (Statement) requireNonNull(call.invokeDriver()), template, session, proxy)
            .createProxy();
      }
      case "commit" -> session.endTransaction(SqlRequest.Kind.COMMIT, call);
      case "setAutoCommit" ->
          Objects.equals(argument, true)
              ? session.endTransaction(SqlRequest.Kind.COMMIT, call)
              : call.invokeDriver();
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
