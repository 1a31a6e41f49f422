package io.raceproof.analysis.shard;

import io.raceproof.protocol.event.AccessType;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Recognizes keys that many sites write without reading, such as a heartbeat or a trimmed access
 * log. Every pair of endpoints conflicts on one, so a signature for each pair would fill the replay
 * queue. Not thread-safe.
 */
final class FleetWideKeys {
  static final int MAX_SITE_COUNT = 10;

  private static final int MAX_KEY_COUNT = 4096;

  /** In access order, so that a busy key is never evicted. */
  private final Map<Long, Set<Long>> sitesByKey = new LinkedHashMap<>(16, 0.75f, true);

  /** Records {@code conflict}, and returns whether it joins two such writes to such a key. */
  boolean addConflict(Conflict conflict) {
    if (!isUncheckedWrite(conflict.earlier()) || !isUncheckedWrite(conflict.later())) {
      return false;
    }
    Set<Long> siteIds =
        sitesByKey.computeIfAbsent(conflict.later().access().keyHash(), key -> new HashSet<>(4));
    if (sitesByKey.size() > MAX_KEY_COUNT) {
      sitesByKey.remove(sitesByKey.keySet().iterator().next());
    }
    if (siteIds.size() <= MAX_SITE_COUNT) {
      siteIds.add(conflict.earlier().access().site().siteId());
      siteIds.add(conflict.later().access().site().siteId());
    }
    return siteIds.size() > MAX_SITE_COUNT;
  }

  /** Whether all conflicts between unchecked writes to the key share one class. */
  boolean isFleetWide(long keyHash) {
    Set<Long> siteIds = sitesByKey.get(keyHash);
    return siteIds != null && siteIds.size() > MAX_SITE_COUNT;
  }

  private static boolean isUncheckedWrite(Participant participant) {
    return participant.isWrite() && !participant.earlierTypes().contains(AccessType.READ);
  }
}
