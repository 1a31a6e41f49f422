package io.raceproof.replay.plan;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the second worker of a task that a sweep queued again. The first worker removes the task's
 * entry, the sweep finds the task unfinished and restores the entry, and the second worker removes
 * it. No two of them do harm alone.
 */
record RequeuedWork(Recording recording, Resource contested) {
  /**
   * {@code read} is the sweep's check of the contested key, and {@code write} the first worker's.
   */
  Optional<ActorSet> findActors(Event read, Event write) {
    Trace sweep = recording.getTrace(read.position().traceId());
    Trace worker = recording.getTrace(write.position().traceId());
    if (streamResources(sweep, AccessType::isWrite).anyMatch(contested::overlaps)) {
      return Optional.empty();
    }
    List<Resource> entries =
        streamResources(sweep, type -> type.isWrite() && type != AccessType.DELETE)
            .filter(entry -> removesEntry(worker, entry))
            .toList();
    return recording.listTraces().stream()
        .filter(trace -> trace.traceId() != sweep.traceId() && trace.traceId() != worker.traceId())
        .filter(trace -> entries.stream().anyMatch(entry -> removesEntry(trace, entry)))
        .filter(trace -> streamResources(trace, AccessType::isWrite).anyMatch(contested::overlaps))
        .flatMap(trace -> trace.findRootEntry().stream())
        .filter(root -> root.position().startMicros() < write.position().endMicros())
        .filter(root -> root.position().endMicros() > read.position().startMicros())
        .findFirst()
        .flatMap(
            second ->
                worker
                    .findRootEntry()
                    .flatMap(
                        first ->
                            sweep
                                .findRootEntry()
                                .map(root -> new ActorSet.Traces(List.of(first, root, second)))));
  }

  private static boolean removesEntry(Trace trace, Resource entry) {
    return streamResources(trace, type -> type == AccessType.DELETE || type == AccessType.UPDATE)
        .anyMatch(entry::overlaps);
  }

  private static Stream<Resource> streamResources(Trace trace, Predicate<AccessType> typeFilter) {
    return trace.events().stream()
        .flatMap(event -> event.accesses().stream())
        .filter(access -> typeFilter.test(access.type()) && !access.resource().isLock())
        .map(access -> access.resource().withoutField());
  }
}
