package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.StoreUsage;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.status.EmitterStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds key patterns whose store some emitters identify by its address, and others by what its
 * server reports. Their accesses never conflict. The caller holds the state's lock.
 */
final class StoreIdentityTracker {
  private static final Pattern ADDRESS = Pattern.compile("://[^/]*:\\d+(?:/|$)");
  private static final Duration RETENTION = Duration.ofMinutes(5);
  private static final int MAX_SAMPLE_COUNT = 50_000;

  private record KeyScope(int storeKindHash, long patternId) {}

  private record Sample(long emitterId, KeyScope scope, boolean identifiedByAddress) {}

  /** Oldest first. */
  private final Map<Sample, Instant> sampleTimes = new LinkedHashMap<>();

  void addUsages(List<StoreUsage> usages, Instant now) {
    for (StoreUsage usage : usages) {
      int storeKindHash = Resource.omitServer(usage.store()).hashCode();
      boolean identifiedByAddress = ADDRESS.matcher(usage.store()).find();
      for (long patternId : usage.patternIds()) {
        Sample sample =
            new Sample(
                usage.emitterId(), new KeyScope(storeKindHash, patternId), identifiedByAddress);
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
    Map<String, String> servicesByEmitter =
        emitters.stream()
            .filter(emitter -> emitter.state() != EmitterStatus.State.RETIRED)
            .collect(Collectors.toMap(EmitterStatus::id, EmitterStatus::service));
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
}
