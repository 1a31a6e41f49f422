package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.StoreUsage;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.status.EmitterStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds key patterns whose store some emitters identify by its address, and others by what its
 * server reports, or by two ids of one process. Their accesses never conflict, nor do those to a
 * redacted key under two redaction keys. The caller holds the state's lock.
 */
final class StoreIdentityTracker {
  private static final Pattern ADDRESS = Pattern.compile("://[^/]*:\\d+(?:/|$)");

  /**
   * MariaDB without a binary log. With MySQL's driver, the agent of 79ac6e69 computes another id.
   */
  private static final Pattern PROCESS_ID = Pattern.compile("mysql://([0-9a-f]{11,16})/");

  private static final Duration RETENTION = Duration.ofMinutes(5);
  private static final int MAX_SAMPLE_COUNT = 50_000;

  private record KeyScope(int storeKindHash, long patternId) {}

  /** {@code processId} is 0 unless the store matches {@link #PROCESS_ID}. */
  private record Sample(
      long emitterId,
      KeyScope scope,
      boolean identifiedByAddress,
      long processId,
      int redactionKeyId) {}

  /** Oldest first. */
  private final Map<Sample, Instant> sampleTimes = new LinkedHashMap<>();

  void addUsages(List<StoreUsage> usages, Instant now) {
    for (StoreUsage usage : usages) {
      int storeKindHash = Resource.omitServer(usage.store()).hashCode();
      boolean identifiedByAddress = ADDRESS.matcher(usage.store()).find();
      Matcher process = PROCESS_ID.matcher(usage.store());
      long processId = process.lookingAt() ? Long.parseUnsignedLong(process.group(1), 16) : 0;
      for (long patternId : usage.patternIds()) {
        Sample sample =
            new Sample(
                usage.emitterId(),
                new KeyScope(storeKindHash, patternId),
                identifiedByAddress,
                processId,
                usage.redactionKeyId());
        sampleTimes.remove(sample);
        sampleTimes.put(sample, now);
      }
    }
    Instant expiredAt = now.minus(RETENTION);
    Iterator<Instant> oldest = sampleTimes.values().iterator();
    while (oldest.hasNext()
        && (oldest.next().isBefore(expiredAt) || sampleTimes.size() > MAX_SAMPLE_COUNT)) {
      oldest.remove();
    }
  }

  /** Returns the sorted services that use an address where another running emitter does not. */
  List<String> listMismatchedServices(List<EmitterStatus> emitters) {
    if (sampleTimes.keySet().stream().map(Sample::identifiedByAddress).distinct().count() < 2) {
      return List.of();
    }
    Map<String, String> servicesByEmitter = mapRunningServices(emitters);
    Set<KeyScope> reportedScopes = new HashSet<>();
    Map<Sample, String> servicesByAddressSample = new LinkedHashMap<>();
    for (Sample sample : sampleTimes.keySet()) {
      String service = servicesByEmitter.get(EmitterStatus.formatId(sample.emitterId()));
      if (service != null && sample.identifiedByAddress()) {
        servicesByAddressSample.put(sample, service);
      } else if (service != null) {
        reportedScopes.add(sample.scope());
      }
    }
    return servicesByAddressSample.entrySet().stream()
        .filter(entry -> reportedScopes.contains(entry.getKey().scope()))
        .map(Map.Entry::getValue)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns the sorted services whose running emitters have different process ids for one key
   * pattern. An emitter that uses several shows that they are shards, or a server that restarted.
   */
  List<String> listSplitServices(List<EmitterStatus> emitters) {
    Map<String, String> servicesByEmitter = mapRunningServices(emitters);
    return sampleTimes.keySet().stream()
        .filter(sample -> sample.processId() != 0)
        .filter(sample -> servicesByEmitter.containsKey(EmitterStatus.formatId(sample.emitterId())))
        .collect(Collectors.groupingBy(Sample::scope))
        .values()
        .stream()
        .filter(
            samples ->
                samples.stream().map(Sample::processId).distinct().count() > 1
                    && samples.stream().map(Sample::emitterId).distinct().count() == samples.size())
        .flatMap(List::stream)
        .map(sample -> servicesByEmitter.get(EmitterStatus.formatId(sample.emitterId())))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the sorted services of each redaction key that a running emitter uses. */
  List<List<String>> groupServicesByRedactionKey(List<EmitterStatus> emitters) {
    Map<Long, Integer> keyIdsByEmitter = new HashMap<>();
    sampleTimes.keySet().stream()
        .filter(sample -> sample.redactionKeyId() != RedactionKeyIds.NONE)
        .forEach(sample -> keyIdsByEmitter.put(sample.emitterId(), sample.redactionKeyId()));
    Map<String, String> servicesByEmitter = mapRunningServices(emitters);
    Map<Integer, Set<String>> servicesByKeyId = new TreeMap<>();
    keyIdsByEmitter.forEach(
        (emitterId, keyId) -> {
          String service = servicesByEmitter.get(EmitterStatus.formatId(emitterId));
          if (service != null) {
            servicesByKeyId.computeIfAbsent(keyId, unused -> new TreeSet<>()).add(service);
          }
        });
    return servicesByKeyId.values().stream().map(List::copyOf).toList();
  }

  private static Map<String, String> mapRunningServices(List<EmitterStatus> emitters) {
    return emitters.stream()
        .filter(emitter -> emitter.state() != EmitterStatus.State.RETIRED)
        .collect(Collectors.toMap(EmitterStatus::id, EmitterStatus::service));
  }
}
