package io.raceproof.collector.shuffle;

import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Remembers the accesses that the log received after their window's deadline, for as long as it
 * retains their batches. Thread-safe.
 */
public final class LateAccesses {
  private static final int MAX_EMITTER_COUNT = 64;

  /** The batches of one emitter that arrived after the log had deleted their contemporaries. */
  private record ExpiredBatches(
      long firstSequence,
      long lastSequence,
      long startMicros,
      long endMicros,
      long receivedMicros) {
    ExpiredBatches mergeWith(ExpiredBatches other) {
      return new ExpiredBatches(
          Math.min(firstSequence, other.firstSequence),
          Math.max(lastSequence, other.lastSequence),
          Math.min(startMicros, other.startMicros),
          Math.max(endMicros, other.endMicros),
          Math.max(receivedMicros, other.receivedMicros));
    }
  }

  private final long deadlineMicros;
  private final long retentionMicros;
  private final NavigableMap<Long, Long> receivedMicrosByWindow = new TreeMap<>();
  private final Map<Long, ExpiredBatches> expiredByEmitter = new LinkedHashMap<>();

  public LateAccesses(CollectorSettings settings) {
    deadlineMicros = settings.getWindowDeadlineMicros();
    retentionMicros = settings.getRetentionMicros();
  }

  /** Records an access that ended at {@code endMicros}, if its batch was received late. */
  void observeAccess(BatchId id, long receivedMicros, long endMicros) {
    if (receivedMicros - endMicros > deadlineMicros) {
      addAccess(id, receivedMicros, endMicros);
    }
  }

  private synchronized void addAccess(BatchId id, long receivedMicros, long endMicros) {
    receivedMicrosByWindow.merge(Windows.getStart(endMicros), receivedMicros, Math::max);
    if (receivedMicros - endMicros > retentionMicros
        && (expiredByEmitter.size() < MAX_EMITTER_COUNT
            || expiredByEmitter.containsKey(id.emitterId()))) {
      expiredByEmitter.merge(
          id.emitterId(),
          new ExpiredBatches(id.sequence(), id.sequence(), endMicros, endMicros, receivedMicros),
          ExpiredBatches::mergeWith);
    }
  }

  /** Whether a late access lies in one of the windows of {@code witness}. */
  public synchronized boolean overlapsWitness(Witness witness) {
    Long windowMicros = receivedMicrosByWindow.ceilingKey(Windows.getStart(witness.startMicros()));
    return windowMicros != null && windowMicros <= witness.endMicros();
  }

  /** Forgets the batches that the log's retention has passed at {@code watermarkMicros}. */
  synchronized void advanceTo(long watermarkMicros) {
    long retainedMicros = watermarkMicros - retentionMicros;
    receivedMicrosByWindow.values().removeIf(micros -> micros < retainedMicros);
    expiredByEmitter.values().removeIf(batches -> batches.receivedMicros < retainedMicros);
  }

  /** Returns a defect for each emitter whose accesses came too late to meet all their partners. */
  public synchronized List<WindowDefect> listDefects() {
    return expiredByEmitter.entrySet().stream()
        .map(entry -> createDefect(entry.getKey(), entry.getValue()))
        .toList();
  }

  private WindowDefect createDefect(long emitterId, ExpiredBatches batches) {
    String detail =
        "batches arrived after the retention of "
            + TimeUnit.MICROSECONDS.toSeconds(retentionMicros)
            + " s, so their conflicts with timely accesses may have no finding";
    return new WindowDefect(
        new MissingEvidence(
            MissingEvidence.Cause.EVICTED,
            emitterId,
            batches.firstSequence,
            batches.lastSequence,
            detail),
        batches.startMicros,
        batches.endMicros,
        WindowDefect.Scope.ALL,
        Set.of(),
        true);
  }
}
