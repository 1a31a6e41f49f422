package io.raceproof.stores.mongodb.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.mongodb.model.CollectionSchema;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.MongoCommand;
import io.raceproof.stores.mongodb.model.MongoHints;
import io.raceproof.stores.mongodb.model.Namespace;
import io.raceproof.stores.mongodb.model.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The state of one private server before the replayed commands. Confined to one thread. */
final class MongoSeed implements Seed {
  private final PrivateCollections collections;
  private final Consumer<MongoSeed> loadListener;
  private final Predicate<Event> replayed;
  private final List<Execution> recorded;
  private final Map<Namespace, CollectionState> states = new LinkedHashMap<>();
  private final Map<Namespace, CollectionSchema> schemas = new HashMap<>();
  private final Map<Namespace, CollectionSeed> loadedSeeds = new HashMap<>();

  /** {@code loadListener} runs at the start of each reset. */
  MongoSeed(
      PrivateCollections collections,
      List<Event> events,
      Predicate<Event> replayed,
      Consumer<MongoSeed> loadListener) {
    this.collections = collections;
    this.loadListener = loadListener;
    this.replayed = replayed;
    recorded = Execution.listAll(events);
    groupByNamespace(recorded)
        .forEach(
            (namespace, executions) ->
                states.put(namespace, new CollectionState(executions, replayed)));
    // The latest list of a replayed write wins.
    for (Event event : events.stream().sorted(Comparator.comparing(replayed::test)).toList()) {
      Bytes schema = MongoHints.fromBytes(event.operation().seedHints()).schema();
      if (!schema.isEmpty()) {
        schemas.put(Execution.getNamespace(event), CollectionSchema.fromBytes(schema));
      }
    }
  }

  private static Map<Namespace, List<Execution>> groupByNamespace(List<Execution> executions) {
    return executions.stream()
        .collect(
            Collectors.groupingBy(Execution::namespace, LinkedHashMap::new, Collectors.toList()));
  }

  @Override
  public void resetStores() {
    loadListener.accept(this);
    schemas.forEach(
        (namespace, schema) -> {
          if (schema.getViewSource().isEmpty()) {
            collections.applySchema(namespace, schema);
          }
        });
    Map<Namespace, List<Document>> contents = new LinkedHashMap<>();
    states.forEach((namespace, state) -> contents.put(namespace, listDocuments(namespace, state)));
    collections.replaceAll(contents);
    states.forEach(
        (namespace, state) ->
            loadedSeeds.computeIfAbsent(
                namespace,
                unused ->
                    new CollectionSeed(
                        state,
                        schemas.get(namespace),
                        state.listAccountedStatements(
                            filter -> collections.countMatches(namespace, filter)))));
  }

  private static List<Document> listDocuments(Namespace namespace, CollectionState state) {
    List<Document> documents = state.listSeededDocuments();
    if (!documents.stream().allMatch(Value::isWellFormed)) {
      throw new SandboxException(
          "a value in " + namespace + " is not of its type after redaction",
          "remove its field from `raceproof.redact.fields`");
    }
    return documents;
  }

  /**
   * Loads, as its trace saw them, the collections that the trace first accesses in {@code command}
   * or in the transaction that it starts.
   */
  void restoreObservedDocuments(Event command) {
    long traceId = command.position().traceId();
    Predicate<Event> inTrace = replayed.and(event -> event.position().traceId() == traceId);
    groupByNamespace(recorded)
        .forEach(
            (namespace, executions) ->
                executions.stream()
                    .filter(execution -> inTrace.test(execution.event()))
                    .findFirst()
                    .filter(first -> first.snapshot().getId().equals(command.getId()))
                    .ifPresent(
                        first ->
                            collections.replaceDocuments(
                                namespace,
                                listDocuments(
                                    namespace, new CollectionState(executions, inTrace)))));
  }

  /** Returns how long a TTL index keeps {@code document} after the start of the recording, or 0. */
  long findTtlMillis(Namespace namespace, Document document) {
    CollectionSchema schema = schemas.get(namespace);
    if (schema == null) {
      return 0;
    }
    long startMicros =
        recorded.stream()
            .map(Execution::event)
            .filter(replayed)
            .mapToLong(event -> event.position().startMicros())
            .min()
            .orElse(0);
    return schema
        .findExpiry(document)
        .map(
            expiry ->
                Math.max(1, expiry.toEpochMilli() - TimeUnit.MICROSECONDS.toMillis(startMicros)))
        .orElse(0L);
  }

  @Override
  public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
    List<UnknownRead> reads = new ArrayList<>();
    for (Event event : runEvents) {
      MongoCommand.decodeOperation(event.operation())
          .findUnmodeledPart()
          .ifPresent(
              part ->
                  reads.add(
                      UnknownReadFinder.createDoubt(
                          event,
                          "the MongoDB " + part + " cannot be replayed",
                          "review the race by hand")));
    }
    List<Execution> run = Execution.listAll(runEvents);
    for (Namespace namespace : groupByNamespace(run).keySet()) {
      reads.addAll(
          new UnknownReadFinder(getSeed(namespace), recorded, run).findUnknownReads(namespace));
    }
    return reads;
  }

  @Override
  public List<Event> resolveAccesses(List<Event> runEvents) {
    Map<EventId, List<Access>> accesses = new HashMap<>();
    Map<Namespace, List<Execution>> recordedByNamespace = groupByNamespace(recorded);
    groupByNamespace(Execution.listAll(runEvents))
        .forEach(
            (namespace, run) ->
                new AccessResolver(
                        getSeed(namespace),
                        recordedByNamespace.getOrDefault(namespace, List.of()),
                        run,
                        collections.readDocuments(namespace))
                    .resolveAccesses()
                    .forEach(
                        (id, own) ->
                            accesses.computeIfAbsent(id, unused -> new ArrayList<>()).addAll(own)));
    return runEvents.stream()
        .map(
            event ->
                event.withAccesses(List.copyOf(accesses.getOrDefault(event.getId(), List.of()))))
        .toList();
  }

  private CollectionSeed getSeed(Namespace namespace) {
    return loadedSeeds.getOrDefault(namespace, CollectionSeed.UNRECORDED);
  }
}
