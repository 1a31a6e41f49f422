package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.Judgments.State;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two requests read one row's balance, and each stores it less its amount. */
class LostDebitTest {
  @Test
  void provesALossBesideAnIncrementOfAnotherColumn() {
    ModelScenario scenario =
        ModelScenario.createTwin("a debit with a version")
            .withValue("account:id=7101#balance", 1000)
            .withValue("account:id=7101#version", 0)
            .withRequests(
                "/debit?account=7101&amount=",
                List.of("70", "80"),
                (client, amount) -> {
                  long balance = client.getNumber("account:id=7101#balance");
                  client.setAndIncrement(
                      "account:id=7101#balance",
                      balance - Long.parseLong(amount),
                      "account:id=7101#version");
                  return "ok";
                });

    assertThat(Judgments.getState(scenario.judgeAllInterleavings(true))).isEqualTo(State.PROVEN);
  }

  /** The row's key is a placeholder, and the requests name the account 7101. */
  @ParameterizedTest
  @CsvSource({
    "sku-7101, account:code=sku-7101, PROVEN",
    "global, account:code=global, ANOMALY",
    "global, user:code=sku-7101, ANOMALY",
    "sku-7101, user:id=7101, ANOMALY"
  })
  void provesALossOnlyInARowThatTheRequestSelects(
      String code, String predicateKey, State expected) {
    ModelScenario scenario =
        ModelScenario.createTwin("a debit by a natural key")
            .withValue("account:id=808000001#balance", 1000)
            .withValue("account:id=808000001#code", code)
            .withRequests(
                "/debit?account=7101&amount=",
                List.of("70", "80"),
                (client, amount) -> {
                  long balance = client.selectNumber("account:id=808000001#balance", predicateKey);
                  client.set("account:id=808000001#balance", balance - Long.parseLong(amount));
                  return "ok";
                });

    assertThat(Judgments.getState(scenario.judgeAllInterleavings(true))).isEqualTo(expected);
  }
}
