package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Answers queries for findings. Owners, suppressions and {@code reporting} come from the leader's
 * current configuration.
 */
final class FindingService implements FindingStore {
  private static final Pattern CONFIGURATION_LINE = Pattern.compile("\\w: [\\[{]");

  static final Comparator<Finding> LIST_ORDER =
      Comparator.comparing(Finding::getKind)
          .thenComparing(FindingService::getRank, Comparator.reverseOrder())
          .thenComparing(finding -> finding.severity() != Severity.HIGH)
          .thenComparing(
              finding -> Objects.requireNonNullElse(finding.confirmedAt(), finding.firstSeenAt()),
              Comparator.reverseOrder())
          .thenComparing(Finding::id);

  private final StateAccess access;
  private final AdmissionService admission;
  private final CoverageTracker coverage;
  private final FindingListing listing;
  private final Supplier<Configuration> configuration;

  FindingService(
      StateAccess access,
      AdmissionService admission,
      CoverageTracker coverage,
      Supplier<Configuration> configuration) {
    this.access = access;
    this.admission = admission;
    this.coverage = coverage;
    this.configuration = configuration;
    listing =
        new FindingListing(
            access::getTime,
            () -> {
              admission.saveOccurrences();
              return listAll().stream().sorted(LIST_ORDER).toList();
            });
  }

  @Override
  public FindingPage listFindings(FindingQuery query) throws IOException {
    FindingListing.Snapshot all =
        listing.obtainSnapshot(
            List.of(
                configuration.get(), access.readLinearizable(ControllerState::countUserCommands)));
    Set<String> knownServices = new HashSet<>(configuration.get().services().keySet());
    knownServices.addAll(all.services());
    List<Finding> findings =
        all.findings().stream()
            .filter(finding -> query.matchesFilters(finding, knownServices))
            .toList();
    List<Finding> matches = findings.stream().filter(query::matchesState).toList();
    return new FindingPage(
        matches.stream().skip(query.offset()).limit(query.limit()).toList(),
        matches.size(),
        countStates(findings));
  }

  @Override
  public FindingDetail getFinding(String id) throws IOException {
    admission.saveOccurrences();
    record Match(
        Finding finding,
        Optional<StoredBundle> bundle,
        List<Finding> variants,
        List<Site> sites,
        boolean minimizing) {}
    Match match =
        access.readLinearizable(
            state -> {
              Optional<StoredBundle> bundle = findBundle(state, id);
              return new Match(
                  bundle
                      .map(StoredBundle::finding)
                      .orElseGet(() -> describeSignature(state, requireSignature(state, id))),
                  bundle,
                  findGroup(state, id).map(ReportGroup::listVariants).orElse(List.of()),
                  bundle.isPresent() ? List.of() : requireSignature(state, id).listSites(),
                  bundle.filter(stored -> !stored.hasBundle()).isPresent()
                      && findGroup(state, id).orElseThrow().isMinimizing(state.getJobs()));
            });
    List<Finding> variants =
        match.finding().state() == FindingState.INCONCLUSIVE && match.bundle().isEmpty()
            ? listSameRemedy(id)
            : match.variants();
    return new FindingDetail(
        match.finding(),
        match.bundle().isPresent() && match.bundle().get().hasBundle()
            ? match.bundle().get().readProof(access).toDisplayForm()
            : null,
        variants.size() > 1 ? variants : List.of(),
        match.sites(),
        match.minimizing());
  }

  @Override
  public void retryFinding(String id) throws IOException {
    List<Report> reports =
        access.readLinearizable(
            state -> findGroup(state, id).map(ReportGroup::reports).orElse(List.of()));
    Set<String> memberIds =
        listSameRemedy(id).stream().map(Finding::id).collect(Collectors.toSet());
    List<String> signatureIds = new ArrayList<>();
    List<Report> reruns = new ArrayList<>(reports);
    access.forEachLocked(
        listHistories(),
        (state, history) -> {
          Optional<Report> report =
              history.findReport(state.getReports()).filter(reports::contains);
          if (!history.listKeptCandidates().isEmpty()
              && (report.isPresent() || memberIds.contains(history.getId()))) {
            signatureIds.add(history.getId());
            report.filter(kept -> !kept.hasUndecidedRerun()).ifPresent(reruns::remove);
          }
        });
    if (signatureIds.isEmpty() && reruns.isEmpty()) {
      throw new IllegalArgumentException(
          "finding "
              + id
              + " is "
              + Json.formatEnum(getFinding(id).finding().state())
              + " and has no stored candidate; its next occurrence is replayed");
    }
    access.commitCommand(new StateCommand.EnqueueRetries(signatureIds, access.getTime()));
    access.commitCommand(
        new StateCommand.EnqueueReruns(
            reruns.stream().map(Report::getId).toList(), access.getTime()));
  }

  @Override
  public Bundle getBundle(String id) throws IOException {
    return access
        .readLinearizable(
            state ->
                findBundle(state, id)
                    .orElseThrow(
                        () ->
                            new IllegalArgumentException(
                                "finding "
                                    + id
                                    + " is "
                                    + Json.formatEnum(
                                        describeSignature(state, requireSignature(state, id))
                                            .state())
                                    + ", so it has no bundle")))
        .readBundle(access);
  }

  @Override
  public void deleteFinding(String id) throws IOException {
    deleteFindingOnce(id, UUID.randomUUID().toString());
  }

  @Override
  public void deleteFindingOnce(String id, String requestId) throws IOException {
    long requestHash = Hashing.combineHashes(Hashing.hashText(id), Hashing.hashText(requestId));
    if (access.readLinearizable(state -> !requireDeletable(state, id, requestHash))) {
      return;
    }
    Instant deletedAt = access.callLocked(coverage::requireClusterTime);
    for (Finding member : listSameRemedy(id)) {
      if (!member.id().equals(id)) {
        access.commitCommand(
            new StateCommand.DeleteFinding(member.id(), deletedAt, /* requestHash= */ null));
      }
    }
    // This comes last, so that a repeated call finds the members that a failure has left.
    access.commitCommand(new StateCommand.DeleteFinding(id, deletedAt, requestHash));
  }

  /** Returns false if the request has completed. Throws for an unknown id or that of a variant. */
  private boolean requireDeletable(ControllerState state, String id, long requestHash) {
    if (state.getDeletions().hasRequest(requestHash)) {
      return false;
    }
    Optional<String> groupId =
        findGroup(state, id).filter(group -> group.reports().size() > 1).map(ReportGroup::getId);
    if (groupId.isPresent() && id.startsWith(groupId.get() + "-")) {
      throw new IllegalArgumentException(
          id
              + " is one variant of a report, and cannot be deleted alone; deleting "
              + groupId.get()
              + " removes all variants");
    }
    return true;
  }

  private static int getRank(Finding finding) {
    return finding.state() == FindingState.ANOMALY && finding.assessment() != null
        ? finding.assessment().score()
        : Integer.MIN_VALUE;
  }

  /**
   * Counts as {@link #listAll} does, but describes only the findings that it groups or suppresses.
   */
  Map<FindingState, Integer> countAllStates() throws IOException {
    Map<FindingState, Integer> signatureCounts = new EnumMap<>(FindingState.class);
    List<SignatureHistory> undecided = new ArrayList<>();
    access.forEachLocked(
        listHistories(),
        (state, history) -> {
          if (history.findReport(state.getReports()).isEmpty()) {
            FindingState derived =
                history.deriveState(state.getJobs().listGroupJobs(history.getId()));
            if (derived == FindingState.INCONCLUSIVE) {
              undecided.add(history);
            } else {
              signatureCounts.merge(derived, 1, Integer::sum);
            }
          }
        });
    Map<FindingState, Integer> counts = countStates(listWithReports(undecided));
    signatureCounts.forEach((state, count) -> counts.merge(state, count, Integer::sum));
    return counts;
  }

  private Map<FindingState, Integer> countStates(List<Finding> findings) throws IOException {
    Map<FindingState, Integer> counts = new EnumMap<>(FindingState.class);
    for (FindingState state : FindingState.values()) {
      counts.put(state, 0);
    }
    if (!access.callLocked(state -> state.hasFormat(4))) {
      // A node of an earlier release rejects a reply that names this state.
      counts.remove(FindingState.ANOMALY);
    }
    findings.forEach(finding -> counts.merge(finding.state(), 1, Integer::sum));
    return counts;
  }

  List<Finding> listAll() throws IOException {
    return listWithReports(listHistories());
  }

  /** Reads reports last, so that a signature which is confirmed meanwhile is not omitted. */
  private List<Finding> listWithReports(List<SignatureHistory> histories) throws IOException {
    List<Finding> findings = new ArrayList<>();
    groupByRemedy(histories)
        .forEach(
            members ->
                findings.add(
                    members.size() == 1 ? members.get(0) : members.get(0).withTotalsOf(members)));
    access.forEachLocked(
        access.callLocked(state -> List.copyOf(state.getReports().listReports())),
        (state, report) -> {
          if (startsGroup(report) && state.getReports().findReport(report.getId()).isPresent()) {
            findings.add(ReportGroup.of(state, report, createPolicy(state)).toFinding());
          }
        });
    return findings;
  }

  /** Returns the findings of the signatures without a report, oldest first in each group. */
  private Collection<List<Finding>> groupByRemedy(List<SignatureHistory> histories) {
    Map<String, List<Finding>> groups = new LinkedHashMap<>();
    access.forEachLocked(
        histories,
        (state, history) -> {
          if (history.findReport(state.getReports()).isEmpty()) {
            Finding finding = describeSignature(state, history);
            groups
                .computeIfAbsent(identifyRemedy(history, finding), remedy -> new ArrayList<>())
                .add(finding);
          }
        });
    groups
        .values()
        .forEach(
            members ->
                members.sort(
                    Comparator.comparing(Finding::firstSeenAt).thenComparing(Finding::id)));
    return groups.values();
  }

  /**
   * A line of configuration answers every finding that asks for it. Any other remedy is one finding
   * per key pattern.
   */
  private static String identifyRemedy(SignatureHistory history, Finding finding) {
    return history.listKeptCandidates().stream()
        .filter(
            kept -> finding.state() == FindingState.INCONCLUSIVE && kept.state() == finding.state())
        .findFirst()
        .map(
            kept ->
                CONFIGURATION_LINE.matcher(kept.remedy()).find()
                    ? kept.remedy()
                    : kept.remedy() + kept.job().witness().signature().patternId())
        .orElse(finding.id());
  }

  private List<Finding> listSameRemedy(String id) throws IOException {
    return groupByRemedy(listHistories()).stream()
        .filter(members -> members.stream().anyMatch(member -> member.id().equals(id)))
        .findFirst()
        .orElse(List.of());
  }

  private List<SignatureHistory> listHistories() throws IOException {
    return access.readLinearizable(state -> List.copyOf(state.getSignatures().listHistories()));
  }

  private static boolean startsGroup(Report report) {
    return report.getId().equals(report.getGroupId());
  }

  /** The id of a confirmed signature leads to its report. */
  private Optional<ReportGroup> findGroup(ControllerState state, String id) {
    return state
        .getReports()
        .findReport(id)
        .or(() -> requireSignature(state, id).findReport(state.getReports()))
        .map(report -> ReportGroup.of(state, report, createPolicy(state)));
  }

  private Optional<StoredBundle> findBundle(ControllerState state, String id) {
    return findGroup(state, id)
        .map(
            group ->
                IntStream.range(0, group.reports().size())
                    .filter(index -> group.getVariantId(index).equals(id))
                    .mapToObj(
                        index ->
                            new StoredBundle(
                                group.listVariants().get(index), group.reports().get(index)))
                    .findFirst()
                    .orElseGet(() -> new StoredBundle(group.toFinding(), group.getPrimary())));
  }

  private static SignatureHistory requireSignature(ControllerState state, String id) {
    return state
        .getSignatures()
        .findHistory(id)
        .orElseThrow(() -> new NoSuchElementException("no finding has the id " + id));
  }

  private Finding describeSignature(ControllerState state, SignatureHistory history) {
    Finding finding = history.toFinding(state.getJobs().listGroupJobs(history.getId()));
    return createPolicy(state).applyConfiguration(finding, history.listContestedKeys());
  }

  private FindingPolicy createPolicy(ControllerState state) {
    return FindingPolicy.of(state, configuration.get(), access.getTime());
  }
}
