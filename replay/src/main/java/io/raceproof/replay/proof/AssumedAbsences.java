package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.UnknownRead;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rows and keys that a rerun read and took as absent, because the recording does not show them.
 * Production may hold them, and they may disable the fix. Not thread-safe.
 */
final class AssumedAbsences {
  private final Set<Long> traceIds;
  private final Map<UnknownRead, Event> commandsByRead = new LinkedHashMap<>();
  private final Set<String> writtenPatterns = new HashSet<>();

  /** {@code traceIds} are those of the recorded requests, which excludes an experiment's probes. */
  AssumedAbsences(Set<Long> traceIds) {
    this.traceIds = traceIds;
  }

  void addRun(List<UnknownRead> reads, List<Event> runEvents) {
    for (Event event : runEvents) {
      if (!traceIds.contains(event.position().traceId())) {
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

  /** Lists production's examples of the very commands, where they got another result. */
  List<Event> listObservations(ReaderSource readers) {
    return streamUnsampledReads()
        .flatMap(
            read ->
                listExamples(read, readers).stream()
                    .filter(
                        example ->
                            isRestorable(example, read.getValue())
                                && !hasSameResult(example, read.getValue())))
        .toList();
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
                                  || isRestorable(example, read.getValue()));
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
        .filter(
            read ->
                read.getKey().sample().row() == null
                    && !writtenPatterns.contains(
                        StoreDrivers.getPattern(read.getKey().resource().withoutField()))
                    && read.getValue().accesses().stream()
                        .anyMatch(access -> access.type() == AccessType.READ));
  }

  private static List<Event> listExamples(
      Map.Entry<UnknownRead, Event> read, ReaderSource readers) {
    return readers.findReaders(List.of(read.getKey().resource())).stream()
        .flatMap(example -> example.events().stream())
        .filter(example -> example.site().equals(read.getValue().site()))
        .toList();
  }

  private static boolean hasSameResult(Event example, Event command) {
    return example.operation().response().equals(command.operation().response());
  }

  private static boolean isRestorable(Event example, Event command) {
    return example.operation().protocol() == Protocol.REDIS
        && example.operation().request().equals(command.operation().request());
  }
}
