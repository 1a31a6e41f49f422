package io.raceproof.analysis.shard;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The recorded writes to a conflict's key that are nearest to the conflict in the log. */
final class WriteHistory {
  /** The limit in each direction. */
  private static final int MAX_WRITE_COUNT = 256;

  private static final int MAX_WRITER_COUNT = 2;

  private final AccessLog log;
  private final Conflict conflict;
  private final List<AccessRecord> writes = new ArrayList<>();
  private final List<AccessRecord> observations = new ArrayList<>();

  WriteHistory(AccessLog log, Conflict conflict) {
    this.log = log;
    this.conflict = conflict;
    for (Participant side : List.of(conflict.earlier(), conflict.later())) {
      observations.add(side.first());
      observations.add(side.access());
      if (side.basis() != null) {
        observations.add(side.basis());
      }
    }
  }

  /**
   * Loads the writes that {@code filter} accepts, omitting any number of those before {@code
   * fromMicros}.
   */
  private void loadWrites(long fromMicros, LongPredicate filter) {
    writes.clear();
    writes.add(getWriter().access());
    visitWrites(
        fromMicros,
        index -> {
          if (filter.test(index)) {
            writes.add(log.getAccess(index));
          }
        });
  }

  private Participant getWriter() {
    return conflict.later().isWrite() ? conflict.later() : conflict.earlier();
  }

  /**
   * Passes on the indexes of the writes near the conflict's own, and returns whether any is
   * omitted.
   */
  private boolean visitWrites(long fromMicros, LongConsumer visitor) {
    long index = getWriter().index();
    if (index < log.getFirstIndex()) {
      return true;
    }
    boolean omitsOlder = visitWrites(index, AccessLog.Link.PREVIOUS_WRITE, fromMicros, visitor);
    return visitWrites(index, AccessLog.Link.NEXT_WRITE, Long.MIN_VALUE, visitor) || omitsOlder;
  }

  /** Returns other traces that wrote during the conflict, or ran during it and wrote afterwards. */
  List<Long> listConcurrentWriters() {
    long endMicros = conflict.getEndMicros();
    AccessRecord later = conflict.later().access();
    // A SQL insert draws its id before its commit.
    long startMicros =
        conflict.missesInsert()
            ? Math.min(conflict.getStartMicros(), later.position().traceStartMicros())
            : conflict.getStartMicros();
    List<Long> indexes = new ArrayList<>();
    visitWrites(
        startMicros,
        index -> {
          if (log.getTraceStartMicros(index) <= endMicros
              && log.getEndMicros(index) >= startMicros
              && isOtherWrite(log.getTraceId(index), log.getFieldHash(index))) {
            indexes.add(index);
          }
        });
    return indexes.stream()
        .sorted(Comparator.comparingLong(log::getEndMicros))
        .map(log::getTraceId)
        .distinct()
        .limit(MAX_WRITER_COUNT)
        .toList();
  }

  /**
   * Returns why the history does not explain what the two sides saw, or null if it does. A change
   * to an absent value may be an expiry, and a truncated history may lack the write, so neither
   * counts.
   */
  @Nullable MissingEvidence findMissingEvidence() {
    if (conflict.later().access().site().derivedValues()) {
      return null;
    }
    List<AccessRecord> changes = listChangedObservations();
    if (changes.isEmpty()) {
      return null;
    }
    // A hot key's history is truncated, which shows without decoding it.
    if (visitWrites(conflict.getStartMicros() - ResourceShard.LOOKAHEAD_MICROS, index -> {})) {
      return null;
    }
    // Each older write costs a cache miss, and those during the conflict nearly always suffice.
    loadWrites(
        conflict.getStartMicros(), index -> log.getStartMicros(index) <= conflict.getEndMicros());
    if (changes.stream().allMatch(this::isExplained)) {
      return null;
    }
    loadWrites(Long.MIN_VALUE, index -> true);
    return findUnexplainedChange(changes);
  }

  /**
   * A snapshot read may return a value that was seen before the latest write, which is no change.
   */
  private List<AccessRecord> listChangedObservations() {
    List<AccessRecord> changes = new ArrayList<>();
    for (AccessRecord observation : observations) {
      boolean changed = false;
      boolean seenBefore = false;
      for (AccessRecord previous : observations) {
        changed |= hasChanged(previous, observation);
        seenBefore |=
            previous.position().endMicros() < observation.position().endMicros()
                && previous.before().equals(observation.before());
      }
      if (changed && !seenBefore) {
        changes.add(observation);
      }
    }
    return changes;
  }

  private boolean isExplained(AccessRecord observation) {
    return streamExplainingWrites(observation).anyMatch(write -> !write.indeterminate());
  }

  /**
   * Omits the writes that another had replaced a second before {@code observation}. That second
   * allows for clock errors and a replica's lag.
   */
  private Stream<AccessRecord> streamExplainingWrites(AccessRecord observation) {
    long settledMicros = observation.position().startMicros() - ResourceShard.LOOKAHEAD_MICROS;
    long replacedMicros =
        writes.stream()
            .filter(write -> !write.indeterminate() && write.fieldHash() == observation.fieldHash())
            .filter(write -> write.position().endMicros() < settledMicros)
            .mapToLong(write -> write.position().startMicros() - Anomalies.MAX_CLOCK_ERROR_MICROS)
            .max()
            .orElse(Long.MIN_VALUE);
    return writes.stream()
        .filter(write -> write.position().endMicros() >= replacedMicros)
        .filter(write -> mayExplain(write, observation));
  }

  private @Nullable MissingEvidence findUnexplainedChange(List<AccessRecord> changes) {
    for (AccessRecord observation : changes) {
      if (streamExplainingWrites(observation).findAny().isEmpty()) {
        return createEvidence(
            MissingEvidence.Cause.UNRECORDED_WRITE,
            "the key changed between the accesses, and no recorded write produced its new value");
      }
      if (!isExplained(observation)
          && streamOtherWrites(conflict.getStartMicros())
              .anyMatch(write -> mayExplain(write, observation))) {
        return createEvidence(
            MissingEvidence.Cause.INDETERMINATE_WRITE,
            "the key changed between the accesses, after a write that received no reply");
      }
    }
    return null;
  }

  private Stream<AccessRecord> streamOtherWrites(long fromMicros) {
    return writes.stream()
        .filter(write -> write.position().endMicros() >= fromMicros)
        .filter(write -> isOtherWrite(write.position().traceId(), write.fieldHash()));
  }

  /** Whether a write is of a third trace, and on a field that the conflict's sides accessed. */
  private boolean isOtherWrite(long traceId, int fieldHash) {
    if (traceId == conflict.earlier().getPosition().traceId()
        || traceId == conflict.later().getPosition().traceId()) {
      return false;
    }
    for (AccessRecord observation : observations) {
      if (AccessRecord.fieldsOverlap(fieldHash, observation.fieldHash())) {
        return true;
      }
    }
    return false;
  }

  private boolean visitWrites(
      long fromIndex, AccessLog.Link direction, long fromMicros, LongConsumer visitor) {
    long index = log.getLink(fromIndex, direction);
    for (int count = 0; count < MAX_WRITE_COUNT && log.reachesTime(index, fromMicros); count++) {
      visitor.accept(index);
      index = log.getLink(index, direction);
    }
    // Writes that are a second away from the conflict cannot have been in flight during it.
    return index != AccessLog.NONE
        && log.getEndMicros(index) > conflict.getStartMicros() - ResourceShard.LOOKAHEAD_MICROS
        && log.getEndMicros(index) < conflict.getEndMicros() + ResourceShard.LOOKAHEAD_MICROS;
  }

  private static boolean hasChanged(AccessRecord previous, AccessRecord next) {
    ValueSummary from = previous.after();
    ValueSummary to = next.before();
    // The value before an increment is computed: a fraction is rounded, and 0 may be an absent key.
    // An increment under WATCH is recorded as a claim.
    boolean approximate =
        (next.type() == AccessType.INCREMENT || next.type() == AccessType.CLAIM)
            && (to.kind() != ValueSummary.Kind.NUMBER || to.number() == 0);
    return !approximate
        && previous.position().endMicros() < next.position().startMicros()
        && previous.fieldHash() == next.fieldHash()
        && !previous.indeterminate()
        && from.kind() != ValueSummary.Kind.UNKNOWN
        && to.kind() != ValueSummary.Kind.UNKNOWN
        && to.kind() != ValueSummary.Kind.ABSENT
        && !from.equals(to);
  }

  private static boolean mayExplain(AccessRecord write, AccessRecord observation) {
    return write.overlapsField(observation)
        && !write.equals(observation)
        && write.position().startMicros()
            <= observation.position().endMicros() + Anomalies.MAX_CLOCK_ERROR_MICROS
        && (write.fieldHash() != observation.fieldHash()
            || write.after().kind() == ValueSummary.Kind.UNKNOWN
            || write.after().equals(observation.before()));
  }

  private static MissingEvidence createEvidence(MissingEvidence.Cause cause, String detail) {
    return new MissingEvidence(cause, 0, -1, -1, detail);
  }
}
