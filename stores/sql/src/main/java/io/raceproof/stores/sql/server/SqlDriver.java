package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.PrivateStore;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreDriver;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.ValueRewriter;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlValue;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replays JDBC statements against a private PostgreSQL, MariaDB or MySQL server. */
public final class SqlDriver implements StoreDriver {
  @Override
  public Protocol getProtocol() {
    return Protocol.SQL;
  }

  @Override
  public StoreAddress getAddress(Operation operation) {
    SqlIdentity identity = SqlIdentity.valueOf(operation.target());
    String hostName = SqlSession.fromBytes(operation.seedHints()).server().hostName();
    return StoreAddress.of(Protocol.SQL, identity.host(), identity.port(), hostName);
  }

  @Override
  public PrivateStore startStore(StoreAddress address, StoreEnvironment environment)
      throws IOException {
    return new SqlStore(environment);
  }

  @Override
  public boolean ownsKey(Resource key) {
    return SqlIdentity.isIdentity(key.store());
  }

  @Override
  public String getPattern(Resource key) {
    return SqlKeys.getTable(key.key());
  }

  @Override
  public String describeOperation(Event event) {
    return SqlRequest.fromBytes(event.operation().request()).toString();
  }

  @Override
  public Operation rewriteOperation(Event event, ValueRewriter requests, ValueRewriter responses) {
    return SqlRewriting.rewriteOperation(event.operation(), requests, responses);
  }

  @Override
  public String describeResult(Event command) {
    Operation operation = command.operation();
    if (operation.completion() != Completion.REPLIED) {
      return "(" + operation.completion().name().toLowerCase(Locale.ROOT) + ")";
    }
    List<SqlResult> results = SqlResult.decodeAll(operation.response());
    if (!SqlRequest.fromBytes(operation.request()).kind().executesStatements()) {
      return !results.isEmpty() && results.stream().allMatch(SqlResult::isError)
          ? results.get(0).toString()
          : "OK";
    }
    return results.stream().map(SqlResult::toString).collect(Collectors.joining("; "));
  }

  @Override
  public List<Access> listLatentAccesses(Event command, List<Event> runEvents) {
    return LatentAccesses.listAll(command, runEvents);
  }

  @Override
  public List<String> listAllocatedIds(Event event) {
    return BoundStatement.decodeExecutions(event.operation()).stream()
        .filter(execution -> execution.model().kind().isInsert())
        .flatMap(
            insert ->
                Stream.concat(
                    insert.result().rows().stream().map(keys -> keys.get(0)),
                    insert.listInsertedRows().stream()
                        .map(row -> row.getOrDefault("id", SqlValue.UNKNOWN))))
        .filter(key -> key.type() == SqlValue.Type.NUMBER)
        .map(SqlValue::text)
        .toList();
  }
}
