package io.raceproof.stores.mongodb.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Derives a command's accesses from that command alone, which is all that the agent has. They
 * over-approximate, and a replay derives exact ones.
 *
 * <p>A statement accesses each identifying term of its filter, and the identifiers of the documents
 * that it returns or stores. An insert accesses every value by which a query may have looked for
 * it.
 */
public final class MongoClassifier {
  private static final int MAX_KEY_COUNT = 2000;

  /** The levels of embedded documents whose values name an inserted document. */
  private static final int MAX_INSERTED_DEPTH = 2;

  private static final Pattern ARRAY_INDEX = Pattern.compile("\\.\\d+(?=\\.|$)");

  private final String store;
  private final String collection;
  private final Consumer<String> unwatched;
  private final Set<Access> accesses = new LinkedHashSet<>();

  private MongoClassifier(String store, String collection, Consumer<String> unwatched) {
    this.store = store;
    this.collection = collection;
    this.unwatched = unwatched;
  }

  /** Passes {@code unwatched} a description of each part whose documents the accesses may miss. */
  public static List<Access> classifyCommand(
      String store, MongoCommand command, Consumer<String> unwatched) {
    MongoClassifier classifier = new MongoClassifier(store, command.getCollection(), unwatched);
    command.findUnmodeledPart().ifPresent(unwatched);
    for (Statement statement : command.listStatements()) {
      classifier.addStatement(
          statement,
          statement.kind() == Statement.Kind.SUMMARY
              ? command.listTransformedDocuments()
              : statement.result().documents());
    }
    if (classifier.accesses.size() > MAX_KEY_COUNT) {
      unwatched.accept("key beyond the first " + MAX_KEY_COUNT + " of one command");
      return classifier.accesses.stream().limit(MAX_KEY_COUNT).toList();
    }
    return List.copyOf(classifier.accesses);
  }

  /**
   * Summarizes what a query found. The numeric feature is the count, or a single document's
   * quantity.
   */
  public static ValueSummary summarizeResult(Statement query) {
    Statement.Result result = query.result();
    if (result.matchCount() == Statement.Result.UNKNOWN_COUNT) {
      return ValueSummary.UNKNOWN;
    } else if (query.kind() == Statement.Kind.SUMMARY) {
      return ValueSummary.ofNumber(result.matchCount());
    } else if (result.documents().isEmpty()) {
      return ValueSummary.ABSENT;
    }
    long number = result.matchCount();
    if (result.matchCount() == 1) {
      StringBuilder form = new StringBuilder();
      result
          .documents()
          .get(0)
          .fields()
          .forEach(
              (name, value) -> {
                if (value instanceof Scalar scalar && scalar.isNumber()) {
                  form.append("& ").append(name).append('=').append(scalar.text());
                }
              });
      ValueSummary numbers = ValueSummary.of(Bytes.ofUtf8(form.toString()));
      number = numbers.hasNumber() ? numbers.number() : number;
    }
    return new ValueSummary(
        ValueSummary.Kind.DOCUMENT, (int) hashValue(new ValueList(result.documents())), number);
  }

  /** Unlike {@code hashCode}, it is equal in all processes. */
  private static long hashValue(Value value) {
    if (value instanceof Scalar scalar) {
      return scalar.text().hashCode();
    }
    long hash = 0;
    for (Value part :
        value instanceof Document document
            ? document.fields().values()
            : ((ValueList) value).elements()) {
      hash = Hashing.combineHashes(hash, hashValue(part));
    }
    return hash;
  }

  private void addStatement(Statement statement, List<Document> returnedDocuments) {
    Set<String> keys = new LinkedHashSet<>();
    boolean inserts =
        statement.kind() == Statement.Kind.INSERT
            || statement.result().outcome() == Statement.Outcome.INSERTED;
    if (statement.kind() != Statement.Kind.INSERT
        && statement.kind() != Statement.Kind.GET_MORE
        && !addFilter(statement.filter(), statement.kind().isWrite(), keys)) {
      keys.add(MongoKeys.formatCollectionKey(collection));
      if (statement.kind().isWrite() && !statement.returnsContent()) {
        unwatched.accept("write to " + collection + " without an identifying value");
      }
    }
    returnedDocuments.forEach(document -> addIdentifiers(document, keys));
    if (inserts) {
      addValues("", statement.change().collectStoredValues(), 0, keys);
      Value id = statement.result().insertedId();
      if (id != null) {
        keys.add(MongoKeys.formatDocumentKey(collection, id));
      }
    } else {
      addIdentifiers(statement.change().collectStoredValues(), keys);
    }
    AccessType type =
        statement.kind().isWrite() && !returnsUnchangedDocument(statement)
            ? statement.classifyWrite()
            : AccessType.READ;
    if (inserts
        && statement.kind() == Statement.Kind.UPDATE
        && statement.filter().listIds().isEmpty()) {
      // Without a unique index, it does not commute with an equal upsert.
      type = AccessType.UPDATE;
    }
    ValueSummary value =
        type == AccessType.READ ? summarizeResult(statement) : ValueSummary.UNKNOWN;
    for (String key : keys) {
      accesses.add(new Access(new Resource(store, key, ""), type, value, value));
    }
    if (inserts && statement.mayHaveWritten()) {
      // Any service may have checked for the document by a time, a range or an attribute.
      accesses.add(
          Access.of(
              new Resource(store, MongoKeys.formatCollectionKey(collection), ""),
              AccessType.APPEND));
    }
  }

  /** Whether {@code write} is a get-or-create, with only {@code $setOnInsert}, that has matched. */
  private static boolean returnsUnchangedDocument(Statement write) {
    return write.kind() == Statement.Kind.UPDATE
        && write.returnsContent()
        && write.result().outcome() == Statement.Outcome.MATCHED
        && !write.change().changesAnyField()
        && write.change().listAssignments().isEmpty();
  }

  /** Returns whether each document that matches {@code filter} has one of the added keys. */
  private boolean addFilter(Filter filter, boolean writes, Set<String> keys) {
    boolean identified = false;
    for (Map.Entry<String, List<Value>> term : filter.equalities().entrySet()) {
      for (Value value : term.getValue()) {
        if (term.getKey().equals(Document.ID)
            || (filter.listIds().isEmpty() && MongoKeys.isSelective(term.getKey(), value))) {
          String path = term.getKey();
          keys.add(MongoKeys.formatKey(collection, path, value));
          // An insert names an array's values without their index, and no value below its depth.
          keys.add(
              MongoKeys.formatKey(collection, ARRAY_INDEX.matcher(path).replaceAll(""), value));
          identified |=
              writes
                  || path.chars().filter(character -> character == '.').count()
                      <= MAX_INSERTED_DEPTH;
        }
      }
    }
    List<Filter> alternatives = identified ? List.of() : filter.listAlternatives();
    boolean allIdentified = !alternatives.isEmpty();
    for (Filter alternative : alternatives) {
      allIdentified &= addFilter(alternative, writes, keys);
    }
    return identified || allIdentified;
  }

  private void addIdentifiers(Document document, Set<String> keys) {
    document
        .fields()
        .forEach(
            (path, value) -> {
              if (MongoKeys.isIdentifier(path) && MongoKeys.isSelective(path, value)) {
                keys.add(MongoKeys.formatKey(collection, path, value));
              }
            });
  }

  private void addValues(String path, Value value, int depth, Set<String> keys) {
    if (!path.isEmpty() && MongoKeys.isSelective(path, value)) {
      keys.add(MongoKeys.formatKey(collection, path, value));
    }
    if (value instanceof Document document && depth <= MAX_INSERTED_DEPTH) {
      document
          .fields()
          .forEach(
              (name, child) ->
                  addValues(path.isEmpty() ? name : path + "." + name, child, depth + 1, keys));
    } else if (value instanceof ValueList list) {
      list.elements().forEach(element -> addValues(path, element, depth, keys));
    }
  }
}
