package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored form that no serial order has is an anomaly only if its reader answers wrongly. */
class RecoveringReaderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reproducesAnOldSnapshotUnlessItsReaderAppliesTheLaterEntries(boolean appliesLog) {
    boolean reproduced =
        isReproduced(
            Map.of("version:a7", "1", "snapshot:a7", "1/10"),
            (client, argument) -> {
              client.increment("version:a7", 1);
              long version = client.getNumber("version:a7");
              client.set("snapshot:a7", version + "/" + 10 * version);
            },
            "snapshot:a7",
            client -> {
              String[] snapshot = client.get("snapshot:a7").split("/", -1);
              if (!appliesLog) {
                return snapshot[1];
              }
              client.get("entries:a7:" + snapshot[0]);
              long entryCount = client.getNumber("version:a7") - Long.parseLong(snapshot[0]);
              return Long.toString(Long.parseLong(snapshot[1]) + 10 * entryCount);
            });

    assertThat(reproduced).isEqualTo(!appliesLog);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reproducesAStaleIndexEntryUnlessItsReaderVerifiesIt(boolean verifies) {
    Function<String, Function<ModelClient, String>> pages =
        state ->
            client ->
                Boolean.toString(
                    client.get("index:a7:" + state) != null
                        && (!verifies || state.equals(client.get("state:a7"))));
    ModelLaboratory laboratory =
        createLaboratory(
            Map.of("state:a7", "11", "index:a7:11", "a7"),
            (client, state) -> {
              client.delete("index:a7:" + client.get("state:a7"));
              client.set("state:a7", state);
              client.set("index:a7:" + state, "a7");
            });
    List.of("22", "33")
        .forEach(state -> laboratory.setPage("index:a7:" + state, pages.apply(state)));

    assertThat(isReproduced(laboratory)).isEqualTo(!verifies);
  }

  @ParameterizedTest
  @CsvSource({"false, ''", "true, ''", "false, days", "true, days"})
  void reproducesAStaleSummaryUnlessItsReaderValidatesItInMemory(boolean validates, String unit) {
    boolean reproduced = isSummaryReproduced(1, unit, client -> readTotal(client, validates, unit));

    assertThat(reproduced).isEqualTo(!validates);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "5, true", "2, false"})
  void reproducesASummaryThatIsStaleInTheSeedUnlessItsReaderValidatesIt(
      int paymentCount, boolean validates) {
    assertThat(isSummaryReproduced(paymentCount, "", client -> readTotal(client, validates, "")))
        .isEqualTo(!validates);
  }

  @Test
  void reproducesAStaleSummaryWhoseReaderOnlyShowsTheMismatch() {
    assertThat(
            isSummaryReproduced(
                2,
                "",
                client ->
                    client.get("payments:a7")
                        + " "
                        + (client.getNumber("payments:a7")
                            == client.getNumber("summary:a7#count"))))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reproducesAStaleSummaryWhoseAverageIsRightByCoincidence(boolean usesThreshold) {
    boolean reproduced =
        isSummaryReproduced(
            1,
            "",
            client -> {
              long average =
                  client.getNumber("summary:a7#total")
                      / Math.max(1, client.getNumber("summary:a7#count"));
              return client.get("payments:a7")
                  + " "
                  + (usesThreshold ? Boolean.toString(average >= 30) : Long.toString(average));
            });

    assertThat(reproduced).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"manager, false", "clerk, false", "manager, true"})
  void reproducesAStaleDocumentWhoseFirstFieldIsRight(String oldRole, boolean validates) {
    Function<ModelClient, String> page =
        client -> {
          String document = client.get("permissions:a7");
          if (document == null) {
            document = "{\"id\":\"a7\",\"role\":\"" + client.get("role:a7") + "\"}";
            client.set("permissions:a7", document);
          } else if (validates) {
            String role = client.get("role:a7");
            document = document.contains(role) ? document : role;
          }
          return document.contains("manager") ? "allowed" : "forbidden";
        };
    ModelLaboratory laboratory =
        new ModelLaboratory(
            Map.of("role:a7", oldRole),
            List.of(
                new ModelScenario.Request(ModelScenario.PAGE_PREFIX + "?account=a7", page),
                new ModelScenario.Request(
                    "/revoke?account=a7",
                    client -> {
                      client.delete("permissions:a7");
                      client.set("role:a7", "viewer");
                      return "ok";
                    })),
            false);

    assertThat(isReproduced(laboratory)).isEqualTo(!validates);
  }

  private static String readTotal(ModelClient client, boolean validates, String unit) {
    long paymentCount = client.getNumber("payments:a7");
    long cachedCount = client.getNumber("summary:a7#count");
    String total = client.get("summary:a7#total");
    return validates && cachedCount != paymentCount ? 30 * paymentCount + unit : total;
  }

  private static boolean isSummaryReproduced(
      int paymentCount, String unit, Function<ModelClient, String> page) {
    return isReproduced(
        Map.of(
            "payments:a7",
            Integer.toString(paymentCount),
            "summary:a7#count",
            "1",
            "summary:a7#total",
            30 + unit),
        (client, argument) -> {
          long count = client.getNumber("summary:a7#count") + 1;
          client.runLocked(
              () -> {
                client.set("summary:a7#count", count);
                client.set("summary:a7#total", 30 * count + unit);
                return client.increment("payments:a7", 1);
              });
        },
        "summary:a7",
        page);
  }

  private static boolean isReproduced(
      Map<String, String> seed,
      BiConsumer<ModelClient, String> writer,
      String key,
      Function<ModelClient, String> page) {
    ModelLaboratory laboratory = createLaboratory(seed, writer);
    laboratory.setPage(key, page);
    return isReproduced(laboratory);
  }

  private static ModelLaboratory createLaboratory(
      Map<String, String> seed, BiConsumer<ModelClient, String> writer) {
    return new ModelLaboratory(
        seed,
        Stream.of("22", "33")
            .map(
                argument ->
                    new ModelScenario.Request(
                        "/change?account=a7&argument=" + argument,
                        client -> {
                          writer.accept(client, argument);
                          return "ok";
                        }))
            .toList(),
        false);
  }

  private static boolean isReproduced(ModelLaboratory laboratory) {
    HarmOracle oracle =
        new HarmOracle(laboratory.createTrial(false), Declarations.NONE, laboratory);
    return laboratory.listInterleavings(List.of()).stream()
        .map(oracle::judgeRun)
        .anyMatch(Judgment.Anomalous.class::isInstance);
  }
}
