package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.KeptCandidate;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.SettingsFingerprints;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.ReaderSite;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replays a kept candidate again once a declaration, a catalog entry or a reader that its verdict
 * rests on has changed. Repeats an undecided rerun once production has a new reader, and an anomaly
 * once the job that may repair it has a later example.
 */
final class RetryService implements ReaderRegistry {
  /** Leaves sandboxes for new races when a change affects many findings. */
  private static final int MAX_QUEUED_RETRIES = 16;

  private static final int MAX_SITE_COUNT = 1 << 19;

  /** Collectors sample a job again after 2 minutes, and must then receive that run. */
  private static final Duration JOB_EXAMPLE_DELAY = Duration.ofSeconds(130);

  /** A worker may still miss a collector that the leader sees. */
  private static final Duration READER_RETRY_INTERVAL = Duration.ofMinutes(2);

  private final StateAccess access;
  private final NodeService nodes;
  private final Supplier<Configuration> configuration;

  // Guarded by this object, so that matching sites does not hold the state's lock.
  private final Map<String, Long> cursorsByCollector = new HashMap<>();
  private final Map<String, Instant> firstReportTimes = new HashMap<>();
  private final Set<ReaderSite> knownSites = new HashSet<>();
  private final List<ReaderSite> sites = new ArrayList<>();

  /**
   * How many of {@link #sites} each kept candidate has been compared with. A site causes at most
   * one retry of it.
   */
  private Map<BlobId, Integer> comparedCounts = new HashMap<>();

  /** The recent retries of candidates that lacked readers. Only the maintenance thread uses it. */
  private final Map<BlobId, Instant> readerRetryTimes = new HashMap<>();

  private final UndecidedReruns undecidedReruns = new UndecidedReruns();

  RetryService(StateAccess access, NodeService nodes, Supplier<Configuration> configuration) {
    this.configuration = configuration;
    this.access = access;
    this.nodes = nodes;
  }

  @Override
  public synchronized long reportReaderSites(String collectorId, SitePage page) {
    if (sites.size() > MAX_SITE_COUNT) {
      // The collectors then report only the sites that they still hold.
      sites.clear();
      knownSites.clear();
      cursorsByCollector.clear();
      firstReportTimes.clear();
      comparedCounts.clear();
    }
    if (page.fromCursor() == 0
        || page.fromCursor() == cursorsByCollector.getOrDefault(collectorId, 0L)) {
      for (ReaderSite site : page.sites()) {
        if (knownSites.add(site)) {
          sites.add(site);
        }
      }
      cursorsByCollector.put(collectorId, page.cursor());
      firstReportTimes.putIfAbsent(collectorId, access.getTime());
    }
    return cursorsByCollector.getOrDefault(collectorId, 0L);
  }

  synchronized boolean hasUnconsultedSite(ConsultedReaders readers) {
    return sites.stream().anyMatch(readers::lacksSite);
  }

  /** Counts the collectors that had not begun to report their sites {@code before} that time. */
  synchronized long countUnreported(List<String> collectorIds, Instant before) {
    return collectorIds.stream()
        .filter(id -> !firstReportTimes.getOrDefault(id, Instant.MAX).isBefore(before))
        .count();
  }

  private synchronized int countSites() {
    return sites.size();
  }

  void enqueueRetries() throws IOException {
    int siteCount = countSites();
    List<String> reportIds =
        access.callLocked(
            state ->
                undecidedReruns.selectDue(state, siteCount, access.getTime(), MAX_QUEUED_RETRIES));
    if (!reportIds.isEmpty()) {
      access.commitCommand(new StateCommand.EnqueueReruns(reportIds, access.getTime()));
    }
    readerRetryTimes.values().removeIf(access.getTime().minus(READER_RETRY_INTERVAL)::isAfter);
    List<KeptCandidate> idle = new ArrayList<>();
    List<KeptCandidate> queued = new ArrayList<>();
    List<BlobId> replayedIds = new ArrayList<>();
    Instant sampledBefore =
        access
            .getTime()
            .minus(JOB_EXAMPLE_DELAY)
            .minus(configuration.get().declarations().maxStaleness());
    access.forEachLocked(
        access.callLocked(state -> List.copyOf(state.getSignatures().listHistories())),
        (state, history) -> {
          if (!history.listKeptCandidates().isEmpty()) {
            state
                .getJobs()
                .listGroupJobs(history.getId())
                .forEach(job -> replayedIds.add(job.candidate()));
          }
          for (KeptCandidate kept : history.listKeptCandidates()) {
            (state.getJobs().listGroupJobs(history.getId()).stream()
                        .anyMatch(state.getSignatures()::isRetry)
                    ? queued
                    : idle)
                .add(
                    hasUntestedRepair(state, history, kept, sampledBefore)
                            || hasRegainedReaders(state, kept)
                            || (kept.reason().equals(KeptCandidate.EARLY_OFFSET_REASON)
                                && state.getLaterCalls().rulesOutOffset(kept.job().witness()))
                        ? kept.withStage(KeptCandidate.Stage.RETRY_DUE)
                        : kept);
          }
        });
    if (idle.isEmpty()) {
      return;
    }
    Map<String, List<DeployedBuild>> deployed =
        access.callLocked(state -> state.getRoster().listDeployedBuilds()).stream()
            .collect(Collectors.groupingBy(DeployedBuild::service));
    List<String> signatureIds =
        selectOutdated(
            idle, queued, replayedIds, deployed, access.callLocked(state -> state.hasFormat(4)));
    if (!signatureIds.isEmpty()) {
      access.commitCommand(new StateCommand.EnqueueRetries(signatureIds, access.getTime()));
      idle.stream()
          .filter(kept -> kept.reason().equals(Assessment.ABSENT_READERS_REASON))
          .filter(kept -> signatureIds.contains(kept.job().groupId()))
          .forEach(kept -> readerRetryTimes.put(kept.job().candidate(), access.getTime()));
    }
  }

  /**
   * Whether {@code kept} has had one replay, before {@code sampledBefore}, in which no recorded run
   * of a job reached the key that the job may repair, or one without the examples of collectors
   * that are no longer absent.
   */
  private static boolean hasUntestedRepair(
      ControllerState state, SignatureHistory history, KeptCandidate kept, Instant sampledBefore) {
    return kept.stage() == KeptCandidate.Stage.FIRST_VERDICT
        && kept.state() == FindingState.CONFIRMED
        && history
            .findReport(state.getReports())
            .filter(Report::isOpen)
            .map(Report::getProof)
            .filter(
                proof ->
                    proof.witness().equals(kept.job().witness())
                        && ((proof.getOutcomeKey().hasUntestedRepair()
                                && proof.provenAt().isBefore(sampledBefore))
                            || (Assessment.lacksReaders(proof.assessment())
                                && !state.getMembership().mayLackExamples())))
            .isPresent();
  }

  /** Whether the last replay of {@code kept} lacked collectors that are no longer absent. */
  private boolean hasRegainedReaders(ControllerState state, KeptCandidate kept) {
    return kept.reason().equals(Assessment.ABSENT_READERS_REASON)
        && !state.getMembership().mayLackExamples()
        && !readerRetryTimes.containsKey(kept.job().candidate());
  }

  private synchronized List<String> selectOutdated(
      List<KeptCandidate> idle,
      List<KeptCandidate> queued,
      List<BlobId> replayedIds,
      Map<String, List<DeployedBuild>> deployedBuilds,
      boolean acceptsAnomalies) {
    Map<String, Long> builds = nodes.getAgreedFingerprints();
    Optional<Long> settings = nodes.findAgreedSettings();
    Map<BlobId, Integer> previousCounts = comparedCounts;
    comparedCounts = new HashMap<>();
    // A queued candidate that another has displaced is kept again after its replay.
    Stream.concat(
            Stream.concat(idle.stream(), queued.stream()).map(kept -> kept.job().candidate()),
            replayedIds.stream())
        .forEach(id -> comparedCounts.put(id, previousCounts.getOrDefault(id, 0)));
    Set<String> signatureIds = new LinkedHashSet<>();
    for (KeptCandidate kept : idle) {
      if (queued.size() + signatureIds.size() >= MAX_QUEUED_RETRIES) {
        break;
      }
      List<ReaderSite> newSites =
          sites.subList(previousCounts.getOrDefault(kept.job().candidate(), 0), sites.size());
      comparedCounts.put(kept.job().candidate(), sites.size());
      ConsultedReaders readers = kept.inputs().readers();
      if (kept.stage() == KeptCandidate.Stage.RETRY_DUE
          || (acceptsAnomalies && kept.remedy().equals(ReplayJob.UPGRADE_REMEDY))
          || settings.filter(current -> hasOutdatedSettings(kept, current, builds)).isPresent()
          || (kept.state() == FindingState.INCONCLUSIVE
              && kept.inputs().buildDigests().keySet().stream()
                  .anyMatch(
                      service ->
                          differs(builds, kept.buildFingerprints(), service)
                              || hasReplacedBuild(kept, service, deployedBuilds)))
          || (!readers.keys().isEmpty() && newSites.stream().anyMatch(readers::lacksSite))) {
        signatureIds.add(kept.job().groupId());
      }
    }
    return List.copyOf(signatureIds);
  }

  /**
   * A schema is part of its service's build, so a decided verdict ignores those of other services.
   * An undecided one may have failed on the schema of a reader outside its traces.
   */
  private static boolean hasOutdatedSettings(
      KeptCandidate kept, long settings, Map<String, Long> builds) {
    long usedSettings = kept.inputs().settingsFingerprint();
    return SettingsFingerprints.differBeyondSchemas(settings, usedSettings)
        || (settings != usedSettings
            && (kept.state() == FindingState.INCONCLUSIVE
                || kept.buildFingerprints().keySet().stream()
                    .anyMatch(service -> differs(builds, kept.buildFingerprints(), service))));
  }

  private static boolean hasReplacedBuild(
      KeptCandidate kept, String service, Map<String, List<DeployedBuild>> deployedBuilds) {
    List<DeployedBuild> deployed = deployedBuilds.get(service);
    return deployed != null
        && deployed.stream()
            .noneMatch(
                build -> build.buildDigest().equals(kept.inputs().buildDigests().get(service)));
  }

  private static boolean differs(
      Map<String, Long> current, Map<String, Long> used, String service) {
    return current.containsKey(service)
        && used.containsKey(service)
        && !current.get(service).equals(used.get(service));
  }
}
