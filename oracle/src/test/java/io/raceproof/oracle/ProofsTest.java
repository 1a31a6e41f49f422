package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.testsupport.KnownBug;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each proof on its smallest example, and the change to that example after which it must not hold.
 */
class ProofsTest {
  private static final List<String> USERS = List.of("u1", "u2");

  @Test
  void provesAnOversellAndAsksAboutItsOutcome() {
    Judgment.Anomalous race = findStrongest(createLastUnit("s1").judgeAllInterleavings(false));
    assertThat(race.assessment().proofs()).containsExactly(ProofKind.OVERSELL);
    assertThat(race.assessment().question())
        .isEqualTo(
            "With stock:s1 at 1, all requests are accepted and stock:s1 ends as -1. One after the other, the last is refused and it ends as 0. Is that a bug?");
  }

  @Test
  void givesOneOutcomeKeyToEveryEntity() {
    assertThat(
            Stream.of("s1", "s2")
                .map(
                    sku ->
                        findStrongest(createLastUnit(sku).judgeAllInterleavings(false))
                            .assessment()
                            .outcomeKey()))
        .containsOnly(new OutcomeKey("double_win_all_accepted", "stock:*", "", List.of()));
  }

  /** Accepting lost views must not hide lost credits, although both keys have one pattern. */
  @ParameterizedTest
  @CsvSource({"views, credits, false", "a1, a2, true"})
  void separatesAProvenOutcomeIfAWordOfItsKeyIsAWildcard(
      String anomalyName, String provenName, boolean expectedEqual) {
    Assessment anomaly = assessAdditions(anomalyName, List.of("1", "1"));
    Assessment proven = assessAdditions(provenName, List.of("30", "50"));

    assertThat(anomaly.proofs()).isEmpty();
    assertThat(proven.proofs()).containsExactly(ProofKind.LOST_WRITE);
    assertThat(proven.outcomeKey().keyPattern()).isEqualTo(anomaly.outcomeKey().keyPattern());
    assertThat(proven.outcomeKey().equals(anomaly.outcomeKey())).isEqualTo(expectedEqual);
  }

  @Test
  void separatesTheWordsOfAKeyThatHasAnotherId() {
    OutcomeKey views = assessAdditions("views", "tally:views:7", List.of("30", "50")).outcomeKey();
    OutcomeKey credits =
        assessAdditions("credits", "tally:credits:7", List.of("30", "50")).outcomeKey();

    assertThat(views.isSameOutcome(credits)).isFalse();
    assertThat(views.withoutKeyTargets()).isEqualTo(credits.withoutTargets());
  }

  @Test
  @KnownBug("word-as-only-id")
  void separatesTheWordsOfAKeyWithoutAnotherId() {
    assertThat(assessAdditions("views", List.of("30", "50")).outcomeKey())
        .isNotEqualTo(assessAdditions("credits", List.of("30", "50")).outcomeKey());
  }

  @Test
  void givesOneOutcomeKeyToEveryUserWhomAStoredWordNames() {
    assertThat(
            Stream.of("alpha", "bravo")
                .map(
                    user ->
                        ModelScenario.createTwin("two additions")
                            .withValue("session:7", user)
                            .withValue("basket:" + user, 0)
                            .withRequests(
                                "/add?session=7&amount=",
                                List.of("30", "50"),
                                (client, amount) -> {
                                  String key = "basket:" + client.get("session:7");
                                  client.set(key, client.getNumber(key) + Long.parseLong(amount));
                                  return "ok";
                                }))
                .map(scenario -> findStrongest(scenario.judgeAllInterleavings(true)))
                .map(race -> race.assessment().outcomeKey().keyPattern()))
        .containsOnly("basket:*");
  }

  private static Assessment assessAdditions(String name, List<String> amounts) {
    return assessAdditions(name, "total:" + name, amounts);
  }

  private static Assessment assessAdditions(String name, String key, List<String> amounts) {
    ModelScenario scenario =
        ModelScenario.createTwin("two additions")
            .withValue(key, 0)
            .withRequests(
                "/add?name=" + name + "&amount=",
                amounts,
                (client, amount) -> {
                  client.set(key, client.getNumber(key) + Long.parseLong(amount));
                  return "ok";
                });
    return findStrongest(scenario.judgeAllInterleavings(true)).assessment();
  }

  @ParameterizedTest
  @CsvSource({"true, ANOMALY", "false, PROVEN"})
  void doesNotProveAnOversellToWhichAJobReacts(boolean reacts, Judgments.State expected) {
    List<Judgment> judgments =
        judgeWithJob(
            Declarations.NONE,
            client -> {
              if (client.getNumber("stock:s1") < 0 || !reacts) {
                client.set("backorder:s1", "open");
              }
              return "";
            });
    assertThat(Judgments.getState(judgments)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"rejected, ANOMALY", "confirmed, PROVEN"})
  void doesNotProveAnOversellWhoseLoserStoresAnotherConstant(
      String loserStatus, Judgments.State expected) {
    ModelScenario scenario =
        ModelScenario.createTwin("a stored status")
            .withValue("stock:s1", 1)
            .withRequests(
                "/buy?sku=s1&user=",
                USERS,
                (client, user) -> StatusScenarios.buyUnit(client, user, loserStatus));

    assertThat(Judgments.getState(scenario.judgeAllInterleavings(false))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesAnInvariantOnlyIfItFailsAfterDueJobs(boolean restores) {
    Declarations declarations =
        new Declarations(
            List.of(),
            List.of(),
            List.of(new Invariant("in_stock", new Glob("stock:*"), "int(value) >= 0")));
    List<Judgment> judgments =
        judgeWithJob(
            declarations,
            client -> {
              if (client.getNumber("stock:s1") < 0 && restores) {
                client.set("stock:s1", 0);
              }
              return "";
            });
    assertThat(findStrongest(judgments).assessment().proofs())
        .isEqualTo(restores ? List.of() : List.of(ProofKind.INVARIANT));
  }

  @ParameterizedTest
  @CsvSource({
    "+30, +50, false, true",
    "+1, +1, false, false",
    "+25, +25, false, true",
    "+1, +1, true, true",
    "30, 50, false, false"
  })
  void provesALostWriteOfAnAmountOrOfBusinessData(
      String first, String second, boolean business, boolean proven) {
    ModelScenario scenario =
        ModelScenario.createTwin("two updates")
            .withValue("total:a1", 0)
            .withRequests(
                "/update?account=a1&amount=",
                List.of(first, second),
                (client, text) -> {
                  long total = client.getNumber("total:a1");
                  long amount = Long.parseLong(text);
                  client.set(
                      "total:a1", text.startsWith("+") ? total + amount : Math.max(total, amount));
                  return "ok";
                })
            .withResource(business ? "total:*" : "other", ResourceDeclaration.Kind.BUSINESS);
    assertThat(findStrongest(scenario.judgeAllInterleavings(true)).assessment().proofs())
        .isEqualTo(proven ? List.of(ProofKind.LOST_WRITE) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesAReversedWriteOnlyIfAReaderReturnsIt(boolean withPages) {
    ModelScenario scenario =
        ModelScenario.createTwin("two statuses")
            .withIssueOrder()
            .withRequests(
                "/status?order=o71&status=",
                List.of("shipped", "delivered"),
                (client, status) -> {
                  client.set("status:o71", status);
                  return "ok";
                });
    assertThat(findStrongest(scenario.judgeAllInterleavings(withPages)).assessment().proofs())
        .isEqualTo(withPages ? List.of(ProofKind.STALE_FOR_GOOD) : List.of());
  }

  /** In reverse, the deduction reads the restored units, so its result is no older value. */
  @Test
  void doesNotCallAWriteOlderThatOnlyTheReversalCauses() {
    ModelScenario scenario =
        ModelScenario.createTwin("a deduction and a return")
            .withIssueOrder()
            .withValue("stock:s1", 0)
            .withRequest(
                "/deduct?sku=s1",
                client -> {
                  long stock = client.getNumber("stock:s1");
                  if (stock >= 2) {
                    client.set("stock:s1", stock - 2);
                  }
                  return "ok";
                })
            .withRequest(
                "/restore?sku=s1", client -> Long.toString(client.increment("stock:s1", 2)));
    assertThat(Judgments.listAnomalous(scenario.judgeAllInterleavings(true)))
        .isNotEmpty()
        .allSatisfy(
            race -> {
              assertThat(race.isProven()).isFalse();
              assertThat(race.diagnosis().summary()).endsWith("ends as 0; in issue order, 2");
            });
  }

  /** The number stops at its limit, so it ends alike after one request and after two. */
  @ParameterizedTest
  @CsvSource({"9000, true, false", "9990, true, false", "9000, false, true"})
  void takesANumberForAMarkOnlyIfItIsAssigned(long initial, boolean capped, boolean proven) {
    ModelScenario scenario =
        ModelScenario.createTwin("two bookings")
            .withValue("level:c1", initial)
            .withValue("booked:c1", 0)
            .withRequests(
                "/book?campaign=c1&amount=",
                List.of("1200", "1100"),
                (client, text) -> {
                  long level = client.getNumber("level:c1");
                  if (level >= 10_000) {
                    return client.refuseRequest(410);
                  }
                  long amount = Long.parseLong(text);
                  client.set("level:c1", capped ? Math.min(10_000, level + amount) : 10_000);
                  client.increment("booked:c1", amount);
                  return "ok";
                });
    assertThat(findStrongest(scenario.judgeAllInterleavings(false)).assessment().proofs())
        .isEqualTo(proven ? List.of(ProofKind.OVERSELL) : List.of());
  }

  /** With enough for both, a decrement is lost. With enough for one, both are accepted. */
  @ParameterizedTest
  @CsvSource({
    "9, 1, 409, PROVEN",
    "9, 1, 429, ANOMALY",
    "9, 1, 503, PROVEN",
    "90, 5, 429, ANOMALY",
    "1, 1, 409, PROVEN",
    "1, 1, 429, ANOMALY",
    "7, 5, 429, ANOMALY"
  })
  void provesNothingByARefusalOfARate(
      long initial, long cost, int status, Judgments.State expected) {
    ModelScenario scenario =
        ModelScenario.createTwin("two withdrawals")
            .withValue("units:b1", initial)
            .withRequests(
                "/take?bucket=b1&user=",
                USERS,
                (client, user) -> {
                  long unitCount = client.getNumber("units:b1");
                  if (unitCount < cost) {
                    return client.refuseRequest(status);
                  }
                  client.set("units:b1", unitCount - cost);
                  return "ok";
                });
    assertThat(Judgments.getState(scenario.judgeAllInterleavings(false))).isEqualTo(expected);
  }

  /** The later request of a serial order would also find the price in its cache. */
  @Test
  void provesAVoucherThatIsUsedTwiceBeforeACacheFill() {
    ModelScenario scenario =
        ModelScenario.createTwin("two redemptions")
            .withValue("voucher:v1", "unused")
            .withRequests("/redeem?voucher=v1&user=", USERS, CheckScenarios::redeemBehindCache);
    assertThat(findStrongest(scenario.judgeAllInterleavings(false)).assessment().proofs())
        .containsExactly(ProofKind.OVERSELL);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 9})
  void provesNothingByARefusalThatNamesATimeToRetry(long initial) {
    ModelScenario scenario =
        ModelScenario.createTwin("two withdrawals")
            .withValue("units:b1", initial)
            .withRequests(
                "/take?bucket=b1&user=",
                USERS,
                (client, user) -> {
                  long unitCount = client.getNumber("units:b1");
                  if (unitCount < 1) {
                    return client.refuseRequest(403, new HttpHeader("retry-after", "60"));
                  }
                  client.set("units:b1", unitCount - 1);
                  return "ok";
                });
    assertThat(Judgments.getState(scenario.judgeAllInterleavings(false)))
        .isEqualTo(Judgments.State.ANOMALY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d", "EUR %d.00", "%x"})
  void doesNotProveThatTwoReceiptsQuoteOneCurrentBalance(String format) {
    ModelScenario scenario =
        ModelScenario.createTwin("two deposits with receipts")
            .withValue("balance:a1", 100)
            .withRequests(
                "/deposit?account=a1&amount=",
                List.of("30", "50"),
                (client, amount) -> {
                  client.increment("balance:a1", Long.parseLong(amount));
                  String balance = format.formatted(client.getNumber("balance:a1"));
                  client.post("/receipts/charges", "account=a1&balance=" + balance, "");
                  return "ok";
                });
    assertThat(scenario.judgeAllInterleavings(true)).noneMatch(Judgments::isProven);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d", "took %d units", "{\"message\":\"Updated %d rows.\"}"})
  void doesNotProveAGuardedUpdateThatReturnsItsRowCount(String format) {
    ModelScenario scenario =
        ModelScenario.createTwin("two guarded decrements")
            .withValue("stock:s1", 1)
            .withRequests(
                "/take?sku=s1&user=",
                USERS,
                (client, user) ->
                    client.getNumber("stock:s1") < 1
                        ? client.refuseRequest(409)
                        : format.formatted(
                            client.updateValue(
                                "stock:s1",
                                value -> Long.toString(Math.max(0, Long.parseLong(value) - 1)),
                                /* guarded= */ true)));
    assertThat(scenario.judgeAllInterleavings(true)).noneMatch(Judgments::isProven);
  }

  /** Both requests make the same writes, and only the answer shows that a second check refuses. */
  @ParameterizedTest
  @CsvSource({"1, ANOMALY", "2, PROVEN"})
  void doesNotProveAnOversellIfALaterCheckRefusesAClient(long maxClaims, Judgments.State expected) {
    ModelScenario scenario =
        ModelScenario.createTwin("two checks")
            .withValue("stock:s1", 1)
            .withRequests(
                "/buy?sku=s1&user=",
                USERS,
                (client, user) -> {
                  long stock = client.getNumber("stock:s1");
                  if (stock < 1) {
                    return client.refuseRequest(409);
                  }
                  client.set("stock:s1", stock - 1);
                  return "{\"ok\":%b}".formatted(client.increment("claims:s1", 1) <= maxClaims);
                });
    assertThat(Judgments.getState(scenario.judgeAllInterleavings(false))).isEqualTo(expected);
  }

  private static ModelScenario createLastUnit(String sku) {
    return ModelScenario.createTwin("the last unit")
        .withValue("stock:" + sku, 1)
        .withRequests("/buy?sku=" + sku + "&user=", USERS, (client, user) -> buyUnit(client, sku));
  }

  private static String buyUnit(ModelClient client, String sku) {
    if (client.getNumber("stock:" + sku) < 1) {
      return "sold out";
    }
    client.increment("stock:" + sku, -1);
    return "sold";
  }

  private static List<Judgment> judgeWithJob(
      Declarations declarations, Function<ModelClient, String> job) {
    ModelLaboratory laboratory =
        new ModelLaboratory(
            Map.of("stock:s1", "1"),
            USERS.stream()
                .map(
                    user ->
                        new ModelScenario.Request(
                            "/buy?sku=s1&user=" + user, client -> buyUnit(client, "s1")))
                .toList(),
            false);
    laboratory.setJob("stock:s1", job);
    HarmOracle oracle = new HarmOracle(laboratory.createTrial(false), declarations, laboratory);
    return laboratory.listInterleavings(List.of()).stream().map(oracle::judgeRun).toList();
  }

  private static Judgment.Anomalous findStrongest(List<Judgment> judgments) {
    return Collections.max(
        Judgments.listAnomalous(judgments),
        Comparator.comparingInt(race -> race.assessment().score()));
  }

  @Test
  void asksOnlyAboutTheAcceptanceIfTheStoresEndAlike() {
    ModelScenario scenario =
        ModelScenario.createTwin("two closings")
            .withValue("ticket:t1", "open")
            .withRequests(
                "/close?ticket=t1&user=",
                USERS,
                (client, user) -> {
                  if (!"open".equals(client.get("ticket:t1"))) {
                    return "already closed";
                  }
                  client.set("ticket:t1", "closed");
                  return "done";
                });
    assertThat(findStrongest(scenario.judgeAllInterleavings(false)).assessment().question())
        .isEqualTo(
            "With ticket:t1 at open, all requests are accepted. One after the other, the last is refused, and the stores end alike. Is that a bug?");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesAnOlderCopyOnlyIfAReaderReturnsIt(boolean withPages) {
    ModelScenario scenario =
        ModelScenario.createTwin("a version and its copy")
            .withValue("version:a1", 40)
            .withRequests(
                "/update?account=a1&user=",
                USERS,
                (client, user) -> {
                  client.increment("version:a1", 1);
                  client.set("copy:a1", client.getNumber("version:a1"));
                  return "ok";
                })
            .withValue("copy:a1", 40);
    assertThat(findStrongest(scenario.judgeAllInterleavings(withPages)).assessment().proofs())
        .isEqualTo(withPages ? List.of(ProofKind.STALE_FOR_GOOD) : List.of());
  }

  @Test
  void clearsTwoRequestsThatShareAnIdempotencyKey() {
    ModelScenario scenario =
        ModelScenario.createTwin("two payments")
            .withValue("order:o1", "pending")
            .withRequests(
                "/pay?order=o1&user=",
                USERS,
                (client, user) -> {
                  if (!"pending".equals(client.get("order:o1"))) {
                    return "already paid";
                  }
                  client.post("/charges", "order=o1", "key-o1");
                  client.set("order:o1", "paid");
                  return "done";
                });
    assertThat(Judgments.getState(scenario.judgeAllInterleavings(true)))
        .isEqualTo(Judgments.State.CLEARED);
  }

  /** {@link ModelClient} takes code sites only from classes with this suffix. */
  private static final class StatusScenarios {
    static String buyUnit(ModelClient client, String user, String loserStatus) {
      if (client.getNumber("stock:s1") < 1) {
        return "sold out";
      }
      long remaining = client.increment("stock:s1", -1);
      client.set("status:" + user, remaining < 0 ? loserStatus : "confirmed");
      return "received";
    }
  }
}
