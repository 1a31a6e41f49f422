package io.raceproof.server.node;

import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.replay.redact.OutputRedactor;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts each report to the webhooks of its owners, at least once. Each URL is served by its own
 * task, so that one team's unreachable receiver delays no other's. One thread calls it.
 */
final class WebhookRouter {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookRouter.class);

  private final String apiUrl;
  private final WebhookState state;
  private final InstantSource clock;
  private final Executor executor;
  private final Map<URI, Receiver> receivers = new HashMap<>();

  /** What the leader provides for one round of posts. */
  record Sources(StatusSource status, Configuration configuration, Instant clusterTime) {}

  private final class Receiver {
    final WebhookSender sender = new WebhookSender(apiUrl, state, clock);
    final SilenceAnnouncer silences = new SilenceAnnouncer(sender, clock);
    CompletableFuture<Void> task = CompletableFuture.completedFuture(null);
    String failure = "";

    /** {@code routes} share one URL. */
    void sendPosts(List<Webhook> routes, List<WebhookPost> posts, Sources sources) {
      Webhook webhook = routes.get(0);
      try {
        silences.announceIfDue(
            webhook,
            service ->
                routes.stream()
                    .anyMatch(
                        route ->
                            route
                                .toRoute()
                                .servesAny(sources.configuration.listOwners(List.of(service)))),
            sources.status,
            sources.clusterTime);
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot announce silent emitters to {}: {}", webhook, e.toString());
      }
      try {
        sender.sendPosts(webhook, posts);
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

  /** Starts the posts that are due. */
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
    List<WebhookPost> posts = listDuePosts(webhooks, sources.configuration);
    routesByUrl.forEach(
        (url, routes) -> {
          Receiver receiver = getReceiver(url);
          if (receiver.task.isDone()) {
            long urlHash = routes.get(0).toRoute().urlHash();
            List<WebhookPost> due =
                posts.stream().filter(post -> post.urlHash() == urlHash).toList();
            receiver.task =
                CompletableFuture.runAsync(
                    () -> receiver.sendPosts(routes, due, sources), executor);
          }
        });
  }

  /** A sandbox of an earlier release may have stored secrets in a finding. */
  private List<WebhookPost> listDuePosts(List<Webhook> webhooks, Configuration configuration)
      throws IOException {
    List<WebhookPost> posts =
        webhooks.isEmpty()
            ? List.of()
            : state.listDuePosts(webhooks.stream().map(Webhook::toRoute).toList());
    if (posts.isEmpty()) {
      return posts;
    }
    OutputRedactor redactor = OutputRedactor.createForStoredText(configuration.services());
    return posts.stream()
        .map(post -> post.withFinding(redactor.maskRecord(post.finding(), Finding.class)))
        .toList();
  }

  private Receiver getReceiver(URI url) {
    return Objects.requireNonNull(receivers.get(url));
  }
}
