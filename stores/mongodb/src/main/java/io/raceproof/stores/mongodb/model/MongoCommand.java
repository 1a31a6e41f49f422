package io.raceproof.stores.mongodb.model;

import io.raceproof.protocol.event.Operation;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A command and its reply, in their recorded form. The reply is empty if none arrived. */
public record MongoCommand(Document request, Document reply) {
  public static final String COMMIT = "commitTransaction";
  public static final String ABORT = "abortTransaction";
  public static final String GET_MORE = "getMore";

  private static final Set<String> WRITE_NAMES =
      Set.of("insert", "update", "delete", "findAndModify", "findandmodify");
  private static final Set<String> OTHER_MODELED_NAMES =
      Set.of("find", GET_MORE, "count", "distinct", "aggregate", COMMIT, ABORT);
  private static final Set<String> SCHEMA_NAMES =
      Set.of("create", "createIndexes", "dropIndexes", "collMod");
  private static final Set<String> ADMINISTRATIVE_NAMES =
      Set.of(
          "hello",
          "isMaster",
          "ismaster",
          "ping",
          "buildInfo",
          "buildinfo",
          "saslStart",
          "saslContinue",
          "authenticate",
          "endSessions",
          "killCursors",
          "listCollections",
          "listDatabases",
          "listIndexes",
          "serverStatus",
          "dbStats",
          "collStats",
          "getParameter",
          "connectionStatus",
          "replSetGetStatus",
          "explain");

  /** The stages that read or write more than the documents of the command's collection. */
  private static final Set<String> UNMODELED_STAGES =
      Set.of(
          "$lookup",
          "$graphLookup",
          "$unionWith",
          "$out",
          "$merge",
          "$changeStream",
          "$search",
          "$vectorSearch",
          "$sample");

  /** The stages after which an {@code _id} is not that of a stored document. */
  private static final Set<String> GROUPING_STAGES =
      Set.of("$group", "$bucket", "$bucketAuto", "$sortByCount");

  public static MongoCommand decodeOperation(Operation operation) {
    return new MongoCommand(
        JsonCodec.decodeDocument(operation.request()),
        JsonCodec.decodeDocument(operation.response()));
  }

  public static boolean isWrite(String name) {
    return WRITE_NAMES.contains(name);
  }

  public static boolean changesSchema(String name) {
    return SCHEMA_NAMES.contains(name);
  }

  public static boolean isModeled(String name) {
    return isWrite(name) || OTHER_MODELED_NAMES.contains(name);
  }

  /** Returns a command of which only the name and the collection are known. */
  public MongoCommand omitContent() {
    return new MongoCommand(
        Document.of(getName(), getCollection()).withField(Replies.OMITTED, Scalar.TRUE),
        Replies.OMITTED_REPLY);
  }

  /** Whether a command of that name neither reads nor changes documents. */
  public static boolean isAdministrative(String name) {
    return ADMINISTRATIVE_NAMES.contains(name) || changesSchema(name);
  }

  public String getName() {
    return request.getFirstName();
  }

  public String getCollection() {
    return request.getText(getName());
  }

  public static boolean endsTransaction(String name) {
    return name.equals(COMMIT) || name.equals(ABORT);
  }

  public boolean endsTransaction() {
    return endsTransaction(getName());
  }

  /** Whether this is a commit that the server has not refused. */
  public boolean mayHaveCommitted() {
    return getName().equals(COMMIT) && !reply.hasField("code");
  }

  /** Returns the name of the command or stage that has no model, if there is one. */
  public Optional<String> findUnmodeledPart() {
    if (!isModeled(getName())) {
      return Optional.of("command " + getName());
    } else if (request.isSet(Replies.OMITTED)) {
      return Optional.of(getName() + " that redaction cannot inspect");
    }
    Value pipeline = request.findValue("pipeline");
    return pipeline == null || !pipeline.containsField(UNMODELED_STAGES::contains)
        ? Optional.empty()
        : UNMODELED_STAGES.stream()
            .sorted()
            .filter(stage -> pipeline.containsField(stage::equals))
            .findFirst()
            .map(stage -> "stage " + stage);
  }

  /** Whether the command may write documents that its statements do not name. */
  public boolean hasUnmodeledWrites() {
    return !isModeled(getName())
        || (request.isSet(Replies.OMITTED) && (isWrite(getName()) || getName().equals("aggregate")))
        || (getName().equals("aggregate")
            && request.containsField(name -> name.equals("$out") || name.equals("$merge")));
  }

  /** Returns an aggregation's results if they derive from single documents, and keep their ids. */
  List<Document> listTransformedDocuments() {
    Value pipeline = request.findValue("pipeline");
    return pipeline == null || pipeline.containsField(GROUPING_STAGES::contains)
        ? List.of()
        : reply.listDocuments(Replies.DOCUMENTS);
  }

  /** Returns this command as if it had named {@code collection}. */
  public MongoCommand withCollection(String collection) {
    return new MongoCommand(request.withField(getName(), Scalar.of(collection)), reply);
  }

  /** Returns no statements for the end of a transaction, or for a command without a model. */
  public List<Statement> listStatements() {
    if (request.isSet(Replies.OMITTED)) {
      return List.of();
    }
    return isWrite(getName())
        ? new WriteParser(request, reply).parseWrites()
        : new QueryParser(request, reply).parseQuery().stream().toList();
  }
}
