package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.Judgments.State;
import io.raceproof.protocol.config.Declarations;
import java.util.List;
import java.util.Map;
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
      return "{\"code\":"
          + (output.equals("result code") || output.equals("no branch") ? code : 0)
          + "}";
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
