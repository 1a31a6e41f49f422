package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ProofKind;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** An accepted outcome hides no other harm of its run. */
class AcceptedOutcomeTest {
  private static final Declarations BONUS_EFFECT =
      new Declarations(
          List.of(
              new Dependency(
                  new Glob("POST"),
                  new Glob("*/bonuses"),
                  Dependency.Kind.EFFECT,
                  Dependency.IdempotencyKey.DEFAULT,
                  true)),
          List.of(),
          List.of());

  @Test
  void acceptedEffectYieldsToAProvenLostUpdate() {
    assertThat(judgeOverlap(AcceptedOutcomeTest::overwriteWithBonus, null, null))
        .isEqualTo(Harm.DUPLICATE_EFFECT);
    assertThat(judgeOverlap(AcceptedOutcomeTest::overwriteWithBonus, Harm.DUPLICATE_EFFECT, null))
        .isEqualTo(Harm.LOST_UPDATE);
  }

  @Test
  void rerunFindsTheReportedHarmOnlyUntilItIsFixed() {
    Harm accepted = Harm.DUPLICATE_EFFECT;

    assertThat(judgeOverlap(AcceptedOutcomeTest::overwriteWithBonus, accepted, Harm.LOST_UPDATE))
        .isEqualTo(Harm.LOST_UPDATE);
    assertThat(judgeOverlap(AcceptedOutcomeTest::incrementWithBonus, accepted, Harm.LOST_UPDATE))
        .isEqualTo(accepted);
  }

  @Test
  void rerunFindsTheReportedHarmInTheAcceptedCells() {
    Declarations invariant =
        new Declarations(
            List.of(),
            List.of(),
            List.of(new Invariant("round", new Glob("balance:*"), "int(value) % 50 == 0")));
    Harm accepted = Harm.INVARIANT_VIOLATION;

    assertThat(judgeOverlap(AcceptedOutcomeTest::overwriteWithBonus, invariant, accepted, null))
        .isEqualTo(accepted);
    assertThat(
            judgeOverlap(
                AcceptedOutcomeTest::overwriteWithBonus, invariant, accepted, Harm.LOST_UPDATE))
        .isEqualTo(Harm.LOST_UPDATE);
  }

  @Test
  void acceptedOversellIsNoProofOfAnotherDifference() {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("stock:a7", "100"),
            "/buy?account=a7&amount=",
            List.of("70", "80"),
            AcceptedOutcomeTest::buyWithReview);
    Subject.Suspect suspect = laboratory.listInterleavings(List.of(0, 1)).get(0);
    Trial trial = laboratory.createTrial(false, "stock:a7");
    Assessment accepted =
        ((Judgment.Anomalous)
                new HarmOracle(trial, Declarations.NONE, laboratory).judgeRun(suspect))
            .assessment();
    assertThat(accepted.proofs()).containsExactly(ProofKind.OVERSELL);
    Exemptions exemptions =
        new Exemptions(
            anomaly -> false,
            anomaly -> anomaly.assessment().outcomeKey().equals(accepted.outcomeKey()),
            null);

    Assessment found =
        ((Judgment.Anomalous)
                new HarmOracle(trial, Declarations.NONE, laboratory, exemptions).judgeRun(suspect))
            .assessment();

    assertThat(found.outcomeKey()).isEqualTo(accepted.outcomeKey());
  }

  private static String buyWithReview(ModelClient client, String amount) {
    if (client.getNumber("stock:a7") < Long.parseLong(amount)) {
      return client.refuseRequest(409);
    }
    client.increment("stock:a7", -Long.parseLong(amount));
    client.post("/reviews", "account=a7&amount=" + amount, "");
    return "ok";
  }

  private static Harm judgeOverlap(
      BiFunction<ModelClient, String, String> handler, Harm accepted, Harm reported) {
    return judgeOverlap(handler, BONUS_EFFECT, accepted, reported);
  }

  /** Returns the harm of the run in which both requests read before either writes. */
  private static Harm judgeOverlap(
      BiFunction<ModelClient, String, String> handler,
      Declarations declarations,
      Harm accepted,
      Harm reported) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("balance:a7", "100"), "/move?account=a7&amount=", List.of("70", "80"), handler);
    HarmOracle oracle =
        new HarmOracle(
            laboratory.createTrial(false, "balance:a7"),
            declarations,
            laboratory,
            new Exemptions(
                anomaly -> false, anomaly -> anomaly.diagnosis().harm() == accepted, reported));
    Judgment judgment = oracle.judgeRun(laboratory.listInterleavings(List.of(0, 1)).get(0));
    return ((Judgment.Anomalous) judgment).diagnosis().harm();
  }

  private static String overwriteWithBonus(ModelClient client, String amount) {
    long balance = client.getNumber("balance:a7");
    client.set("balance:a7", Long.toString(balance + Long.parseLong(amount)));
    return grantFirstBonus(client, balance);
  }

  private static String incrementWithBonus(ModelClient client, String amount) {
    long balance = client.getNumber("balance:a7");
    client.increment("balance:a7", Long.parseLong(amount));
    return grantFirstBonus(client, balance);
  }

  private static String grantFirstBonus(ModelClient client, long balance) {
    if (balance <= 100) {
      client.post("/bonuses", "account=a7", "");
    }
    return "ok";
  }
}
