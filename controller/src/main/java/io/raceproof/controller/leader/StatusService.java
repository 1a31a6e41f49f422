package io.raceproof.controller.leader;

import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.Job;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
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

/** Assembles the cluster status from the replicated state and the leader's memory. */
final class StatusService implements StatusSource {
  static final Duration SILENCE_THRESHOLD = Duration.ofSeconds(8);

  /** A process that exits refuses probes before its last seal has reached the controller. */
  private static final Duration LAST_SEAL_DELAY = Duration.ofSeconds(3);

  /** The time that a running node may need to find a new leader. */
  private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(4);

  private static final int MAX_HOT_KEYS = 20;

  private final StateAccess access;
  private final Sources sources;
  private final Instant reportsDueAt;
  private final FindingCounter findingCounter;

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
    reportsDueAt = access.getTime().plus(FIRST_REPORT_TIMEOUT);
  }

  @Override
  public ClusterStatus getStatus() throws IOException {
    sources.counts().refreshCounts();
    Map<FindingState, Integer> findingCounts = findingCounter.countFindings();
    Set<String> voterIds = sources.consensus().listVoterIds();
    return access.readLinearizable(
        state -> {
          List<CollectorStatus> collectors = sources.coverage().listStatuses(state);
          List<EmitterStatus> emitters =
              state.getRoster().listEntries().stream()
                  .map(entry -> describeEmitter(state, entry))
                  .sorted(
                      Comparator.comparing(EmitterStatus::service)
                          .thenComparing(EmitterStatus::startedAt))
                  .toList();
          EventCounts events =
              emitters.stream()
                  .map(EmitterStatus::events)
                  .reduce(state.getRoster().getPurgedEvents(), EventCounts::plus);
          List<NodeStatus> nodes =
              state.getMembership().listNodes().stream()
                  .map(member -> describeNode(state, member))
                  .toList();
          ReplayQueueStatus queue = describeQueue(state);
          List<CollectorStatus.HotKey> hotKeys =
              collectors.stream()
                  .flatMap(collector -> collector.hotKeys().stream())
                  .sorted(
                      Comparator.comparingLong(CollectorStatus.HotKey::accessesPerSecond)
                          .reversed())
                  .limit(MAX_HOT_KEYS)
                  .toList();
          List<NodeReport> reports =
              nodes.stream()
                  .flatMap(node -> sources.nodes().findLiveReport(node.id()).stream())
                  .toList();
          List<ServiceCoverage> services =
              new ServiceAssessment(
                      listCatalogServices(reports),
                      sources.coverage().listProgress(),
                      collectors.stream()
                          .flatMap(collector -> collector.coverageGaps().stream())
                          // A declared dependency is a third party, whose callbacks are no hop.
                          .filter(
                              gap ->
                                  !sources
                                      .configuration()
                                      .get()
                                      .declarations()
                                      .declaresRoute(gap.subject()))
                          .toList())
                  .assessServices(emitters);
          List<String> alerts = new ArrayList<>(CoverageAlerts.listAlerts(reports, services));
          alerts.addAll(
              CoverageAlerts.listIdentityAlerts(sources.coverage().getStoreIdentities(), emitters));
          alerts.addAll(ZoneAlerts.listAlerts(nodes, voterIds));
          alerts.addAll(LostBlobReviewer.listAlerts(state));
          alerts.addAll(sources.webhook().listAlerts());
          alerts.addAll(Alerts.listEvictionAlerts(state.getSignatures(), access.getTime()));
          alerts.addAll(
              Alerts.listAlerts(
                  sources.coverage().getClusterTime(),
                  nodes,
                  emitters,
                  queue,
                  sources.leases().listFailingFindingIds(state)));
          return new ClusterStatus(
              events,
              sources.coverage().getWindowStatus(state),
              state.hasFormat(3) ? nodes : StatusMigration.convertNodes(nodes),
              emitters,
              queue,
              findingCounts,
              hotKeys,
              listUnwatched(state),
              alerts,
              state.hasFormat(4) ? services : StatusMigration.convertServices(services));
        });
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

  private EmitterStatus describeEmitter(ControllerState state, RosterEntry entry) {
    Origin origin = entry.registration().origin();
    Optional<EmitterProgress> progress = sources.coverage().findProgress(state, origin.emitterId());
    Instant startedAt = EpochMicros.toInstant(entry.registration().startMicros());
    Instant now = sources.coverage().getClusterTime();
    Retirement retirement = entry.retirement();
    if (retirement != null
        && retirement.cause() == Retirement.Cause.PROBE_REFUSED
        && retirement.atMicros() > EpochMicros.of(now.minus(LAST_SEAL_DELAY))) {
      retirement = null;
    }
    // A final seal covers all later time.
    long maxSealMicros = retirement == null ? EpochMicros.of(now) : retirement.atMicros();
    Optional<Instant> sealedThrough =
        progress
            .map(
                known ->
                    EpochMicros.toInstant(Math.min(known.sealedThroughMicros(), maxSealMicros)))
            .filter(startedAt::isBefore);
    EmitterStatus.State emitterState = EmitterStatus.State.RETIRED;
    if (retirement == null) {
      boolean silent =
          sealedThrough.orElse(startedAt).plus(SILENCE_THRESHOLD).isBefore(now)
              && !sources.coverage().isAwaitingProgress(origin.emitterId());
      emitterState = silent ? EmitterStatus.State.SILENT : EmitterStatus.State.LIVE;
    }
    return new EmitterStatus(
        EmitterStatus.formatId(origin.emitterId()),
        origin.service(),
        origin.instanceId(),
        origin.buildDigest(),
        emitterState,
        startedAt,
        sealedThrough.orElse(null),
        retirement == null ? null : retirement.cause(),
        retirement != null && retirement.cause() != Retirement.Cause.SHUTDOWN,
        state.getRoster().mayAccessAnyPattern(origin.service()),
        state.getRoster().getSavedEvents(origin.emitterId()));
  }

  private NodeStatus describeNode(ControllerState state, Member member) {
    Optional<NodeReport> report = sources.nodes().findLiveReport(member.id());
    Optional<CollectorStatus> collector = sources.coverage().findStatus(state, member);
    NodeStatus.State nodeState = NodeStatus.State.UP;
    if (report.isEmpty()) {
      nodeState =
          access.getTime().isBefore(reportsDueAt)
              ? NodeStatus.State.UNKNOWN
              : NodeStatus.State.DOWN;
    } else if (sources.ejections().isEjected(member)) {
      // Peers eject a killed collector before its last report expires.
      nodeState =
          sources.nodes().hasMissedReports(member.id())
              ? NodeStatus.State.UNKNOWN
              : NodeStatus.State.EJECTED;
    } else if (sources
        .ejections()
        .findOutlier(state.getMembership().getMap(), access.getTime())
        .filter(outlier -> outlier.member().equals(member))
        .isPresent()) {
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

  private List<ClusterStatus.Unwatched> listUnwatched(ControllerState state) {
    record Key(String service, String library, String description) {}
    Map<Key, Long> counts = new LinkedHashMap<>();
    for (RosterEntry entry : state.getRoster().listEntries()) {
      Origin origin = entry.registration().origin();
      for (UnwatchedOperation operation :
          sources
              .coverage()
              .findProgress(state, origin.emitterId())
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
