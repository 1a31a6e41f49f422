package io.raceproof.collector.shuffle;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Makes incomplete witnesses of the accesses that arrive after retention has removed their possible
 * partners. Each pairs one access with itself. Confined to the analysis thread.
 */
final class UnpairedAccesses {
  private static final int MAX_SITE_COUNT = 1 << 14;
  private static final int MAX_PATTERNS_PER_SITE = 8;

  private final long retentionMicros;

  /**
   * A replay of the log also delivers old accesses, but those met their partners when they came.
   */
  private final long minDelayMicros;

  private final Map<Long, Set<Long>> patternIdsBySite = new HashMap<>();
  private final List<Pending> pending = new ArrayList<>();
  private long watermarkMicros;
  private long lastAddedMicros;

  private record Pending(BatchId batchId, AccessRecord access) {}

  UnpairedAccesses(CollectorSettings settings) {
    retentionMicros = settings.getRetentionMicros();
    minDelayMicros = retentionMicros - TimeUnit.MICROSECONDS.convert(settings.recoveryTime());
  }

  void observeAccess(BatchId batchId, long receivedMicros, AccessView access) {
    if (receivedMicros - access.getEndMicros() <= minDelayMicros
        || Math.max(receivedMicros, watermarkMicros) - access.getTraceStartMicros()
            <= retentionMicros
        || patternIdsBySite.size() == MAX_SITE_COUNT) {
      return;
    }
    Set<Long> patternIds =
        patternIdsBySite.computeIfAbsent(access.getSite().siteId(), unused -> new HashSet<>());
    if (patternIds.size() < MAX_PATTERNS_PER_SITE && patternIds.add(access.getSite().patternId())) {
      pending.add(new Pending(batchId, access.toRecord()));
      lastAddedMicros = Math.max(receivedMicros, watermarkMicros);
    }
  }

  /** Returns the new witnesses, except on patterns that are only read. */
  List<Witness> takeWitnesses(long newWatermarkMicros, LongPredicate mayBeRewritten) {
    watermarkMicros = Math.max(watermarkMicros, newWatermarkMicros);
    if (pending.isEmpty()) {
      if (watermarkMicros - lastAddedMicros > minDelayMicros) {
        patternIdsBySite.clear();
      }
      return List.of();
    }
    List<Witness> witnesses =
        pending.stream()
            .filter(
                item ->
                    item.access.type() != AccessType.READ
                        || mayBeRewritten.test(item.access.patternId()))
            .map(this::createWitness)
            .toList();
    pending.clear();
    return witnesses;
  }

  private Witness createWitness(Pending item) {
    AccessRecord access = item.access;
    long siteId = access.site().siteId();
    return new Witness(
        Signature.of(access.patternId(), siteId, siteId),
        0,
        Anomaly.NONE,
        access.keyHash(),
        access.getEventId(),
        access.getEventId(),
        List.of(),
        access.position().startMicros(),
        access.position().endMicros(),
        List.of(
            new MissingEvidence(
                MissingEvidence.Cause.EVICTED,
                item.batchId.emitterId(),
                item.batchId.sequence(),
                item.batchId.sequence(),
                "this access arrived after the retention of "
                    + TimeUnit.MICROSECONDS.toSeconds(retentionMicros)
                    + " s, when any concurrent access was already deleted")));
  }
}
