package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Answers queries for findings. Owners and suppressions come from the leader's current
 * configuration.
 */
final class FindingService implements FindingStore {
  private final StateAccess access;
  private final AdmissionService admission;
  private final Supplier<Configuration> configuration;

  FindingService(
      StateAccess access, AdmissionService admission, Supplier<Configuration> configuration) {
    this.access = access;
    this.admission = admission;
    this.configuration = configuration;
  }

  @Override
  public FindingPage listFindings(FindingQuery query) throws IOException {
    admission.saveOccurrences();
    List<Finding> findings = listAll();
    List<Finding> matches =
        findings.stream()
            .filter(query::matches)
            .sorted(
                Comparator.comparing((Finding finding) -> finding.harm() == null)
                    .thenComparing(Finding::firstSeenAt)
                    .thenComparing(Finding::id))
            .toList();
    return new FindingPage(
        matches.stream().skip(query.offset()).limit(query.limit()).toList(),
        matches.size(),
        countStates(findings));
  }

  @Override
  public FindingDetail getFinding(String id) throws IOException {
    admission.saveOccurrences();
    record Match(Finding finding, Optional<StoredBundle> bundle) {}
    Match match =
        access.readLinearizable(
            state -> {
              Optional<StoredBundle> bundle = findBundle(state, id);
              return new Match(
                  bundle
                      .map(StoredBundle::finding)
                      .orElseGet(() -> describeSignature(state, requireSignature(state, id))),
                  bundle);
            });
    return new FindingDetail(
        match.finding(),
        match.bundle().isPresent() ? match.bundle().get().readProof(access) : null);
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
    // Throws for an unknown id.
    var unused = access.readLinearizable(state -> findBundle(state, id));
    access.commitCommand(new StateCommand.DeleteFinding(id));
  }

  @Override
  public List<Finding> listUnannouncedFindings() throws IOException {
    return access.readLinearizable(
        state ->
            state.getReports().listReports().stream()
                .filter(report -> !report.isAnnounced())
                .map(this::describeReport)
                .filter(finding -> finding.state() == FindingState.CONFIRMED)
                .toList());
  }

  @Override
  public void markAnnounced(String id) throws IOException {
    access.commitCommand(new StateCommand.MarkAnnounced(id));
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
    access.forEachLocked(
        access.readLinearizable(state -> List.copyOf(state.getSignatures().listHistories())),
        (state, history) -> {
          if (history.findReport(state.getReports()).isEmpty()) {
            findings.add(describeSignature(state, history));
          }
        });
    access.forEachLocked(
        access.callLocked(state -> List.copyOf(state.getReports().listReports())),
        (state, report) -> findings.add(describeReport(report)));
    return findings;
  }

  /** The id of a confirmed signature leads to its report. */
  private Optional<StoredBundle> findBundle(ControllerState state, String id) {
    return state
        .getReports()
        .findReport(id)
        .or(() -> requireSignature(state, id).findReport(state.getReports()))
        .map(report -> new StoredBundle(describeReport(report), report.getProof()));
  }

  private static SignatureHistory requireSignature(ControllerState state, String id) {
    return state
        .getSignatures()
        .findHistory(id)
        .orElseThrow(() -> new NoSuchElementException("no finding has the id " + id));
  }

  private Finding describeSignature(ControllerState state, SignatureHistory history) {
    Finding finding = history.toFinding(state.getJobs().listGroupJobs(history.getId()));
    return applyConfiguration(finding, finding.resources().stream().limit(1).toList());
  }

  private Finding describeReport(Report report) {
    return applyConfiguration(report.toFinding(), report.listContestedKeys());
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
