package io.raceproof.server.rpc;

import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.status.NodeStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides how long a lookup of examples still counts on collectors that are down, because two of
 * them may hold both copies of an example. Not thread-safe.
 */
final class AbsentCollectors {
  /** Restarts whenever a collector leaves or returns, so that it spans a staggered start. */
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final Set<String> expiredIds = new HashSet<>();
  private Set<String> absentIds = Set.of();
  private long changedNanos;

  /** Returns the collectors among {@code nodes}, without those that were absent for the timeout. */
  List<NodeStatus> selectCollectors(List<NodeStatus> nodes, long nowNanos) {
    List<NodeStatus> collectors =
        nodes.stream().filter(node -> node.roles().contains(Role.COLLECTOR)).toList();
    Set<String> currentIds =
        collectors.stream()
            .filter(node -> node.ingestion() == null)
            .map(NodeStatus::id)
            .collect(Collectors.toSet());
    if (!currentIds.equals(absentIds)) {
      absentIds = currentIds;
      changedNanos = nowNanos;
      expiredIds.retainAll(currentIds);
    } else if (nowNanos - changedNanos >= TIMEOUT.toNanos()
        && currentIds.size() < collectors.size()) {
      expiredIds.addAll(currentIds);
    }
    return collectors.stream().filter(node -> !expiredIds.contains(node.id())).toList();
  }
}
