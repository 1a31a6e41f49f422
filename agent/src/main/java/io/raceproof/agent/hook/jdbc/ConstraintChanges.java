package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.sql.model.SchemaConstraints;
import java.util.List;

/** Announces that earlier writes may have carried outdated constraints. */
final class ConstraintChanges {
  private static final String JOB_NAME = "raceproof-constraint-change";

  private ConstraintChanges() {}

  /** Emits one event that names the tables of {@code previous} which differ in {@code current}. */
  static void emitChanges(SchemaConstraints previous, SchemaConstraints current) {
    List<Access> accesses =
        previous.byTable().entrySet().stream()
            .filter(table -> !table.getValue().equals(current.byTable().get(table.getKey())))
            .map(table -> SchemaConstraints.getChangeKey(table.getKey()))
            .map(
                key -> new Access(key, AccessType.READ, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN))
            .toList();
    if (!accesses.isEmpty()) {
      Tracer.runJob(JOB_NAME, () -> emitCommand(accesses));
    }
  }

  private static void emitCommand(List<Access> accesses) {
    Command command = Command.begin(0, accesses.get(0).resource().hashKey());
    if (command != null) {
      command.finish(
          new Operation(Protocol.RUNTIME, JOB_NAME, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
          accesses,
          List.of());
    }
  }
}
