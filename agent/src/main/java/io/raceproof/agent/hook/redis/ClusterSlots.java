package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.HashSlots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The shard on which this process last used each slot of one Redis Cluster. Each shard is a store,
 * so a slot's migration renames its keys. Thread-safe.
 */
final class ClusterSlots {
  private static final int MAX_NODE_COUNT = 4096;

  /** Guarded by the class. */
  private static final Map<String, ClusterSlots> BY_NODE_ID = new HashMap<>();

  private final @Nullable String[] serverNames = new String[HashSlots.SLOT_COUNT];
  private final Map<Integer, FormerName> formerNames = new HashMap<>();

  private ClusterSlots() {}

  /** Returns the cluster that has any of {@code nodeIds}, which one node has listed. */
  static synchronized ClusterSlots getOrCreate(List<String> nodeIds) {
    ClusterSlots cluster =
        nodeIds.stream()
            .map(BY_NODE_ID::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseGet(ClusterSlots::new);
    if (BY_NODE_ID.size() > MAX_NODE_COUNT) {
      BY_NODE_ID.clear();
    }
    nodeIds.forEach(nodeId -> BY_NODE_ID.put(nodeId, cluster));
    return cluster;
  }

  /**
   * Records that {@code key} was sent to {@code serverName}.
   *
   * @return the name of the server that had the key's slot until recently, or null
   */
  @Nullable String recordAccess(Bytes key, String serverName) {
    int slot = HashSlots.computeSlot(key);
    synchronized (this) {
      String previous = serverNames[slot];
      serverNames[slot] = serverName;
      if (previous != null && !previous.equals(serverName)) {
        formerNames.put(slot, new FormerName(previous));
      }
      FormerName former =
          formerNames.computeIfPresent(slot, (unused, name) -> name.isRecent() ? name : null);
      return former == null ? null : former.name();
    }
  }
}
