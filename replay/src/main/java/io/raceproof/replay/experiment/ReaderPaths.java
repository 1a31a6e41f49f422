package io.raceproof.replay.experiment;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.stores.api.StoreDrivers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Recognizes examples that run the same code under several endpoints. */
final class ReaderPaths {
  /** Shared code may send several statements from the same {@code frames}. */
  private record Step(List<CodeFrame> frames, String syntax) {}

  private ReaderPaths() {}

  /** Returns the first of {@code traces} for each sequence of commands and unsafe calls. */
  static List<Trace> selectDistinct(List<Trace> traces) {
    Set<List<Step>> paths = new HashSet<>();
    return traces.stream().filter(trace -> paths.add(listSteps(trace))).toList();
  }

  /**
   * Whether {@code trace} is a request or a delivery that only adds 1 to keys like {@code key}, as
   * every request does to a metric.
   */
  static boolean onlyCounts(Trace trace, Resource key) {
    String pattern = StoreDrivers.getPattern(key);
    List<Access> accesses =
        trace.events().stream()
            .flatMap(event -> event.accesses().stream())
            .filter(access -> StoreDrivers.getPattern(access.resource()).equals(pattern))
            .toList();
    return trace
            .findRootEntry()
            .filter(root -> root.operation().protocol() != Protocol.JOB)
            .isPresent()
        && !accesses.isEmpty()
        && accesses.stream().allMatch(Access::isUnitIncrement);
  }

  private static List<Step> listSteps(Trace trace) {
    return trace.events().stream()
        .filter(
            event ->
                !event.accesses().isEmpty()
                    || (event.kind() == EventKind.CALL && !Messages.hasSafeMethod(event)))
        .map(event -> new Step(event.site().frames(), describeSyntax(event)))
        .distinct()
        .toList();
  }

  private static String describeSyntax(Event event) {
    return StoreDrivers.findStoreDriver(event.operation().protocol())
        .filter(driver -> event.kind() == EventKind.COMMAND)
        .map(driver -> driver.describeSyntax(event))
        .orElse("");
  }
}
