package io.raceproof.protocol.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The controller's answer to a {@link CollectorHeartbeat}.
 *
 * @param assignment null if the heartbeat's map epoch and roster version are both current
 */
public record HeartbeatReply(@Nullable Assignment assignment) {
  /**
   * A map and the part of the roster that the collector owns under it.
   *
   * @param roster the emitters for which {@link ClusterMap#isOwner} holds, including those retired
   *     and not yet purged
   * @param servicePatterns the known patterns of the services in {@code roster}
   * @param purgedThroughMicros the roster may lack emitters that ran until this time
   */
  public record Assignment(
      ClusterMap map,
      long rosterVersion,
      List<RosterEntry> roster,
      List<ServicePatterns> servicePatterns,
      List<AssignedProbe> probes,
      long purgedThroughMicros) {
    public Assignment {
      probes = Objects.requireNonNullElse(probes, List.of());
    }
  }

  /** {@code answered} is whether the roster records that the target has answered this collector. */
  public record AssignedProbe(ProbeTarget target, boolean answered) {}
}
