package io.raceproof.faulttest.check;

import io.raceproof.faulttest.history.History;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.status.EmitterStatus;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The batches of one emitter, and the time in which its process ran. Immutable. */
final class EmitterHistory {
  private final List<History.SentBatch> batches;
  private final long startMicros;
  private final long signalMicros;
  private final long endMicros;

  private final List<History.RosterError> rosterErrors;

  /** For each seal, the index of the first batch that has it. */
  private final NavigableMap<Long, Integer> indexesBySeal = new TreeMap<>();

  /** {@code batches} is not empty, and is sorted by sequence number. */
  EmitterHistory(List<History.SentBatch> batches, History history) {
    this.batches = batches;
    History.SentBatch first = batches.get(0);
    Optional<History.Lifetime> lifetime =
        history.lifetimes().stream()
            .filter(
                candidate ->
                    candidate.instanceId().equals(first.origin().instanceId())
                        && candidate.startMicros() <= first.sentMicros())
            .reduce((earlier, later) -> later);
    startMicros = lifetime.map(History.Lifetime::startMicros).orElse(0L);
    signalMicros = lifetime.map(History.Lifetime::signalMicros).orElse(Long.MAX_VALUE);
    endMicros = lifetime.map(History.Lifetime::endMicros).orElse(Long.MAX_VALUE);
    rosterErrors =
        history.rosterErrors().stream()
            .filter(
                error ->
                    error.instanceId().equals(first.origin().instanceId())
                        && error.startMicros() >= startMicros
                        && error.startMicros() <= endMicros)
            .toList();
    for (int index = 0; index < batches.size(); index++) {
      Seal seal = batches.get(index).header().seal();
      indexesBySeal.putIfAbsent(seal.last() ? Long.MAX_VALUE : seal.throughMicros(), index);
    }
  }

  Origin getOrigin() {
    return batches.get(0).origin();
  }

  List<History.SentBatch> getBatches() {
    return batches;
  }

  /** Whether the process ended before collectors had acknowledged all of it, with its last seal. */
  boolean endedUnsealed() {
    return endMicros != Long.MAX_VALUE && !wasAcknowledgedBy(0, Long.MAX_VALUE, Long.MAX_VALUE - 1);
  }

  boolean wasSignalledBefore(long micros) {
    return signalMicros < micros;
  }

  /**
   * Whether its batches from {@code fromMicros} through {@code throughMicros} were all acknowledged
   * by {@code deadlineMicros}. True if the process did not run then.
   */
  boolean wasSealedBy(long fromMicros, long throughMicros, long deadlineMicros) {
    return startMicros > throughMicros
        || (endMicros < fromMicros
            && !hasRosterError(History.RosterError.Type.DEAD_BUT_LISTED, fromMicros, throughMicros))
        || wasAcknowledgedBy(fromMicros, throughMicros, deadlineMicros);
  }

  /**
   * Whether the process ran at {@code micros}, and no collector had that seal by {@code
   * deadlineMicros}.
   */
  boolean wasUnsealedAt(long micros, long deadlineMicros) {
    Map.Entry<Long, Integer> seal = indexesBySeal.ceilingEntry(micros);
    return startMicros < micros
        && micros < signalMicros
        && (seal == null || batches.get(seal.getValue()).forwardedMicros() > deadlineMicros);
  }

  /** Whether an operator's wrong retirement may have been in effect in this time. */
  boolean wasWronglyRetired(long fromMicros, long throughMicros) {
    return hasRosterError(History.RosterError.Type.RUNNING_BUT_RETIRED, fromMicros, throughMicros);
  }

  long countEvents(Predicate<History.SentBatch> filter) {
    return batches.stream().filter(filter).mapToLong(History.SentBatch::countEvents).sum();
  }

  List<Gap> listGaps() {
    return batches.stream().flatMap(batch -> batch.header().gaps().stream()).toList();
  }

  Optional<History.EmitterSample> findSample(History.StatusSample sample) {
    return Optional.ofNullable(
        sample.emitters().get(EmitterStatus.formatId(getOrigin().emitterId())));
  }

  static String describeOrigin(Origin origin) {
    return origin.instanceId() + " (" + EmitterStatus.formatId(origin.emitterId()) + ")";
  }

  private boolean hasRosterError(
      History.RosterError.Type type, long fromMicros, long throughMicros) {
    return rosterErrors.stream()
        .anyMatch(
            error ->
                error.type() == type
                    && error.startMicros() <= throughMicros
                    && error.endMicros() >= fromMicros);
  }

  private boolean wasAcknowledgedBy(long fromMicros, long throughMicros, long deadlineMicros) {
    Map.Entry<Long, Integer> first = indexesBySeal.floorEntry(fromMicros);
    Map.Entry<Long, Integer> last = indexesBySeal.ceilingEntry(throughMicros);
    if (last == null) {
      return false;
    }
    List<History.SentBatch> range =
        batches.subList(first == null ? 0 : first.getValue(), last.getValue() + 1);
    long firstSequence = first == null ? 0 : range.get(0).header().id().sequence();
    return range.get(range.size() - 1).header().id().sequence() == firstSequence + range.size() - 1
        && range.stream().allMatch(batch -> batch.acknowledgedMicros() <= deadlineMicros);
  }
}
