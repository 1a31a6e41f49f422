package io.raceproof.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.testing.SampleReports;
import io.raceproof.server.testing.StubServer;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebhookRouterTest {
  @Test
  void eachTeamGetsOnlyItsOwnReportsWhileAnotherReceiverFails(@TempDir Path directory)
      throws IOException {
    List<String> posts = new CopyOnWriteArrayList<>();
    AtomicBoolean failing = new AtomicBoolean(true);
    try (TestNode node = new TestNode(directory, null);
        StubServer receiver =
            new StubServer(
                exchange -> {
                  String path = exchange.getRequestURI().getPath();
                  boolean refused = failing.get() && path.equals("/red");
                  if (!refused) {
                    posts.add(
                        path
                            + " "
                            + Json.MAPPER
                                .readTree(exchange.getRequestBody())
                                .at("/finding/resources/0")
                                .asText());
                  }
                  exchange.sendResponseHeaders(refused ? 404 : 204, -1);
                })) {
      for (String team : List.of("red", "blue")) {
        Files.writeString(
            Files.createDirectories(directory.resolve("teams")).resolve(team + ".yaml"),
            """
            services: {%1$s-api: {command: [java], owner: team-%1$s}}
            webhooks: [{url: "%2$s/%1$s", owners: [TEAM-%1$s]}]
            """
                .formatted(team, receiver.url));
      }
      Files.writeString(node.configurationFile, "include: [teams/*.yaml]");
      addReport(node, "stock:1", "red-api");
      addReport(node, "cart:1", "blue-api");
      addReport(node, "wallet:1", "red-api", "blue-api");
      addReport(node, "unowned:1", "other");

      await()
          .atMost(TestNode.TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(posts).containsExactlyInAnyOrder("/blue cart:1", "/blue wallet:1");
                assertThat(node.seeder.status.getStatus().alerts())
                    .anyMatch(alert -> alert.contains("HTTP status 404 for TEAM-red"));
              });
      failing.set(false);

      await()
          .atMost(TestNode.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(node.seeder.listUnannouncedFindings())
                      .flatMap(Finding::resources)
                      .containsExactly("unowned:1"));
      assertThat(posts)
          .containsExactlyInAnyOrder(
              "/blue cart:1", "/blue wallet:1", "/red stock:1", "/red wallet:1");
    }
  }

  private static void addReport(TestNode node, String key, String... services) throws IOException {
    node.seeder.addVerdict(
        key,
        new Verdict.Reproduced(
            SampleReports.createProof(key)
                .withLiveServices(
                    List.of(services).stream()
                        .map(service -> new Origin(1, service, "pod", ""))
                        .toList())));
  }
}
