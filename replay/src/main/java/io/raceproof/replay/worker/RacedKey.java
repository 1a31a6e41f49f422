package io.raceproof.replay.worker;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.Events;
import io.raceproof.stores.api.StoreDrivers;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What production's record shows of a race's writes to one key.
 *
 * @param traces the witness's two traces or, if neither writes {@code key}, all of the candidate's
 * @param writes of {@code key} in those traces, earliest first; never empty
 */
record RacedKey(Resource key, List<Trace> traces, List<Write> writes) {
  /** One access that changes a key's content. */
  record Write(Trace trace, Event event, Access access) {
    static Stream<Write> streamWrites(Trace trace) {
      return streamWrites(trace, RacedKey::changesContent);
    }

    static Stream<Write> streamWrites(Trace trace, Predicate<Access> accessFilter) {
      return trace.events().stream()
          .flatMap(
              event ->
                  event.accesses().stream()
                      .filter(accessFilter)
                      .map(access -> new Write(trace, event, access)));
    }

    Resource getKey() {
      return access.resource().withoutField();
    }

    /** Streams the accesses of the trace's commands that started before this one. */
    Stream<Access> streamEarlierAccesses() {
      return trace.events().stream()
          .filter(earlier -> Events.BY_START.compare(earlier, event) < 0)
          .sorted(Events.BY_START)
          .flatMap(earlier -> earlier.accesses().stream());
    }

    /** Returns what this adds to the number that it found, or that its trace last read. */
    OptionalLong findDelta() {
      return computeDelta(
          access,
          streamEarlierAccesses()
              .filter(earlier -> earlier.resource().equals(access.resource()))
              .map(Access::after)
              .reduce(ValueSummary.UNKNOWN, (unused, last) -> last));
    }
  }

  /** Lists the keys that {@code candidate} writes, the witness's own first. */
  static List<RacedKey> listKeys(Candidate candidate) {
    List<Long> sideIds =
        List.of(candidate.witness().first().traceId(), candidate.witness().second().traceId());
    List<Trace> sides =
        candidate.traces().stream().filter(trace -> sideIds.contains(trace.traceId())).toList();
    return candidate.traces().stream()
        .flatMap(Write::streamWrites)
        .map(Write::getKey)
        .distinct()
        .sorted(Comparator.comparing(key -> key.hashKey() != candidate.witness().keyHash()))
        .flatMap(key -> findKey(key, sides).or(() -> findKey(key, candidate.traces())).stream())
        .toList();
  }

  private static Optional<RacedKey> findKey(Resource key, List<Trace> traces) {
    List<Write> writes =
        traces.stream()
            .flatMap(Write::streamWrites)
            .filter(write -> write.getKey().equals(key))
            .sorted(Comparator.comparing(Write::event, Events.BY_START))
            .toList();
    return writes.isEmpty() ? Optional.empty() : Optional.of(new RacedKey(key, traces, writes));
  }

  static boolean changesContent(Access access) {
    return access.type().isWrite() && !access.resource().hasSyntheticField();
  }

  /** {@code previous} stands in for the value before {@code write} if that is unknown. */
  static OptionalLong computeDelta(Access write, ValueSummary previous) {
    ValueSummary before = write.before().hasNumber() ? write.before() : previous;
    return before.hasNumber() && write.after().hasNumber()
        ? OptionalLong.of(write.after().number() - before.number())
        : OptionalLong.empty();
  }

  /** Whether several of the traces access the key. */
  boolean isShared() {
    return traces.stream()
            .filter(
                trace ->
                    trace.events().stream()
                        .flatMap(event -> event.accesses().stream())
                        .anyMatch(access -> access.resource().overlaps(key)))
            .count()
        > 1;
  }

  Event getLastWrite() {
    return writes.get(writes.size() - 1).event;
  }

  /** Returns the value that the race's last write of {@code resource} left. */
  ValueSummary getFinalValue(Resource resource) {
    return writes.stream()
        .filter(write -> write.access.resource().equals(resource))
        .map(write -> write.access.after())
        .reduce(ValueSummary.UNKNOWN, (unused, last) -> last);
  }

  /** Returns the known amounts, other than zero, that the race has added to the key's numbers. */
  Set<Long> collectDeltas() {
    return writes.stream()
        .flatMap(write -> write.findDelta().stream().boxed())
        .filter(delta -> delta != 0)
        .collect(Collectors.toSet());
  }

  /** Returns the patterns, other than the key's, of the race's accesses of some types. */
  Set<String> collectOtherPatterns(Predicate<AccessType> typeFilter) {
    String ownPattern = StoreDrivers.getPattern(key);
    return traces.stream()
        .flatMap(trace -> streamPatterns(trace, typeFilter))
        .filter(pattern -> !pattern.equals(ownPattern))
        .collect(Collectors.toCollection(HashSet::new));
  }

  static Stream<String> streamPatterns(Trace trace, Predicate<AccessType> typeFilter) {
    return trace.events().stream()
        .flatMap(event -> event.accesses().stream())
        .filter(access -> typeFilter.test(access.type()) && !access.resource().isLock())
        .map(access -> StoreDrivers.getPattern(access.resource().withoutField()));
  }
}
