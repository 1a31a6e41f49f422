package io.raceproof.server.node;

import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.server.config.ServerConfiguration.Webhook;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts each report to the webhooks of its owners, at least once. A report is marked as announced
 * once all of them have accepted it. Each URL is served by its own task, so that one team's
 * unreachable receiver delays no other's. One thread calls it.
 */
final class WebhookRouter {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookRouter.class);

  private final String apiUrl;
  private final WebhookState state;
  private final InstantSource clock;
  private final Executor executor;
  private final Map<URI, Receiver> receivers = new HashMap<>();

  /** What the leader provides for one round of posts. */
  record Sources(
      FindingStore findings,
      StatusSource status,
      Configuration configuration,
      Instant clusterTime) {}

  /** A finding that changes in one of these is posted again. */
  private record Version(
      String id, FindingState state, @Nullable Severity severity, @Nullable Instant confirmedAt) {
    static Version of(Finding finding) {
      return new Version(finding.id(), finding.state(), finding.severity(), finding.confirmedAt());
    }
  }

  private final class Receiver {
    final WebhookSender sender = new WebhookSender(apiUrl, state, clock);
    final SilenceAnnouncer silences = new SilenceAnnouncer(sender, clock);
    final Set<Version> accepted = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> task = CompletableFuture.completedFuture(null);
    String failure = "";

    /** {@code routes} share one URL. */
    void sendPosts(List<Webhook> routes, List<Finding> findings, Sources sources) {
      Webhook webhook = routes.get(0);
      try {
        silences.announceIfDue(
            webhook,
            service ->
                routes.stream()
                    .anyMatch(
                        route ->
                            route.servesAny(sources.configuration.listOwners(List.of(service)))),
            sources.status,
            sources.clusterTime);
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot announce silent emitters to {}: {}", webhook, e.toString());
      }
      try {
        sender.announceFindings(webhook, findings, finding -> accepted.add(Version.of(finding)));
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot announce reports to {}: {}", webhook, e.toString());
      }
    }

    /** Keeps the previous failure while a task runs. */
    String describeFailure(List<Webhook> routes) {
      if (task.isDone()) {
        List<String> owners = routes.get(0).owners();
        failure = sender.describeFailure();
        failure += failure.isEmpty() || owners.isEmpty() ? "" : " for " + String.join(", ", owners);
      }
      return failure;
    }
  }

  WebhookRouter(String apiUrl, WebhookState state, InstantSource clock, Executor executor) {
    this.apiUrl = apiUrl;
    this.state = state;
    this.clock = clock;
    this.executor = executor;
  }

  /** Marks what has been accepted since the previous call, and starts the posts that are due. */
  void routeFindings(List<Webhook> webhooks, Sources sources) throws IOException {
    Map<URI, List<Webhook>> routesByUrl =
        webhooks.stream()
            .collect(Collectors.groupingBy(Webhook::url, LinkedHashMap::new, Collectors.toList()));
    receivers.keySet().retainAll(routesByUrl.keySet());
    routesByUrl.keySet().forEach(url -> receivers.computeIfAbsent(url, absent -> new Receiver()));
    state.setPostFailure(
        routesByUrl.entrySet().stream()
            .map(routes -> getReceiver(routes.getKey()).describeFailure(routes.getValue()))
            .filter(failure -> !failure.isEmpty())
            .sorted()
            .distinct()
            .collect(Collectors.joining("; ")));
    Map<Version, Finding> unannounced = new LinkedHashMap<>();
    for (Finding finding :
        webhooks.isEmpty() ? List.<Finding>of() : sources.findings.listUnannouncedFindings()) {
      List<Webhook> targets =
          webhooks.stream().filter(webhook -> isRouted(finding, webhook)).toList();
      if (!targets.isEmpty()
          && targets.stream()
              .allMatch(
                  webhook -> getReceiver(webhook.url()).accepted.contains(Version.of(finding)))) {
        sources.findings.markAnnounced(finding.id());
      } else {
        unannounced.put(Version.of(finding), finding);
      }
    }
    routesByUrl.forEach(
        (url, routes) -> {
          Receiver receiver = getReceiver(url);
          receiver.accepted.retainAll(unannounced.keySet());
          if (receiver.task.isDone()) {
            List<Finding> due =
                unannounced.values().stream()
                    .filter(finding -> !receiver.accepted.contains(Version.of(finding)))
                    .filter(finding -> routes.stream().anyMatch(route -> isRouted(finding, route)))
                    .toList();
            receiver.task =
                CompletableFuture.runAsync(
                    () -> receiver.sendPosts(routes, due, sources), executor);
          }
        });
  }

  private Receiver getReceiver(URI url) {
    return Objects.requireNonNull(receivers.get(url));
  }

  private static boolean isRouted(Finding finding, Webhook webhook) {
    return finding.severity() != null
        && finding.severity().compareTo(webhook.minSeverity()) >= 0
        && webhook.servesAny(finding.owners());
  }
}
