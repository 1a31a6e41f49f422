package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader's effect outlasts the key that it reads. */
class ExpiringDataTest {
  private static final String BID_KEY = "brief:auction:a1";

  @Test
  void doesNotClearALostBidThatAReaderCharges() {
    assertThat(createAuction(/* charges= */ true).judgeAllInterleavings(false))
        .anyMatch(Judgment.Undecided.class::isInstance);
  }

  @Test
  void reportsTheLostBidOnceItsKeyIsDeclared() {
    assertThat(
            createAuction(/* charges= */ true)
                .withResource("brief:*", ResourceDeclaration.Kind.BUSINESS)
                .judgeAllInterleavings(false))
        .anyMatch(Judgment.Harmful.class::isInstance);
  }

  @Test
  @KnownBug("expiring-data")
  void reportsTheLostBidWithoutADeclaration() {
    assertThat(createAuction(/* charges= */ true).judgeAllInterleavings(false))
        .anyMatch(Judgment.Harmful.class::isInstance);
  }

  @Test
  void clearsALostBidThatAReaderOnlyShows() {
    assertThat(createAuction(/* charges= */ false).judgeAllInterleavings(false))
        .allMatch(
            judgment ->
                judgment instanceof Judgment.Harmless || judgment instanceof Judgment.Benign);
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
}
