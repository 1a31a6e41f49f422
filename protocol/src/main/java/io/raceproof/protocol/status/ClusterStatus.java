package io.raceproof.protocol.status;

import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.finding.FindingState;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The output of {@code status --json}.
 *
 * @param alerts conditions under which races can go unreported, one sentence each
 * @param services every service that is in the catalog or has a running emitter
 */
public record ClusterStatus(
    EventCounts events,
    WindowStatus windows,
    List<NodeStatus> nodes,
    List<EmitterStatus> emitters,
    ReplayQueueStatus replayQueue,
    Map<FindingState, Integer> findings,
    List<CollectorStatus.HotKey> hotKeys,
    List<Unwatched> unwatched,
    List<String> alerts,
    List<ServiceCoverage> services) {
  /** Operations of one service that the agent could not interpret. */
  public record Unwatched(String service, String library, String description, long count) {}

  public Optional<NodeStatus> findNode(String id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
  }
}
