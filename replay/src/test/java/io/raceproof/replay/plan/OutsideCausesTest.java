package io.raceproof.replay.plan;

import static io.raceproof.protocol.event.AccessType.READ;
import static io.raceproof.protocol.event.AccessType.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refund calls its gateway from 200 to 400, and a second request arrives at 300. */
class OutsideCausesTest {
  private static final String UUID = "7b5fc55a-150b-45eb-9d32-8eae1f0c2a41";

  private Declarations declarations = Declarations.NONE;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/refunds | {"id":"re_90e066f0da5d45"} | re_90e066f0da5d45 | true
          /v1/refunds | {"refundId":4711} | 4711 | true
          /v1/refunds | {"reference":"re_90e066f0da5d45"} | re_90e066f0da5d45 | true
          /v1/refunds?key=7b5fc55a-150b-45eb | {} | 7b5fc55a-150b-45eb | true
          /v1/refunds | {"id":"re_90e066f0da5d45"} | re_11a2b3c4d5e6f7 | false
          /v1/refunds | {"amount":4711} | 4711 | false
          /v1/refunds | {"status":"succeeded"} | succeeded | false
          /v1/refunds?version=2024-06-20 | {} | 2024-06-20 | false
          /v1/refunds?purchase=9001 | {"purchase_id":9001} | 9001 | false
          """)
  void excludesReverseOrderOnlyForAnIdThatTheCallIssued(
      String uri, String reply, String carriedValue, boolean caused) {
    assertThat(allowsReverseOrder(createRefund().addCall(200, 400, uri, reply), 300, carriedValue))
        .isEqualTo(!caused);
  }

  @Test
  void keepsReverseOrderIfTheActorHadReadTheId() {
    TraceBuilder refund =
        createRefund()
            .addRedis(100, "GET customer:1 -> " + UUID)
            .addCall(200, 400, "/v1/refunds?customer=" + UUID, "{}");

    assertThat(allowsReverseOrder(refund, 300, UUID)).isTrue();
  }

  @Test
  void excludesReverseOrderForAnIdThatARelayCanReadFromAWrite() {
    assertThat(
            allowsReverseOrder(
                createRefund().addRedis(200, "SET outbox:1 " + UUID + " -> OK"), 300, UUID))
        .isFalse();
  }

  @Test
  void keepsReverseOrderIfTheRequestPrecededTheCall() {
    assertThat(allowsReverseOrder(createIssuingRefund(), 100, UUID)).isTrue();
  }

  @Test
  void keepsReverseOrderIfTheDependencyIsAQuery() {
    assertThat(allowsReverseOrder(createIssuingRefund(), 300, UUID)).isFalse();

    Dependency query =
        new Dependency(
            new Glob("*"),
            new Glob("*"),
            Dependency.Kind.QUERY,
            Dependency.IdempotencyKey.DEFAULT,
            false);
    declarations = new Declarations(List.of(query), List.of(), List.of());

    assertThat(allowsReverseOrder(createIssuingRefund(), 300, UUID)).isTrue();
  }

  @Test
  void doubtsTheOrderOfARequestForARecordThatTheCallerHasYetToCreate() {
    assertThat(findCallbackOrder(createWebhook().addAbsentRead(350, "purchase:9001")))
        .contains(List.of(0, 1));
  }

  @Test
  @KnownBug("webhook-on-existing-record")
  void doubtsTheOrderOfAWebhookThatChangesAnExistingRecord() {
    assertThat(findCallbackOrder(createWebhook().addAccess(350, WRITE, "purchase:9001", 2)))
        .contains(List.of(0, 1));
  }

  private static TraceBuilder createWebhook() {
    return new TraceBuilder(2, 300, 800)
        .setExchange("/webhooks?purchase=9001", "ok")
        .setEndpoint("POST /webhooks");
  }

  private Optional<List<Integer>> findCallbackOrder(TraceBuilder webhook) {
    TraceBuilder refund =
        createRefund()
            .addCall(200, 250, "/v1/refunds?purchase=9001", "{}")
            .addAccess(500, WRITE, "purchase:9001", 1);
    return new OutsideCauses(TraceBuilder.planPair(refund, webhook, declarations))
        .findCallbackOrder();
  }

  private static TraceBuilder createRefund() {
    return new TraceBuilder(1, 0, 900).setExchange("/purchases/9001/refunds", "ok");
  }

  private static TraceBuilder createIssuingRefund() {
    return createRefund().addCall(200, 400, "/v1/refunds", "{\"id\":\"" + UUID + "\"}");
  }

  private boolean allowsReverseOrder(TraceBuilder refund, long startMicros, String carriedValue) {
    TraceBuilder webhook =
        new TraceBuilder(2, startMicros, 800)
            .setExchange("/webhooks?value=" + carriedValue, "ok")
            .addAccess(350, READ, "refunded", 0);
    OutsideCauses causes =
        new OutsideCauses(
            TraceBuilder.planPair(
                refund.addAccess(500, WRITE, "refunded", 1), webhook, declarations));
    assertThat(causes.allowsOrder(List.of(0, 1))).isTrue();
    return causes.allowsOrder(List.of(1, 0));
  }
}
