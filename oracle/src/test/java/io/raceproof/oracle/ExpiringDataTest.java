package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ResourceDeclaration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A reader's effect outlasts the key that it reads. */
class ExpiringDataTest {
  private static final String BID_KEY = "brief:auction:a1";

  @Test
  void doesNotClearALostBidThatAReaderStoresOrSends() {
    for (BiConsumer<ModelClient, String> settlement :
        List.<BiConsumer<ModelClient, String>>of(
            (client, amount) -> client.set("invoice:a1", amount),
            (client, amount) -> client.post("/undeclared", "amount=" + amount, ""))) {
      ModelScenario scenario =
          createAuction(/* charges= */ false)
              .withReader(
                  BID_KEY,
                  client -> {
                    settlement.accept(client, client.get(BID_KEY));
                    return "closed";
                  });

      assertThat(scenario.judgeAllInterleavings(false)).anyMatch(Judgments::isAnomaly);
    }
  }

  @Test
  void doesNotClearAValueWhoseReaderRenewsItsTimeToLive() {
    ModelScenario scenario =
        createAuction(/* charges= */ false)
            .withReader(
                BID_KEY,
                client -> {
                  client.expire(BID_KEY);
                  return client.get(BID_KEY);
                });

    assertThat(scenario.judgeAllInterleavings(false)).anyMatch(Judgments::isAnomaly);
  }

  @Test
  void clearsALostBidThatAReaderOnlyShows() {
    assertThat(createAuction(/* charges= */ false).judgeAllInterleavings(false))
        .allMatch(
            judgment ->
                judgment instanceof Judgment.Harmless || judgment instanceof Judgment.Benign);
  }

  @Test
  void proofRunsNoReaderOfAKeyThatExpires() {
    Set<String> readValues = new HashSet<>();
    List<Judgment> judgments =
        ModelScenario.createTwin("deposits with a cached balance")
            .withValue("balance:a1", 100)
            .withValue("brief:balance:a1", 100)
            .withRequests(
                "/deposit?account=a1&amount=",
                List.of("30", "50"),
                (client, amount) -> {
                  long balance = client.getNumber("balance:a1") + Long.parseLong(amount);
                  client.runLocked(
                      () -> {
                        client.set("balance:a1", balance);
                        client.set("brief:balance:a1", balance);
                        return 0;
                      });
                  return "done";
                })
            .withReader(
                "brief:balance:a1",
                client -> {
                  readValues.add(client.get("brief:balance:a1"));
                  return "seen";
                })
            .judgeAllInterleavings(false);

    assertThat(Judgments.getState(judgments)).isEqualTo(Judgments.State.PROVEN);
    assertThat(readValues).containsOnly("100");
  }

  private static ModelScenario createAuction(boolean charges) {
    return ModelScenario.createTwin("an auction")
        .withValue(BID_KEY, 100)
        .withRequests(
            "/bid?auction=a1&amount=",
            List.of("200", "900"),
            (client, amount) -> {
              if (client.getNumber(BID_KEY) < Long.parseLong(amount)) {
                client.set(BID_KEY, amount);
              }
              return "received";
            })
        .withReader(
            BID_KEY,
            client -> {
              String amount = client.get(BID_KEY);
              if (charges) {
                client.post("/charges", "amount=" + amount, "");
              }
              return amount;
            });
  }

  /** The key expires, so its write is not lost for good. */
  @Test
  void reproducesALostBidThatAReaderCharges() {
    assertThat(Judgments.getState(createAuction(/* charges= */ true).judgeAllInterleavings(false)))
        .isEqualTo(Judgments.State.ANOMALY);
    assertThat(
            Judgments.getState(
                createAuction(/* charges= */ false)
                    .withResource("brief:*", ResourceDeclaration.Kind.BUSINESS)
                    .judgeAllInterleavings(false)))
        .isEqualTo(Judgments.State.ANOMALY);
  }
}
