package io.raceproof.analysis.shard;

import io.raceproof.analysis.shard.PackedAccesses.Flag;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns selected conflicts into witnesses. A conflict whose values no recorded write explains is
 * deferred, because that write may be in a delayed batch. Not thread-safe.
 */
final class WitnessPublisher {
  /** The default window deadline. */
  static final long DEFERRAL_MICROS = 15_000_000;

  private static final int MAX_DEFERRED_COUNT = 1024;
  private static final int MAX_RELATED_TRACE_COUNT = 5;
  private static final int MAX_SEARCHED_WRITE_COUNT = 4096;

  record Selection(
      Signature signature,
      long classId,
      Anomaly anomaly,
      Conflict conflict,
      long occurrenceCount,
      @Nullable PruningLimit limit,
      @Nullable SampleGroups sampleGroups) {}

  /** A witness, and those of its related traces that may become actors of a replay. */
  private record Draft(Witness witness, List<Long> actorTraceIds) {}

  private final AccessLog log;
  private final ParticipantCursor cursor;
  private final SiteProfiles profiles;
  private final long horizonMicros;
  private final WitnessListener listener;
  private final PublishedWitnesses published;
  private final DisorderedKeys disorderedKeys;

  /** The ordered pass has already waited for delayed batches, and defers nothing. */
  private final boolean orderedPass;

  private final Deque<Selection> deferred = new ArrayDeque<>();

  WitnessPublisher(
      AccessLog log,
      SiteProfiles profiles,
      long horizonMicros,
      PublishedWitnesses published,
      DisorderedKeys disorderedKeys,
      WitnessListener listener,
      boolean orderedPass) {
    this.published = published;
    this.disorderedKeys = disorderedKeys;
    this.orderedPass = orderedPass;
    this.log = log;
    this.cursor = new ParticipantCursor(log);
    this.profiles = profiles;
    this.horizonMicros = horizonMicros;
    this.listener = listener;
  }

  void publishWitness(Selection selection) {
    Draft draft = createDraft(selection);
    if (draft.witness.missingEvidence().isEmpty()
        || orderedPass
        || selection.limit != null
        || deferred.size() == MAX_DEFERRED_COUNT) {
      emitDraft(draft, selection.occurrenceCount);
    } else {
      deferred.addLast(selection);
    }
  }

  void advanceTo(long micros) {
    while (!deferred.isEmpty()
        && micros - deferred.getFirst().conflict.getEndMicros() >= DEFERRAL_MICROS) {
      Selection selection = deferred.removeFirst();
      Draft draft = createDraft(selection);
      if (draft.witness.missingEvidence().isEmpty() || !isInOrderedPass(selection.conflict)) {
        emitDraft(draft, selection.occurrenceCount);
      }
    }
  }

  private void emitDraft(Draft draft, long occurrenceCount) {
    if (published.addWitness(draft.witness, draft.actorTraceIds)
        || !orderedPass
        || occurrenceCount > 0) {
      listener.onWitness(draft.witness, occurrenceCount);
    }
  }

  /** Only the ordered pass can tell whether a write is missing among accesses out of order. */
  private boolean isInOrderedPass(Conflict conflict) {
    long index = conflict.later().index();
    return index >= log.getFirstIndex()
        && log.hasFlag(index, Flag.COPIED)
        && !log.hasFlag(index, Flag.PARTNER_ONLY)
        && disorderedKeys.needsPairing(log.getKeyHash(index), log.getEndMicros(index));
  }

  /**
   * Replaces the lost write with one of its variant near the middle between the stale read and the
   * overwrite. On a hot key the latest one is so close to the overwrite that its request may have
   * followed it, and a replay must then keep that order.
   */
  private Conflict chooseLostWrite(Conflict conflict) {
    Participant lost = conflict.earlier();
    Participant overwrite = conflict.later();
    long readMicros = Objects.requireNonNull(overwrite.basis()).position().endMicros();
    long middleMicros = (readMicros + overwrite.getPosition().startMicros()) / 2;
    if (lost.index() < log.getFirstIndex()
        || lost.getPosition().traceStartMicros() <= middleMicros) {
      return conflict;
    }
    long chosenIndex = lost.index();
    long index = log.getLink(chosenIndex, AccessLog.Link.PREVIOUS_WRITE);
    for (int count = 0;
        count < MAX_SEARCHED_WRITE_COUNT
            && index != AccessLog.NONE
            && !log.endsBefore(index, readMicros);
        count++) {
      AccessRecord write = log.getAccess(index);
      if (cursor.loadVariantDigest(index) == cursor.loadVariantDigest(lost.index())
          && write.position().startMicros() > readMicros
          && write.position().traceId() != overwrite.getPosition().traceId()
          && write.overlapsField(overwrite.access())
          && !write.indeterminate()) {
        chosenIndex = index;
        if (write.position().startMicros() <= middleMicros) {
          break;
        }
      }
      index = log.getLink(index, AccessLog.Link.PREVIOUS_WRITE);
    }
    return new Conflict(cursor.loadParticipant(chosenIndex), overwrite, conflict.relation());
  }

  private Draft createDraft(Selection selection) {
    Conflict conflict =
        selection.anomaly == Anomaly.OVERWRITTEN_READ
            ? chooseLostWrite(selection.conflict)
            : selection.conflict;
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
    List<Long> writerTraceIds = history.listConcurrentWriters();
    List<Long> relatedTraceIds =
        Stream.of(
                Stream.ofNullable(conflict.survivorRead()).map(read -> read.position().traceId()),
                writerTraceIds.stream(),
                pathExamples)
            .flatMap(Function.identity())
            .filter(traceId -> traceId != first.traceId() && traceId != second.traceId())
            .distinct()
            .limit(MAX_RELATED_TRACE_COUNT)
            .toList();
    List<Long> checkTraceIds =
        conflict.relation() == Conflict.Relation.CHECKED_EARLIER
            ? new SeparateChecks(log, horizonMicros, orderedPass)
                .listCheckTraceIds(conflict.earlier())
            : List.of();
    Witness witness =
        new Witness(
            selection.signature,
            selection.classId,
            selection.anomaly,
            conflict.later().access().keyHash(),
            first,
            second,
            Stream.concat(relatedTraceIds.stream(), checkTraceIds.stream()).distinct().toList(),
            conflict.getStartMicros(),
            conflict.getEndMicros(),
            Stream.ofNullable(
                    selection.limit == null
                        ? history.findMissingEvidence()
                        : selection.limit.toEvidence())
                .toList(),
            selection.sampleGroups);
    return new Draft(
        witness, Stream.concat(writerTraceIds.stream(), checkTraceIds.stream()).toList());
  }
}
