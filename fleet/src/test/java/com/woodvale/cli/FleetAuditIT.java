package com.woodvale.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.woodvale.scenario.Variant;
import com.woodvale.scenario.Variants;
import com.woodvale.score.AuditedFlow;
import com.woodvale.util.Json;
import com.woodvale.util.Threads;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/fleet audit}: real processes and Redis, with no agent. */
class FleetAuditIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(6);
  @TempDir Path directory;
  private Process process;

  @AfterEach
  void stopFleet() throws InterruptedException {
    process.destroy();
    waitForExit();
  }

  @Test
  void everyRaceDoesHarmAndNoTwinDoes() throws Exception {
    List<AuditedFlow> flows = runAudit("--corpus");
    assertThat(flows)
        .filteredOn(flow -> flow.counts().harms() > 0)
        .extracting(AuditedFlow::flow)
        .containsExactlyElementsOf(
            Variants.ALL.stream()
                .filter(variant -> variant.expectation().isRace())
                .map(Variant::name)
                .toList());
  }

  @Test
  void racesInsideDeepCheckoutsDoHarmAndTheirTwinsDoNot() throws Exception {
    assertThat(runAudit("--depth=15-40", "--rows=1,3,90,91,92", "--trial-rate=0.25"))
        .anyMatch(flow -> flow.flow().equals(Variants.DEEP_CHECKOUT.name()))
        .anyMatch(flow -> flow.row() == 92)
        .allMatch(flow -> flow.expectation().isRace() == (flow.counts().harms() > 0));
  }

  @Test
  void everySqlRaceOfTheCorpusDoesHarmAndNoTwinDoes() throws Exception {
    assertThat(runAudit("--sql=postgresql", "--rows=80,81,82,83,84,85"))
        .isNotEmpty()
        .allMatch(flow -> flow.expectation().isRace() == (flow.counts().harms() > 0));
  }

  @Test
  void springServicesLoseAnUpdateOnlyWithoutALock() throws Exception {
    assertThat(
            runAudit(
                "--spring",
                "--sql=postgresql",
                "--services=3",
                "--depth=3",
                "--rows=25",
                "--checkout-rate=1"))
        .filteredOn(flow -> flow.counts().harms() > 0)
        .extracting(AuditedFlow::flow)
        .containsExactly("row/read-committed");
    assertThat(directory.resolve("data/logs").toFile().listFiles())
        .anySatisfy(log -> assertThat(log).content().contains("Started ServiceMain"));
  }

  @Test
  void queuesOnRabbitMqReorderOnlyWithTwoConsumers() throws Exception {
    assertThat(runAudit("--rabbitmq", "--flows=parcel"))
        .filteredOn(flow -> flow.row() > 0 && flow.counts().harms() > 0)
        .extracting(AuditedFlow::flow)
        .containsExactly("parcel/two-consumers");
    assertThat(directory.resolve("data/rabbitmq/local@localhost.log"))
        .content()
        .contains("authenticated");
  }

  @Test
  void fixedBuildDoesNoHarm() throws Exception {
    assertThat(runAudit("--fixed", "--corpus", "--twin-copies=0", "--plain"))
        .isNotEmpty()
        .allMatch(flow -> flow.counts().harms() == 0);
  }

  /** With seed 1 the chain uses Lettuce, which takes seconds to initialize in each process. */
  @Test
  void servicesInitializeTheirClientsBeforeTheFirstTrial() throws Exception {
    startAudit(
        List.of(
            "--seconds=1",
            "--seed=1",
            "--processes=2",
            "--flows=approval/chain",
            "--trial-rate=0",
            "--checkout-rate=0",
            "--jvm-option=-Xlog:class+load:file=classes-%p.txt"));
    waitForExit();

    File[] classLogs =
        directory.resolve("data").toFile().listFiles((parent, name) -> name.startsWith("classes-"));
    assertThat(classLogs)
        .hasSize(3)
        .allSatisfy(log -> assertThat(log).content().contains("io.lettuce.core.RedisClient "));
  }

  @Test
  void terminationLeavesNoProcess() throws Exception {
    startAudit(List.of("--seconds=600", "--demo"));
    Threads.waitUntil(
        "the last service has started",
        TIMEOUT,
        () -> {
          assertThat(process.isAlive()).as("bin/fleet is running").isTrue();
          String[] logFiles = directory.resolve("data/logs").toFile().list();
          return logFiles != null && logFiles.length == 5 && process.children().count() == 5;
        });
    List<ProcessHandle> children = process.children().toList();
    process.destroy();
    waitForExit();
    assertThat(children).hasSize(5).noneMatch(ProcessHandle::isAlive);
  }

  private List<AuditedFlow> runAudit(String... extraOptions) throws Exception {
    List<String> options =
        new ArrayList<>(
            List.of("--seconds=4", "--processes=2", "--hot-rows", "--hot-rate=50", "--json"));
    options.addAll(List.of(extraOptions));
    startAudit(options);
    waitForExit();
    AuditCommand.Result result =
        Json.readFile(directory.resolve("output.json"), AuditCommand.Result.class);
    assertThat(result.errors()).isEmpty();
    assertThat(process.exitValue()).isZero();
    assertThat(result.flows()).allMatch(flow -> flow.counts().completed() > 0);
    return result.flows();
  }

  private void startAudit(List<String> options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("raceproof.root") + "/bin/fleet",
                "audit",
                "--data-dir=" + directory.resolve("data")));
    command.addAll(options);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(directory.resolve("output.json").toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("RACEPROOF_SKIP_BUILD", "1");
    process = builder.start();
  }

  private void waitForExit() throws InterruptedException {
    assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }
}
