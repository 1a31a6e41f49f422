package io.raceproof.protocol.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The controller's answer to a {@link CollectorHeartbeat}.
 *
 * @param assignment null if the one that the heartbeat's map epoch and roster version name is
 *     current
 * @param leaderId changes with each leader, whose state may be from a backup; 0 from an earlier
 *     release
 */
public record HeartbeatReply(@Nullable Assignment assignment, long leaderId) {
  /**
   * A map and the part of the roster that the collector owns under it.
   *
   * @param roster the emitters for which {@link ClusterMap#isOwner} holds, including those retired
   *     and not yet purged
   * @param servicePatterns the known patterns of the services in {@code roster}
   * @param consumers the destinations that each service of the whole roster has consumed
   * @param purgedThroughMicros the roster may lack emitters that ran until this time
   */
  public record Assignment(
      ClusterMap map,
      long rosterVersion,
      List<RosterEntry> roster,
      List<ServicePatterns> servicePatterns,
      List<ServicePatterns> consumers,
      List<AssignedProbe> probes,
      long purgedThroughMicros) {
    public Assignment {
      consumers = Objects.requireNonNullElse(consumers, List.of());
      probes = Objects.requireNonNullElse(probes, List.of());
    }

    public Assignment withRosterVersion(long version) {
      return new Assignment(
          map, version, roster, servicePatterns, consumers, probes, purgedThroughMicros);
    }
  }

  /** {@code answered} is whether the roster records that the target has answered this collector. */
  public record AssignedProbe(ProbeTarget target, boolean answered) {}
}
