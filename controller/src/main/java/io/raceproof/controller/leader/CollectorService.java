package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Roster;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Turns collectors' heartbeats, and their absence, into partition maps and roster changes. */
final class CollectorService implements CollectorRegistry {
  static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_MAINTENANCE_GAP = Duration.ofMillis(1500);

  private final StateAccess access;
  private final CoverageTracker coverage;
  private final Map<Long, Instant> heartbeatTimes = new ConcurrentHashMap<>();
  private Instant lastExpiryCheckAt;

  CollectorService(StateAccess access, CoverageTracker coverage) {
    this.access = access;
    this.coverage = coverage;
    lastExpiryCheckAt = access.getTime();
  }

  @Override
  public HeartbeatReply sendHeartbeat(CollectorHeartbeat heartbeat) throws IOException {
    Member member = heartbeat.member();
    heartbeatTimes.put(member.incarnation(), access.getTime());
    ClusterMap map = access.callLocked(state -> state.getMembership().getMap());
    if (map.findCollector(member.incarnation()).isEmpty() || heartbeat.mapEpoch() > map.epoch()) {
      access.commitCommand(new StateCommand.AddCollector(member, heartbeat.mapEpoch()));
    }
    var update =
        new StateCommand.UpdateRoster(
            heartbeat.registrations(), heartbeat.retirements(), heartbeat.servicePatterns());
    if (access.callLocked(state -> state.getRoster().isChangedBy(update))) {
      access.commitCommand(update);
    }
    return access.readLinearizable(
        state -> {
          if (heartbeat.status() != null) {
            coverage.recordStatus(member.incarnation(), heartbeat.status());
          }
          return createReply(state, heartbeat);
        });
  }

  private static HeartbeatReply createReply(ControllerState state, CollectorHeartbeat heartbeat) {
    ClusterMap map = state.getMembership().getMap();
    Roster roster = state.getRoster();
    if (heartbeat.mapEpoch() == map.epoch() && heartbeat.rosterVersion() == roster.getVersion()) {
      return new HeartbeatReply(null);
    }
    List<RosterEntry> owned =
        roster.listEntries().stream()
            .filter(
                entry ->
                    map.isOwner(heartbeat.member().id(), entry.registration().origin().emitterId()))
            .toList();
    List<ServicePatterns> patterns =
        owned.stream()
            .map(entry -> entry.registration().origin().service())
            .distinct()
            .map(service -> new ServicePatterns(service, roster.getPatternIds(service)))
            .filter(known -> !known.patternIds().isEmpty())
            .toList();
    return new HeartbeatReply(
        new HeartbeatReply.Assignment(map, roster.getVersion(), owned, patterns));
  }

  void expireCollectors() throws IOException {
    List<Member> collectors =
        access.callLocked(state -> state.getMembership().getMap().collectors());
    Instant now = access.getTime();
    if (now.isAfter(lastExpiryCheckAt.plus(MAX_MAINTENANCE_GAP))) {
      // This process was stalled, so the missing heartbeats say nothing about the collectors.
      heartbeatTimes.clear();
    }
    lastExpiryCheckAt = now;
    Instant cutoff = now.minus(HEARTBEAT_TIMEOUT);
    Set<Long> expired =
        collectors.stream()
            .map(Member::incarnation)
            .filter(
                incarnation ->
                    heartbeatTimes.computeIfAbsent(incarnation, key -> now).isBefore(cutoff))
            .collect(Collectors.toSet());
    if (!expired.isEmpty()) {
      access.commitCommand(new StateCommand.ExpireCollectors(expired));
    }
    heartbeatTimes.values().removeIf(cutoff::isAfter);
  }
}
