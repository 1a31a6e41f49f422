package io.raceproof.collector.simulation;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.witness.Candidate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What crossed the system's boundary in one simulation. It holds none of the cluster's own
 * counters.
 */
final class History {
  /** A batch that an emitter sent. */
  static final class SentBatch {
    final Batch batch;
    long firstDeliveredMicros = Long.MAX_VALUE;
    long acknowledgedMicros = Long.MAX_VALUE;

    SentBatch(Batch batch) {
      this.batch = batch;
    }

    boolean isAcknowledged() {
      return acknowledgedMicros != Long.MAX_VALUE;
    }
  }

  final List<Event> emittedEvents = new ArrayList<>();
  final Map<BatchId, SentBatch> batches = new LinkedHashMap<>();
  final List<Candidate> candidates = new ArrayList<>();
  final List<String> faults = new ArrayList<>();

  final List<String> violations = new ArrayList<>();

  /** Returns the keys of the candidates that lack no evidence. */
  List<Long> listCompleteKeyHashes() {
    return candidates.stream()
        .filter(candidate -> candidate.missingEvidence().isEmpty())
        .map(candidate -> candidate.witness().keyHash())
        .toList();
  }

  long countAcknowledgedBytes(long afterMicros) {
    return countAcknowledgedBytes(afterMicros, Long.MAX_VALUE);
  }

  /** Counts only the batches that were acknowledged within the window deadline. */
  long countTimelyBytes(long afterMicros) {
    return countAcknowledgedBytes(afterMicros, SimulatedCluster.SETTINGS.getWindowDeadlineMicros());
  }

  private long countAcknowledgedBytes(long afterMicros, long maxAgeMicros) {
    return batches.values().stream()
        .filter(
            sent -> sent.acknowledgedMicros - sent.batch.header().createdMicros() < maxAgeMicros)
        .filter(sent -> sent.isAcknowledged() && sent.acknowledgedMicros > afterMicros)
        .mapToLong(sent -> sent.batch.bytes().length())
        .sum();
  }
}
