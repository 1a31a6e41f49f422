package io.raceproof.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.server.config.ServerConfiguration;
import io.raceproof.server.testing.StubServer;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SilenceAnnouncerTest {
  private static final Instant LAST_SEAL = Instant.parse("2027-01-08T00:00:00Z");

  private List<EmitterStatus> emitters = List.of(createSilentEmitter("00000000000000a1"));
  private volatile Duration clockError = Duration.ZERO;
  private Instant now = LAST_SEAL;
  private final SilenceAnnouncer announcer =
      new SilenceAnnouncer(
          new WebhookSender("http://node", new EmptyWebhookState(), this::getSystemTime),
          this::getSystemTime);

  @Test
  void announcesALastingSilenceUntilItIsAccepted() throws IOException {
    List<String> texts = new CopyOnWriteArrayList<>();
    try (StubServer receiver =
        new StubServer(
            exchange -> {
              texts.add(Json.MAPPER.readTree(exchange.getRequestBody()).get("text").asText());
              exchange.sendResponseHeaders(texts.size() == 1 ? 500 : 200, -1);
            })) {
      URI url = URI.create(receiver.url);
      runChecks(url, 3);
      assertThat(texts).isEmpty();
      assertThatThrownBy(() -> runChecks(url, 2)).hasMessageContaining("500");
      runChecks(url, 10);
    }
    assertThat(texts)
        .hasSize(2)
        .allSatisfy(
            text ->
                assertThat(text)
                    .contains("keys of cart", "`raceproof emitters retire 00000000000000a1`"));
  }

  @Test
  void repeatWithMoreEmittersHasAnotherDeliveryIdEvenIfTheClockIsSlow() throws IOException {
    clockError = Duration.ofHours(-1);
    List<String> deliveryIds = new CopyOnWriteArrayList<>();
    try (StubServer receiver =
        new StubServer(
            exchange -> {
              deliveryIds.add(exchange.getRequestHeaders().getFirst("Raceproof-Delivery"));
              exchange.sendResponseHeaders(deliveryIds.size() <= 2 ? 500 : 200, -1);
            })) {
      URI url = URI.create(receiver.url);
      assertThatThrownBy(() -> runChecks(url, 5)).hasMessageContaining("500");
      emitters = List.of(emitters.get(0), createSilentEmitter("00000000000000a2"));
      assertThatThrownBy(() -> runChecks(url, 1)).hasMessageContaining("500");
      runChecks(url, 1);
    }
    assertThat(deliveryIds).hasSize(3);
    assertThat(deliveryIds.get(1)).isEqualTo(deliveryIds.get(0)).isNotEqualTo(deliveryIds.get(2));
  }

  @Test
  void slowFailedPostLeavesTheNextIntervalToReports() throws IOException {
    AtomicInteger postCount = new AtomicInteger();
    try (StubServer receiver =
        new StubServer(
            exchange -> {
              postCount.incrementAndGet();
              clockError = Duration.ofSeconds(10);
              exchange.sendResponseHeaders(504, -1);
            })) {
      URI url = URI.create(receiver.url);
      assertThatThrownBy(() -> runChecks(url, 5)).hasMessageContaining("504");
      now = now.plusSeconds(2);
      runCheck(url);
    }

    assertThat(postCount).hasValue(1);
  }

  private Instant getSystemTime() {
    return now.plus(clockError);
  }

  private static EmitterStatus createSilentEmitter(String id) {
    return new EmitterStatus(
        id,
        "cart",
        "cart-1",
        "build",
        EmitterStatus.State.SILENT,
        Instant.EPOCH,
        LAST_SEAL,
        null,
        false,
        false,
        EventCounts.ZERO);
  }

  private void runChecks(URI url, int checkCount) throws IOException {
    for (int count = 0; count < checkCount; count++) {
      now = now.plusSeconds(10);
      runCheck(url);
    }
  }

  private void runCheck(URI url) throws IOException {
    ClusterStatus status =
        Json.MAPPER.convertValue(
            Map.of("emitters", emitters, "nodes", List.of()), ClusterStatus.class);
    announcer.announceIfDue(
        new ServerConfiguration.Webhook(url, "", "", Severity.LOW),
        service -> true,
        () -> status,
        now);
  }
}
