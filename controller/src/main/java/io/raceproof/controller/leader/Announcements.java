package io.raceproof.controller.leader;

import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.Delivery;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares one finding with what each receiver has of it. Use it under the state's lock.
 *
 * <p>A receiver's {@link Delivery} says what it was sent. A variant is marked as announced once no
 * receiver lacks it, so that a receiver that is added later does not get the earlier reports.
 */
final class Announcements {
  private final ReportGroup group;
  private final Finding finding;
  private final Map<Long, Delivery> deliveries;
  private final List<WebhookRoute> routes;
  private final List<Report> confirmed;
  private final List<WebhookPost> posts = new ArrayList<>();
  private final List<StateCommand> commands = new ArrayList<>();

  Announcements(ReportGroup group, Map<Long, Delivery> deliveries, List<WebhookRoute> routes) {
    this.group = group;
    this.deliveries = deliveries;
    this.routes = routes;
    finding = group.toFinding();
    confirmed = group.listInState(FindingState.CONFIRMED);
    if (finding.state() == FindingState.SUPPRESSED || group.isSuppressed(FindingState.CONFIRMED)) {
      endAnnouncement(group.reports());
    } else if (confirmed.isEmpty()) {
      planWithdrawals();
    } else {
      planReports();
    }
  }

  List<WebhookPost> listPosts() {
    return posts;
  }

  /** Returns the changes of marks and deliveries that need no post. */
  List<StateCommand> listCommands() {
    return commands;
  }

  private void planReports() {
    Severity severity = group.getPrimary().getSeverity();
    Set<Long> urlHashes = selectReceivers(severity, finding.owners());
    Set<Long> announcedHashes =
        group.isAnnounced() ? selectReceivers(severity, listAnnouncedOwners()) : Set.of();
    for (long urlHash : urlHashes) {
      Delivery last = deliveries.get(urlHash);
      boolean current =
          last != null
              && last.kind() == Delivery.Kind.REPORT
              && last.severity().compareTo(severity) >= 0
              && (group.isAnnounced() || standsForPrimary(last));
      if (last == null ? !announcedHashes.contains(urlHash) : !current) {
        addPost(urlHash, finding, createDelivery(Delivery.Kind.REPORT, confirmed, last));
      } else if (last != null && !last.accepted()) {
        addPost(urlHash, finding, last);
      }
    }
    if (posts.isEmpty() && (group.isAnnounced() || !urlHashes.isEmpty())) {
      clearMarks(listWithdrawn());
      // Without its own mark, a later variant would be posted when the announced one is fixed.
      confirmed.stream()
          .filter(report -> !report.isAnnounced())
          .sorted(Comparator.comparing(Report::getSeverity).reversed())
          .forEach(report -> commands.add(new StateCommand.MarkAnnounced(report.getId())));
    }
  }

  /** A variant that has not been announced may bring a further team. */
  private List<String> listAnnouncedOwners() {
    return group
        .policy()
        .configuration()
        .listOwners(
            group.reports().stream()
                .filter(report -> report.isAnnounced() || !confirmed.contains(report))
                .flatMap(report -> report.getProof().services().stream())
                .toList());
  }

  private boolean standsForPrimary(Delivery delivery) {
    return confirmed.stream()
        .filter(report -> report.getSeverity() == group.getPrimary().getSeverity())
        .anyMatch(report -> standsFor(delivery, report));
  }

  private static boolean standsFor(Delivery delivery, Report report) {
    return report.getConfirmedAt().equals(delivery.variants().get(report.getId()));
  }

  private void planWithdrawals() {
    List<Report> withdrawn = listWithdrawn();
    for (long urlHash : withdrawn.isEmpty() ? Set.<Long>of() : listUrlHashes()) {
      Delivery last = deliveries.get(urlHash);
      Report report =
          withdrawn.stream()
              .filter(variant -> needsWithdrawal(variant, urlHash, last))
              .findFirst()
              .orElse(null);
      if (report != null) {
        FindingPolicy policy = group.policy();
        addPost(
            urlHash,
            policy
                .applyConfiguration(policy.describeReport(report), List.of())
                .withId(group.getId()),
            last != null && last.kind() == Delivery.Kind.WITHDRAWAL
                ? last
                : createDelivery(Delivery.Kind.WITHDRAWAL, List.of(report), last));
      }
    }
    if (posts.isEmpty()) {
      clearMarks(withdrawn);
      endAnnouncement(group.reports().stream().filter(Report::isFixed).toList());
    }
  }

  private boolean needsWithdrawal(Report report, long urlHash, @Nullable Delivery last) {
    if (last == null) {
      // Formats before 5 stored no deliveries.
      return report.isAnnounced()
          && selectReceivers(report.getSeverity(), finding.owners()).contains(urlHash);
    }
    return switch (last.kind()) {
      case REPORT -> report.isAnnounced() || last.variants().containsKey(report.getId());
      case WITHDRAWAL -> !last.accepted();
      case ENDED -> false;
    };
  }

  /** Returns the variants that a replay, and not their owner, has cleared. */
  private List<Report> listWithdrawn() {
    return group.reports().stream()
        .filter(report -> report.isRetracted() || report.isWithdrawn())
        .filter(report -> !confirmed.contains(report))
        .toList();
  }

  /** Makes {@code reports} new again, and ends the deliveries that stand for no other variant. */
  private void endAnnouncement(List<Report> reports) {
    clearMarks(reports);
    List<String> ids = reports.stream().map(Report::getId).toList();
    deliveries.forEach(
        (urlHash, last) -> {
          if (last.kind() == Delivery.Kind.REPORT && ids.containsAll(last.variants().keySet())) {
            commands.add(
                new StateCommand.ReplaceDelivery(group.getId(), urlHash, last, last.toEnded()));
          }
        });
  }

  private void clearMarks(List<Report> reports) {
    reports.stream()
        .filter(Report::isAnnounced)
        .forEach(
            report ->
                commands.add(new StateCommand.MarkAnnounced(report.getId(), /* cleared= */ true)));
  }

  private Delivery createDelivery(
      Delivery.Kind kind, List<Report> variants, @Nullable Delivery last) {
    long number =
        Math.max(
            group.reports().stream().mapToLong(Report::getAnnouncementCount).sum(),
            last == null ? 0 : last.number() + 1);
    Severity severity = Collections.max(variants.stream().map(Report::getSeverity).toList());
    // The time tells apart the posts before and after a deletion, which resets the number.
    String name =
        kind == Delivery.Kind.WITHDRAWAL
            ? variants.get(0).getConfirmedAt() + "-withdrawn"
            : finding.confirmedAt() + (severity == Severity.LOW ? "-low" : "");
    SortedMap<String, Instant> times = new TreeMap<>();
    variants.forEach(report -> times.put(report.getId(), report.getConfirmedAt()));
    return new Delivery(
        kind,
        group.getId() + "@" + name + (number == 0 ? "" : "-" + number),
        number,
        severity,
        times,
        /* accepted= */ false);
  }

  private void addPost(long urlHash, Finding content, Delivery delivery) {
    posts.add(new WebhookPost(urlHash, content, deliveries.get(urlHash), delivery));
  }

  private Set<Long> listUrlHashes() {
    return routes.stream().map(WebhookRoute::urlHash).collect(Collectors.toSet());
  }

  private Set<Long> selectReceivers(Severity severity, List<String> owners) {
    return routes.stream()
        .filter(route -> severity.compareTo(route.minSeverity()) >= 0 && route.servesAny(owners))
        .map(WebhookRoute::urlHash)
        .collect(Collectors.toSet());
  }
}
