package io.raceproof.collector.ingest;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.cluster.StoreUsage;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.RedactionKeyIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the identities that emitters give their stores. Only a batch's payload has them, so it is
 * decoded for an emitter's first use of a key pattern in each period. Confined to the collector's
 * thread.
 */
final class StoreUsageSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreUsageSampler.class);
  private static final long PERIOD_MICROS = 120_000_000;
  private static final int MAX_PATTERNS_PER_EMITTER = 64;
  private static final int MAX_BATCHES_PER_STATUS = 8;
  private static final int MAX_ACCESSES_PER_BATCH = 1024;

  private final Map<Long, Set<Long>> sampledPatternIdsByEmitter = new HashMap<>();
  private final List<StoreUsage> usages = new ArrayList<>();
  private int decodedBatchCount;
  private long periodStartMicros;

  void observeBatch(Batch batch) {
    if (decodedBatchCount == MAX_BATCHES_PER_STATUS) {
      return;
    }
    long emitterId = batch.header().id().emitterId();
    Set<Long> sampledIds =
        sampledPatternIdsByEmitter.computeIfAbsent(emitterId, unused -> new HashSet<>());
    boolean hasNewPattern = false;
    for (AccessSite site : batch.sections().sites()) {
      hasNewPattern |=
          sampledIds.size() < MAX_PATTERNS_PER_EMITTER && sampledIds.add(site.patternId());
    }
    if (!hasNewPattern) {
      return;
    }
    decodedBatchCount++;
    try {
      List<Event> events = batch.decodeEvents();
      int redactionKeyId =
          events.stream()
              .mapToInt(RedactionKeyIds::getId)
              .filter(id -> id != RedactionKeyIds.NONE)
              .findFirst()
              .orElse(RedactionKeyIds.NONE);
      events.stream()
          .flatMap(event -> event.accesses().stream())
          .limit(MAX_ACCESSES_PER_BATCH)
          .collect(
              Collectors.groupingBy(
                  access -> access.resource().store(),
                  Collectors.mapping(
                      access -> KeyPattern.hashPattern(access.resource().key()),
                      Collectors.toSet())))
          .forEach(
              (store, patternIds) ->
                  usages.add(new StoreUsage(emitterId, store, patternIds, redactionKeyId)));
    } catch (FormatException e) {
      LOGGER.warn("The payload of {} is malformed: {}", batch.header().id(), e.getMessage());
    }
  }

  /** Returns the samples since the last call. */
  List<StoreUsage> takeUsages(long monotonicMicros) {
    if (monotonicMicros - periodStartMicros > PERIOD_MICROS) {
      periodStartMicros = monotonicMicros;
      sampledPatternIdsByEmitter.clear();
    }
    List<StoreUsage> taken = List.copyOf(usages);
    usages.clear();
    decodedBatchCount = 0;
    return taken;
  }
}
