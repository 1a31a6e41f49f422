package io.raceproof.system.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.json.Json;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A service with bugs and correct twins on a real broker, from the agent to the verdicts. The
 * system property {@code test.client.jar} selects another version of the client library.
 */
abstract class BrokerContract {
  private static final Duration TIMEOUT =
      Duration.ofSeconds(Long.getLong("test.timeout.seconds", 600));
  static final List<String> JAVA =
      List.of(JdkTools.getPath("java"), "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  static final String CLASS_PATH = System.getProperty("java.class.path");

  private final int basePort =
      Integer.getInteger("test.base.port", 20_000 + 110 * ThreadLocalRandom.current().nextInt(100));
  final int brokerPort = basePort + 100;
  private final int redisPort = basePort + 104;
  private final int servicePort = basePort + 103;
  private final List<Process> processes = new ArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Class<?> service;
  private final List<String> bugs;
  private final List<String> twins;

  BrokerContract(Class<?> service, List<String> bugs, List<String> twins) {
    this.service = service;
    this.bugs = bugs;
    this.twins = twins;
  }

  @Test
  void confirmsEveryBugAndNoTwin() throws Exception {
    startBroker();
    startProcess("redis", "redis-server", "--bind", "127.0.0.1", "--port", redisPort, "--save", "");
    startService();
    sendTraffic();

    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(2))
        .untilAsserted(
            () -> {
              JsonNode findings =
                  runRaceproof(
                      "findings", "--state=all", "--json", "--api=http://127.0.0.1:" + basePort);
              assertThat(listScenarios(findings, "pending")).as("%s", findings).isEmpty();
              assertThat(listScenarios(findings, "confirmed"))
                  .as("%s", findings)
                  .hasSameElementsAs(bugs);
              assertThat(listScenarios(findings, "refuted")).as("%s", findings).containsAll(twins);
            });
    assertThat(directory.resolve("service.log")).content().doesNotContain("raceproof-agent:");
    checkBundle("spread:");
  }

  private void checkBundle(String keyPrefix) throws IOException {
    String api = "--api=http://127.0.0.1:" + basePort;
    String id =
        runRaceproof("findings", "--json", api)
            .valueStream()
            .filter(finding -> finding.required("resources").path(0).asText().startsWith(keyPrefix))
            .findFirst()
            .orElseThrow()
            .required("id")
            .asText();
    Path bundle = directory.resolve("report.bundle");
    assertThat(getExitStatus("export", id, "--output", bundle, api)).isZero();
    String recorded =
        BundleFile.readBundle(bundle).candidate().traces().stream()
            .flatMap(trace -> trace.events().stream())
            .map(
                event ->
                    event.operation().request().toUtf8() + event.operation().seedHints().toUtf8())
            .collect(Collectors.joining());
    assertThat(recorded)
        .contains("card=", "Authorization")
        .doesNotContain("4111111111111111", "opensesame");
    assertThat(
            getExitStatus("replay", bundle, "--config", writeConfiguration("raceproof", Map.of())))
        .isEqualTo(1);
    assertThat(
            getExitStatus(
                "replay", bundle, "--config", writeConfiguration("fixed", Map.of("FIXED", "1"))))
        .isZero();
  }

  private int getExitStatus(Object... arguments) throws IOException {
    return Commands.awaitExit(
        startProcess("raceproof", Release.getCurrent().getScript(), List.of(arguments)));
  }

  @AfterEach
  void stopProcesses() throws IOException {
    processes.stream().flatMap(Process::descendants).forEach(ProcessHandle::destroyForcibly);
    processes.forEach(Commands::killProcess);
    getExitStatus("cluster", "stop", "--data-dir", directory.resolve("cluster"));
  }

  /** Starts a broker on {@link #brokerPort}. It may also use the next two ports. */
  abstract void startBroker() throws IOException;

  private List<Object> listArguments() {
    String classPath =
        System.getProperty("test.client.jar", CLASS_PATH) + File.pathSeparator + CLASS_PATH;
    return List.of("-cp", classPath, service.getName(), brokerPort, redisPort, servicePort);
  }

  private Path writeConfiguration(String name, Map<String, String> environment) throws IOException {
    Path file = directory.resolve(name + ".json");
    Map<String, Object> entry =
        Map.of(
            "command",
            Commands.buildProcess(JAVA, listArguments()).command(),
            "port",
            servicePort,
            "env",
            environment);
    Json.MAPPER.writeValue(file.toFile(), Map.of("services", Map.of("scenarios", entry)));
    return file;
  }

  private void startService() throws IOException {
    Path configuration = writeConfiguration("cluster", Map.of());
    JsonNode cluster =
        runRaceproof(
            "cluster",
            "start",
            "--json",
            "--config",
            configuration,
            "--data-dir",
            directory.resolve("cluster"),
            "--base-port",
            basePort,
            "--sandbox-slots=2");
    waitForPort(brokerPort);
    startProcess(
        "service",
        JAVA,
        "-javaagent:"
            + Path.of(System.getProperty("raceproof.root"), "agent/target/raceproof-agent.jar"),
        "-Draceproof.service=scenarios",
        "-Draceproof.collectors=" + cluster.required("collectors").get(0).asText(),
        listArguments());
    waitForPort(servicePort);
  }

  private void sendTraffic() throws IOException, InterruptedException {
    HttpClient client = HttpClient.newHttpClient();
    for (int id = 1000; id < 1025; id++) {
      for (String scenario : Stream.concat(bugs.stream(), twins.stream()).toList()) {
        URI uri = URI.create("http://127.0.0.1:" + servicePort + "/" + scenario + "/" + id);
        HttpRequest request =
            HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(204);
      }
      // Spreads the witnesses over several windows.
      Thread.sleep(200);
    }
  }

  private static List<String> listScenarios(JsonNode findings, String state) {
    return findings
        .valueStream()
        .filter(finding -> finding.required("state").asText().equals(state))
        .map(finding -> finding.required("resources").path(0).asText().split(":", 2)[0])
        .distinct()
        .toList();
  }

  static void waitForPort(int port) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
  }

  private JsonNode runRaceproof(Object... arguments) throws IOException {
    Process process =
        Commands.buildProcess(Release.getCurrent().getScript(), List.of(arguments))
            .redirectErrorStream(false)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    return Json.MAPPER.readTree(process.getInputStream());
  }

  Process startProcess(String name, Object... words) throws IOException {
    Process process =
        Commands.startProcess(Commands.buildProcess(words), directory.resolve(name + ".log"));
    processes.add(process);
    return process;
  }
}
