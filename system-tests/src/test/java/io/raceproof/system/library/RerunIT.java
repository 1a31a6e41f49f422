package io.raceproof.system.library;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.state.RerunScenarios;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import redis.clients.jedis.Jedis;

/** A rerun exits with 0 only on a build that did the recorded work without harm. */
class RerunIT extends ScenarioContract {
  RerunIT() {
    super(RerunScenarios.BUGS, List.of());
  }

  @Override
  protected List<Object> listArguments() {
    return List.of(
        "-cp",
        CLASS_PATH + File.pathSeparator + directory.resolve("classes"),
        RerunScenarios.class.getName(),
        redisPort,
        servicePort);
  }

  @Override
  void startServices() throws IOException {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      // The contract uses one id a second.
      for (long id = RequestPairs.FIRST_ID;
          id <= RequestPairs.FIRST_ID + TIMEOUT.toSeconds();
          id++) {
        redis.set("sale:" + id, Integer.toString(RerunScenarios.INITIAL_STOCK));
        redis.set("wallet:" + id, Integer.toString(RerunScenarios.INITIAL_BALANCE));
        redis.set("funding:wallet:" + id, "voucher");
      }
    }
    startService(writeConfiguration("cluster", Map.of(), List.of("coupon:*:credit", "wallet:*")));
  }

  @Override
  void checkReports() throws IOException {
    Path coupon = exportBundle("coupon");
    Path sale = exportBundle("sale");
    Path wallet = exportBundle("wallet");
    stopCluster();
    // Gives every rerun another build digest than the recorded one.
    Files.writeString(
        Files.createDirectory(directory.resolve("classes")).resolve("Unused.class"), "unused");

    assertThat(rerunBundle(wallet, "decrement")).isEqualTo(3);
    assertThat(rerunBundle(wallet, "decrement-checked")).isZero();
    assertThat(rerunBundle(wallet, "decrement-checked", "--recorded")).isEqualTo(3);
    assertThat(rerunBundle(wallet, "decrement-checked-unless-voucher")).isIn(1, 3);
    assertThat(rerunBundle(wallet, "decrement-checked-unless-prefix")).isIn(1, 3);
    assertThat(rerunBundle(wallet, "decrement-checked-only-voucher")).isZero();
    assertThat(rerunBundle(sale, "unchanged")).isEqualTo(1);
    Map<String, Integer> expected =
        Map.of(
            "remembering",
            1,
            "idle",
            3,
            "undeclared",
            3,
            "atomic",
            0,
            "lock",
            0,
            "lock-expires",
            3,
            "lock-ignored",
            3,
            "retry-then-refuse",
            0,
            "retry-then-overwrite",
            3,
            "lock-released-by-loser",
            3);
    Map<String, Integer> actual = new HashMap<>();
    for (String build : expected.keySet()) {
      actual.put(build, rerunBundle(coupon, build));
    }
    // The timer may end within a step, and the harm is then proven.
    assertThat(rerunBundle(coupon, "backoff")).as("backoff, besides %s", actual).isIn(1, 3);
    assertThat(actual).isEqualTo(expected);
    assertThat(rerunBundle(coupon, "timed-wait")).as("timed-wait").isEqualTo(3);
    assertThat(rerunBundle(coupon, "lock-unless-exempt")).isEqualTo(3);
    assertThat(rerunBundle(coupon, "cached-lock")).as("cached-lock").isIn(1, 3);
    assertThat(rerunBundle(coupon, "lock-of-second")).isIn(1, 3);
    assertThat(rerunBundle(coupon, "lock-of-day")).isIn(1, 3);
    assertThat(rerunBundle(coupon, "lock-of-local-day")).isIn(1, 3);
    assertThat(rerunBundle(coupon, "lock-of-month")).isIn(1, 3);
    assertThat(rerunBundle(coupon, "lock-of-monotonic-minute")).isIn(1, 3);
    assertThat(List.of(rerunBundle(sale, "unchecked"), rerunBundle(coupon, "unchecked")))
        .containsOnly(3);
    checkSecondInstance(coupon);
  }

  private void checkSecondInstance(Path singleInstanceBundle) throws IOException {
    Bundle original = BundleFile.readBundle(singleInstanceBundle);
    Path bundle =
        Files.write(
            directory.resolve("replicated.bundle"),
            BundleFile.encodeBundle(
                new Bundle(
                    original.finding(),
                    original.candidate(),
                    original.proof(),
                    List.of("scenarios"))));
    Map<String, Integer> expected =
        Map.of(
            "lock",
            0,
            "lock-in-namespace",
            0,
            "lock-of-host",
            3,
            "lock-of-pod",
            3,
            "lock-of-slot",
            3,
            "file-lock",
            3);
    Map<String, Integer> actual = new HashMap<>();
    for (String build : expected.keySet()) {
      actual.put(build, rerunBundle(bundle, build));
    }
    assertThat(actual).isEqualTo(expected);
  }

  /** The configuration lacks the declaration that names the coupon's harm. */
  private int rerunBundle(Path bundle, String build) throws IOException {
    return rerunBundle(bundle, build, "--recorded=false");
  }

  private int rerunBundle(Path bundle, String build, String option) throws IOException {
    return getExitStatus(
        "replay",
        bundle,
        option,
        "--config="
            + writeConfiguration(
                build,
                Map.of(
                    "env",
                    Map.of(
                        "BUILD",
                        build,
                        "POD_NAME",
                        "shop-0",
                        "SLOT",
                        "blue",
                        "LOCK_NAMESPACE",
                        "shop"))));
  }

  private Path exportBundle(String scenario) throws IOException {
    String id =
        listReproduced().stream()
            .filter(finding -> finding.required("resources").path(0).asText().startsWith(scenario))
            .findFirst()
            .orElseThrow()
            .required("id")
            .asText();
    Path bundle = directory.resolve(scenario + ".bundle");
    assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
    return bundle;
  }
}
