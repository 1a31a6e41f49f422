package io.raceproof.protocol.finding;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProofEndpointsTest {
  private static final Site WALLET = Site.of("wallet", "POST /add", List.of());
  private static final Site BONUS = Site.of("gateway", "POST /bonus", List.of());
  private static final Site DEPOSIT = Site.of("gateway", "POST /deposit", List.of());

  @Test
  void forwardedRequestIsNamedByTheServiceThatRaces() {
    assertThat(createProof("gateway").listEndpoints()).containsExactly("wallet POST /add");
  }

  @Test
  void outcomesBehindAGatewayDifferByTheClientsEndpoint() {
    Proof proof = createProof("gateway");

    assertThat(proof.listOutcomeEndpoints(List.of(BONUS)))
        .containsExactly("wallet POST /add", "gateway POST /bonus");
    assertThat(proof.listOutcomeEndpoints(List.of(DEPOSIT)))
        .containsExactly("wallet POST /add", "gateway POST /deposit");
  }

  /** Another key would detach the stored decisions. */
  @Test
  void outcomeOfADirectRequestHasOnlyItsEndpoint() {
    assertThat(createProof("wallet").listOutcomeEndpoints(List.of(WALLET)))
        .containsExactly("wallet POST /add");
  }

  private static Proof createProof(String entryService) {
    return new Proof(
        new Diagnosis(Harm.LOST_UPDATE, Severity.HIGH, "", List.of("wallet:1"), List.of()),
        null,
        null,
        Evidence.OBSERVED,
        List.of(new Actor("A", entryService, "", 1, null)),
        List.of(
            new ScheduleStep(
                0, "a1", WALLET, "GET wallet:1", "10", ScheduleStep.Mark.STALE_READ, List.of())),
        new Outcome("Interleaved", List.of(), List.of(), List.of()),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }
}
