package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobStore;
import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.protocol.config.Configuration;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;

/**
 * The services of one leader term. What they keep in memory (heartbeat times, leases, progress)
 * ends with the term; nodes report it again to the next leader. Thread-safe.
 */
public final class LeaderServices {
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration REVIEW_INTERVAL = Duration.ofSeconds(1);

  private final StateAccess access;
  private final NodeService nodes;
  private final CollectorService collectors;
  private final CoverageTracker coverage;
  private final LeaseService leases;
  private final AdmissionService admission;
  private final ReportReviewer reviewer;
  private final RevocationReviewer revocations;
  private final RetryService retries;
  private final RecheckScheduler rechecks;
  private final LostBlobReviewer lostBlobs;
  private final ReplacementReviewer replacements;
  private final CountReplicator counts;
  private final ClockMonitor clockMonitor = new ClockMonitor();
  private final List<Object> services;
  private Instant nextSaveAt;
  private Instant nextReviewAt;

  /** {@code clock} must not jump, because it also measures timeouts. */
  public LeaderServices(
      Consensus consensus,
      ControllerState state,
      BlobStore blobs,
      Supplier<Configuration> configuration,
      InstantSource clock) {
    access = new StateAccess(consensus, state, blobs, clock);
    coverage = new CoverageTracker(access);
    RevisionService revisions = new RevisionService(access, coverage);
    nodes = new NodeService(access, revisions);
    UntestedClasses untested = new UntestedClasses();
    collectors = new CollectorService(access, nodes, coverage, untested);
    DrainRate drainRate = new DrainRate();
    SpeculativeJobs speculations = new SpeculativeJobs();
    leases =
        new LeaseService(access, nodes, coverage, untested, drainRate, speculations, configuration);
    BulkQueues queues = BulkQueues.create();
    admission =
        new AdmissionService(
            access,
            nodes,
            queues,
            untested,
            drainRate,
            speculations,
            new SuppressionFilter(configuration));
    reviewer = new ReportReviewer(access, nodes, coverage);
    revocations = new RevocationReviewer(access);
    retries = new RetryService(access, nodes, configuration);
    rechecks = new RecheckScheduler(access, coverage, retries, configuration);
    lostBlobs = new LostBlobReviewer(access, blobs);
    replacements = new ReplacementReviewer(access, nodes);
    FindingService findings = new FindingService(access, admission, coverage, configuration);
    counts = new CountReplicator(access, coverage, untested);
    WebhookService webhook = new WebhookService(access, coverage, configuration);
    StatusService status =
        new StatusService(
            access,
            new StatusService.Sources(
                consensus,
                nodes,
                collectors.getEjections(),
                coverage,
                counts,
                admission,
                leases,
                findings,
                webhook,
                configuration));
    services =
        List.of(
            nodes,
            collectors,
            leases,
            admission,
            findings,
            status,
            retries,
            queues,
            webhook,
            revisions,
            new LaterCallService(access, coverage, configuration),
            new DecisionService(access, coverage, revisions, configuration),
            new RosterService(access, coverage, revisions));
    nextSaveAt = clock.instant().plus(SAVE_INTERVAL);
    nextReviewAt = clock.instant();
  }

  /** Returns the implementation of one of the interfaces in {@code protocol.cluster}. */
  public <T> T getService(Class<T> type) {
    return services.stream()
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the controller does not implement " + type));
  }

  /**
   * Expires collectors and leases, and saves the counts. One thread calls this several times per
   * second.
   */
  public void runMaintenance() throws IOException {
    nodes.recordMaintenance();
    collectors.expireCollectors();
    leases.runMaintenance();
    Instant now = access.getTime();
    if (!now.isBefore(nextSaveAt)) {
      nextSaveAt = now.plus(SAVE_INTERVAL);
      saveCounts();
      nodes.removeExpiredNodes();
    }
  }

  /**
   * Revisits the deferred classes and the findings. That can take seconds on a new leader, so
   * another thread than that of {@link #runMaintenance} calls it, as often.
   */
  public void runReviews() throws IOException {
    Instant now = access.getTime();
    if (!now.isBefore(nextReviewAt)) {
      nextReviewAt = now.plus(REVIEW_INTERVAL);
      admission.expireOffers();
      admission.saveUntestedClasses();
      lostBlobs.reviewBlobs();
      replacements.markReplacedCollectors();
      reviewer.enqueueReruns();
      retries.enqueueRetries();
      rechecks.updateRechecks();
      reviewer.markLateEvidence();
      revocations.markFindings();
    }
  }

  /** Whether slow candidates have recently reduced the accepted offers. */
  public boolean isCongested() throws IOException {
    return access.callLocked(state -> admission.isCongested());
  }

  /** Returns the time that the collectors agree on, or the clock's until one has reported it. */
  public Instant getClusterTime() throws IOException {
    return access.callLocked(state -> coverage.getClusterTime());
  }

  /** Whether the clock stays far from {@link #getClusterTime}. Call it after each maintenance. */
  public boolean hasWrongClock() throws IOException {
    return clockMonitor.hasLastingError(access.getTime(), getClusterTime());
  }

  /**
   * Replicates the occurrence, window, event and shed counts that only this leader's memory holds.
   */
  public void saveCounts() throws IOException {
    admission.saveOccurrences();
    counts.saveCounts();
  }
}
