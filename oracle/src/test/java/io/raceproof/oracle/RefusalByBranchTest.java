package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.Judgments.State;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether a request was refused follows from its code's path and from where its values came. */
class RefusalByBranchTest {
  private static final List<String> USERS = List.of("u1", "u2");

  @ParameterizedTest
  @CsvSource({
    "result code, ANOMALY",
    "number, ANOMALY",
    "document, ANOMALY",
    "element, ANOMALY",
    "call, ANOMALY",
    "log line, PROVEN",
    "no branch, PROVEN"
  })
  void provesNoOversellWhoseLoserBranchesToAnotherOutput(String output, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("stock:s1", "1"),
            "/buy?sku=s1&user=",
            USERS,
            (client, user) -> SaleScenarios.buyUnit(client, user, output));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "status, number, ANOMALY",
    "status, document, ANOMALY",
    "status, element, ANOMALY",
    "status, call, ANOMALY",
    "stock, number, PROVEN",
    "stock, document, PROVEN",
    "stock, element, PROVEN",
    "stock, call, PROVEN",
    "sequence, number, PROVEN"
  })
  void provesNoOversellWhoseLoserGetsItsStatusWithoutABranch(
      String value, String output, State expected) {
    assertThat(
            judgeSale(
                (client, user) -> SaleScenarios.buyWithoutBranch(client, user, value, output)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"last unit, PROVEN", "shortage, ANOMALY"})
  void provesAnOversellWhoseNewBranchAnAmpleStockTakesToo(String test, State expected) {
    assertThat(judgeSale((client, user) -> SaleScenarios.buyAndReturnStock(client, test)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "number, true",
    "document, true",
    "element, true",
    "call, true",
    "result code, true",
    "number, false",
    "document, false",
    "element, false",
    "call, false"
  })
  void provesNoOversellThatGrantsOnlyTheDecrementToZero(String output, boolean recordsBranch) {
    assertThat(
            judgeSale(
                (client, user) -> SaleScenarios.buyLastUnit(client, user, output, recordsBranch)))
        .isEqualTo(State.ANOMALY);
  }

  @ParameterizedTest
  @CsvSource({"status, ANOMALY", "sequence, PROVEN"})
  void provesNoDoubleUseWhoseLoserGetsItsStatusWithoutABranch(String value, State expected) {
    assertThat(judgeSale((client, user) -> SaleScenarios.claimSeat(client, user, value)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, ANOMALY", "false, PROVEN"})
  void provesNoDroppedWriteWhoseRowCountIsStored(boolean storesRowCount, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("balance:a7", "1000"),
            "/deposit?account=a7&amount=",
            List.of("50", "80"),
            (client, amount) -> SaleScenarios.depositAmount(client, amount, storesRowCount));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(expected);
  }

  @Test
  @KnownBug("returned-status")
  void provesNoDoubleUseWhoseLoserStoresTheStatusThatAStoreReturned() {
    assertThat(judgeSale((client, user) -> SaleScenarios.claimSeat(client, user, "rank")))
        .isEqualTo(State.ANOMALY);
  }

  private static State judgeSale(BiFunction<ModelClient, String, String> handler) {
    return Judgments.getState(
        ModelLaboratory.of(Map.of("stock:s1", "1"), "/buy?sku=s1&user=", USERS, handler)
            .judgeInterleavings(Declarations.NONE));
  }

  @ParameterizedTest
  @CsvSource({"estimate id", "cache flag"})
  void takesNoCacheHitForARefusal(String answer) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("address:a7#city", "Lyon"),
            "/estimate?address=a7&user=",
            USERS,
            (client, user) -> SaleScenarios.estimateDelivery(client, user, answer));

    assertThat(laboratory.judgeInterleavings(Declarations.NONE)).noneMatch(Judgments::isProven);
  }

  @Test
  void provesADoubleChargeWhoseLoserFailsAfterwards() {
    ModelScenario scenario =
        ModelScenario.createTwin("a late duplicate key")
            .withRequests("/pay?order=", List.of("o7", "o7"), SaleScenarios::payOrder);

    assertThat(Judgments.getState(scenario.judgeAllInterleavings(false))).isEqualTo(State.PROVEN);
  }

  @Test
  void provesNoLostSettingThatASerialOrderReplacesToo() {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("profile:a7", "{\"theme\":\"light\",\"edits\":4}"),
            "/replace?account=a7&theme=",
            List.of("dark", "light"),
            SaleScenarios::replaceProfile);

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(State.ANOMALY);
  }

  private static final class SaleScenarios {
    static String buyUnit(ModelClient client, String user, String output) {
      if (client.takeBranch(1, client.getNumber("stock:s1") < 1)) {
        return "{\"code\":-2}";
      }
      long remaining = client.increment("stock:s1", -1);
      int code =
          output.equals("no branch")
              ? (int) remaining
              : client.takeBranch(2, remaining < 0) ? -1 : 0;
      emitCode(client, user, output, code);
      return "{\"code\":"
          + (output.equals("result code") || output.equals("no branch") ? code : 0)
          + "}";
    }

    static String buyWithoutBranch(ModelClient client, String user, String value, String output) {
      if (client.getNumber("stock:s1") < 1) {
        return "sold out";
      }
      long remaining = client.increment("stock:s1", -1);
      long code =
          switch (value) {
            case "status" -> Math.min(0, Long.signum(remaining));
            case "stock" -> remaining;
            default -> client.increment("orders:s1", 1);
          };
      emitCode(client, user, output, code);
      return "received";
    }

    static String buyAndReturnStock(ModelClient client, String test) {
      if (client.takeBranch(1, client.getNumber("stock:s1") < 1)) {
        return "sold out";
      }
      long remaining = client.increment("stock:s1", -1);
      client.takeBranch(2, test.equals("shortage") ? remaining < 0 : remaining == 0);
      return "{\"remaining\":" + remaining + "}";
    }

    static String buyLastUnit(
        ModelClient client, String user, String output, boolean recordsBranch) {
      if (client.takeBranch(1, client.getNumber("stock:s1") < 1)) {
        return "sold out";
      }
      boolean granted = client.increment("stock:s1", -1) == 0;
      if (recordsBranch) {
        client.takeBranch(2, granted);
      }
      int code = granted ? 1 : 0;
      emitCode(client, user, output, code);
      return output.equals("result code") ? "{\"code\":" + code + "}" : "received";
    }

    static String claimSeat(ModelClient client, String user, String value) {
      if (client.get("seat:s1") != null) {
        return "taken";
      }
      client.set("seat:s1", user);
      client.append("claims:s1", user);
      long code =
          value.equals("status")
              ? 100L * client.get("claims:s1").split(",", -1).length
              : client.increment("orders:s1", 1);
      // Status 1 is confirmed, and 2 is waitlisted.
      emitCode(client, user, "number", value.equals("rank") ? Math.min(2, code) : code);
      return "received";
    }

    static String depositAmount(ModelClient client, String amount, boolean storesRowCount) {
      long balance = client.getNumber("balance:a7");
      boolean applied =
          client.compareAndSet("balance:a7", balance, balance + Long.parseLong(amount));
      client.set("deposit:d" + amount, Boolean.compare(applied || !storesRowCount, false));
      return "received";
    }

    private static void emitCode(ModelClient client, String user, String output, long code) {
      switch (output) {
        case "number" -> client.set("order:" + user, code);
        case "document" ->
            client.set("order:" + user, "{\"user\":\"" + user + "\",\"status\":" + code + "}");
        case "element" -> client.append("results:s1", user + " " + code);
        case "call" ->
            client.postWithReply(
                "mailer:80", "/notices", "user=" + user + "&status=" + code, "", "sent");
        default -> {}
      }
    }

    static String estimateDelivery(ModelClient client, String user, String answer) {
      String cached = client.get("address:a7#geocode");
      String geocode = cached;
      if (cached == null) {
        geocode = client.postWithReply("maps:80", "/geocodes", "address=a7", "", "geo8f3a" + user);
        client.set("address:a7#geocode", geocode);
      }
      return answer.equals("cache flag")
          ? client.postWithReply("maps:80", "/estimates", "geocode=" + geocode, "", "tomorrow")
              + (cached == null ? "" : " (cached)")
          : client.postWithReply(
              "maps:80", "/estimates", "query=near-" + geocode, "", "est77c1" + geocode);
    }

    static String payOrder(ModelClient client, String order) {
      if (client.get("payment:" + order) != null) {
        return "paid";
      }
      client.post("/charges", "order=" + order + "&amount=70", "");
      return client.takeBranch(3, client.compareAndSet("payment:" + order, null, "done"))
          ? "paid"
          : client.refuseRequest(500);
    }

    static String replaceProfile(ModelClient client, String theme) {
      long editCount = Long.parseLong(client.get("profile:a7").replaceAll("\\D", ""));
      client.set("profile:a7", "{\"theme\":\"" + theme + "\",\"edits\":" + (editCount + 1) + "}");
      return "ok";
    }
  }
}
