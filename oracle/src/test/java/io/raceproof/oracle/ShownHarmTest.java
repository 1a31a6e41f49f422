package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.Judgments.State;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A harm that a run has shown is cleared only by a run that shows its repair. */
class ShownHarmTest {
  private static final List<String> AMOUNTS = List.of("30", "100");

  @ParameterizedTest
  @CsvSource({"false, DUPLICATE_EFFECT", "true, LOST_UPDATE"})
  void judgesTheHarmBesideAnotherRace(boolean skipsEffect, Harm expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("balance:a7", "1000"),
            "/deposit?account=a7&amount=",
            AMOUNTS,
            ShopScenarios::depositAndWelcome);
    Dependency mails =
        new Dependency(
            new Glob("POST"),
            new Glob("*/mails"),
            Dependency.Kind.EFFECT,
            Dependency.IdempotencyKey.DEFAULT,
            true);
    HarmOracle oracle =
        new HarmOracle(
            laboratory.createTrial(false, "balance:a7"),
            new Declarations(List.of(mails), List.of(), List.of()),
            laboratory,
            new Exemptions(
                anomaly ->
                    skipsEffect && anomaly.diagnosis().resources().get(0).equals("welcomed:a7"),
                anomaly -> false,
                null));

    // Both requests read both keys before either writes.
    Judgment judgment = oracle.judgeRun(laboratory.listInterleavings(List.of(0, 0, 1, 1)).get(0));

    assertThat(Judgments.isProven(judgment)).isTrue();
    assertThat(((Judgment.Anomalous) judgment).diagnosis().harm()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "work item, ANOMALY",
    "daily marker, ANOMALY",
    "remote item, ANOMALY",
    "remote list, ANOMALY",
    "lock, CLEARED",
    "run count, CLEARED"
  })
  void trustsAJobOnlyIfItsNextRunRepairsToo(String gate, State expected) {
    ModelLaboratory laboratory =
        createDeposits(Map.of("balance:a7", "1000", "pending", "a7", "runs", "4"), "balance:a7");
    laboratory.setJob("balance:a7", client -> ShopScenarios.resetBalance(client, gate));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"visit time", "bonus point", "view count"})
  void takesNoOtherWriteOfAReaderForARepair(String write) {
    ModelLaboratory laboratory =
        createDeposits(Map.of("member:a7#points", "1000"), "member:a7#points");
    laboratory.setPage("member:a7", client -> ShopScenarios.showTier(client, write));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(State.PROVEN);
  }

  @Test
  void takesNoLaterRequestThatMovesTheDifferenceForALapse() {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("earnings:a7", "500"),
            "/earnings?account=a7&step=",
            List.of("payout", "70"),
            ShopScenarios::changeEarnings);

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isGreaterThanOrEqualTo(State.ANOMALY);
  }

  @ParameterizedTest
  @CsvSource({
    "401, ANOMALY",
    "404, ANOMALY",
    "302, INCONCLUSIVE",
    "400, INCONCLUSIVE",
    "500, INCONCLUSIVE",
    "409, CLEARED",
    "503, CLEARED"
  })
  void omitsARefusedRequestOnlyIfItsStatusIsAnAbort(int status, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("login:a7", "expired", "grant:a7", "unused"),
            "/page/profile?account=a7&tab=",
            List.of("1", "1"),
            (client, tab) -> ShopScenarios.refreshLogin(client, status));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"version, CLEARED", "lock, CLEARED", "creation, INCONCLUSIVE"})
  void takesAServerErrorForAnAbortOnlyAfterAFailedGuard(String guard, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("version:a7", "1"),
            "/save?account=a7&tab=",
            List.of("1", "1"),
            (client, tab) ->
                ShopScenarios.passGuard(client, guard) ? "saved" : client.refuseRequest(500));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"charge, INCONCLUSIVE", "recompute, CLEARED", "mark, CLEARED"})
  void doubtsAnItemThatTwoRequestsStoreIfAJobsWorkOnItAddsUp(String work, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of(),
            "/pay?account=a7&tab=",
            List.of("1", "1"),
            (client, tab) -> ShopScenarios.queuePayment(client));
    laboratory.setJob("due:a7", client -> ShopScenarios.takePayment(client, work));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(expected);
  }

  @Test
  @KnownBug("error-in-body")
  void clearsNoErrorWithStatus200ThatOnlyAnOverlapCauses() {
    omitsARefusedRequestOnlyIfItsStatusIsAnAbort(200, State.INCONCLUSIVE);
  }

  @Test
  void clearsNoServerErrorAfterALostCreationOfARowThatIsThenUpdated() {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of(),
            "/save?account=a7&tab=",
            List.of("1", "1"),
            (client, tab) -> {
              if (!ShopScenarios.passGuard(client, "creation")) {
                return client.refuseRequest(500);
              }
              client.set("creation:a7", "active");
              return "saved";
            });

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isNotEqualTo(State.CLEARED);
  }

  @Test
  void clearsNoItemThatTwoRequestsStoreIfAJobGrantsOneUnitForIt() {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of(),
            "/pay?account=a7&tab=",
            List.of("1", "1"),
            (client, tab) -> ShopScenarios.queuePayment(client));
    laboratory.setJob(
        "due:a7",
        client -> {
          if (client.getAndDelete("due:a7") != null) {
            client.increment("vouchers:a7", 1);
          }
          return "done";
        });

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isNotEqualTo(State.CLEARED);
  }

  @ParameterizedTest
  @CsvSource({"true, CLEARED", "false, INCONCLUSIVE"})
  void takesACounterForALockOnlyIfItsHolderTakesItsIncrementBack(boolean lock, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of(),
            "/save?account=a7&tab=",
            List.of("1", "1"),
            (client, tab) -> {
              long count = client.increment("holders:a7", 1);
              boolean refused = lock ? count > 1 : count % 2 == 0;
              client.increment("holders:a7", lock ? -1 : 1);
              return refused ? client.refuseRequest(400) : "saved";
            });

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(expected);
  }

  static ModelLaboratory createDeposits(Map<String, String> seed, String name) {
    return ModelLaboratory.of(
        seed,
        "/deposit?account=a7&amount=",
        AMOUNTS,
        (client, amount) -> ShopScenarios.deposit(client, name, amount));
  }

  private static final class ShopScenarios {
    static String deposit(ModelClient client, String name, String amount) {
      client.set(name, client.getNumber(name) + Long.parseLong(amount));
      return "ok";
    }

    static String depositAndWelcome(ModelClient client, String amount) {
      boolean welcomed = client.get("welcomed:a7") != null;
      deposit(client, "balance:a7", amount);
      if (!welcomed) {
        client.post("/mails", "account=a7", "");
        client.set("welcomed:a7", "true");
      }
      return "ok";
    }

    static String resetBalance(ModelClient client, String gate) {
      boolean due =
          switch (gate) {
            case "work item" -> client.getAndDelete("pending") != null;
            case "daily marker" -> client.compareAndSet("retained:refilled", null, "true");
            case "remote item" ->
                !client.postWithReply("orders:80", "/claim", "limit=1", "", "account=a7").isEmpty();
            case "remote list" ->
                !client.postWithReply("orders:80", "/page/due", "", "", "account=a7").isEmpty();
            case "lock" -> client.compareAndSet("lock", null, "held");
            default ->
                client.compareAndSet("runs", client.get("runs"), client.getNumber("runs") + 1);
          };
      if (due) {
        client.set("balance:a7", 1000);
        client.delete("lock");
      }
      return "";
    }

    static String showTier(ModelClient client, String write) {
      long points = client.getNumber("member:a7#points");
      if (write.equals("visit time")) {
        client.set("member:a7#visited", client.readClock());
      } else if (write.equals("bonus point")) {
        client.increment("member:a7#points", 5);
      } else if (points > 1110) {
        client.increment("top-views", 1);
      }
      return points > 1020 ? "gold" : "basic";
    }

    /** A payout's id holds the current minute, so its immediate repetition is a duplicate. */
    static String changeEarnings(ModelClient client, String step) {
      if (!step.equals("payout")) {
        client.append("log:a7", step);
        client.set("earnings:a7", step);
        return "ok";
      }
      long sum = client.getNumber("earnings:a7");
      if (!client.compareAndSet("payout:" + client.readClock() / 60_000, null, sum)) {
        return client.refuseRequest(500);
      }
      client.set("earnings:a7", 0);
      return "ok";
    }

    static String queuePayment(ModelClient client) {
      if (client.get("paid:a7") == null) {
        client.set("paid:a7", "true");
        client.compareAndSet("due:a7", null, "open");
      }
      return "paid";
    }

    /** An item that is only marked keeps a second one from being stored. */
    static String takePayment(ModelClient client, String work) {
      if (work.equals("mark")
          ? client.compareAndSet("due:a7", "open", "sent")
          : client.getAndDelete("due:a7") != null) {
        if (work.equals("recompute")) {
          client.set("total:a7", 2500);
        } else {
          client.post("/charges", "account=a7", "");
        }
      }
      return "";
    }

    static boolean passGuard(ModelClient client, String guard) {
      String key = guard + ":a7";
      if (guard.equals("lock")) {
        return client.compareAndSet(key, null, "held") && client.getAndDelete(key) != null;
      }
      String value = client.get(key);
      return guard.equals("version")
          ? client.compareAndSet(key, value, value + "1")
          : value != null || client.compareAndSet(key, null, "created");
    }

    static String refreshLogin(ModelClient client, int status) {
      if (client.get("login:a7").equals("expired")) {
        if (!client.compareAndSet("grant:a7", "unused", "redeemed")) {
          return client.refuseRequest(status);
        }
        client.set("login:a7", "valid");
      }
      return "profile";
    }
  }
}
