package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Infers where a call goes from the recorded calls to its address, which may be a gateway's. */
final class CalleeRouting {
  private CalleeRouting() {}

  /**
   * Returns the recorded calls to the address of {@code call} whose paths share the longest prefix
   * with its own. Returns none if they do not tell its callee: they reached several services, or a
   * proxy rewrote a prefix that it lacks.
   */
  static List<Event> listSimilarCalls(Recording recording, Event call) {
    List<String> segments = splitPath(call);
    TreeMap<Long, List<Event>> callsByPrefixLength =
        recording
            .streamEvents()
            .filter(
                other ->
                    other.kind() == EventKind.CALL
                        && other.operation().target().equals(call.operation().target()))
            // A borrowed call comes without its callee.
            .filter(other -> recording.streamEnclosingEntries(other).findAny().isPresent())
            .collect(
                Collectors.groupingBy(
                    other -> countCommonSegments(segments, splitPath(other)),
                    TreeMap::new,
                    Collectors.toList()));
    if (callsByPrefixLength.isEmpty()) {
      return List.of();
    }
    long prefixLength = callsByPrefixLength.lastKey();
    List<Event> similar = callsByPrefixLength.lastEntry().getValue();
    boolean severalServices =
        similar.stream()
                .flatMap(other -> recording.findCalleeEntry(other).stream())
                .map(entry -> entry.origin().service())
                .distinct()
                .count()
            > 1;
    boolean rewritten =
        similar.stream()
            .anyMatch(
                other ->
                    recording
                        .findCalleeEntry(other)
                        .filter(
                            entry ->
                                splitPath(other).size() - splitPath(entry).size() > prefixLength)
                        .isPresent());
    return prefixLength < segments.size() && (severalServices || rewritten) ? List.of() : similar;
  }

  private static long countCommonSegments(List<String> first, List<String> second) {
    return IntStream.range(0, Math.min(first.size(), second.size()))
        .takeWhile(index -> first.get(index).equals(second.get(index)))
        .count();
  }

  private static List<String> splitPath(Event event) {
    return Stream.of(
            KeyPattern.inferPattern(RecordedRequest.decode(event.operation().request()).getPath())
                .split("/", -1))
        .skip(1)
        .toList();
  }
}
