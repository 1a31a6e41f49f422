package io.raceproof.replay.proof;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.UnknownRead;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows and keys that a rerun read and took as absent, because the recording does not show them.
 * Production may hold them, and they may disable the fix. Not thread-safe.
 */
final class AssumedAbsences {
  private final Set<Long> traceIds;
  private final Map<UnknownRead, Event> commandsByRead = new LinkedHashMap<>();
  private final Map<Resource, List<Trace>> examplesByKey = new HashMap<>();
  private final Set<String> writtenPatterns = new HashSet<>();

  /** {@code traceIds} are those of the recorded requests, which excludes an experiment's probes. */
  AssumedAbsences(Set<Long> traceIds) {
    this.traceIds = traceIds;
  }

  boolean isOfRecordedRequest(Event event) {
    return traceIds.contains(event.position().traceId());
  }

  void addRun(List<UnknownRead> reads, List<Event> runEvents) {
    for (Event event : runEvents) {
      if (!isOfRecordedRequest(event)) {
        continue;
      }
      for (Access access : event.accesses()) {
        if (access.type().isWrite()) {
          writtenPatterns.add(StoreDrivers.getPattern(access.resource().withoutField()));
        }
      }
      reads.stream()
          .filter(
              read ->
                  read.mayBeNew()
                      && (!read.incidental() || read.sample().row() != null)
                      && read.command().equals(event.getId()))
          .forEach(read -> commandsByRead.putIfAbsent(read, event));
    }
  }

  void clearReads() {
    commandsByRead.clear();
  }

  /** Lists a sample of each row that a lookup by a unique key would find. */
  List<StoreState.Entry> listRows() {
    return commandsByRead.keySet().stream()
        .flatMap(read -> Stream.ofNullable(read.sample().row()))
        .distinct()
        .toList();
  }

  /**
   * Lists variants of the sandbox's reads with the other results that production got. Each distinct
   * result of a read is in at least one variant.
   */
  List<List<Event>> listResultVariants(ReaderSource readers) {
    List<List<Event>> samplesByRead =
        streamUnsampledReads()
            .map(read -> listSampledResults(read.getValue(), listExamples(read, readers)))
            .filter(samples -> !samples.isEmpty())
            .toList();
    return IntStream.range(0, samplesByRead.stream().mapToInt(List::size).max().orElse(0))
        .mapToObj(
            index ->
                samplesByRead.stream().map(samples -> samples.get(index % samples.size())).toList())
        .toList();
  }

  private static List<Event> listSampledResults(Event command, List<Event> examples) {
    Operation operation = command.operation();
    Map<Bytes, Event> samplesByResponse = new LinkedHashMap<>();
    for (Event example : examples) {
      Bytes response = example.operation().response();
      if (isRestorable(example, command)) {
        samplesByResponse.put(response, example);
      } else if (readsOtherEntity(example, command)) {
        samplesByResponse.putIfAbsent(
            response,
            command.withOperation(
                operation.withContent(operation.request(), response, operation.seedHints())));
      }
    }
    samplesByResponse.remove(operation.response());
    return List.copyOf(samplesByResponse.values());
  }

  /**
   * Whether production's results show the only value of {@code cell}, or else it is a doubt. They
   * are only samples of a key that each entity has.
   */
  boolean isDecidedByRecordedResults(Resource cell) {
    return Stream.of(cell.key(), cell.field())
            .allMatch(name -> KeyPattern.inferPattern(name).equals(name))
        && streamUnsampledReads()
            .anyMatch(
                read ->
                    isAnsweredKeyRead(read.getValue()) && read.getKey().resource().overlaps(cell));
  }

  /** Finds a read whose result in production is neither the sandbox's nor can be restored. */
  Optional<Verdict> findDoubt(ReaderSource readers) {
    return streamUnsampledReads()
        .filter(
            read -> {
              List<Event> examples = listExamples(read, readers);
              return examples.isEmpty()
                  || !examples.stream()
                      .allMatch(
                          example ->
                              hasSameResult(example, read.getValue())
                                  || isRestorable(example, read.getValue())
                                  || readsOtherEntity(example, read.getValue()));
            })
        .findFirst()
        .map(
            read ->
                new Verdict.Inconclusive(
                    "No schedule did harm with "
                        + read.getKey().resource().key()
                        + " absent, but the new build reads it, and the recording does not show it",
                    "let the cluster record a request of the new build"));
  }

  /** Keys of a pattern that the build also writes are its own, such as locks. */
  private Stream<Map.Entry<UnknownRead, Event>> streamUnsampledReads() {
    return commandsByRead.entrySet().stream()
        .filter(read -> !concernsSchema(read.getKey(), read.getValue()))
        .filter(
            read ->
                (read.getKey().sample().row() == null
                        || !read.getKey().sample().listUnboundedCells().isEmpty())
                    && !writtenPatterns.contains(
                        StoreDrivers.getPattern(read.getKey().resource().withoutField()))
                    && read.getValue().accesses().stream()
                        .anyMatch(access -> access.type() == AccessType.READ));
  }

  /** A write's doubt without a key is about its table's constraints, which a fix may change. */
  private static boolean concernsSchema(UnknownRead read, Event command) {
    return read.resource().key().isEmpty()
        && command.accesses().stream().anyMatch(access -> access.type() != AccessType.READ);
  }

  /** Each key is queried once, because production's traffic may replace its examples. */
  private List<Event> listExamples(Map.Entry<UnknownRead, Event> read, ReaderSource readers) {
    return examplesByKey
        .computeIfAbsent(read.getKey().resource(), key -> readers.findReaders(List.of(key)))
        .stream()
        .flatMap(example -> example.events().stream())
        .filter(example -> example.site().equals(read.getValue().site()))
        // One site may read Redis keys of several patterns.
        .filter(
            example ->
                !example.operation().protocol().isKeyValueStore()
                    || listPatterns(example).equals(listPatterns(read.getValue())))
        .toList();
  }

  private static boolean hasSameResult(Event example, Event command) {
    return example.operation().response().equals(command.operation().response());
  }

  /** Whether the reply to {@code example} is also a well-formed reply to {@code command}. */
  private static boolean readsOtherEntity(Event example, Event command) {
    return isAnsweredKeyRead(example)
        && isAnsweredKeyRead(command)
        && StoreDrivers.findStoreDriver(command.operation().protocol())
            .filter(driver -> driver.canReuseResult(example, command))
            .isPresent();
  }

  private static boolean isAnsweredKeyRead(Event command) {
    return command.operation().protocol().isKeyValueStore()
        && command.kind() == EventKind.COMMAND
        && !command.operation().response().isEmpty()
        && command.accesses().stream().noneMatch(access -> access.type().isWrite());
  }

  private static List<String> listPatterns(Event command) {
    return command.accesses().stream()
        .map(access -> StoreDrivers.getPattern(access.resource().withoutField()))
        .distinct()
        .toList();
  }

  private static boolean isRestorable(Event example, Event command) {
    return example.operation().protocol().isKeyValueStore()
        && example.operation().request().equals(command.operation().request());
  }
}
