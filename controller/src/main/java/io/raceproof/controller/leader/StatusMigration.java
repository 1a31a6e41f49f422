package io.raceproof.controller.leader;

import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.status.ServiceCoverage;
import java.util.List;

/**
 * Replaces the enum values that were added with state format 3. Every role decodes the status, and
 * a node of an earlier release rejects all of it for one unknown value.
 */
final class StatusMigration {
  private StatusMigration() {}

  /** An {@code UNKNOWN} node becomes {@code UP}, so that no command takes it for stopped. */
  static List<NodeStatus> convertNodes(List<NodeStatus> nodes) {
    return nodes.stream()
        .map(
            node ->
                node.state() != NodeStatus.State.UNKNOWN
                    ? node
                    : new NodeStatus(
                        node.id(),
                        node.roles(),
                        node.pid(),
                        node.api(),
                        node.dataAddress(),
                        NodeStatus.State.UP,
                        node.leader(),
                        node.partitionCount(),
                        node.isolation(),
                        node.ingestion()))
        .toList();
  }

  /** The status still names a disabled hook in its alerts and its unwatched operations. */
  static List<ServiceCoverage> convertServices(List<ServiceCoverage> services) {
    return services.stream()
        .map(
            service ->
                new ServiceCoverage(
                    service.service(),
                    service.instanceCount(),
                    service.problems().stream()
                        .filter(problem -> problem.cause() != ServiceCoverage.Cause.HOOK_DISABLED)
                        .toList()))
        .toList();
  }
}
