package io.raceproof.controller.state;

import io.raceproof.protocol.codec.Hashing;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The reports, oldest first. Each root cause key maps to one report. A report's id is the hash of
 * one of its keys, and the hash of each other key remains an alias.
 */
@Stored
public final class ReportTable {
  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final SortedMap<String, String> reportIdsByCause = new TreeMap<>();

  public Collection<Report> listReports() {
    return Collections.unmodifiableCollection(reports.values());
  }

  /** Finds a report by its id, or by the id of a report that was merged into it. */
  public Optional<Report> findReport(String id) {
    return Optional.ofNullable(reportIdsByCause.get(id)).map(reports::get);
  }

  /** Returns the reports that share a root cause with {@code proof}, oldest first. */
  List<Report> listRelatedReports(Report.ProofSummary proof) {
    return listCauseIds(proof).stream()
        .flatMap(id -> findReport(id).stream())
        .distinct()
        .sorted(Comparator.comparing(Report::getConfirmedAt))
        .toList();
  }

  /**
   * Merges the reports related to {@code proof} into the oldest, or creates one, and returns it.
   */
  Report mergeReports(Report.ProofSummary proof) {
    List<String> causeIds = listCauseIds(proof);
    List<Report> related = listRelatedReports(proof);
    Report target = related.isEmpty() ? new Report(causeIds.get(0), proof) : related.get(0);
    reports.put(target.getId(), target);
    for (Report other : related.stream().skip(1).toList()) {
      target.mergeReport(other);
      reports.remove(other.getId());
      reportIdsByCause.replaceAll((cause, id) -> id.equals(other.getId()) ? target.getId() : id);
    }
    causeIds.forEach(id -> reportIdsByCause.put(id, target.getId()));
    return target;
  }

  void removeReport(Report report) {
    reports.remove(report.getId());
    reportIdsByCause.values().removeIf(report.getId()::equals);
  }

  private static List<String> listCauseIds(Report.ProofSummary proof) {
    List<String> rootCauses = proof.diagnosis().rootCauses();
    return (rootCauses.isEmpty()
            ? List.of(SignatureTable.getId(proof.witness().signature()))
            : rootCauses)
        .stream()
            .sorted()
            .map(cause -> "rp-" + HexFormat.of().toHexDigits(Hashing.hashText(cause), 12))
            .toList();
  }
}
