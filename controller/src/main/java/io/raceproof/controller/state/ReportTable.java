package io.raceproof.controller.state;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.raceproof.protocol.codec.Hashing;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reports, oldest first. All proofs of a group share a root cause, whose hash is the id of the
 * group and of its first report. Later reports append their number to it.
 */
@Stored
public final class ReportTable {
  private static final int MAX_GROUP_SIZE = 1024;

  /** The limit of format 3, for proofs without an assessment. */
  private static final int MAX_UNASSESSED_GROUP_SIZE = 32;

  private final Map<String, Report> reports = new LinkedHashMap<>();
  private final SortedMap<String, String> reportIdsByCause = new TreeMap<>();
  private final DeliveryTable deliveries = new DeliveryTable();
  private StateCommand.@Nullable DelayPosts postDelay;

  /** A cache, because each job's rank needs it. It may hold the ids of jobs that have ended. */
  @JsonIgnore private @Nullable Set<Long> previewJobIds;

  /** Returns the last delay that the receiver of the reports' announcements requested. */
  public Optional<StateCommand.DelayPosts> findPostDelay() {
    return Optional.ofNullable(postDelay);
  }

  void setPostDelay(StateCommand.DelayPosts delay) {
    postDelay = delay;
  }

  public DeliveryTable getDeliveries() {
    return deliveries;
  }

  public boolean isRecheck(Job job) {
    return job.priority() != Priority.RERUN
        && reports.values().stream()
            .flatMap(report -> report.findRecheck().stream())
            .anyMatch(recheck -> recheck.queued() && recheck.hasWitness(job.witness()));
  }

  /** Whether a report lacks its bundle until {@code job} has run. */
  public boolean isPreviewJob(Job job) {
    if (previewJobIds == null) {
      previewJobIds =
          reports.values().stream()
              .map(Report::getPreviewJobId)
              .filter(Objects::nonNull)
              .collect(Collectors.toSet());
    }
    return previewJobIds.contains(job.id());
  }

  void setPreviewJob(Report report, Job job) {
    report.setPreviewJobId(job.id());
    previewJobIds = null;
  }

  public Collection<Report> listReports() {
    return Collections.unmodifiableCollection(reports.values());
  }

  /**
   * Finds a report by its id, by the variant id of a group's first report, or by the id of a report
   * that was merged into it.
   */
  public Optional<Report> findReport(String id) {
    return Optional.ofNullable(
            reportIdsByCause.get(id.endsWith("-1") ? id.substring(0, id.length() - 2) : id))
        .map(reports::get);
  }

  /** Returns the reports of the group {@code groupId}, oldest first. */
  public List<Report> listGroup(String groupId) {
    return IntStream.rangeClosed(1, MAX_GROUP_SIZE)
        .mapToObj(number -> reports.get(number == 1 ? groupId : groupId + "-" + number))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  /**
   * Returns the report with the harm, outcome, endpoints and lines of {@code proof} in the oldest
   * group that shares a root cause with it, creating either.
   */
  Report obtainVariant(Report.ProofSummary proof, StateCommand.ConfirmJob command) {
    Report first = findGroupStart(proof).orElseGet(() -> startGroup(proof));
    first.retainCauses(proof.listCauses());
    List<Report> group = listGroup(first.getId());
    Optional<Report> same =
        group.stream()
            .filter(
                report -> report.getProof().isSameVariant(proof) && !report.hasOtherLines(command))
            .min(Comparator.comparing(report -> !report.hasSameLines(command)));
    if (same.isPresent()
        || group.size()
            >= (proof.assessment() == null ? MAX_UNASSESSED_GROUP_SIZE : MAX_GROUP_SIZE)) {
      return same.orElse(group.get(group.size() - 1));
    }
    Report added = addReport(first.getId() + "-" + (group.size() + 1), proof);
    added.joinGroup(first);
    return added;
  }

  /** Finds the first report of the oldest group that shares a root cause with {@code proof}. */
  Optional<Report> findGroupStart(Report.ProofSummary proof) {
    List<String> causes = proof.listCauses();
    return reports.values().stream()
        .filter(
            report ->
                report.getId().equals(report.getGroupId())
                    && !report.intersectCauses(causes).isEmpty())
        .findFirst();
  }

  Report startGroup(Report.ProofSummary proof) {
    return addReport(
        Stream.iterate(proof.listCauses().get(0), cause -> cause + "+")
            .map(ReportTable::hashCause)
            .filter(id -> findReport(id).isEmpty())
            .findFirst()
            .orElseThrow(),
        proof);
  }

  private Report addReport(String id, Report.ProofSummary proof) {
    return addReport(new Report(id, proof));
  }

  private Report addReport(Report report) {
    previewJobIds = null;
    reports.put(report.getId(), report);
    reportIdsByCause.put(report.getId(), report.getId());
    return report;
  }

  /** Adds a report of another history, unless this one has its variant. */
  void addForeignReport(Report foreign) {
    String groupId =
        findReport(foreign.getGroupId())
            .or(() -> findGroupStart(foreign.getProof()))
            .orElse(foreign)
            .getGroupId();
    List<Report> group = listGroup(groupId);
    Optional<Report> same = group.stream().filter(foreign::isSameVariant).findFirst();
    if (same.isPresent()) {
      same.get().adoptBundle(foreign);
      same.get().adoptAnnouncement(foreign);
    } else if (group.size() < MAX_GROUP_SIZE) {
      addReport(
          foreign.copyAs(group.isEmpty() ? groupId : groupId + "-" + (group.size() + 1), groupId));
    }
  }

  /** Finds the report of the variant of {@code proof}, and prefers one that shows it. */
  Optional<Report> findVariant(Report.ProofSummary proof) {
    return findGroupStart(proof).stream()
        .flatMap(first -> listGroup(first.getId()).stream())
        .filter(report -> report.getProof().isSameVariant(proof))
        .min(Comparator.comparing(report -> !report.getProof().equals(proof)));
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
   * Only version 1 log entries do this, so that replaying them gives the state of a version 1
   * snapshot.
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
    deliveries.removeFinding(report.getId());
    reportIdsByCause.values().removeIf(report.getId()::equals);
  }

  static List<String> listCauseIds(Report.ProofSummary proof) {
    return proof.listCauses().stream().map(ReportTable::hashCause).toList();
  }

  static String hashCause(String cause) {
    return "rp-" + HexFormat.of().toHexDigits(Hashing.hashText(cause), 12);
  }
}
