package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.StatementModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the statements that make PostgreSQL notify its listeners, by themselves or by a routine or
 * trigger. Also finds the rows that their own transaction deletes, which only a reader of the
 * database's log gets.
 */
record Notifications(Database database) {
  private static final String FUNCTION = "pg_notify";
  private static final String COMMAND = "notify";

  /** Lists one effect for each such statement of {@code commands} that was committed. */
  List<SideEffect> listSideEffects(List<Event> commands) {
    List<SideEffect> effects = new ArrayList<>();
    Map<List<Object>, List<SideEffect>> uncommitted = new HashMap<>();
    for (Event command : commands) {
      Operation operation = command.operation();
      if (!SqlIdentity.valueOf(operation.target())
          .database()
          .equals(database.getIdentity().database())) {
        continue;
      }
      SqlRequest.Kind kind = SqlRequest.fromBytes(operation.request()).kind();
      List<SideEffect> pending =
          uncommitted.computeIfAbsent(
              List.of(
                  command.origin(), SqlSession.fromBytes(operation.seedHints()).transactionId()),
              unused -> new ArrayList<>());
      List<Execution> executions = BoundStatement.decodeExecutions(operation);
      if (kind.executesStatements()) {
        executions.stream()
            .filter(this::sendsNotification)
            .map(
                execution ->
                    new SideEffect(SideEffect.Kind.NOTIFICATION, execution.statement().template()))
            .forEach((kind == SqlRequest.Kind.AUTOCOMMIT ? effects : pending)::add);
      } else if (kind == SqlRequest.Kind.COMMIT
          && executions.stream().noneMatch(write -> write.result().isError())) {
        effects.addAll(pending);
        effects.addAll(listTransientRows(executions));
        pending.clear();
      }
    }
    return effects;
  }

  /** {@code writes} are those of one transaction, in order. */
  private static List<SideEffect> listTransientRows(List<Execution> writes) {
    Set<String> insertedTables = new HashSet<>();
    List<SideEffect> effects = new ArrayList<>();
    for (Execution write : writes) {
      if (write.model().kind().isWrite() && write.result().hasAffectedRows()) {
        String table = write.model().getTarget().table();
        if (write.model().kind().isInsert()) {
          insertedTables.add(table);
        } else if (write.model().kind() == StatementModel.Kind.DELETE
            && insertedTables.contains(table)) {
          effects.add(new SideEffect(SideEffect.Kind.TRANSIENT_ROW, table));
        }
      }
    }
    return effects;
  }

  private boolean sendsNotification(Execution execution) {
    String template = execution.statement().template();
    Set<String> words = StoredCode.splitWords(template);
    StoredCode code = database.getStoredCode();
    return database.getIdentity().dialect() == SqlDialect.POSTGRESQL
        && !execution.result().isError()
        && (words.contains(FUNCTION)
            || template.regionMatches(true, 0, COMMAND, 0, COMMAND.length())
            || hasNotification(code.collectWords(StoredCode.Kind.ROUTINE, words))
            || (execution.model().kind().isWrite()
                && execution.result().hasAffectedRows()
                && hasNotification(
                    code.collectWords(
                        StoredCode.Kind.TRIGGER, Set.of(execution.model().getTarget().table())))));
  }

  private static boolean hasNotification(Set<String> words) {
    return words.contains(FUNCTION) || words.contains(COMMAND);
  }
}
