package io.raceproof.analysis.shard;

import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns selected conflicts into witnesses. A conflict whose values no recorded write explains is
 * deferred, because that write may be in a delayed batch. Not thread-safe.
 */
final class WitnessPublisher {
  /** The default window deadline. */
  static final long DEFERRAL_MICROS = 15_000_000;

  private static final int MAX_DEFERRED_COUNT = 1024;
  private static final int MAX_RELATED_TRACE_COUNT = 5;

  record Selection(
      Signature signature,
      long classId,
      Anomaly anomaly,
      Conflict conflict,
      long occurrenceCount) {}

  private final AccessLog log;
  private final SiteProfiles profiles;
  private final long horizonMicros;
  private final WitnessListener listener;
  private final Deque<Selection> deferred = new ArrayDeque<>();

  WitnessPublisher(
      AccessLog log, SiteProfiles profiles, long horizonMicros, WitnessListener listener) {
    this.log = log;
    this.profiles = profiles;
    this.horizonMicros = horizonMicros;
    this.listener = listener;
  }

  void publishWitness(Selection selection) {
    Witness witness = createWitness(selection);
    if (witness.missingEvidence().isEmpty() || deferred.size() == MAX_DEFERRED_COUNT) {
      listener.onWitness(witness, selection.occurrenceCount);
    } else {
      deferred.addLast(selection);
    }
  }

  void advanceTo(long micros) {
    while (!deferred.isEmpty()
        && micros - deferred.getFirst().conflict.getEndMicros() >= DEFERRAL_MICROS) {
      Selection selection = deferred.removeFirst();
      listener.onWitness(createWitness(selection), selection.occurrenceCount);
    }
  }

  private Witness createWitness(Selection selection) {
    Conflict conflict = selection.conflict;
    WriteHistory history = new WriteHistory(log, conflict);
    EventId first = conflict.earlier().access().getEventId();
    EventId second = conflict.later().access().getEventId();
    Stream<Long> pathExamples =
        Stream.of(conflict.earlier(), conflict.later())
            .flatMap(
                side ->
                    profiles
                        .getProfile(side.first())
                        .listOtherPathTraceIds(conflict, conflict.getEndMicros() - horizonMicros)
                        .stream());
    List<Long> relatedTraceIds =
        Stream.concat(history.listConcurrentWriters().stream(), pathExamples)
            .filter(traceId -> traceId != first.traceId() && traceId != second.traceId())
            .distinct()
            .limit(MAX_RELATED_TRACE_COUNT)
            .toList();
    return new Witness(
        selection.signature,
        selection.classId,
        selection.anomaly,
        conflict.later().access().keyHash(),
        first,
        second,
        relatedTraceIds,
        conflict.getStartMicros(),
        conflict.getEndMicros(),
        Stream.ofNullable(history.findMissingEvidence()).toList());
  }
}
