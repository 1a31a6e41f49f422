package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingKind;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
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
 * Answers queries for findings. Owners and suppressions come from the leader's current
 * configuration.
 */
final class FindingService implements FindingStore {
  private static final Pattern CONFIGURATION_LINE = Pattern.compile("\\w: [\\[{]");

  private static final Comparator<Finding> SEVERE_AND_NEW_FIRST =
      Comparator.comparing((Finding finding) -> finding.getKind() != FindingKind.REPORT)
          .thenComparing(finding -> finding.severity() != Severity.HIGH)
          .thenComparing(
              finding -> Objects.requireNonNullElse(finding.confirmedAt(), finding.firstSeenAt()),
              Comparator.reverseOrder())
          .thenComparing(Finding::id);

  private final StateAccess access;
  private final AdmissionService admission;
  private final CoverageTracker coverage;
  private final Announcements announcements;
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
    announcements = new Announcements(access, this::describeGroup);
  }

  @Override
  public FindingPage listFindings(FindingQuery query) throws IOException {
    admission.saveOccurrences();
    List<Finding> all = listAll();
    Set<String> knownServices = new HashSet<>(configuration.get().services().keySet());
    all.forEach(finding -> knownServices.addAll(finding.services()));
    List<Finding> findings =
        all.stream().filter(finding -> query.matchesFilters(finding, knownServices)).toList();
    List<Finding> matches =
        findings.stream().filter(query::matchesState).sorted(SEVERE_AND_NEW_FIRST).toList();
    return new FindingPage(
        matches.stream().skip(query.offset()).limit(query.limit()).toList(),
        matches.size(),
        countStates(findings));
  }

  @Override
  public FindingDetail getFinding(String id) throws IOException {
    admission.saveOccurrences();
    record Match(
        Finding finding, Optional<StoredBundle> bundle, List<Finding> variants, List<Site> sites) {}
    Match match =
        access.readLinearizable(
            state -> {
              Optional<StoredBundle> bundle = findBundle(state, id);
              return new Match(
                  bundle
                      .map(StoredBundle::finding)
                      .orElseGet(() -> describeSignature(state, requireSignature(state, id))),
                  bundle,
                  findGroup(state, id).map(this::describeVariants).orElse(List.of()),
                  bundle.isPresent() ? List.of() : requireSignature(state, id).listSites());
            });
    List<Finding> variants =
        match.finding().state() == FindingState.INCONCLUSIVE && match.bundle().isEmpty()
            ? listSameQuestion(id)
            : match.variants();
    return new FindingDetail(
        match.finding(),
        match.bundle().isPresent() && !match.bundle().get().proofLost()
            ? match.bundle().get().readProof(access).toDisplayForm()
            : null,
        variants.size() > 1 ? variants : List.of(),
        match.sites());
  }

  @Override
  public void retryFinding(String id) throws IOException {
    List<Report> reports =
        access.readLinearizable(
            state -> findGroup(state, id).map(ReportGroup::reports).orElse(List.of()));
    Set<String> questionIds =
        listSameQuestion(id).stream().map(Finding::id).collect(Collectors.toSet());
    List<String> signatureIds = new ArrayList<>();
    List<Report> reruns = new ArrayList<>(reports);
    access.forEachLocked(
        listHistories(),
        (state, history) -> {
          Optional<Report> report =
              history.findReport(state.getReports()).filter(reports::contains);
          if (!history.listKeptCandidates().isEmpty()
              && (report.isPresent() || questionIds.contains(history.getId()))) {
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
    for (Finding member : listSameQuestion(id)) {
      if (!member.id().equals(id)) {
        access.commitCommand(
            new StateCommand.DeleteFinding(member.id(), deletedAt, /* requestHash= */ null));
      }
    }
    // This comes last, so that a repeated call finds the members that a failure has left.
    access.commitCommand(new StateCommand.DeleteFinding(id, deletedAt, requestHash));
  }

  /** Returns false if the request has completed. Throws for an unknown id or that of a variant. */
  private static boolean requireDeletable(ControllerState state, String id, long requestHash) {
    if (state.getDeletions().hasRequest(requestHash)) {
      return false;
    }
    Optional<String> groupId =
        findGroup(state, id)
            .filter(group -> group.reports().size() > 1)
            .map(group -> group.reports().get(0).getId());
    if (groupId.isPresent() && id.startsWith(groupId.get() + "-")) {
      throw new IllegalArgumentException(
          id
              + " is one variant of a report, and cannot be deleted alone; deleting "
              + groupId.get()
              + " removes all variants");
    }
    return true;
  }

  @Override
  public List<Finding> listUnannouncedFindings() throws IOException {
    return announcements.listUnannounced().stream().sorted(SEVERE_AND_NEW_FIRST).toList();
  }

  @Override
  public void markAnnounced(String id) throws IOException {
    Optional<ReportGroup> group = access.callLocked(state -> findGroup(state, id));
    if (group.isPresent()) {
      announcements.markAnnounced(group.get());
    }
  }

  static Map<FindingState, Integer> countStates(List<Finding> findings) {
    Map<FindingState, Integer> counts = new EnumMap<>(FindingState.class);
    for (FindingState state : FindingState.values()) {
      counts.put(state, 0);
    }
    findings.forEach(finding -> counts.merge(finding.state(), 1, Integer::sum));
    return counts;
  }

  /** Reads reports last, so that a signature which is confirmed meanwhile is not omitted. */
  List<Finding> listAll() throws IOException {
    List<Finding> findings = new ArrayList<>();
    groupByQuestion()
        .forEach(
            members ->
                findings.add(
                    members.size() == 1 ? members.get(0) : members.get(0).withTotalsOf(members)));
    access.forEachLocked(
        access.callLocked(state -> List.copyOf(state.getReports().listReports())),
        (state, report) -> {
          ReportGroup group = ReportGroup.of(state, report);
          if (startsGroup(report) && !group.reports().isEmpty()) {
            findings.add(describeGroup(group));
          }
        });
    return findings;
  }

  /** Returns the findings of the signatures without a report, oldest first in each group. */
  private Collection<List<Finding>> groupByQuestion() throws IOException {
    Map<String, List<Finding>> groups = new LinkedHashMap<>();
    access.forEachLocked(
        listHistories(),
        (state, history) -> {
          if (history.findReport(state.getReports()).isEmpty()) {
            Finding finding = describeSignature(state, history);
            groups
                .computeIfAbsent(identifyQuestion(history, finding), question -> new ArrayList<>())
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
   * A line of configuration answers every finding that asks for it. Any other remedy is one
   * question per key pattern.
   */
  private static String identifyQuestion(SignatureHistory history, Finding finding) {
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

  private List<Finding> listSameQuestion(String id) throws IOException {
    return groupByQuestion().stream()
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
  private static Optional<ReportGroup> findGroup(ControllerState state, String id) {
    return state
        .getReports()
        .findReport(id)
        .or(() -> requireSignature(state, id).findReport(state.getReports()))
        .map(report -> ReportGroup.of(state, report));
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
                                describeVariants(group).get(index), group.reports().get(index)))
                    .findFirst()
                    .orElseGet(() -> new StoredBundle(describeGroup(group), group.getPrimary())));
  }

  private static SignatureHistory requireSignature(ControllerState state, String id) {
    return state
        .getSignatures()
        .findHistory(id)
        .orElseThrow(() -> new NoSuchElementException("no finding has the id " + id));
  }

  private Finding describeSignature(ControllerState state, SignatureHistory history) {
    Finding finding = history.toFinding(state.getJobs().listGroupJobs(history.getId()));
    return applyConfiguration(finding, history.listContestedKeys());
  }

  private Finding describeGroup(ReportGroup group) {
    return applyConfiguration(group.toFinding(), group.listContestedKeys());
  }

  private List<Finding> describeVariants(ReportGroup group) {
    List<Finding> variants = new ArrayList<>();
    for (Report report : group.reports()) {
      variants.add(
          applyConfiguration(
              report.toFinding().withId(group.getVariantId(variants.size())),
              report.listContestedKeys()));
    }
    return variants;
  }

  private Finding applyConfiguration(Finding finding, Collection<String> contestedKeys) {
    Configuration current = configuration.get();
    Finding owned = finding.withOwners(current.listOwners(finding.services()));
    if (finding.state() != FindingState.CONFIRMED && finding.state() != FindingState.INCONCLUSIVE) {
      return owned;
    }
    LocalDate today = LocalDate.ofInstant(access.getTime(), ZoneOffset.UTC);
    List<Suppression> suppressions =
        contestedKeys.stream()
            .flatMap(key -> current.findSuppression(key, today).stream())
            .toList();
    return suppressions.isEmpty() || suppressions.size() < contestedKeys.size()
        ? owned
        : owned.withState(FindingState.SUPPRESSED, suppressions.get(0).reason());
  }
}
