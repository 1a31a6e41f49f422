package io.raceproof.controller.leader;

import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks which nodes are up and what their sandboxes offer. */
final class NodeService implements NodeRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(NodeService.class);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration MAX_REPORT_GAP = Duration.ofSeconds(1);

  /** The time that a running node may need to reach a leader that is new or was stalled. */
  private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration MAX_MAINTENANCE_GAP = Duration.ofSeconds(3);
  private static final Duration RETENTION = Duration.ofDays(1);

  /** Workers hold no data, and an orchestrator gives each replacement a new id. */
  private static final Duration WORKER_RETENTION = Duration.ofMinutes(10);

  private final StateAccess access;
  private final RevisionService revisions;
  private final Instant termStartAt;
  private final Map<String, ReceivedReport> reports = new ConcurrentHashMap<>();
  private volatile Instant reportsDueAt;
  private volatile Instant maintainedAt;

  /** {@code receivedAt} is also renewed by a collector's heartbeats. */
  private record ReceivedReport(NodeReport report, Instant receivedAt) {}

  NodeService(StateAccess access, RevisionService revisions) {
    this.access = access;
    this.revisions = revisions;
    termStartAt = access.getTime();
    maintainedAt = termStartAt;
    reportsDueAt = termStartAt.plus(FIRST_REPORT_TIMEOUT);
  }

  @Override
  public void reportNode(NodeReport report) throws IOException {
    Member member = report.member();
    Optional<String> otherUrl =
        findLiveReport(member.id())
            .map(live -> live.member().apiUrl())
            .filter(url -> !url.equals(member.apiUrl()));
    if (otherUrl.isPresent()) {
      throw new IllegalArgumentException(
          "node id " + member.id() + " is in use by " + otherUrl.get());
    }
    recordHeartbeat(member);
    ReceivedReport last = reports.get(member.id());
    if ((last == null || !last.report().member().equals(member))
        && access.callWithPriority(
            state ->
                state.getMembership().findNode(member.id()).filter(member::equals).isEmpty())) {
      access.commitCommand(new StateCommand.RegisterNode(member));
    }
    reports.put(member.id(), new ReceivedReport(report, access.getTime()));
  }

  /** Renews the last report of the process {@code member}. Needs no lock. */
  void recordHeartbeat(Member member) {
    reports.computeIfPresent(
        member.id(),
        (unused, last) ->
            last.report().member().incarnation() == member.incarnation()
                ? new ReceivedReport(last.report(), access.getTime())
                : last);
  }

  /** Records a run of the maintenance thread. After a gap, this process may have missed reports. */
  void recordMaintenance() {
    if (isStalled()) {
      reportsDueAt = access.getTime().plus(FIRST_REPORT_TIMEOUT);
    }
    maintainedAt = access.getTime();
  }

  /** Whether every running node has had the time to report to this leader. */
  boolean areReportsDue() {
    return !isStalled() && !access.getTime().isBefore(reportsDueAt);
  }

  private boolean isStalled() {
    return access.getTime().isAfter(maintainedAt.plus(MAX_MAINTENANCE_GAP));
  }

  @Override
  public void setDrainingOnce(String nodeId, boolean draining, long revision) throws IOException {
    Member member =
        access
            .readLinearizable(state -> state.getMembership().findNode(nodeId))
            .orElseThrow(() -> new NoSuchElementException("no node has the id " + nodeId));
    if (!member.roles().contains(Role.COLLECTOR)) {
      throw new IllegalArgumentException(
          "node " + nodeId + " has no collector role, so it can be stopped without draining");
    }
    String action = draining ? "Draining" : "Undraining";
    if (revisions.commitOnce(
        "collector " + nodeId, action, revision, new StateCommand.SetDraining(nodeId, draining))) {
      LOG.info("{} collector {}: an operator requested it", action, nodeId);
    }
  }

  @Override
  public void removeNode(String nodeId) throws IOException {
    if (findLiveReport(nodeId).isPresent()) {
      throw new IllegalArgumentException("node " + nodeId + " is running; stop it first");
    }
    commitRemoval(nodeId, "an operator requested it");
  }

  private void commitRemoval(String nodeId, String reason) throws IOException {
    access.commitCommand(new StateCommand.RemoveNode(nodeId));
    reports.remove(nodeId);
    LOG.info("Removed node {}: {}", nodeId, reason);
  }

  Optional<NodeReport> findLiveReport(String nodeId) {
    Instant cutoff = access.getTime().minus(REPORT_TIMEOUT);
    return Optional.ofNullable(reports.get(nodeId))
        .filter(received -> received.receivedAt().isAfter(cutoff))
        .map(ReceivedReport::report);
  }

  /** Whether the node's last report is older than two of their intervals. */
  boolean hasMissedReports(String nodeId) {
    ReceivedReport received = reports.get(nodeId);
    return received == null
        || received.receivedAt().plus(MAX_REPORT_GAP).isBefore(access.getTime());
  }

  List<NodeReport.Sandbox> listSandboxes() {
    return reports.keySet().stream()
        .flatMap(id -> findLiveReport(id).map(NodeReport::sandbox).stream())
        .toList();
  }

  /**
   * During a rollout the workers disagree, and a rerun's verdict would depend on which one ran it.
   */
  Map<String, Long> getAgreedFingerprints() {
    List<NodeReport.Sandbox> sandboxes = listSandboxes();
    Map<String, Long> agreed =
        new HashMap<>(sandboxes.isEmpty() ? Map.of() : sandboxes.get(0).buildFingerprints());
    sandboxes.forEach(
        sandbox -> agreed.entrySet().retainAll(sandbox.buildFingerprints().entrySet()));
    return agreed;
  }

  /** Returns the fingerprint of the settings, if all workers have the same. */
  Optional<Long> findAgreedSettings() {
    List<Long> settings =
        listSandboxes().stream().map(NodeReport.Sandbox::settingsFingerprint).distinct().toList();
    return settings.size() == 1 ? Optional.of(settings.get(0)) : Optional.empty();
  }

  int countSlots() {
    Instant cutoff = access.getTime().minus(REPORT_TIMEOUT);
    int slotCount = 0;
    for (ReceivedReport received : reports.values()) {
      NodeReport.Sandbox sandbox = received.report().sandbox();
      if (sandbox != null && received.receivedAt().isAfter(cutoff)) {
        slotCount += sandbox.slotCount();
      }
    }
    return slotCount;
  }

  /**
   * Controllers stay listed until an operator removes them, because they count toward the quorum.
   */
  void removeExpiredNodes() throws IOException {
    for (Member member :
        access.callLocked(state -> List.copyOf(state.getMembership().listNodes()))) {
      ReceivedReport received = reports.get(member.id());
      Instant lastSeenAt = received == null ? termStartAt : received.receivedAt();
      if (!member.roles().contains(Role.CONTROLLER)
          && lastSeenAt
              .plus(member.roles().contains(Role.COLLECTOR) ? RETENTION : WORKER_RETENTION)
              .isBefore(access.getTime())) {
        commitRemoval(member.id(), "no report since " + lastSeenAt);
      }
    }
  }
}
