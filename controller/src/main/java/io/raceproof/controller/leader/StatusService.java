package io.raceproof.controller.leader;

import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeDirectory;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.status.ReplayQueueStatus;
import io.raceproof.protocol.status.ServiceCoverage;
import io.raceproof.protocol.status.WindowStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assembles the cluster status from the replicated state and the leader's memory. */
final class StatusService implements StatusSource, NodeDirectory {
  static final Duration SILENCE_THRESHOLD = Duration.ofSeconds(8);

  /**
   * From this size of the roster on, requests that arrive together share one status, and wait for
   * no commit of its counts.
   */
  private static final int MIN_SHARED_EMITTER_COUNT = 500;

  private static final Duration SHARED_LIFETIME = Duration.ofMillis(500);

  private static final int MAX_HOT_KEYS = 20;

  private final StateAccess access;
  private final Sources sources;
  private final FindingCounter findingCounter;

  // Guarded by this object.
  private @Nullable ClusterStatus sharedStatus;
  private Instant sharedUntil = Instant.MIN;

  /** The parts of a status that need the state's lock. */
  private record Snapshot(
      Instant clusterTime,
      List<CollectorStatus> collectors,
      List<EmitterSnapshot> emitters,
      List<EmitterProgress> reportedProgress,
      EventCounts purgedEvents,
      List<NodeStatus> nodes,
      WindowStatus windows,
      Duration windowLag,
      ReplayQueueStatus queue,
      List<String> failingFindingIds,
      List<String> stateAlerts) {}

  record Sources(
      Consensus consensus,
      NodeService nodes,
      EjectionPolicy ejections,
      CoverageTracker coverage,
      CountReplicator counts,
      AdmissionService admission,
      LeaseService leases,
      FindingService findings,
      WebhookService webhook,
      Supplier<Configuration> configuration) {}

  StatusService(StateAccess access, Sources sources) {
    this.access = access;
    this.sources = sources;
    findingCounter = new FindingCounter(access::getTime, sources.findings()::countAllStates);
  }

  @Override
  public ClusterStatus getStatus() throws IOException {
    if (access.callWithPriority(state -> state.getRoster().listEntries().size())
        >= MIN_SHARED_EMITTER_COUNT) {
      return getSharedStatus();
    }
    sources.counts().refreshCounts();
    return createStatus();
  }

  private synchronized ClusterStatus getSharedStatus() throws IOException {
    if (sharedStatus == null || !access.getTime().isBefore(sharedUntil)) {
      sharedStatus = createStatus();
      sharedUntil = access.getTime().plus(SHARED_LIFETIME);
    }
    return sharedStatus;
  }

  @Override
  public List<NodeStatus> listNodes() throws IOException {
    return access.readLinearizable(
        state ->
            convertNodes(state, describeNodes(state)).stream()
                .filter(node -> !state.getMembership().isReplaced(node.id()))
                .toList());
  }

  private static List<NodeStatus> convertNodes(ControllerState state, List<NodeStatus> nodes) {
    return state.hasFormat(3) ? nodes : StatusMigration.convertNodes(nodes);
  }

  private ClusterStatus createStatus() throws IOException {
    Map<FindingState, Integer> findingCounts = findingCounter.countFindings();
    Set<String> voterIds = sources.consensus().listVoterIds();
    Snapshot snapshot = access.readLinearizable(this::takeSnapshot);
    List<EmitterStatus> emitters =
        snapshot.emitters().stream()
            .map(emitter -> emitter.describeEmitter(snapshot.clusterTime()))
            .sorted(
                Comparator.comparing(EmitterStatus::service)
                    .thenComparing(EmitterStatus::startedAt))
            .toList();
    EventCounts events =
        emitters.stream()
            .map(EmitterStatus::events)
            .reduce(snapshot.purgedEvents().dropBuffered(), EventCounts::plus);
    List<CollectorStatus.HotKey> hotKeys =
        snapshot.collectors().stream()
            .flatMap(collector -> collector.hotKeys().stream())
            .sorted(Comparator.comparingLong(CollectorStatus.HotKey::accessesPerSecond).reversed())
            .limit(MAX_HOT_KEYS)
            .toList();
    List<NodeReport> reports =
        snapshot.nodes().stream()
            .flatMap(node -> sources.nodes().findLiveReport(node.id()).stream())
            .toList();
    List<ServiceCoverage> services = assessServices(snapshot, reports, emitters);
    List<ClusterStatus.Unwatched> unwatched = listUnwatched(snapshot.emitters());
    List<String> alerts = new ArrayList<>(CoverageAlerts.listAlerts(reports, services));
    alerts.addAll(
        access.callLocked(
            state ->
                CoverageAlerts.listIdentityAlerts(
                    sources.coverage().getStoreIdentities(), emitters)));
    alerts.addAll(ZoneAlerts.listAlerts(snapshot.nodes(), voterIds));
    alerts.addAll(snapshot.stateAlerts());
    alerts.addAll(
        Alerts.listAlerts(
            snapshot.clusterTime(),
            snapshot.nodes(),
            emitters,
            snapshot.queue(),
            snapshot.failingFindingIds()));
    alerts.addAll(Alerts.listWindowAlerts(snapshot.windowLag()));
    return access.callWithPriority(
        state ->
            new ClusterStatus(
                events,
                snapshot.windows(),
                convertNodes(state, snapshot.nodes()),
                emitters,
                snapshot.queue(),
                findingCounts,
                hotKeys,
                unwatched,
                alerts,
                state.hasFormat(4) ? services : StatusMigration.convertServices(services)));
  }

  private Snapshot takeSnapshot(ControllerState state) {
    CoverageTracker coverage = sources.coverage();
    List<String> stateAlerts = new ArrayList<>(LostBlobReviewer.listAlerts(state));
    stateAlerts.addAll(sources.webhook().listAlerts());
    stateAlerts.addAll(Alerts.listEvictionAlerts(state.getSignatures(), access.getTime()));
    return new Snapshot(
        coverage.getClusterTime(),
        coverage.listStatuses(state),
        state.getRoster().listEntries().stream()
            .map(entry -> EmitterSnapshot.of(state, coverage, entry))
            .toList(),
        coverage.listProgress(),
        state.getRoster().getPurgedEvents(),
        describeNodes(state),
        coverage.getWindowStatus(state),
        coverage.measureWindowLag(state),
        describeQueue(state),
        sources.leases().listFailingFindingIds(state),
        stateAlerts);
  }

  private List<ServiceCoverage> assessServices(
      Snapshot snapshot, List<NodeReport> reports, List<EmitterStatus> emitters) {
    return new ServiceAssessment(
            listCatalogServices(reports),
            snapshot.reportedProgress(),
            snapshot.collectors().stream()
                .flatMap(collector -> collector.coverageGaps().stream())
                // A declared dependency is a third party, whose callbacks are no hop.
                .filter(
                    gap ->
                        !sources.configuration().get().declarations().declaresRoute(gap.subject()))
                .toList())
        .assessServices(emitters);
  }

  /** A controller may run without the catalog that the sandbox workers have. */
  private Set<String> listCatalogServices(List<NodeReport> reports) {
    Set<String> services = new HashSet<>(sources.configuration().get().services().keySet());
    for (NodeReport report : reports) {
      if (report.sandbox() != null) {
        services.addAll(report.sandbox().buildFingerprints().keySet());
      }
    }
    return services;
  }

  private List<NodeStatus> describeNodes(ControllerState state) {
    Optional<Member> outlier =
        sources.ejections().listOutliers(state.getMembership().getMap(), access.getTime()).stream()
            .findFirst()
            .map(EjectionPolicy.Outlier::member);
    return state.getMembership().listNodes().stream()
        .map(member -> describeNode(state, member, outlier.filter(member::equals).isPresent()))
        .toList();
  }

  private NodeStatus describeNode(ControllerState state, Member member, boolean slow) {
    Optional<NodeReport> report = sources.nodes().findLiveReport(member.id());
    Optional<CollectorStatus> collector = sources.coverage().findStatus(state, member);
    NodeStatus.State nodeState = NodeStatus.State.UP;
    if (report.isEmpty()) {
      nodeState =
          sources.nodes().areReportsDue() ? NodeStatus.State.DOWN : NodeStatus.State.UNKNOWN;
    } else if (sources.ejections().isEjected(member)) {
      // Peers eject a killed collector before its last report expires.
      nodeState =
          sources.nodes().hasMissedReports(member.id())
              ? NodeStatus.State.UNKNOWN
              : NodeStatus.State.EJECTED;
    } else if (slow) {
      nodeState = NodeStatus.State.SLOW;
    } else if (state.getMembership().isDraining(member.id())) {
      nodeState =
          collector.filter(CollectorStatus::drained).isPresent()
              ? NodeStatus.State.DRAINED
              : NodeStatus.State.DRAINING;
    }
    return new NodeStatus(
        member.id(),
        member.roles(),
        member.findZone().orElse(null),
        report.map(NodeReport::pid).orElse(0L),
        member.apiUrl(),
        member.dataAddress(),
        nodeState,
        member.id().equals(sources.consensus().getNodeId()),
        Collections.frequency(state.getMembership().getMap().partitionOwners(), member.id()),
        report.map(NodeReport::corruptionCount).orElse(0L),
        report.map(NodeReport::sandbox).map(NodeReport.Sandbox::isolation).orElse(null),
        collector.map(CollectorStatus::ingestion).orElse(null),
        state.getMembership().isDraining(member.id()));
  }

  private ReplayQueueStatus describeQueue(ControllerState state) {
    Collection<Job> jobs = state.getJobs().listJobs();
    int runningCount = sources.leases().countRunningJobs(state);
    UntestedClasses untested = sources.admission().getUntestedClasses();
    return new ReplayQueueStatus(
        jobs.size() - runningCount + sources.admission().countReservations(),
        runningCount,
        state.getJobs().getCompletedCount(),
        state.getJobs().getRejectedProofCount(),
        untested.getDeferredCount(),
        sources.counts().getShedClassCount(state),
        sources.nodes().countSlots(),
        jobs.stream()
            .filter(job -> !sources.leases().isLeased(job))
            .findFirst()
            .map(oldest -> Duration.between(oldest.enqueuedAt(), access.getTime()).toSeconds())
            .orElse(0L),
        state.getSignatures().getEvictedCount(),
        state.getSignatures().getEvictedUndecidedCount());
  }

  private static List<ClusterStatus.Unwatched> listUnwatched(List<EmitterSnapshot> emitters) {
    record Key(String service, String library, String description) {}
    Map<Key, Long> counts = new LinkedHashMap<>();
    for (EmitterSnapshot emitter : emitters) {
      Origin origin = emitter.entry().registration().origin();
      for (UnwatchedOperation operation :
          Optional.ofNullable(emitter.progress())
              .map(EmitterProgress::unwatched)
              .orElse(List.of())) {
        counts.merge(
            new Key(origin.service(), operation.library(), operation.description()),
            operation.count(),
            Long::sum);
      }
    }
    return counts.entrySet().stream()
        .map(
            entry ->
                new ClusterStatus.Unwatched(
                    entry.getKey().service(),
                    entry.getKey().library(),
                    entry.getKey().description(),
                    entry.getValue()))
        .sorted(Comparator.comparingLong(ClusterStatus.Unwatched::count).reversed())
        .toList();
  }
}
