package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.ResourceDeclaration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Designs that tolerate a race, and the bugs that differ least from them. No proof may hold for the
 * former.
 */
class ToleratedRaceTest {
  @ParameterizedTest
  @CsvSource({"capped, ANOMALY", "proportional, ANOMALY", "threshold, ANOMALY"})
  void exceededLimitIsAnAnomalyHoweverItIsBilled(String billing, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(Map.of("views:c7", "999"), ToleratedRaceTest::serveAdvertisement);
    setReader(
        laboratory,
        "views:c7",
        client -> {
          long count = client.getNumber("views:c7");
          if (count >= 1000 || !billing.equals("threshold")) {
            long billed = billing.equals("proportional") ? count : Math.min(count, 1000);
            client.post("/charges", "{\"amount\":" + 2 * billed + "}", "");
          }
          return "ok";
        });

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({"merge, ANOMALY", "chargeEach, PROVEN", "keep, ANOMALY"})
  void duplicateIsProvenOnlyIfALaterStepChargesEach(String release, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of(),
            (client, user) -> {
              if (client.get("drafts:c7") != null) {
                return "already submitted";
              }
              client.append("drafts:c7", "draft");
              return "accepted";
            });
    setReader(
        laboratory,
        "drafts:c7",
        client -> {
          String drafts = client.get("drafts:c7");
          if (drafts == null) {
            return "no draft";
          }
          int count = release.equals("chargeEach") ? drafts.split(",", -1).length : 1;
          client.post("/charges", "{\"amount\":" + 3600 * count + "}", "");
          if (!release.equals("keep")) {
            client.delete("drafts:c7");
          }
          return "ok";
        });

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({"true, false, ANOMALY", "true, true, ANOMALY", "false, false, ANOMALY"})
  void silentDuplicateIsAnAnomalyEvenInABusinessKey(
      boolean consumed, boolean declared, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of(),
            (client, user) -> {
              if (client.get("alerts:c7") == null) {
                client.append("alerts:c7", "down");
              }
              return "ok";
            });
    Function<ModelClient, String> reader = client -> String.valueOf(client.get("alerts:c7"));
    if (consumed) {
      setReader(laboratory, "alerts:c7", reader);
    } else {
      laboratory.setPage("alerts:c7", reader);
    }
    ResourceDeclaration business =
        new ResourceDeclaration(new Glob("alerts:*"), ResourceDeclaration.Kind.BUSINESS);

    assertVerdict(laboratory, declared ? List.of(business) : List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({"2, ANOMALY", "3, ANOMALY", "1000, ANOMALY"})
  void sharedChoiceIsAnAnomaly(int deskCount, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of(),
            (client, user) -> {
              String cases = client.get("cases:c7");
              int count = cases == null ? 0 : cases.split(",", -1).length;
              String desk = "desk" + (count % deskCount);
              client.append("cases:c7", desk);
              return "{\"desk\":\"" + desk + "\"}";
            });
    setReader(
        laboratory,
        "cases:c7",
        client -> {
          if (String.valueOf(client.get("cases:c7")).contains("desk1")) {
            client.post("/charges", "{\"amount\":900}", "");
          }
          return "ok";
        });

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({
    "brief:recent:c7, 500, ANOMALY",
    "brief:recent:c7, 100, ANOMALY",
    "paid:c7, 500, PROVEN"
  })
  void flagThatExpiresIsNoSingleUse(String flag, int balance, Judgments.State expected) {
    ModelLaboratory laboratory =
        new ModelLaboratory(
            Map.of("wallet:c7", Integer.toString(balance)),
            Stream.of(70, 80)
                .map(
                    amount ->
                        new ModelScenario.Request(
                            "/pay?account=c7&amount=" + amount,
                            client -> {
                              if (client.get(flag) != null
                                  || client.getNumber("wallet:c7") < amount) {
                                return "refused";
                              }
                              client.set(flag, 1);
                              client.increment("wallet:c7", -amount);
                              return "paid";
                            }))
                .toList(),
            true);

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({"'', ANOMALY", "',\"taken\":1', ANOMALY"})
  void counterThatSaturatesAtZeroIsAnAnomaly(String claim, Judgments.State expected) {
    ModelScenario.Request request =
        new ModelScenario.Request(
            "/read?account=c7",
            client -> {
              if (client.getNumber("unread:c7") == 0) {
                return "{\"error\":\"none\"}";
              }
              client.evaluate(
                  "unread:c7",
                  "take",
                  count -> Long.toString(Math.max(0, Long.parseLong(count) - 1)));
              return "{\"unread\":" + client.getNumber("unread:c7") + claim + "}";
            });

    assertVerdict(
        new ModelLaboratory(Map.of("unread:c7", "1"), List.of(request, request), false),
        List.of(),
        expected);
  }

  @ParameterizedTest
  @CsvSource({"every, ANOMALY", "first, ANOMALY", "withFee, ANOMALY"})
  void secondBatchIsAnAnomaly(String settlement, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of(),
            (client, user) -> {
              String batches = client.get("batches:c7");
              long total = user.equals("u17") ? 1200 : 1900;
              if (batches != null) {
                total += parseElements(batches).stream().mapToLong(Long::parseLong).sum();
                client.delete("batches:c7");
              }
              client.append("batches:c7", Long.toString(total));
              return "ok";
            });
    setReader(
        laboratory,
        "batches:c7",
        client -> {
          parseElements(client.get("batches:c7")).stream()
              .limit(settlement.equals("first") ? 1 : 2)
              .map(total -> Long.parseLong(total) + (settlement.equals("withFee") ? 30 : 0))
              .forEach(total -> client.post("/charges", "{\"amount\":" + total + "}", ""));
          return "ok";
        });

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({"event, ANOMALY", "'', PROVEN"})
  void rewoundCheckpointIsProvenOnlyByARepeatedCharge(String keyPrefix, Judgments.State expected) {
    BiFunction<ModelClient, String, String> relay =
        (client, user) -> {
          long start = client.getNumber("checkpoint:c7");
          long end = Math.min(2, start + (user.equals("u17") ? 1 : 5));
          for (long offset = start + 1; offset <= end; offset++) {
            client.post(
                "/charges",
                "{\"account\":\"c7\",\"event\":" + offset + "}",
                keyPrefix.isEmpty() ? "" : keyPrefix + offset);
          }
          if (end > start) {
            client.set("checkpoint:c7", end);
          }
          return "ok";
        };
    ModelLaboratory laboratory = createLaboratory(Map.of("checkpoint:c7", "0"), relay);
    setReader(laboratory, "checkpoint:c7", client -> relay.apply(client, "u39"));

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"u17", "u28"})
  void lostMaximumThatDecidesNothingIsAnAnomaly(String highestBidder) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of("bid:c7", "100"),
            (client, user) -> {
              long bid = user.equals(highestBidder) ? 900 : 500;
              if (client.getNumber("bid:c7") < bid) {
                client.set("bid:c7", bid);
              }
              return "ok";
            });

    assertVerdict(laboratory, List.of(), Judgments.State.ANOMALY);
  }

  @ParameterizedTest
  @CsvSource({"true, false, ANOMALY", "true, true, ANOMALY", "false, false, ANOMALY"})
  void orphanIsNoStaleCopy(boolean removed, boolean shown, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of("listing:c7", "active"),
            (client, user) -> {
              if (user.equals("u17")) {
                client.delete("listing:c7");
                client.delete("watchers:c7");
              } else if (client.get("listing:c7") != null) {
                client.set("watchers:c7", user);
              }
              return "ok";
            });
    setReader(
        laboratory,
        "listing:c7",
        client -> {
          if (client.get("listing:c7") != null) {
            client.get("watchers:c7");
          } else if (removed) {
            client.delete("watchers:c7");
          }
          return "ok";
        });
    if (shown) {
      laboratory.setPage("watchers:c7", client -> String.valueOf(client.get("watchers:c7")));
    }

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryThatCountsItsConflictsIsNotReported(boolean returnsAttemptCount) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of("balance:c7", "3000"),
            (client, user) ->
                RetryScenarios.spendWithRetry(
                    client, user.equals("u17") ? 800 : 900, returnsAttemptCount));

    assertThat(judgeInterleavings(laboratory, List.of())).noneMatch(Judgments::isProven);
  }

  /** {@link ModelClient} tells sites apart only in a class with this suffix. */
  private static final class RetryScenarios {
    static String spendWithRetry(ModelClient client, long amount, boolean returnsAttemptCount) {
      for (int attemptCount = 1; ; attemptCount++) {
        long balance = client.getNumber("balance:c7");
        if (client.compareAndSet("balance:c7", balance, balance - amount)) {
          client.post("/charges", "{\"amount\":" + amount + "}", "");
          return "{\"balance\":%d,\"attempts\":%d}"
              .formatted(balance - amount, returnsAttemptCount ? attemptCount : 0);
        }
        client.increment("conflicts:c7", 1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "brief:recent:c7, 800, ANOMALY",
    "brief:recent:c7, 700, PROVEN",
    "paid:c7, 800, PROVEN"
  })
  void differentChargesBehindACooldownAreAnAnomaly(
      String flag, int secondAmount, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of(),
            (client, user) -> {
              if (client.get(flag) != null) {
                return "refused";
              }
              int amount = user.equals("u17") ? 700 : secondAmount;
              client.set(flag, 1);
              client.post("/charges", "{\"account\":\"c7\",\"amount\":" + amount + "}", "");
              client.increment("wallet:" + user, amount);
              return "paid";
            });

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({
    "script, subtotal, false, ANOMALY",
    "clamp, subtotal, false, ANOMALY",
    "clamp, subtotal, true, ANOMALY",
    "clamp, ok, false, ANOMALY",
    "clamp, ok, true, ANOMALY",
    "guard, subtotal, true, ANOMALY",
    "clamp, amount, false, ANOMALY",
    "script, ok, false, ANOMALY",
    "guard, ok, true, ANOMALY"
  })
  void counterThatSaturatesAtItsLimitIsAnAnomaly(
      String write, String answer, boolean setsFlag, Judgments.State expected) {
    ModelScenario.Request request =
        new ModelScenario.Request(
            "/plus?account=c7",
            client -> {
              if (client.getNumber("quantity:c7") >= 10) {
                return "{\"error\":\"limit\"}";
              }
              Function<String, String> addition =
                  count -> Long.toString(Math.min(10, Long.parseLong(count) + 1));
              if (write.equals("script")) {
                client.evaluate("quantity:c7", "add", addition);
              } else {
                client.updateValue("quantity:c7", addition, write.equals("guard"));
              }
              if (setsFlag) {
                client.set("dirty:c7", "yes");
              }
              return switch (answer) {
                case "subtotal" -> "{\"subtotal\":" + 250 * client.getNumber("quantity:c7") + "}";
                case "amount" -> "{\"added\":1}";
                default -> "ok";
              };
            });
    Supplier<ModelLaboratory> laboratory =
        () -> new ModelLaboratory(Map.of("quantity:c7", "9"), List.of(request, request), false);
    ResourceDeclaration business =
        new ResourceDeclaration(new Glob("quantity:*"), ResourceDeclaration.Kind.BUSINESS);

    assertVerdict(laboratory.get(), List.of(), expected);
    assertVerdict(laboratory.get(), List.of(business), Judgments.State.ANOMALY);
  }

  @ParameterizedTest
  @CsvSource({"true, 200, ANOMALY", "true, 1, ANOMALY", "false, 200, ANOMALY"})
  void guardedUpdateAtItsLimitIsAnAnomaly(
      boolean returnsRowCount, int resultCode, Judgments.State expected) {
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of("level:c7", "4"),
            (client, user) -> {
              if (client.getNumber("level:c7") >= 5) {
                return "{\"error\":\"limit\"}";
              }
              long rowCount =
                  client.updateValue(
                      "level:c7",
                      level -> Long.toString(Math.min(5, Long.parseLong(level) + 1)),
                      /* guarded= */ true);
              return "{\"code\":%d,\"raised\":%d}"
                  .formatted(resultCode, returnsRowCount ? rowCount : 1);
            });

    assertVerdict(laboratory, List.of(), expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "100, 70"})
  void guardedDecrementThatIgnoresItsRowCountIsAnAnomaly(long startValue, long amount) {
    ModelScenario.Request request =
        new ModelScenario.Request(
            "/hit?player=c7&damage=" + amount,
            client -> {
              if (client.getNumber("shield:c7") < amount) {
                return "{\"error\":\"empty\"}";
              }
              client.updateValue(
                  "shield:c7",
                  left ->
                      Long.parseLong(left) < amount ? left : "" + (Long.parseLong(left) - amount),
                  /* guarded= */ true);
              return "ok";
            });
    ResourceDeclaration business =
        new ResourceDeclaration(new Glob("shield:*"), ResourceDeclaration.Kind.BUSINESS);

    for (List<ResourceDeclaration> resources :
        List.of(List.<ResourceDeclaration>of(), List.of(business))) {
      assertVerdict(
          new ModelLaboratory(
              Map.of("shield:c7", Long.toString(startValue)), List.of(request, request), true),
          resources,
          Judgments.State.ANOMALY);
    }
  }

  /** Only its owner's intent makes this limit soft, so its runs are those of an exceeded limit. */
  @Test
  void softLimitThatNoCodeCapsIsAnAnomaly() {
    ModelLaboratory laboratory =
        createLaboratory(Map.of("views:c7", "999"), ToleratedRaceTest::serveAdvertisement);

    assertVerdict(laboratory, List.of(), Judgments.State.ANOMALY);
  }

  private static String serveAdvertisement(ModelClient client, String user) {
    if (client.getNumber("views:c7") >= 1000) {
      return "default";
    }
    client.increment("views:c7", 1);
    return "sponsored";
  }

  private static List<String> parseElements(String list) {
    return list == null ? List.of() : Tokens.streamWords(list).toList();
  }

  private static ModelLaboratory createLaboratory(
      Map<String, String> seed, BiFunction<ModelClient, String, String> handler) {
    return new ModelLaboratory(
        seed,
        Stream.of("u17", "u28")
            .map(
                user ->
                    new ModelScenario.Request(
                        "/submit?account=c7&user=" + user, client -> handler.apply(client, user)))
            .toList(),
        false);
  }

  private static void setReader(
      ModelLaboratory laboratory, String key, Function<ModelClient, String> handler) {
    laboratory.setReaders(key, List.of(handler));
  }

  private static List<Judgment> judgeInterleavings(
      ModelLaboratory laboratory, List<ResourceDeclaration> resources) {
    Dependency charges =
        new Dependency(
            new Glob("POST"),
            new Glob("*/charges"),
            Dependency.Kind.EFFECT,
            Dependency.IdempotencyKey.DEFAULT,
            true);
    HarmOracle oracle =
        new HarmOracle(
            laboratory.createTrial(false),
            new Declarations(List.of(charges), resources, List.of(), Duration.ofSeconds(60)),
            laboratory);

    return laboratory.listInterleavings(List.of()).stream().map(oracle::judgeRun).toList();
  }

  private static void assertVerdict(
      ModelLaboratory laboratory, List<ResourceDeclaration> resources, Judgments.State expected) {
    assertThat(Judgments.getState(judgeInterleavings(laboratory, resources))).isEqualTo(expected);
  }
}
