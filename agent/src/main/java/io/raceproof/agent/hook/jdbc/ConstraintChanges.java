package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.sql.model.SchemaConstraints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Announces that earlier writes may have carried outdated constraints. Each read repeats the
 * announcement, because a replay may start after the collectors' retention. Not thread-safe.
 */
final class ConstraintChanges {
  private static final String JOB_NAME = "raceproof-constraint-change";

  private final Map<String, Long> changeNanosByTable = new HashMap<>();

  /** Notes the tables of {@code previous} which differ in {@code current}. */
  void addChanges(SchemaConstraints previous, SchemaConstraints current) {
    long nowNanos = System.nanoTime();
    changeNanosByTable.keySet().retainAll(current.byTable().keySet());
    previous.byTable().entrySet().stream()
        .filter(table -> !table.getValue().equals(current.byTable().get(table.getKey())))
        .forEach(table -> changeNanosByTable.put(table.getKey(), nowNanos));
  }

  /** Emits an event for each change, whose request is its age in microseconds. */
  void emitChanges() {
    changeNanosByTable.keySet().stream()
        .collect(Collectors.groupingBy(changeNanosByTable::get))
        .forEach((nanos, tables) -> Tracer.runJob(JOB_NAME, () -> emitCommand(nanos, tables)));
  }

  private static void emitCommand(long changeNanos, List<String> tables) {
    List<Access> accesses =
        tables.stream()
            .map(table -> Access.of(SchemaConstraints.getChangeKey(table), AccessType.READ))
            .toList();
    Bytes age = Bytes.ofUtf8(Long.toString((System.nanoTime() - changeNanos) / 1000));
    Command command = Command.begin(0, accesses.get(0).resource().hashKey());
    if (command != null) {
      command.finish(
          new Operation(Protocol.RUNTIME, JOB_NAME, age, Bytes.EMPTY, Completion.REPLIED),
          accesses,
          List.of());
    }
  }
}
