package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.Judgments.State;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether a third party performed a repeated call follows from its keys and receipts. */
class ThirdPartyRepeatTest {
  /**
   * In {@code body} and {@code reply}, {@code #} stands for a digit that differs between the two
   * calls.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "pay:80  | {'customer':{'reference':'o7'},'reference':'attempt#'} | {'id':'ch_8f3a2c#'} | PROVEN",
        "pay:80  | {'customer':{'reference':'u#'},'reference':'o7'} | {'id':'ch_8f3a2c0'} | CLEARED",
        "pay:80  | {'units':[{'reference':'o7','amount':70}]} | {'id':'ch_8f3a2c0'} | CLEARED",
        "pay:800# | {'reference':'o7'} | {'id':'ch_8f3a2c0'} | CLEARED",
        "pay:800# | {'reference':'o7'} | {'id':'ch_8f3a2c#'} | INCONCLUSIVE",
        "pay:80  | {'order':'o7'} | {'id':'ch_8f3a2c0','request_id':'req_77c1#'} | ANOMALY",
        "pay:80  | {'order':'o7'} | {'charge_id':'ch_8f3a2c#','merchant_id':'m_48213'} | PROVEN",
        "pay:80  | {'order':'o7'} | {'chargeId':'ch_8f3a2c0','requestId':'req_77c1#'} | ANOMALY",
        "pay:80  | {'order':'o7'} | {'charge':'ch_8f3a2c0','log':'77c1#'} | ANOMALY",
        "pay:80  | {'order':'o7'} | {'id':'ch_8f3a2c#','account':'acct_77c1d0'} | PROVEN",
        "pay:80  | {'order':'o7'} | {'charges':[{'id':'ch_8f3a2c0','log':'77c1#'}]} | ANOMALY",
        "pay:80  | {'order':'o7'} | {'data':{'id':'ch_8f3a2c#','shop':{'id':'acct_77c1d0'}}} | PROVEN",
        "pay:80  | {'order':'o7'} | {'charge':'ch_8f3a2c#','fee':30,'created':1800000000} | PROVEN"
      })
  void countsCallsThatTheThirdPartyPerformed(
      String target, String body, String reply, State expected) {
    List<Judgment> judgments =
        judgePayments(
            (client, digit) ->
                PaymentScenarios.pay(
                    client,
                    target.replace("#", digit),
                    toJson(body, digit),
                    toJson(reply, digit),
                    false));

    assertThat(Judgments.getState(judgments)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/requests | {'request_id':'req_77c1#','charge_id':'ch_8f3a2c0'} | ANOMALY",
        "/requests | {'request_id':'req_77c1#','merchant_id':'m_48213'} | ANOMALY",
        "/transactions | {'transaction_id':'tx_77c1#','charge':{'id':'ch_8f3a2c0'}} | ANOMALY",
        "/payments | {'payment_id':'p_77c1#','merchant_id':'m_48213','charge_id':'ch_8f3a2c0'} | ANOMALY",
        "/payments | {'payment_id':'p_77c1#','customerId':'c_48213'} | PROVEN"
      })
  void idNamedAfterTheRouteOutweighsOnlyTheIdOfAParty(String path, String reply, State expected) {
    List<Judgment> judgments =
        judgePayments(
            (client, digit) -> {
              if (client.get("order:o7").equals("due")) {
                client.postWithReply("pay:80", path, "order=o7", "", toJson(reply, digit));
                client.set("order:o7", "paid");
              }
              return "paid";
            });

    assertThat(Judgments.getState(judgments)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"pay:80, pay:80", "pay-12:8080, pay-*:8080"})
  void outcomeNamesTheThirdPartyButNotItsInstance(String target, String expectedTarget) {
    List<Judgment> judgments =
        judgePayments(
            (client, digit) -> PaymentScenarios.pay(client, target, "order=o7", "accepted", false));

    assertThat(Judgments.listAnomalous(judgments))
        .isNotEmpty()
        .allSatisfy(
            race ->
                assertThat(race.assessment().outcomeKey().targets())
                    .containsExactly(expectedTarget));
  }

  @Test
  void namesEveryRepeatedEffect() {
    List<Judgment> judgments =
        judgePayments(
            (client, digit) ->
                PaymentScenarios.pay(client, "pay:80", "order=o7", "accepted", true));

    assertThat(Judgments.listAnomalous(judgments))
        .isNotEmpty()
        .allSatisfy(
            race ->
                assertThat(race.diagnosis().summary())
                    .contains("/charges is accepted twice", "/mails is accepted twice"));
  }

  private static String toJson(String template, String digit) {
    return template.replace('\'', '"').replace("#", digit);
  }

  /** The requests are equal, apart from the digit that {@code handler} gets. */
  private static List<Judgment> judgePayments(BiFunction<ModelClient, String, String> handler) {
    Dependency effects =
        new Dependency(
            new Glob("POST"),
            new Glob("*"),
            Dependency.Kind.EFFECT,
            new Dependency.IdempotencyKey(Dependency.IdempotencyKey.Location.FIELD, "reference"),
            false);
    return new ModelLaboratory(
            Map.of("order:o7", "due"),
            Stream.of("1", "2")
                .map(
                    digit ->
                        new ModelScenario.Request(
                            "/pay?order=o7", client -> handler.apply(client, digit)))
                .toList(),
            false)
        .judgeInterleavings(new Declarations(List.of(effects), List.of(), List.of()));
  }

  private static final class PaymentScenarios {
    static String pay(
        ModelClient client, String target, String body, String reply, boolean sendsMail) {
      if (client.get("order:o7").equals("due")) {
        client.postWithReply(target, "/charges", body, "", reply);
        client.set("order:o7", "paid");
        if (sendsMail) {
          client.postWithReply("mail:80", "/mails", body, "", reply);
        }
      }
      return "paid";
    }
  }
}
