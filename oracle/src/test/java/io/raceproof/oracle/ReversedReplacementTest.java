package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Two requests store a price, and then send a copy of it to a third party. */
class ReversedReplacementTest {
  private static final String DOCUMENT_PATH = ModelScenario.DOCUMENT_PREFIX + "/p1";

  @Test
  void doubtsOnlyTheInterleavingsThatReverseTheCalls() {
    List<Judgment> judgments = judgeInterleavings(DOCUMENT_PATH, price -> "price=" + price);

    assertThat(judgments).hasSize(6).filteredOn(Judgment.Undecided.class::isInstance).hasSize(2);
  }

  @Test
  void clearsCallsWithEqualContent() {
    assertThat(judgeInterleavings(DOCUMENT_PATH, price -> "dirty=yes"))
        .allMatch(Judgment.Harmless.class::isInstance);
  }

  @Test
  void doubtsAPostOfTheReplacedValueThatArrivesLast() {
    List<Judgment> judgments = judgeInterleavings("/listings", price -> "price=" + price);

    assertThat(judgments).hasSize(6).filteredOn(Judgment.Undecided.class::isInstance).hasSize(2);
  }

  @Test
  void doubtsAPostOfAComputedValueThatArrivesLast() {
    List<Judgment> judgments =
        judgeInterleavings("/listings", price -> "cents=" + 119 * Integer.parseInt(price));

    assertThat(judgments).hasSize(6).filteredOn(Judgment.Undecided.class::isInstance).hasSize(2);
  }

  @Test
  void clearsPostsThatCopyNoStoredValue() {
    assertThat(judgeInterleavings("/events", price -> "editor=u" + price))
        .allMatch(Judgment.Harmless.class::isInstance);
  }

  private static List<Judgment> judgeInterleavings(String path, UnaryOperator<String> body) {
    return ModelScenario.createTwin("a price is copied")
        .withRequests(
            "/price?product=p1&price=",
            List.of("70", "80"),
            (client, price) -> {
              client.set("price:p1", price);
              client.post(path, body.apply(price), "");
              return "stored";
            })
        .judgeAllInterleavings(false);
  }
}
