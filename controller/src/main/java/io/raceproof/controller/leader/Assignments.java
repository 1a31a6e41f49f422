package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Roster;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.HeartbeatReply.Assignment;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Answers heartbeats. Most changes of the roster concern few collectors, and only those get their
 * assignment again. Callers hold the state's lock.
 */
final class Assignments {
  /** An assignment that is known to be current at {@code checkedVersion} of the roster. */
  private record SentAssignment(Assignment assignment, long checkedVersion) {}

  private final long leaderId = ThreadLocalRandom.current().nextLong() | 1;
  private final Map<Long, SentAssignment> sentByIncarnation = new HashMap<>();

  HeartbeatReply createReply(ControllerState state, CollectorHeartbeat heartbeat) {
    return new HeartbeatReply(findChangedAssignment(state, heartbeat), leaderId);
  }

  void retainCollectors(ClusterMap map) {
    sentByIncarnation.keySet().removeIf(incarnation -> map.findCollector(incarnation).isEmpty());
  }

  private @Nullable Assignment findChangedAssignment(
      ControllerState state, CollectorHeartbeat heartbeat) {
    long incarnation = heartbeat.member().incarnation();
    long version = state.getRoster().getVersion();
    // After a restore, another leader's versions name other rosters.
    boolean comparable =
        (heartbeat.leaderId() == 0 || heartbeat.leaderId() == leaderId)
            && heartbeat.mapEpoch() == state.getMembership().getMap().epoch();
    if (!heartbeat.hasNoUpdates()) {
      // The collector has applied these to its own copy, which the next assignment must replace.
      sentByIncarnation.remove(incarnation);
    }
    if (comparable && heartbeat.rosterVersion() == version) {
      return null;
    }
    SentAssignment sent = sentByIncarnation.get(incarnation);
    if (sent != null
        && !(comparable
            && sent.assignment().map().epoch() == heartbeat.mapEpoch()
            && sent.assignment().rosterVersion() == heartbeat.rosterVersion())) {
      sent = null;
    }
    if (sent != null && sent.checkedVersion() == version) {
      return null;
    }
    Assignment current = createAssignment(state, heartbeat.member().id());
    if (sent != null
        && sent.assignment().equals(current.withRosterVersion(heartbeat.rosterVersion()))) {
      sentByIncarnation.put(incarnation, new SentAssignment(sent.assignment(), version));
      return null;
    }
    sentByIncarnation.put(incarnation, new SentAssignment(current, version));
    return current;
  }

  private static Assignment createAssignment(ControllerState state, String collectorId) {
    ClusterMap map = state.getMembership().getMap();
    Roster roster = state.getRoster();
    List<RosterEntry> owned =
        roster.listEntries().stream()
            .filter(entry -> map.isOwner(collectorId, entry.getEmitterId()))
            .toList();
    List<ServicePatterns> patterns =
        owned.stream()
            .map(entry -> entry.registration().origin().service())
            .distinct()
            .map(service -> new ServicePatterns(service, roster.getPatternIds(service)))
            .filter(known -> !known.patternIds().isEmpty())
            .toList();
    return new Assignment(
        map,
        roster.getVersion(),
        owned,
        patterns,
        roster.listConsumers(),
        new ProbeAssignment(state, collectorId).listProbes(),
        roster.getPurgedThroughMicros());
  }
}
