package io.raceproof.stores.mongodb.server;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.PrivateServer;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreDriver;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.ValueRewriter;
import io.raceproof.stores.mongodb.model.Change;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.Filter;
import io.raceproof.stores.mongodb.model.JsonCodec;
import io.raceproof.stores.mongodb.model.MongoCommand;
import io.raceproof.stores.mongodb.model.MongoHints;
import io.raceproof.stores.mongodb.model.MongoKeys;
import io.raceproof.stores.mongodb.model.Replies;
import io.raceproof.stores.mongodb.model.Statement;
import io.raceproof.stores.mongodb.model.Value;
import io.raceproof.stores.mongodb.model.ValueList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Replays MongoDB commands against a private {@code mongod}. */
public final class MongoDriver implements StoreDriver {
  private static final Pattern CODE_NAME = Pattern.compile("[A-Za-z_$.\\[\\]]*");

  /** The options that depend on data or on the driver's version. */
  private static final Set<String> IGNORED_OPTIONS =
      Set.of("batchSize", "singleBatch", "ordered", "cursor");

  /** Whether a field's name may be data, as the key of a map is. */
  static boolean isDataName(String field) {
    return !CODE_NAME.matcher(field).matches();
  }

  @Override
  public Protocol getProtocol() {
    return Protocol.MONGODB;
  }

  /** A handshake starts with its little-endian length, which is below 64 KiB. */
  @Override
  public boolean recognizesClient(byte[] prefix) {
    return prefix.length > 0
        && (prefix[0] != 0 || prefix[1] != 0)
        && prefix[2] == 0
        && prefix[3] == 0;
  }

  @Override
  public StoreAddress getAddress(Operation operation) {
    MongoHints hints = MongoHints.fromBytes(operation.seedHints());
    return StoreAddress.of(Protocol.MONGODB, hints.address(), hints.hostName());
  }

  @Override
  public boolean allowsImplicitTls() {
    return true;
  }

  @Override
  public PrivateServer startServer(StoreAddress address, StoreEnvironment environment)
      throws IOException {
    return new MongoStore(environment);
  }

  @Override
  public boolean ownsKey(Resource key) {
    return key.store().startsWith(MongoKeys.SCHEME);
  }

  @Override
  public String getPattern(Resource key) {
    return MongoKeys.getNamespace(key).collection();
  }

  @Override
  public String describeOperation(Event event) {
    MongoCommand command = MongoCommand.decodeOperation(event.operation());
    Document arguments =
        command
            .request()
            .selectFields(
                field -> !field.equals(command.getName()) && !IGNORED_OPTIONS.contains(field));
    return (command.getName()
            + " "
            + command.getCollection()
            + " "
            + (arguments.isEmpty() ? "" : arguments.toPlainText()))
        .strip();
  }

  @Override
  public String describeResult(Event command) {
    Operation operation = command.operation();
    if (operation.completion() != Completion.REPLIED) {
      return "(" + operation.completion().name().toLowerCase(Locale.ROOT) + ")";
    }
    Document reply = JsonCodec.decodeDocument(operation.response());
    Value documents = reply.findValue(Replies.DOCUMENTS);
    if (reply.isEmpty()) {
      return "OK";
    }
    return (documents != null && reply.fields().size() == 1 ? documents : reply).toPlainText();
  }

  @Override
  public Operation rewriteOperation(Event event, ValueRewriter requests, ValueRewriter responses) {
    Operation operation = event.operation();
    return operation.withContent(
        new MongoRewriting(requests).rewriteMessage(operation.request()),
        new MongoRewriting(responses).rewriteMessage(operation.response()),
        operation.seedHints());
  }

  /** The fields of a stored document depend on its data, since mappers omit nulls. */
  @Override
  public String describeSyntax(Event event) {
    MongoCommand command = MongoCommand.decodeOperation(event.operation());
    return command.listStatements().stream()
        .map(
            statement ->
                statement.filter().collectFields().stream()
                        .filter(field -> !isDataName(field))
                        .sorted()
                        .toList()
                    + " "
                    + statement.change().listAssignments().stream()
                        .map(Change.Assignment::operator)
                        .distinct()
                        .sorted()
                        .toList()
                    + (statement.hasOption(Statement.Option.UPSERT) ? " upsert" : ""))
        .distinct()
        .collect(
            Collectors.joining(
                "; ",
                (Execution.getTransaction(event).isEmpty() ? "" : "transaction ")
                    + command.getName()
                    + " "
                    + command.getCollection()
                    + " ",
                ""));
  }

  @Override
  public List<String> listTestedValues(Event command) {
    List<String> tested = new ArrayList<>();
    MongoCommand.decodeOperation(command.operation())
        .listStatements()
        .forEach(
            statement ->
                statement.filter().toDocument().visitScalars(scalar -> tested.add(scalar.text())));
    return tested;
  }

  /**
   * A transaction's statement takes its locks at once, although others see its write at the commit.
   */
  @Override
  public List<Access> listLatentAccesses(Event command, List<Event> runEvents) {
    String transaction = Execution.getTransaction(command);
    MongoCommand decoded = MongoCommand.decodeOperation(command.operation());
    if (transaction.isEmpty() || decoded.endsTransaction()) {
      return List.of();
    }
    boolean writes = MongoCommand.isWrite(decoded.getName());
    return runEvents.stream()
        .filter(
            event ->
                event.operation().protocol() == Protocol.MONGODB
                    && Execution.getTransaction(event).equals(transaction))
        .flatMap(event -> event.accesses().stream())
        .filter(
            access ->
                (access.type() != AccessType.READ) == writes
                    && getPattern(access.resource()).equals(decoded.getCollection()))
        .distinct()
        .toList();
  }

  @Override
  public boolean mayChangeResult(Event write, Event read, Resource key) {
    if (MongoCommand.decodeOperation(write.operation()).endsTransaction()) {
      // A commit has the keys of its writes, but not their filters.
      return write.accesses().stream()
          .anyMatch(
              access ->
                  access.type().isWrite() && getPattern(access.resource()).equals(getPattern(key)));
    }
    List<Execution> queries = Execution.listAll(List.of(read));
    return MongoHints.fromBytes(write.operation().seedHints()).unmodeled()
        || Execution.listAll(List.of(write)).stream()
            .filter(
                change ->
                    change.statement().mayHaveWritten()
                        && change.namespace().collection().equals(getPattern(key)))
            .anyMatch(change -> queries.stream().anyMatch(query -> mayChangeResult(change, query)));
  }

  /** Whether the write may select a returned document, or give any document the query's values. */
  private static boolean mayChangeResult(Execution write, Execution query) {
    Document values = write.getCreatedValues();
    Filter sought = query.getFilter().selectIdentifying();
    boolean mayAddMatch =
        write.hasOutcome(Statement.Outcome.INSERTED)
            || query.getResult().documents().isEmpty()
            || query.getFilter().collectFields().stream()
                .anyMatch(write.statement().change()::changesField);
    return (mayAddMatch && sought.mayMatch(values, values::hasField))
        || (write.statement().kind() != Statement.Kind.INSERT
            && query.getResult().documents().stream()
                .anyMatch(
                    document ->
                        write
                            .getFilter()
                            .selectIdentifying()
                            .mayMatch(document, document::hasField)));
  }

  @Override
  public boolean readsRealClock(Event command) {
    return command.operation().request().toUtf8().contains("\"$$NOW\"");
  }

  @Override
  public boolean hasBatchLimit(Event event) {
    MongoCommand command = MongoCommand.decodeOperation(event.operation());
    boolean limited =
        command.request().hasField("limit")
            || (command.request().findValue("pipeline") instanceof ValueList stages
                && stages.elements().stream()
                    .anyMatch(
                        stage ->
                            stage instanceof Document document && document.hasField("$limit")));
    return command.listStatements().stream()
        .anyMatch(
            statement ->
                statement.hasOption(Statement.Option.SINGLE)
                    ? statement.filter().selectIdentifying().collectSingleValues().isEmpty()
                    : limited);
  }
}
