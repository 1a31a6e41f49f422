package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.Membership;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.Member;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns collectors' heartbeats, and their absence, into partition maps and roster changes. */
final class CollectorService implements CollectorRegistry {
  /**
   * By the number of recent rejoins, where load that explains a delay counts as one. A reassignment
   * makes collectors rebuild shards from their logs, so expiring a slow collector adds to the load
   * that slowed it.
   */
  private static final List<Duration> HEARTBEAT_TIMEOUTS =
      List.of(Duration.ofSeconds(3), Duration.ofSeconds(10), Duration.ofSeconds(20));

  private static final Duration MAX_HEARTBEAT_TIMEOUT = Collections.max(HEARTBEAT_TIMEOUTS);
  private static final Duration MAX_MAINTENANCE_GAP = Duration.ofMillis(1500);

  private static final Logger LOG = LoggerFactory.getLogger(CollectorService.class);

  private final StateAccess access;
  private final EjectionPolicy ejections = new EjectionPolicy();
  private final ReturningCollectors returning = new ReturningCollectors();
  private final Semaphore mapChangePermit = new Semaphore(1);
  private final CoverageTracker coverage;
  private final UntestedClasses untested;
  private final Map<Long, Instant> heartbeatTimes = new ConcurrentHashMap<>();
  private final Assignments assignments = new Assignments();
  private final NodeService nodes;

  /** By incarnation. A collector is not silent while it waits for a reply. */
  private final Map<Long, Integer> runningHeartbeatCounts = new ConcurrentHashMap<>();

  /** By incarnation, the commits of {@code AddCollector}, which a repeated heartbeat awaits. */
  private final Map<Long, CompletableFuture<Boolean>> admissions = new ConcurrentHashMap<>();

  private Instant lastExpiryCheckAt;

  CollectorService(
      StateAccess access, NodeService nodes, CoverageTracker coverage, UntestedClasses untested) {
    this.nodes = nodes;
    this.untested = untested;
    this.access = access;
    this.coverage = coverage;
    lastExpiryCheckAt = access.getTime();
  }

  @Override
  public HeartbeatReply sendHeartbeat(CollectorHeartbeat heartbeat) throws IOException {
    long incarnation = heartbeat.member().incarnation();
    runningHeartbeatCounts.merge(incarnation, 1, Integer::sum);
    nodes.recordHeartbeat(heartbeat.member());
    try {
      return handleHeartbeat(heartbeat);
    } finally {
      heartbeatTimes.put(incarnation, access.getTime());
      nodes.recordHeartbeat(heartbeat.member());
      runningHeartbeatCounts.compute(
          incarnation, (unused, count) -> count == null || count == 1 ? null : count - 1);
    }
  }

  private HeartbeatReply handleHeartbeat(CollectorHeartbeat heartbeat) throws IOException {
    Member member = heartbeat.member();
    admitCollector(heartbeat);
    Optional<StateCommand.UpdateRoster> update =
        access.callWithPriority(
            state -> {
              ejections.recordHealth(member, heartbeat.health(), access.getTime());
              return findRosterUpdate(state, heartbeat);
            });
    if (!heartbeat.health().slowPeerDelayMillis().isEmpty() || heartbeat.health().starved()) {
      ejectOutliers();
    }
    if (update.isPresent()) {
      access.commitInBatch(update.get());
    }
    Instant receivedAt = access.getTime();
    return access.readWithPriority(
        state -> {
          if (heartbeat.status() != null) {
            coverage.recordStatus(member.incarnation(), heartbeat.status(), receivedAt);
          }
          untested.recordBacklog(member.incarnation(), heartbeat.health().offerBacklog());
          return assignments.createReply(state, heartbeat);
        });
  }

  private Optional<StateCommand.UpdateRoster> findRosterUpdate(
      ControllerState state, CollectorHeartbeat heartbeat) {
    if (heartbeat.hasNoUpdates()) {
      return Optional.empty();
    }
    var update =
        new StateCommand.UpdateRoster(
            heartbeat.registrations(),
            heartbeat.retirements(),
            new ProbeAssignment(state, heartbeat.member().id())
                .selectAnswers(heartbeat.answeredTargets()),
            heartbeat.servicePatterns(),
            state.hasFormat(4) ? EpochMicros.of(coverage.getClusterTime()) : 0L);
    return Optional.of(update).filter(state.getRoster()::isChangedBy);
  }

  /** The caller holds the state's lock while it uses the result. */
  EjectionPolicy getEjections() {
    return ejections;
  }

  private void admitCollector(CollectorHeartbeat heartbeat) throws IOException {
    Member member = heartbeat.member();
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    for (CompletableFuture<Boolean> earlier;
        (earlier = admissions.putIfAbsent(member.incarnation(), admission)) != null; ) {
      earlier.join();
    }
    try {
      Optional<String> reason =
          access.callWithPriority(state -> findAdmissionReason(state.getMembership(), heartbeat));
      if (reason.isPresent()) {
        commitAdmission(
            new StateCommand.AddCollector(member, heartbeat.mapEpoch(), access.getTime()),
            List.of(member),
            reason.get());
      } else if (access.callWithPriority(state -> recordProbation(state, heartbeat))) {
        readmitCollectors(heartbeat);
      }
    } finally {
      admissions.remove(member.incarnation(), admission);
      admission.complete(true);
    }
  }

  private Optional<String> findAdmissionReason(
      Membership membership, CollectorHeartbeat heartbeat) {
    Member member = heartbeat.member();
    if (heartbeat.mapEpoch() > membership.getMap().epoch()) {
      return Optional.of("it knows the later map epoch " + heartbeat.mapEpoch());
    }
    if (membership.getMap().findCollector(member.incarnation()).isPresent()) {
      return Optional.empty();
    }
    if (heartbeat.mapEpoch() == 0) {
      return Optional.of("its process has started");
    }
    if (!EjectionPolicy.areDispensable(membership, List.of(member))) {
      return Optional.of("the other collectors do not span two failure domains");
    }
    return Optional.empty();
  }

  /** Returns whether the collector is outside the map, and has passed its probation. */
  private boolean recordProbation(ControllerState state, CollectorHeartbeat heartbeat) {
    Member member = heartbeat.member();
    if (state.getMembership().getMap().findCollector(member.incarnation()).isPresent()) {
      return false;
    }
    Instant now = access.getTime();
    Duration passed = Duration.ofMillis(heartbeat.health().probationMillis());
    Duration required = EjectionPolicy.getProbation(state.getMembership(), member, now);
    ejections.markEjected(member, now);
    returning.recordProbation(member, passed, required, now);
    return passed.compareTo(required) >= 0
        && !ejections.delaysAdmission(state.getMembership().getMap(), member, now);
  }

  private void readmitCollectors(CollectorHeartbeat heartbeat) throws IOException {
    if (!mapChangePermit.tryAcquire()) {
      return;
    }
    try {
      Instant now = access.getTime();
      String reason = "it has passed the load test";
      if (!access.callWithPriority(state -> state.hasFormat(5))) {
        commitAdmission(
            new StateCommand.AddCollector(heartbeat.member(), heartbeat.mapEpoch(), now),
            List.of(heartbeat.member()),
            reason);
        return;
      }
      List<Member> group = access.callWithPriority(state -> returning.selectGroup(now));
      if (!group.isEmpty()) {
        commitAdmission(new StateCommand.ReadmitCollectors(group, now), group, reason);
      }
    } finally {
      mapChangePermit.release();
    }
  }

  private void commitAdmission(StateCommand command, List<Member> members, String reason)
      throws IOException {
    access.commitCommand(command);
    for (Member member : members) {
      access.runLocked(
          state -> {
            ejections.markAdmitted(member, access.getTime());
            returning.removeCollector(member);
          });
      LOG.info("Added collector {}: {}", member.id(), reason);
    }
  }

  /** Heartbeats that arrive meanwhile do not wait, because collectors pass the new map on. */
  private void ejectOutliers() throws IOException {
    if (!mapChangePermit.tryAcquire()) {
      return;
    }
    try {
      Instant now = access.getTime();
      List<EjectionPolicy.Outlier> outliers =
          access.callWithPriority(state -> ejections.selectEjections(state.getMembership(), now));
      if (outliers.isEmpty()) {
        return;
      }
      access.runLocked(state -> coverage.recordDeparture());
      access.commitCommand(
          new StateCommand.ExpireCollectors(
              outliers.stream()
                  .map(outlier -> outlier.member().incarnation())
                  .collect(Collectors.toSet())));
      for (EjectionPolicy.Outlier outlier : outliers) {
        access.runLocked(state -> ejections.markEjected(outlier.member(), now));
        LOG.warn("Ejected collector {}: {}", outlier.member().id(), outlier.describeCause());
      }
    } finally {
      mapChangePermit.release();
    }
  }

  void expireCollectors() throws IOException {
    List<Member> collectors =
        access.callLocked(
            state -> {
              assignments.retainCollectors(state.getMembership().getMap());
              return state.getMembership().getMap().collectors();
            });
    Instant now = access.getTime();
    if (now.isAfter(lastExpiryCheckAt.plus(MAX_MAINTENANCE_GAP))) {
      // This process was stalled, so the missing heartbeats say nothing about the collectors.
      heartbeatTimes.clear();
    }
    lastExpiryCheckAt = now;
    heartbeatTimes.keySet().retainAll(collectors.stream().map(Member::incarnation).toList());
    Set<Long> expired =
        access.callLocked(state -> selectExpired(state.getMembership(), collectors, now));
    if (!expired.isEmpty()) {
      access.runLocked(state -> coverage.recordDeparture());
      access.commitCommand(new StateCommand.ExpireCollectors(expired));
      for (Member member : collectors) {
        if (expired.contains(member.incarnation())) {
          LOG.warn(
              "Removed collector {}: no heartbeat since {}",
              member.id(),
              heartbeatTimes.get(member.incarnation()));
        }
      }
    }
  }

  private Set<Long> selectExpired(Membership membership, List<Member> collectors, Instant now) {
    List<Member> silent =
        collectors.stream()
            .filter(member -> isSilent(member, HEARTBEAT_TIMEOUTS.get(0), now))
            .toList();
    // Silence of a majority points to a shared cause, which moving partitions would not cure.
    boolean majoritySilent = 2 * silent.size() > collectors.size();
    return silent.stream()
        .filter(
            member -> {
              boolean explained =
                  ejections.isDelayExplained(membership.getMap(), member, now)
                      && !EjectionPolicy.isWholeZone(membership.getMap(), member, silent::contains);
              int timeoutIndex = Math.max(membership.countRejoins(member, now), explained ? 1 : 0);
              return isSilent(
                  member,
                  majoritySilent || timeoutIndex >= HEARTBEAT_TIMEOUTS.size()
                      ? MAX_HEARTBEAT_TIMEOUT
                      : HEARTBEAT_TIMEOUTS.get(timeoutIndex),
                  now);
            })
        .map(Member::incarnation)
        .collect(Collectors.toSet());
  }

  private boolean isSilent(Member member, Duration timeout, Instant now) {
    return !runningHeartbeatCounts.containsKey(member.incarnation())
        && heartbeatTimes
            .computeIfAbsent(member.incarnation(), key -> now)
            .plus(timeout)
            .isBefore(now);
  }
}
