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

  /** For each seal, when the last batch up to that seal was acknowledged. */
  private final NavigableMap<Long, Long> sealAcknowledgements = new TreeMap<>();

  /** {@code batches} is not empty, and is sorted by sequence number. */
  EmitterHistory(List<History.SentBatch> batches, List<History.Lifetime> lifetimes) {
    this.batches = batches;
    History.SentBatch first = batches.get(0);
    Optional<History.Lifetime> lifetime =
        lifetimes.stream()
            .filter(
                candidate ->
                    candidate.instanceId().equals(first.origin().instanceId())
                        && candidate.startMicros() <= first.sentMicros())
            .reduce((earlier, later) -> later);
    startMicros = lifetime.map(History.Lifetime::startMicros).orElse(0L);
    signalMicros = lifetime.map(History.Lifetime::signalMicros).orElse(Long.MAX_VALUE);
    endMicros = lifetime.map(History.Lifetime::endMicros).orElse(Long.MAX_VALUE);
    long latestMicros = 0;
    for (int sequence = 0;
        sequence < batches.size() && batches.get(sequence).header().id().sequence() == sequence;
        sequence++) {
      Seal seal = batches.get(sequence).header().seal();
      latestMicros = Math.max(latestMicros, batches.get(sequence).acknowledgedMicros());
      sealAcknowledgements.putIfAbsent(
          seal.last() ? Long.MAX_VALUE : seal.throughMicros(), latestMicros);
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
    return endMicros != Long.MAX_VALUE
        && sealAcknowledgements.getOrDefault(Long.MAX_VALUE, Long.MAX_VALUE) == Long.MAX_VALUE;
  }

  boolean wasSignalledBefore(long micros) {
    return signalMicros < micros;
  }

  /**
   * Whether its batches from {@code fromMicros} through {@code throughMicros} were all acknowledged
   * by {@code deadlineMicros}. True if the process did not run then.
   */
  boolean wasSealedBy(long fromMicros, long throughMicros, long deadlineMicros) {
    Map.Entry<Long, Long> seal = sealAcknowledgements.ceilingEntry(throughMicros);
    return startMicros > throughMicros
        || endMicros < fromMicros
        || (seal != null && seal.getValue() <= deadlineMicros);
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
}
