package io.raceproof.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.example.jdk.HttpContractApp;
import com.example.redis.ExitingApp;
import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;

/** The agent never keeps a service from working. */
class AgentLifecycleIT {
  @TempDir Path directory;

  @Test
  void killSwitchStopsAndResumesRecordingWithAGap() throws Exception {
    Path killSwitch = directory.resolve("off");
    try (HttpApp app = new HttpApp(startApp("-Draceproof.kill.switch=" + killSwitch))) {
      app.waitForEvent(app.post("/mark", ""), EventKind.ENTRY, "/mark");

      Files.createFile(killSwitch);
      waitUntilRecording(app, false);
      app.post("/orders/1", "");
      Files.delete(killSwitch);
      waitUntilRecording(app, true);
      app.waitForEvent(app.post("/mark", ""), EventKind.ENTRY, "/mark");

      assertThat(app.getJvm().getEvents())
          .noneMatch(event -> HttpApp.isHttpEvent(event, EventKind.ENTRY, "/orders/1"));
      assertThat(app.getJvm().getBatchHeaders())
          .flatMap(BatchHeader::gaps)
          .anyMatch(gap -> gap.cause() == Gap.Cause.DISABLED);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "-Draceproof.service=, RACEPROOF_SERVICE",
    "-Draceproof.collectors=, RACEPROOF_COLLECTORS",
    "-Draceproof.collectors=no-port, host:port",
    "-Draceproof.collectors=127.0.0.1:74500, host:port"
  })
  void badOptionIsNamedAndTheServiceStillRuns(String option, String expectedMessage)
      throws Exception {
    try (InstrumentedJvm jvm = startApp(option)) {
      assertThat(new HttpApp(jvm).post("/mark", "").response().body()).isEqualTo("marked");
      assertThat(jvm.waitForLine("raceproof-agent: not recording")).contains(expectedMessage);
    }
  }

  @Test
  void recordsRequestsServedDuringAGracefulShutdown() throws Exception {
    try (HttpApp app = new HttpApp(startApp("-ea"))) {
      app.post("/exit", "");

      assertThat(app.getJvm().waitForExit())
          .anyMatch(event -> HttpApp.isHttpEvent(event, EventKind.ENTRY, "/mark"));
    }
  }

  /** An exit whose last batch times out has no last seal, and so claims no complete record. */
  @Test
  void noCommandExecutesUnreportedAfterTheLastSeal() throws Exception {
    List<String> unsealedOutputs = new ArrayList<>();
    while (unsealedOutputs.size() < 3) {
      try (RedisProcess redis = new RedisProcess(directory);
          Jedis client = new Jedis(URI.create(redis.getUri()), 60_000);
          InstrumentedJvm jvm = InstrumentedJvm.start(ExitingApp.class, redis.getUri())) {
        jvm.waitForExit();
        if (jvm.getBatchHeaders().stream().noneMatch(header -> header.seal().last())) {
          unsealedOutputs.add(jvm.getOutput());
          continue;
        }
        long recordedCount =
            jvm.getEvents().stream().filter(event -> event.kind() == EventKind.COMMAND).count();
        long gapCount =
            jvm.getBatchHeaders().stream().mapToLong(header -> header.gaps().size()).sum();

        assertThat(Long.parseLong(client.get("count")))
            .isBetween(recordedCount, recordedCount + gapCount);
        return;
      }
    }
    throw new AssertionError("no exit delivered its last seal; outputs: " + unsealedOutputs);
  }

  @Test
  void secondCopyOfTheAgentDoesNothing() throws Exception {
    Path copy =
        Files.copy(
            InstrumentedJvm.AGENT_TARGET.resolve("raceproof-agent.jar"),
            directory.resolve("renamed.jar"));
    try (HttpApp app = new HttpApp(startApp("-javaagent:" + copy))) {
      app.waitForEvent(app.post("/mark", ""), EventKind.ENTRY, "/mark");

      assertThat(app.getJvm().getEvents()).hasSize(1);
    }
  }

  @Test
  void laterCopyOfAContextTakesARelayBranchAndAStaleOneStartsATrace() throws Exception {
    try (HttpApp app = new HttpApp(startApp("-ea"))) {
      URI uri = URI.create(app.getUrl() + "/mark");
      long nowMicros = System.currentTimeMillis() * 1000;
      CausalContext fresh = new CausalContext(7, Label.of(1), nowMicros, nowMicros, 0, false, 0);
      for (CausalContext context :
          List.of(fresh, fresh, new CausalContext(8, Label.of(1), 0, 0, 0, false, 0))) {
        var connection = uri.toURL().openConnection();
        connection.setRequestProperty(CausalContext.HEADER_NAME, context.formatHeader());
        connection.getInputStream().close();
      }

      List<Event> entries = app.waitForEvents(3, event -> event.kind() == EventKind.ENTRY);
      assertThat(entries).map(event -> event.position().traceId()).doesNotContain(8L);
      assertThat(entries)
          .filteredOn(event -> event.position().traceId() == 7)
          .map(event -> StepPath.isRelayStep(event.getPath().getStep(1)))
          .containsExactlyInAnyOrder(false, true);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "okhttp | okhttp3 | OkHttpClient | '' | no method interceptors",
        "tomcat | org.apache.coyote | Response | void doWrite(java.nio.ByteBuffer content) {} | no member org.apache.coyote.Response.getRequest"
      })
  void hookThatDoesNotFitItsLibraryTurnsOffBeforeItRuns(
      String library, String packageName, String className, String members, String expectedReason)
      throws Exception {
    Path source =
        Files.writeString(
            directory.resolve(className + ".java"),
            "package %s; class %s { %s public static void main(String[] arguments) {} }"
                .formatted(packageName, className, members));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-d", directory.toString(), source.toString()))
        .isZero();
    String mainClass = packageName + "." + className;
    try (InstrumentedJvm jvm =
        new InstrumentedJvm(List.of("-cp", directory.toString(), mainClass))) {
      jvm.waitForExit();

      assertThat(jvm.getUnwatched())
          .containsExactly(
              new UnwatchedOperation(
                  library, "unsupported version: " + mainClass + ": " + expectedReason, 1));
    }
  }

  private static InstrumentedJvm startApp(String option) throws IOException {
    return new InstrumentedJvm(
        List.of(
            option, "-cp", System.getProperty("java.class.path"), HttpContractApp.class.getName()));
  }

  private static void waitUntilRecording(HttpApp app, boolean expected) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                app.post("/mark", "")
                        .response()
                        .headers()
                        .firstValue(CausalContext.HEADER_NAME)
                        .isPresent()
                    == expected);
  }
}
