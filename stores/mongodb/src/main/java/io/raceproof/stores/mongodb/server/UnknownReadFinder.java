package io.raceproof.stores.mongodb.server;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.mongodb.model.Change;
import io.raceproof.stores.mongodb.model.CollectionSchema;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.Filter;
import io.raceproof.stores.mongodb.model.MongoCommand;
import io.raceproof.stores.mongodb.model.MongoKeys;
import io.raceproof.stores.mongodb.model.Namespace;
import io.raceproof.stores.mongodb.model.Replies;
import io.raceproof.stores.mongodb.model.Scalar;
import io.raceproof.stores.mongodb.model.Statement;
import io.raceproof.stores.mongodb.model.Statement.Kind;
import io.raceproof.stores.mongodb.model.Statement.Option;
import io.raceproof.stores.mongodb.model.Statement.Outcome;
import io.raceproof.stores.mongodb.model.Value;
import io.raceproof.stores.mongodb.model.ValueList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the statements of one run, on one collection, whose result the recording does not
 * determine.
 */
final class UnknownReadFinder {
  private static final String READ_REMEDY =
      "wait for an occurrence in which a request reads the whole document before it is written";
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|\\p{XDigit}{24}");

  /** A write conflict, and a command in the transaction that it has aborted. */
  private static final Set<Long> CONFLICT_CODES = Set.of(112L, 251L);

  private final CollectionSeed seed;
  private final List<Execution> recorded;
  private final List<Execution> run;
  private final Set<String> createdValues = new HashSet<>();
  private final List<PartialDocument> documents;
  private final Set<String> changedFields = new HashSet<>();
  private final Set<String> insertedIds = new HashSet<>();

  /** {@code recorded} and {@code run} cover all collections of the server. */
  UnknownReadFinder(CollectionSeed seed, List<Execution> recorded, List<Execution> run) {
    this.seed = seed;
    this.recorded = recorded;
    this.run = run;
    documents = seed.state().getDocuments().stream().map(PartialDocument::copy).toList();
    run.stream()
        .filter(execution -> execution.hasOutcome(Outcome.INSERTED))
        .flatMap(insert -> insert.getCreatedValues().fields().values().stream())
        .map(Value::toKeyText)
        .filter(text -> UUID_TEXT.matcher(text).matches())
        .forEach(createdValues::add);
  }

  List<UnknownRead> findUnknownReads(Namespace namespace) {
    List<UnknownRead> reads = new ArrayList<>();
    for (Execution execution : run) {
      if (execution.namespace().equals(namespace)) {
        findServerDoubt(execution)
            .or(() -> findUnknownMatches(execution))
            .or(() -> findUnknownField(execution))
            .ifPresent(reads::add);
        findConcurrentUpsert(execution).ifPresent(reads::add);
        applyWrite(execution);
      }
    }
    return reads;
  }

  /** Finds a result that production's server may not have given for the same documents. */
  private Optional<UnknownRead> findServerDoubt(Execution execution) {
    Statement statement = execution.statement();
    Namespace namespace = execution.namespace();
    Document error = execution.getResult().error();
    long code = error.getNumber("code");
    CollectionSchema schema = seed.schema();
    if (schema != null && !schema.getViewSource().isEmpty()) {
      return createDoubt(
          execution,
          namespace
              + " is a view, which does not follow the writes to "
              + schema.getViewSource()
              + " in a replay",
          "review the race by hand");
    } else if (statement.kind().isWrite() && schema == null) {
      return createDoubt(
          execution,
          "production's indexes of " + namespace + " are unknown",
          "allow the service's user `listIndexes` and `listCollections`, and wait for another occurrence");
    } else if (statement.kind().isWrite()
        && recorded.stream()
            .anyMatch(
                write -> write.namespace().equals(namespace) && violatesUnlistedIndex(write))) {
      return createDoubt(
          execution,
          "a unique index that refused a write to "
              + namespace
              + " was newer than the agent's list",
          "wait for another occurrence");
    } else if (violatesUnlistedIndex(execution) && hasRecordedBuilds()) {
      return createDoubt(
          execution,
          "the sandbox has a unique index on " + namespace + " that production lacks",
          "create that index in production");
    } else if (code != 0
        && code != CollectionState.DUPLICATE_KEY_CODE
        && !CONFLICT_CODES.contains(code)
        && recorded.stream()
            .noneMatch(other -> other.getResult().error().getNumber("code") == code)) {
      return createDoubt(
          execution,
          "the private server refused a command on " + namespace + " with code " + code,
          "install production's version of mongod on the sandbox nodes, and create the indexes that queries name at start-up");
    } else if (!statement.kind().isWrite()
        && MongoCommand.decodeOperation(execution.event().operation())
            .reply()
            .isSet(Replies.OMITTED)) {
      return createDoubt(
          execution, "a result from " + namespace + " is too large to record", "limit the query");
    }
    return Optional.empty();
  }

  /** Another build may create an index at start-up, as its fix. */
  private boolean hasRecordedBuilds() {
    Set<String> digests =
        recorded.stream()
            .map(execution -> execution.event().origin().buildDigest())
            .map(text -> BuildId.parse(text).classDigest())
            .collect(Collectors.toSet());
    return run.stream()
        .allMatch(
            execution ->
                digests.contains(
                    BuildId.parse(execution.event().origin().buildDigest()).classDigest()));
  }

  private boolean violatesUnlistedIndex(Execution write) {
    Set<String> paths = write.getResult().error().getDocument("keyValue").fields().keySet();
    return !paths.isEmpty() && !seed.listUniqueKeys().contains(paths);
  }

  /** Two upserts can both find nothing, inside the server, where no schedule reaches. */
  private Optional<UnknownRead> findConcurrentUpsert(Execution upsert) {
    if (!upsert.statement().hasOption(Option.UPSERT) || seed.isUniqueLookup(upsert.getFilter())) {
      return Optional.empty();
    }
    return run.subList(0, run.indexOf(upsert)).stream()
        .filter(
            earlier ->
                earlier.namespace().equals(upsert.namespace())
                    && earlier.statement().hasOption(Option.UPSERT))
        .filter(
            earlier ->
                earlier.hasOutcome(Outcome.INSERTED)
                    && upsert.getFilter().mayMatch(earlier.getCreatedValues(), field -> true))
        .findFirst()
        .map(
            earlier ->
                new UnknownRead(
                    upsert.event().getId(),
                    upsert.createResource(AccessResolver.formatPredicateKey(upsert), ""),
                    /* incidental= */ true,
                    "two upserts into "
                        + upsert.namespace()
                        + " can both insert, because no unique index covers their filter",
                    "create a unique index on the filter's fields",
                    List.of(),
                    "",
                    /* mayBeNew= */ false,
                    StateSample.NONE,
                    earlier.event().getId()));
  }

  private Optional<UnknownRead> findUnknownMatches(Execution execution) {
    Statement statement = execution.statement();
    if (statement.kind() == Kind.INSERT
        || statement.kind() == Kind.GET_MORE
        || knowsMatches(statement)) {
      return Optional.empty();
    }
    String key = AccessResolver.formatPredicateKey(execution);
    return Optional.of(
        createRead(
            execution,
            key,
            "the recording does not show the documents that a command on " + key + " selects",
            /* mayBeNew= */ true));
  }

  private boolean knowsMatches(Statement statement) {
    Filter filter = statement.filter();
    if (!filter.listIds().isEmpty()
        && filter.listIds().stream()
            .allMatch(id -> seed.state().knowsId(id) || insertedIds.contains(id.toKeyText()))) {
      return true;
    }
    boolean foundOne =
        statement.result().matchCount() == 1
            && (seed.isUniqueLookup(filter)
                || (statement.hasOption(Option.SINGLE) && statement.sortFields().isEmpty()));
    // No older document has a random id that this run has created.
    boolean namesNewValue =
        filter.equalities().values().stream()
            .anyMatch(
                values ->
                    values.stream().map(Value::toKeyText).allMatch(createdValues::contains)
                        && !isRecordedValue(values.get(0)));
    return (foundOne && filter.listIds().size() <= 1)
        || namesNewValue
        || seed.accounted().stream().anyMatch(known -> showsMatches(known, statement));
  }

  private boolean isRecordedValue(Value value) {
    return recorded.stream()
        .map(execution -> execution.event().operation())
        .anyMatch(
            operation ->
                operation.request().toUtf8().contains(value.toKeyText())
                    || operation.response().toUtf8().contains(value.toKeyText()));
  }

  /** A recorded result that was cut off stands only for the same entity, or the same query. */
  private static boolean showsMatches(Statement known, Statement query) {
    Filter knownFilter = maskDates(known.filter());
    Filter filter = maskDates(query.filter());
    if (!knownFilter.includesFilter(filter)) {
      return false;
    }
    return !known.hasOption(Option.PARTIAL)
        || (query.hasOption(Option.SINGLE)
            && !knownFilter.selectIdentifying().equalities().isEmpty())
        || (filter.includesFilter(knownFilter)
            && known.kind() == query.kind()
            && known.hasOption(Option.SINGLE) == query.hasOption(Option.SINGLE));
  }

  /** A run with shifted clocks sends other bounds than production did. */
  private static Filter maskDates(Filter filter) {
    return Filter.parseFilter((Document) maskBounds(filter.toDocument(), ""));
  }

  private static Value maskBounds(Value value, String name) {
    if (value instanceof Document document) {
      Map<String, Value> fields = new LinkedHashMap<>();
      document.fields().forEach((field, child) -> fields.put(field, maskBounds(child, field)));
      return new Document(fields);
    } else if (value instanceof ValueList list) {
      return new ValueList(
          list.elements().stream().map(element -> maskBounds(element, name)).toList());
    }
    return ((Scalar) value).type() == Scalar.Type.DATE
            && (name.startsWith("$gt") || name.startsWith("$lt"))
        ? Scalar.NULL
        : value;
  }

  private Optional<UnknownRead> findUnknownField(Execution execution) {
    if (execution.statement().kind() == Kind.INSERT
        || execution.statement().kind() == Kind.GET_MORE) {
      return Optional.empty();
    }
    for (PartialDocument document : listCandidates(execution)) {
      Optional<String> field = findUnknownField(execution.statement(), document);
      if (field.isPresent()) {
        Value id = document.findValue(Document.ID);
        String key =
            id == null
                ? AccessResolver.formatPredicateKey(execution)
                : MongoKeys.formatDocumentKey(execution.namespace().collection(), id);
        String part =
            field.get().equals(Filter.ANY_FIELD) ? "all fields" : "the field " + field.get();
        return Optional.of(
            createRead(
                execution,
                key,
                "the recording does not show " + part + " of " + key,
                /* mayBeNew= */ false));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findUnknownField(Statement statement, PartialDocument document) {
    Optional<String> tested =
        Stream.concat(statement.filter().collectFields().stream(), statement.sortFields().stream())
            .filter(field -> !document.canTestField(field))
            .findFirst();
    if (tested.isPresent() || statement.result().matchCount() == 0) {
      return tested;
    }
    Change change = statement.change();
    Stream<String> derivedFields =
        statement.kind() == Kind.UPDATE
                && change.changesAnyField()
                && change.findDocument().isEmpty()
            ? Stream.of(Filter.ANY_FIELD)
            : change.listAssignments().stream()
                .filter(assignment -> !assignment.isBlind())
                .map(Change.Assignment::getField);
    PartialDocument returned = document.copy();
    if (statement.hasOption(Option.RETURNS_NEW)) {
      markStoredFields(change, returned);
    }
    return derivedFields
        .filter(field -> !document.knowsField(field))
        .findFirst()
        .or(
            () ->
                statement.returnsContent()
                    ? returned.findUnknownField(statement.projection())
                    : Optional.empty());
  }

  private List<PartialDocument> listCandidates(Execution execution) {
    return documents.stream()
        .filter(
            document ->
                execution
                    .getFilter()
                    .mayMatch(
                        document.toDocument(),
                        field -> document.canTestField(field) && !changedFields.contains(field)))
        .toList();
  }

  private void applyWrite(Execution write) {
    Value id = write.getResult().insertedId();
    if (id != null) {
      insertedIds.add(id.toKeyText());
    } else if (write.statement().kind().isWrite() && write.hasOutcome(Outcome.MATCHED)) {
      Change change = write.statement().change();
      List<PartialDocument> candidates = listCandidates(write);
      if (candidates.size() <= write.getResult().matchCount() && !write.discarded()) {
        candidates.forEach(
            write.statement().kind() == Kind.DELETE
                ? PartialDocument::setAllKnown
                : document -> markStoredFields(change, document));
      }
      change.listAssignments().forEach(assignment -> changedFields.add(assignment.getField()));
    }
  }

  private static void markStoredFields(Change change, PartialDocument document) {
    if (change.findDocument().isPresent()) {
      boolean knowsId = document.knowsField(Document.ID);
      document.setAllKnown();
      document.setKnown(Document.ID, knowsId);
    }
    change.listAssignments().stream()
        .filter(Change.Assignment::replacesField)
        .forEach(assignment -> document.setKnown(assignment.getField(), true));
  }

  private static UnknownRead createRead(
      Execution execution, String key, String reason, boolean mayBeNew) {
    return new UnknownRead(
        execution.event().getId(),
        execution.createResource(key, ""),
        /* incidental= */ false,
        reason,
        READ_REMEDY,
        List.of(),
        key,
        mayBeNew,
        StateSample.NONE);
  }

  private static Optional<UnknownRead> createDoubt(
      Execution execution, String reason, String remedy) {
    return Optional.of(createDoubt(execution.event(), reason, remedy));
  }

  /** Returns a read that no further recorded value and no fix explains. */
  static UnknownRead createDoubt(Event command, String reason, String remedy) {
    Resource collection =
        new Resource(
            command.operation().target(),
            MongoKeys.formatCollectionKey(Execution.getNamespace(command).collection()),
            "");
    return new UnknownRead(
        command.getId(),
        collection,
        /* incidental= */ false,
        reason,
        remedy,
        List.of(),
        "",
        /* mayBeNew= */ false,
        StateSample.NONE);
  }
}
