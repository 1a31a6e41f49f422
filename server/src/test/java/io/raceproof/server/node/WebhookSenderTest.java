package io.raceproof.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.cluster.Delivery;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.config.ServerConfiguration;
import io.raceproof.server.rpc.ApiError;
import io.raceproof.server.testing.SampleReports;
import io.raceproof.server.testing.StubServer;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookSenderTest {
  private static final Instant START = Instant.parse("2027-01-08T00:00:00Z");

  @Test
  void postWithoutAResponseDelaysTheNext() throws IOException {
    try (StubServer receiver = new StubServer(exchange -> exchange.close())) {
      var webhook = new ServerConfiguration.Webhook(URI.create(receiver.url), "", "", Severity.LOW);
      WebhookSender sender = new WebhookSender("http://node", new EmptyWebhookState(), () -> START);

      assertThatThrownBy(() -> sender.postPayload(webhook, "id", new ApiError("payload")))
          .isInstanceOf(IOException.class);
      assertThat(sender.mayPost(webhook)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"410, true", "404, true", "301, true", "429, false", "503, false"})
  void refusalRaisesAnAlertUntilThePostIsAccepted(
      int status, boolean permanent, @TempDir Path directory) throws IOException {
    AtomicInteger responseStatus = new AtomicInteger(status);
    AtomicLong elapsedSeconds = new AtomicLong();
    AtomicReference<String> failure = new AtomicReference<>("");
    try (TestNode node = new TestNode(directory, null);
        StubServer receiver =
            new StubServer(exchange -> exchange.sendResponseHeaders(responseStatus.get(), -1))) {
      node.seeder.addReport("stock:1");
      var webhook = new ServerConfiguration.Webhook(URI.create(receiver.url), "", "", Severity.LOW);
      var state =
          new UndelayedState(node) {
            @Override
            public void setPostFailure(String description) {
              failure.set(description);
            }
          };
      WebhookRouter router =
          new WebhookRouter(
              node.url, state, () -> START.plusSeconds(elapsedSeconds.get()), Runnable::run);

      routeFindings(router, node, webhook);
      routeFindings(router, node, webhook);
      assertThat(failure).hasValue(permanent ? "HTTP status " + status : "");

      elapsedSeconds.set(301);
      responseStatus.set(200);
      routeFindings(router, node, webhook);
      assertThat(failure).hasValue("HTTP status " + status);
      routeFindings(router, node, webhook);
      assertThat(failure).hasValue("");
    }
  }

  @Test
  void statusShowsARefusalUntilTheWebhookIsRemoved(@TempDir Path directory) throws IOException {
    try (TestNode node = new TestNode(directory, null);
        StubServer receiver = new StubServer(410, "gone")) {
      node.seeder.addReport("stock:1");
      Files.writeString(node.configurationFile, "webhook: {url: '" + receiver.url + "/secret'}");
      await()
          .atMost(TestNode.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(node.seeder.status.getStatus().alerts())
                      .anyMatch(alert -> alert.contains("HTTP status 410"))
                      .noneMatch(alert -> alert.contains("secret")));

      Files.writeString(node.configurationFile, "{}");
      await()
          .atMost(TestNode.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(node.seeder.status.getStatus().alerts())
                      .noneMatch(alert -> alert.contains("webhook")));
    }
  }

  @Test
  void withdrawalIsPostedWithoutTheFieldOfAReport() throws IOException {
    Finding withdrawn =
        SampleReports.createDetail("stock:1")
            .finding()
            .withState(FindingState.BENIGN, "a job repairs it");
    Delivery delivery =
        new Delivery(Delivery.Kind.WITHDRAWAL, "id", 1, Severity.LOW, new TreeMap<>(), false);
    List<Delivery> stored = new ArrayList<>();
    AtomicReference<JsonNode> body = new AtomicReference<>();
    try (StubServer receiver =
        new StubServer(
            exchange -> {
              body.set(Json.MAPPER.readTree(exchange.getRequestBody()));
              exchange.sendResponseHeaders(204, -1);
            })) {
      var state =
          new EmptyWebhookState() {
            @Override
            public boolean replaceDelivery(
                String findingId, long urlHash, Delivery expected, Delivery replacement) {
              return stored.add(replacement);
            }
          };
      new WebhookSender("http://node", state, () -> START)
          .sendPosts(
              new ServerConfiguration.Webhook(URI.create(receiver.url), "", "", Severity.LOW),
              List.of(new WebhookPost(0, withdrawn, null, delivery)));
    }

    assertThat(body.get().get("text").asText())
        .startsWith("Report withdrawn")
        .contains("a job repairs it");
    assertThat(body.get().has("finding")).isFalse();
    assertThat(body.get().at("/withdrawn_finding/id").asText()).isEqualTo(withdrawn.id());
    assertThat(stored).containsExactly(delivery, delivery.withAcceptance());
  }

  @Test
  void newLeaderWaitsForRetryAfter(@TempDir Path directory) throws IOException {
    AtomicLong postCount = new AtomicLong();
    try (TestNode node = new TestNode(directory, null);
        StubServer receiver =
            new StubServer(
                exchange -> {
                  postCount.incrementAndGet();
                  exchange.getResponseHeaders().add("Retry-After", "600");
                  exchange.sendResponseHeaders(429, -1);
                })) {
      node.seeder.awaitFormatUpgrade();
      node.seeder.addReport("stock:1");
      var webhook = new ServerConfiguration.Webhook(URI.create(receiver.url), "", "", Severity.LOW);

      List<WebhookPost> posts = node.seeder.webhookState.listDuePosts(List.of(webhook.toRoute()));
      new WebhookSender(node.url, node.seeder.webhookState, () -> START).sendPosts(webhook, posts);
      WebhookSender successor =
          new WebhookSender(node.url, node.seeder.webhookState, () -> START.plusSeconds(5));
      successor.sendPosts(webhook, posts);

      assertThat(postCount).hasValue(1);
      URI otherUrl = URI.create(receiver.url + "/other");
      assertThat(successor.mayPost(new ServerConfiguration.Webhook(otherUrl, "", "", Severity.LOW)))
          .isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"30, 31000", "'Fri, 08 Jan 2027 00:00:20 GMT', 20000", "malformed, 2000"})
  void postsOncePerSecondAndWaitsForRetryAfter(
      String retryAfter, long expectedResumeMillis, @TempDir Path directory) throws IOException {
    AtomicLong elapsedMillis = new AtomicLong();
    List<Long> postMillis = new CopyOnWriteArrayList<>();
    try (TestNode node = new TestNode(directory, null);
        StubServer receiver =
            new StubServer(
                exchange -> {
                  postMillis.add(elapsedMillis.get());
                  boolean limited = postMillis.size() == 2;
                  if (limited) {
                    exchange.getResponseHeaders().add("Retry-After", retryAfter);
                  }
                  exchange.sendResponseHeaders(limited ? 429 : 200, -1);
                })) {
      for (String key : List.of("stock:1", "cart:1", "wallet:1")) {
        node.seeder.addReport(key);
      }
      var webhook = new ServerConfiguration.Webhook(URI.create(receiver.url), "", "", Severity.LOW);
      WebhookRouter router =
          new WebhookRouter(
              node.url,
              new UndelayedState(node),
              () -> START.plusMillis(elapsedMillis.get()),
              Runnable::run);

      do {
        routeFindings(router, node, webhook);
      } while (elapsedMillis.addAndGet(500) < 40_000);

      assertThat(postMillis)
          .containsExactly(0L, 1000L, expectedResumeMillis, expectedResumeMillis + 1000);
      assertThat(node.seeder.listUnannouncedFindings()).isEmpty();
    }
  }

  /** Has the posts of {@code node}, but stores no delay, which would follow the node's clock. */
  private static class UndelayedState extends EmptyWebhookState {
    private final WebhookState stored;

    UndelayedState(TestNode node) {
      stored = node.seeder.webhookState;
    }

    @Override
    public List<WebhookPost> listDuePosts(List<WebhookRoute> routes) throws IOException {
      return stored.listDuePosts(routes);
    }

    @Override
    public boolean replaceDelivery(
        String findingId, long urlHash, Delivery expected, Delivery replacement)
        throws IOException {
      return stored.replaceDelivery(findingId, urlHash, expected, replacement);
    }
  }

  private static void routeFindings(
      WebhookRouter router, TestNode node, ServerConfiguration.Webhook webhook) throws IOException {
    router.routeFindings(
        List.of(webhook),
        new WebhookRouter.Sources(node.seeder.status, Configuration.EMPTY, START));
  }
}
