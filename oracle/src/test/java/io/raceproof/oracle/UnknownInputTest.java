package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.Judgments.State;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An input that no experiment or recording shows neither proves nor clears a race. */
class UnknownInputTest {
  @ParameterizedTest
  @CsvSource({"unprobed:a7, ANOMALY", "balance:a7, PROVEN"})
  void provesNoLostWriteOnAKeyThatMayExpire(String key, State expected) {
    assertThat(judge(ShownHarmTest.createDeposits(Map.of(key, "1000"), key))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"unprobed:s1, ANOMALY", "stock:s1, PROVEN"})
  void provesNoOversellOfALimitThatMayExpire(String key, State expected) {
    assertThat(judge(createSale(key, false))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, ANOMALY", "false, PROVEN"})
  void provesNoLostWriteIfAReaderFailsOnlyAfterIt(boolean fails, State expected) {
    ModelLaboratory laboratory =
        ShownHarmTest.createDeposits(Map.of("balance:a7", "1000"), "balance:a7");
    laboratory.setPage(
        "balance:a7",
        client -> client.callUnrecordedIf(client.getNumber("balance:a7") % 1130 > 1000 && fails));

    assertThat(judge(laboratory)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"compares, ANOMALY", "rewrites, ANOMALY", "shows, PROVEN"})
  void provesNoLostWriteIfAReaderThatMayRepairItCannotRun(String work, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("balance:a7", "1000"),
            "/deposit?account=a7&amount=",
            List.of("50", "80"),
            SaleScenarios::depositAmount);
    AtomicBoolean inSandbox = new AtomicBoolean();
    laboratory.setPage(
        "balance:a7",
        client -> {
          client.callUnrecordedIf(inSandbox.get());
          String balance = client.get("balance:a7");
          switch (work) {
            case "compares" -> client.get("ledger:a7");
            case "rewrites" -> client.set("balance:a7", balance);
            default -> {}
          }
          return balance;
        });
    inSandbox.set(true);

    assertThat(judge(laboratory)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, ANOMALY", "false, PROVEN"})
  void provesNoOversellOrInvariantIfAJobFailsOnlyAfterIt(boolean fails, State expected) {
    Declarations invariant =
        new Declarations(
            List.of(),
            List.of(),
            List.of(new Invariant("in_stock", new Glob("stock:*"), "int(value) >= 0")));
    for (Declarations declarations : List.of(Declarations.NONE, invariant)) {
      ModelLaboratory laboratory = createSale("stock:s1", false);
      laboratory.setJob(
          "stock:s1", client -> client.callUnrecordedIf(client.getNumber("stock:s1") < 0 && fails));

      assertThat(Judgments.getState(laboratory.judgeInterleavings(declarations)))
          .isEqualTo(expected);
    }
  }

  @Test
  void provesNoOversellIfTheTestForALapseFails() {
    assertThat(judge(createSale("stock:s1", true))).isEqualTo(State.ANOMALY);
  }

  @ParameterizedTest
  @CsvSource({"true, ANOMALY", "false, CLEARED"})
  void clearsNoExpiringDifferenceOnWhichAReaderFails(boolean fails, State expected) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("brief:a7", "10"),
            "/view?page=a7&user=",
            List.of("u1", "u2"),
            (client, user) -> SaleScenarios.countView(client));
    laboratory.setPage(
        "brief:a7", client -> client.callUnrecordedIf(client.getNumber("brief:a7") == 11 && fails));

    assertThat(judge(laboratory)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1020", "2"})
  void checksNoInvariantOnAPlaceholder(String startValue) {
    Declarations declarations =
        new Declarations(
            List.of(),
            List.of(),
            List.of(
                new Invariant("not_negative", new Glob("stock:*"), "int(value.reserved) >= 0")));

    assertThat(createCancellations(startValue).judgeInterleavings(declarations))
        .noneMatch(Judgments::isProven)
        .anyMatch(
            judgment ->
                judgment instanceof Judgment.Undecided doubt
                    && doubt.reason().contains("not_negative cannot be checked"));
  }

  @Test
  void describesAPlaceholderByItsChange() {
    assertThat(
            Judgments.listAnomalous(
                createCancellations("1020").judgeInterleavings(Declarations.NONE)))
        .isNotEmpty()
        .allSatisfy(
            anomaly ->
                assertThat(anomaly.diagnosis().summary() + anomaly.assessment().question())
                    .contains("ends as its unknown start value - 4")
                    .doesNotContain("101"));
  }

  private static ModelLaboratory createCancellations(String startValue) {
    ModelLaboratory laboratory =
        ModelLaboratory.of(
            Map.of("order:s1", "open", "stock:s1#reserved", startValue),
            "/cancel?order=",
            List.of("s1", "s1"),
            (client, id) -> SaleScenarios.cancelOrder(client));
    laboratory.addPlaceholder("stock:s1#reserved");
    return laboratory;
  }

  private static ModelLaboratory createSale(String key, boolean failsLater) {
    return ModelLaboratory.of(
        Map.of(key, "1"),
        "/buy?sku=s1&user=",
        List.of("u1", "u2"),
        (client, user) -> SaleScenarios.buyUnit(client, key, failsLater));
  }

  private static State judge(ModelLaboratory laboratory) {
    return Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE));
  }

  private static final class SaleScenarios {
    static String buyUnit(ModelClient client, String key, boolean failsLater) {
      client.callUnrecordedIf(failsLater && client.readClock() % 100_000 > 50_000);
      if (client.getNumber(key) < 1) {
        return "sold out";
      }
      client.increment(key, -1);
      return "received";
    }

    static String depositAmount(ModelClient client, String amount) {
      client.append("ledger:a7", amount);
      client.set("balance:a7", client.getNumber("balance:a7") + Long.parseLong(amount));
      return "ok";
    }

    static String countView(ModelClient client) {
      client.set("brief:a7", client.getNumber("brief:a7") + 1);
      return "ok";
    }

    static String cancelOrder(ModelClient client) {
      if (!client.get("order:s1").equals("open")) {
        return "ok";
      }
      client.set("order:s1", "cancelled");
      client.increment("stock:s1#reserved", -2);
      return "ok";
    }
  }
}
