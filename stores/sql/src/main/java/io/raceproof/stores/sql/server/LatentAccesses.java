package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.TableScan;
import java.util.ArrayList;
import java.util.List;

/**
 * A transaction's writes are recorded at its commit, and its snapshot reads at its first read. With
 * another storage engine or isolation level, they happen at their statements.
 */
final class LatentAccesses {
  private LatentAccesses() {}

  static List<Access> listAll(Event command, List<Event> runEvents) {
    if (SqlRequest.fromBytes(command.operation().request()).kind() != SqlRequest.Kind.EXECUTE) {
      return List.of();
    }
    List<Access> recorded =
        runEvents.stream()
            .filter(
                event ->
                    event.operation().protocol() == Protocol.SQL
                        && event.origin().equals(command.origin()))
            .filter(
                event -> getSession(event).transactionId() == getSession(command).transactionId())
            .flatMap(event -> event.accesses().stream())
            .toList();
    List<Access> latent = new ArrayList<>();
    for (Execution execution : BoundStatement.decodeExecutions(command.operation())) {
      StatementModel model = execution.model();
      if (model.kind().isWrite() || getSession(command).snapshotReads()) {
        List<String> tables = model.scans().stream().map(TableScan::table).toList();
        recorded.stream()
            .filter(access -> (access.type() != AccessType.READ) == model.kind().isWrite())
            .filter(access -> tables.contains(SqlKeys.getTable(access.resource().key())))
            .forEach(latent::add);
      }
      if (model.traits().contains(StatementModel.Trait.LOCKING)) {
        command
            .accesses()
            .forEach(read -> latent.add(Access.of(read.resource(), AccessType.CLAIM)));
      }
    }
    return latent.stream().distinct().toList();
  }

  private static SqlSession getSession(Event command) {
    return SqlSession.fromBytes(command.operation().seedHints());
  }
}
