package io.raceproof.stores.mongodb.server;

import static java.util.Objects.requireNonNull;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.mongodb.model.Change;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.Filter;
import io.raceproof.stores.mongodb.model.MongoClassifier;
import io.raceproof.stores.mongodb.model.MongoKeys;
import io.raceproof.stores.mongodb.model.Statement;
import io.raceproof.stores.mongodb.model.Statement.Kind;
import io.raceproof.stores.mongodb.model.Statement.Outcome;
import io.raceproof.stores.mongodb.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Derives the exact accesses of one finished run to one collection. A document has the key of its
 * snapshot entry, with its top-level fields as cells. A query without an id also reads its
 * predicate, to which an insert of a matching document appends.
 */
final class AccessResolver {
  private final String collection;
  private final CollectionSeed seed;
  private final List<Execution> run;
  private final List<Execution> lookups;
  private final Map<String, Document> initialDocuments = new LinkedHashMap<>();
  private final Map<String, Document> finalDocuments = new LinkedHashMap<>();

  /** The seeded, the created and the final state of each document, by key. */
  private final Map<String, List<Document>> versions = new LinkedHashMap<>();

  private final Map<EventId, Set<Access>> accesses = new HashMap<>();

  /** {@code run} and {@code recorded} are statements on that collection. */
  AccessResolver(
      CollectionSeed seed,
      List<Execution> recorded,
      List<Execution> run,
      List<Document> finalContent) {
    collection = run.get(0).namespace().collection();
    this.seed = seed;
    this.run = run;
    lookups =
        Stream.concat(recorded.stream(), run.stream())
            .filter(AccessResolver::usesPredicate)
            .toList();
    seed.state()
        .listSeededDocuments()
        .forEach(document -> initialDocuments.put(addVersion(document), document));
    run.stream()
        .filter(write -> write.getResult().insertedId() != null)
        .forEach(insert -> addVersion(insert.getCreatedValues()));
    finalContent.forEach(document -> finalDocuments.put(addVersion(document), document));
  }

  private String addVersion(Document document) {
    String key = formatKey(requireNonNull(document.findValue(Document.ID)));
    versions.computeIfAbsent(key, unused -> new ArrayList<>()).add(document);
    return key;
  }

  private String formatKey(Value id) {
    return MongoKeys.formatDocumentKey(collection, id);
  }

  private static boolean usesPredicate(Execution execution) {
    return execution.statement().kind() != Kind.INSERT
        && execution.statement().kind() != Kind.GET_MORE
        && execution.getFilter().listIds().isEmpty();
  }

  /** Names the documents that the statement identifies by single values, or else its collection. */
  static String formatPredicateKey(Execution execution) {
    Map<String, Value> values = execution.getFilter().selectIdentifying().collectSingleValues();
    if (values.containsKey(Document.ID)) {
      values.keySet().retainAll(Set.of(Document.ID));
    }
    return MongoKeys.formatKey(execution.namespace().collection(), values);
  }

  /**
   * Returns the accesses of each event. A transaction's reads belong to its first command, and its
   * writes to its last.
   */
  Map<EventId, Set<Access>> resolveAccesses() {
    for (Execution execution : run) {
      if (!execution.statement().kind().isWrite()) {
        addReads(execution);
      } else if (execution.statement().kind() == Kind.INSERT
          || execution.hasOutcome(Outcome.INSERTED)) {
        addInsert(execution);
      } else {
        addWrites(execution);
      }
      addCollision(execution);
    }
    return accesses;
  }

  private void addReads(Execution read) {
    if (read.hasOutcome(Outcome.REFUSED)) {
      return;
    }
    Statement statement = read.statement();
    ValueSummary value = MongoClassifier.summarizeResult(statement);
    Consumer<Resource> addRead =
        resource -> addAccess(read.snapshot(), new Access(resource, AccessType.READ, value, value));
    if (usesPredicate(read)) {
      addRead.accept(read.createResource(formatPredicateKey(read), ""));
    }
    Set<String> tested = new HashSet<>(statement.filter().collectFields());
    tested.addAll(statement.sortFields());
    boolean rewritten =
        run.stream()
            .anyMatch(
                write ->
                    write.statement().kind() == Kind.UPDATE
                        || write.statement().kind() == Kind.DELETE);
    for (String key : listIdentifiedKeys(read)) {
      // The predicate stands for a document that the run only inserts, and is the better name for
      // it.
      if (rewritten || !usesPredicate(read) || initialDocuments.containsKey(key)) {
        collectFields(key).stream()
            .filter(
                field ->
                    field.equals(Document.ID)
                        || tested.contains(field)
                        || tested.contains(Filter.ANY_FIELD)
                        || statement.projection().readsField(field))
            .forEach(field -> addRead.accept(read.createResource(key, field)));
      }
    }
  }

  /** Lists the documents that the statement selects in some state of their other fields. */
  private List<String> listIdentifiedKeys(Execution execution) {
    Filter filter = execution.getFilter().selectIdentifying();
    if (execution.statement().kind() == Kind.GET_MORE) {
      return listReturnedKeys(execution);
    } else if (!filter.listIds().isEmpty()) {
      return filter.listIds().stream().map(this::formatKey).toList();
    }
    Stream<String> matching =
        versions.keySet().stream()
            .filter(
                key ->
                    listVersions(key).stream()
                        .anyMatch(version -> filter.mayMatch(version, field -> true)));
    return Stream.concat(listReturnedKeys(execution).stream(), matching).distinct().toList();
  }

  private List<String> listReturnedKeys(Execution execution) {
    return execution.getResult().documents().stream()
        .flatMap(document -> Stream.ofNullable(document.findValue(Document.ID)))
        .map(this::formatKey)
        .toList();
  }

  private List<Document> listVersions(String key) {
    return versions.getOrDefault(key, List.of());
  }

  /** Includes the fields that the run sets only for a while. */
  private Set<String> collectFields(String key) {
    Set<String> fields = new TreeSet<>(Set.of(Document.ID));
    listVersions(key).forEach(version -> fields.addAll(version.fields().keySet()));
    run.stream()
        .filter(
            write ->
                write.statement().kind() == Kind.UPDATE && listIdentifiedKeys(write).contains(key))
        .forEach(
            write ->
                write
                    .statement()
                    .change()
                    .listAssignments()
                    .forEach(assignment -> fields.add(assignment.getField())));
    return fields;
  }

  private void addInsert(Execution insert) {
    Document created = insert.getCreatedValues();
    AccessType type =
        insert.discarded() || !insert.statement().mayHaveWritten()
            ? AccessType.FAILED_CLAIM
            : AccessType.APPEND;
    Set<String> keys = new LinkedHashSet<>();
    for (Set<String> paths : seed.listUniqueKeys()) {
      Map<String, Value> values = new HashMap<>();
      paths.forEach(
          path ->
              created.listValuesAt(path).stream()
                  .findFirst()
                  .ifPresent(value -> values.put(path, value)));
      if (values.size() == paths.size()) {
        keys.add(MongoKeys.formatKey(collection, values));
      }
    }
    lookups.stream()
        .filter(lookup -> lookup.getFilter().selectIdentifying().mayMatch(created, field -> true))
        .forEach(lookup -> keys.add(formatPredicateKey(lookup)));
    keys.forEach(key -> addWrite(insert, key, "", type));
    Value id = insert.getResult().insertedId();
    if (id != null && insert.statement().kind() == Kind.UPDATE) {
      addCellWrites(insert, formatKey(id));
      if (!seed.isUniqueLookup(insert.getFilter())) {
        addAccess(
            insert.snapshot(),
            Access.of(insert.createResource(formatPredicateKey(insert), ""), AccessType.READ));
      }
    }
  }

  private void addWrites(Execution write) {
    List<String> keys = listTargetKeys(write);
    keys.forEach(key -> addCellWrites(write, key));
    if (usesPredicate(write)
        && (keys.isEmpty()
            || (!seed.isUniqueLookup(write.getFilter())
                && run.stream().anyMatch(other -> other.hasOutcome(Outcome.INSERTED))))) {
      // The statement also selects whichever matching document another request inserts first.
      addWrite(
          write,
          formatPredicateKey(write),
          "",
          keys.isEmpty() ? classifyUnattributedWrite(write) : AccessType.READ);
    }
  }

  /** A probe may delete a document that the run before it created, and that has no version here. */
  private static AccessType classifyUnattributedWrite(Execution write) {
    return write.statement().kind() == Kind.DELETE
            && write.hasOutcome(Outcome.MATCHED)
            && !write.discarded()
        ? AccessType.DELETE
        : AccessType.FAILED_CLAIM;
  }

  /**
   * Of more identified documents than the write matched, those that have changed are its targets.
   */
  private List<String> listTargetKeys(Execution write) {
    List<String> returned = listReturnedKeys(write);
    List<String> keys = returned.isEmpty() ? listIdentifiedKeys(write) : returned;
    List<String> changed =
        keys.stream()
            .filter(key -> !Objects.equals(initialDocuments.get(key), finalDocuments.get(key)))
            .toList();
    return write.hasOutcome(Outcome.MATCHED)
            && keys.size() > write.getResult().matchCount()
            && !changed.isEmpty()
        ? changed
        : keys;
  }

  private void addCellWrites(Execution write, String key) {
    Statement statement = write.statement();
    AccessType type = write.discarded() ? AccessType.FAILED_CLAIM : statement.classifyWrite();
    if (statement.kind() == Kind.DELETE) {
      addWrite(write, key, "", type);
      return;
    }
    Set<String> written = new TreeSet<>();
    if (statement.change().changesAnyField()) {
      written.addAll(collectFields(key));
      written.remove(Document.ID);
      written.forEach(field -> addWrite(write, key, field, type));
    } else {
      for (Change.Assignment assignment : statement.change().listAssignments()) {
        boolean conditional = type == AccessType.CLAIM || type == AccessType.FAILED_CLAIM;
        written.add(assignment.getField());
        addWrite(
            write, key, assignment.getField(), conditional ? type : assignment.getAccessType());
      }
    }
    // The statement reads its other fields atomically: those that it tests, and those that it
    // returns.
    Set<String> tested = new HashSet<>(statement.filter().collectFields());
    tested.removeAll(statement.filter().selectIdentifying().collectFields());
    collectFields(key).stream()
        .filter(field -> !field.equals(Document.ID) && !written.contains(field))
        .filter(
            field ->
                tested.contains(field)
                    || tested.contains(Filter.ANY_FIELD)
                    || (statement.returnsContent() && statement.projection().readsField(field)))
        .forEach(
            field ->
                addAccess(
                    write.snapshot(),
                    Access.of(write.createResource(key, field), AccessType.READ)));
  }

  /** A write that a unique index refuses conflicts with the one that took the value. */
  private void addCollision(Execution write) {
    Document keyValue = write.getResult().error().getDocument("keyValue");
    if (keyValue.isEmpty() || keyValue.hasField(Document.ID)) {
      return;
    }
    Filter filter = Filter.parseFilter(keyValue);
    addWrite(
        write, MongoKeys.formatKey(collection, keyValue.fields()), "", AccessType.FAILED_CLAIM);
    finalDocuments.forEach(
        (key, document) -> {
          if (initialDocuments.containsKey(key) && filter.mayMatch(document, field -> true)) {
            filter
                .collectFields()
                .forEach(field -> addWrite(write, key, field, AccessType.FAILED_CLAIM));
          }
        });
  }

  /** A statement that fails does so at once, also in a transaction. */
  private void addWrite(Execution write, String key, String field, AccessType type) {
    addAccess(
        write.statement().mayHaveWritten() ? write.settlement() : write.event(),
        Access.of(write.createResource(key, field), type));
  }

  private void addAccess(Event event, Access access) {
    accesses.computeIfAbsent(event.getId(), unused -> new LinkedHashSet<>()).add(access);
  }
}
