package io.raceproof.oracle.comparison;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.run.Run;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a branch that shows in a value instead of a code site: one line stores the same text for
 * every actor in every serial run, and another text in the suspect run.
 */
final class StoredConstants {
  private record Origin(List<CodeFrame> frames, String field) {}

  private record Write(int actor, Origin origin, Access access) {
    Resource getKey() {
      return access.resource().withoutField();
    }
  }

  private StoredConstants() {}

  /** A key that several actors write may hold the race's own result, so it does not count. */
  static boolean hasOtherConstant(Run suspect, Stream<Run> serialRuns) {
    Map<Origin, List<Write>> serialWrites =
        serialRuns
            .flatMap(StoredConstants::streamWrites)
            .collect(Collectors.groupingBy(Write::origin));
    Map<Resource, Set<Integer>> writersByKey =
        streamWrites(suspect)
            .collect(
                Collectors.groupingBy(
                    Write::getKey, Collectors.mapping(Write::actor, Collectors.toSet())));
    return streamWrites(suspect)
        .filter(write -> writersByKey.getOrDefault(write.getKey(), Set.of()).size() == 1)
        .anyMatch(
            write ->
                isOtherConstant(
                    write.access.after(), serialWrites.getOrDefault(write.origin, List.of())));
  }

  private static boolean isOtherConstant(ValueSummary value, List<Write> serialWrites) {
    List<ValueSummary> serialValues =
        serialWrites.stream().map(write -> write.access.after()).distinct().toList();
    return value.kind() == ValueSummary.Kind.OPAQUE
        && serialWrites.stream().map(Write::actor).distinct().count() > 1
        && serialValues.size() == 1
        && serialValues.get(0).kind() == ValueSummary.Kind.OPAQUE
        && !serialValues.contains(value);
  }

  private static Stream<Write> streamWrites(Run run) {
    return run.steps().stream()
        .flatMap(
            step ->
                step.event().accesses().stream()
                    .filter(access -> access.type().isWrite())
                    .map(
                        access ->
                            new Write(
                                step.actorIndex(),
                                new Origin(step.event().site().frames(), access.resource().field()),
                                access)));
  }
}
