package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.sql.model.SchemaConstraints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Announces whether earlier writes may have carried outdated constraints. Each read repeats the
 * changes, because a replay may start after the collectors' retention. Not thread-safe.
 */
final class ConstraintChanges {
  private static final String JOB_NAME = "raceproof-constraint-change";

  private final Map<String, Long> changeNanosByTable = new HashMap<>();

  /** Notes the {@code selected} tables of {@code previous} which differ in {@code current}. */
  void addChanges(
      SchemaConstraints previous, SchemaConstraints current, Predicate<String> selected) {
    long nowNanos = System.nanoTime();
    changeNanosByTable
        .keySet()
        .removeIf(
            table ->
                !table.equals(SchemaConstraints.ANY_TABLE)
                    && !current.byTable().containsKey(table));
    previous.byTable().entrySet().stream()
        .filter(table -> selected.test(table.getKey()))
        .filter(table -> !table.getValue().equals(current.byTable().get(table.getKey())))
        .flatMap(table -> Stream.of(table.getKey(), SchemaConstraints.ANY_TABLE))
        .forEach(table -> changeNanosByTable.put(table, nowNanos));
  }

  /** Emits an event for each change. */
  void emitChanges() {
    changeNanosByTable.keySet().stream()
        .collect(
            Collectors.groupingBy(
                changeNanosByTable::get,
                Collectors.mapping(SchemaConstraints::getChangeKey, Collectors.toList())))
        .forEach((nanos, keys) -> Tracer.runJob(JOB_NAME, () -> emitCommand(nanos, keys)));
  }

  /**
   * Emits the completion of the read that began at {@code startNanos}, which follows its changes.
   */
  static void announceRead(String schemaId, long startNanos) {
    Tracer.runJob(
        JOB_NAME,
        () -> emitCommand(startNanos, List.of(SchemaConstraints.getCompletionKey(schemaId))));
  }

  /** The command's request is the time since {@code changeNanos}, in microseconds. */
  private static void emitCommand(long changeNanos, List<Resource> keys) {
    List<Access> accesses = keys.stream().map(key -> Access.of(key, AccessType.READ)).toList();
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
