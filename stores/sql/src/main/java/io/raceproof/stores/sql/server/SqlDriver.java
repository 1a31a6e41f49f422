package io.raceproof.stores.sql.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.stores.api.NumberChange;
import io.raceproof.stores.api.PrivateServer;
import io.raceproof.stores.api.SchemaRead;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreDriver;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.ValueRewriter;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.Operand;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlClassifier;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlRoute;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replays JDBC statements against a private PostgreSQL, MariaDB or MySQL server. */
public final class SqlDriver implements StoreDriver {
  /** The codes of PostgreSQL's StartupMessage (3.0 and 3.2), SSLRequest and GSSENCRequest. */
  private static final Set<Integer> POSTGRESQL_CODES = Set.of(196608, 196610, 80877103, 80877104);

  private static final Pattern SLOT_LIST = Pattern.compile("'?\\?'?(?: ?, ?'?\\?'?)*+");
  private static final Pattern ROW_LIMIT =
      Pattern.compile("(?i)\\b(?:limit ?[?(]|fetch (?:first|next)\\b)");

  @Override
  public Protocol getProtocol() {
    return Protocol.SQL;
  }

  @Override
  public boolean recognizesClient(byte[] prefix) {
    return prefix.length == 0 || POSTGRESQL_CODES.contains(ByteBuffer.wrap(prefix).getInt(4));
  }

  @Override
  public StoreAddress getAddress(Operation operation) {
    SqlSession.Server server = SqlSession.fromBytes(operation.seedHints()).server();
    String address = server.route().address();
    return StoreAddress.of(
        Protocol.SQL,
        address.isEmpty() ? SqlIdentity.valueOf(operation.target()).server() : address,
        server.hostName());
  }

  @Override
  public void checkIdentities(List<Event> events) {
    record Contact(SqlIdentity identity, SqlRoute route) {}
    List<Contact> contacts =
        events.stream()
            .map(Event::operation)
            .map(
                operation ->
                    new Contact(
                        SqlIdentity.valueOf(operation.target()),
                        SqlSession.fromBytes(operation.seedHints()).server().route()))
            .distinct()
            .toList();
    for (Contact primary : contacts) {
      for (Contact other :
          primary.route.role() == SqlRoute.Role.PRIMARY ? contacts : List.<Contact>of()) {
        if (other.route.role() == SqlRoute.Role.PRIMARY
            && other.identity.equals(primary.identity)
            && !other.route.instance().equals(primary.route.instance())) {
          throw new SandboxException(
              "two writable servers, at "
                  + primary.route.address()
                  + " and "
                  + other.route.address()
                  + ", report the identity "
                  + primary.identity
                  + " and may be independent copies",
              "after a failover or restart, wait for another occurrence; otherwise give each server its own `server_id` or system identifier");
        }
        if (other.route.role() == SqlRoute.Role.UNATTRIBUTED_REPLICA
            && other.identity.database().equals(primary.identity.database())) {
          throw new SandboxException(
              "the read-only server at "
                  + other.route.address()
                  + " does not say whether it replicates "
                  + primary.route.address(),
              "grant REPLICATION CLIENT to the service's user on that server");
        }
      }
    }
  }

  @Override
  public PrivateServer startServer(StoreAddress address, StoreEnvironment environment)
      throws IOException {
    return new SqlStore(environment);
  }

  @Override
  public boolean ownsKey(Resource key) {
    return SqlIdentity.isIdentity(key.store());
  }

  @Override
  public String getPattern(Resource key) {
    // Only a sandbox qualifies a table, if another schema has one of that name.
    String table = SqlKeys.getTable(key.key());
    return table.substring(table.lastIndexOf('.') + 1);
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

  /** A list's length depends on data, and the end of a transaction only repeats its writes. */
  @Override
  public String describeSyntax(Event command) {
    SqlRequest request = SqlRequest.fromBytes(command.operation().request());
    if (!request.kind().executesStatements()) {
      return request.kind().name();
    }
    // A replay may wrap such a write in a transaction. A recorded commit must still be repeated.
    SqlRequest.Kind kind =
        BoundStatement.decodeExecutions(command.operation()).stream()
                .map(Execution::model)
                .anyMatch(model -> model.kind().isWrite() && model.scans().size() > 1)
            ? SqlRequest.Kind.EXECUTE
            : request.kind();
    boolean snapshot =
        kind == SqlRequest.Kind.EXECUTE
            && SqlSession.fromBytes(command.operation().seedHints()).snapshotReads();
    return request.statements().stream()
        .map(statement -> SLOT_LIST.matcher(statement.template()).replaceAll("?"))
        .distinct()
        .collect(Collectors.joining("; ", kind + (snapshot ? " SNAPSHOT " : " "), ""));
  }

  @Override
  public List<String> listTestedValues(Event command) {
    List<String> tested = new ArrayList<>();
    for (Execution execution : BoundStatement.decodeExecutions(command.operation())) {
      Set<Integer> storedSlots =
          Stream.concat(
                  execution.model().assignments().stream(),
                  execution.model().insertedRows().stream().flatMap(List::stream))
              .map(assignment -> assignment.operand().slotIndex())
              .collect(Collectors.toSet());
      List<SqlValue> values = execution.statement().values();
      IntStream.range(0, values.size())
          .filter(index -> !storedSlots.contains(index))
          .forEach(index -> tested.add(values.get(index).text()));
    }
    return tested;
  }

  @Override
  public boolean mayChangeResult(Event write, Event read, Resource key) {
    List<Execution> queries = BoundStatement.decodeExecutions(read.operation());
    if (UnmodeledWrites.mayChangeTable(write.operation(), SqlKeys.getTable(key.key()), queries)) {
      return true;
    }
    return BoundStatement.decodeExecutions(write.operation()).stream()
        .filter(change -> change.model().kind().isWrite() && change.result().hasAffectedRows())
        .filter(change -> change.model().getTarget().table().equals(SqlKeys.getTable(key.key())))
        .anyMatch(
            change ->
                queries.stream().anyMatch(query -> SqlClassifier.mayChangeResult(change, query)));
  }

  /**
   * Covers all rows of the table of {@code key}, and omits assignments of other values than
   * numbers.
   */
  @Override
  public List<NumberChange> listNumberChanges(Event write, Resource key) {
    List<NumberChange> changes = new ArrayList<>();
    for (Execution execution : BoundStatement.decodeExecutions(write.operation())) {
      StatementModel model = execution.model();
      if (!model.kind().isWrite()
          || !model.getTarget().table().equals(SqlKeys.getTable(key.key()))) {
        continue;
      }
      if (model.kind() != StatementModel.Kind.UPDATE) {
        return List.of();
      }
      for (Assignment assignment : model.assignments()) {
        SqlValue value = assignment.operand().getValue(execution.statement());
        Optional<BigDecimal> number = value.toNumber();
        if (assignment.mode() == Assignment.Mode.ADD) {
          changes.add(new NumberChange(assignment.column(), number.orElse(null)));
        } else if (assignment.mode() == Assignment.Mode.DERIVE
            || !value.isKnown()
            || number.isPresent()) {
          changes.add(new NumberChange(assignment.column(), null));
        }
      }
    }
    return changes;
  }

  @Override
  public List<SchemaRead> listPendingSchemaReads(Event command) {
    Bytes hints = command.operation().seedHints();
    SchemaConstraints constraints =
        hints.isEmpty() ? null : SqlSession.fromBytes(hints).constraints();
    if (constraints == null || constraints.findNextRead().isEmpty()) {
      return List.of();
    }
    List<String> tables = constraints.listTables();
    return (tables.isEmpty() ? Stream.of(SchemaConstraints.ANY_TABLE) : tables.stream())
        .map(
            table ->
                new SchemaRead(
                    SchemaConstraints.getChangeKey(table),
                    constraints.findCompletionKey().orElse(null),
                    constraints.findNextRead().orElseThrow()))
        .toList();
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

  @Override
  public boolean hasBatchLimit(Event command) {
    return BoundStatement.decodeExecutions(command.operation()).stream()
        .anyMatch(
            execution ->
                ROW_LIMIT.matcher(execution.statement().template()).find()
                    && !looksUpOneRow(execution));
  }

  private static boolean looksUpOneRow(Execution execution) {
    StatementModel model = execution.model();
    Operand limit = model.limit();
    return limit != null
        && limit.getValue(execution.statement()).text().equals("1")
        && !model.scans().isEmpty()
        && !SqlKeys.filterSelective(
                SqlKeys.listEqualities(model.getTarget(), execution.statement()).get(0))
            .isEmpty();
  }
}
