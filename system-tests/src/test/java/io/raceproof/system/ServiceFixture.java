package io.raceproof.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster, and one service named {@code scenarios} from the test's class path under the agent.
 */
public abstract class ServiceFixture {
  protected static final Duration TIMEOUT =
      Duration.ofSeconds(Long.getLong("test.timeout.seconds", 600));
  protected static final List<String> JAVA =
      List.of(JdkTools.getPath("java"), "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  /** Matches the states of a race that a replay has reproduced, with or without a proof. */
  protected static final String REPRODUCED = "confirmed|anomaly";

  protected static final String CLASS_PATH = System.getProperty("java.class.path");

  private final PortRange ports = PortRange.reserveRange();
  private final int basePort = ports.getBasePort();

  /** The nine ports after it are free for the test's other servers. */
  protected final int servicePort = basePort + 100;

  private final Map<Process, Path> logFiles = new ConcurrentHashMap<>();
  private final Map<Path, ProcessHandle> nodesByLogFile = new ConcurrentHashMap<>();
  private String collectorAddress;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  protected Path directory;

  /** Returns what follows the JVM's options in the service's command. */
  protected abstract List<Object> listArguments();

  @AfterEach
  protected final void stopProcesses() throws IOException {
    logFiles.keySet().stream()
        .flatMap(Process::descendants)
        .forEach(ProcessHandle::destroyForcibly);
    logFiles.keySet().forEach(Commands::killProcess);
    stopCluster();
    ports.close();
  }

  protected final void stopCluster() throws IOException {
    nodesByLogFile.clear();
    getExitStatus("cluster", "stop", "--data-dir", directory.resolve("cluster"));
  }

  /** {@code settings} are added to the service's catalog entry. */
  protected final Path writeConfiguration(String name, Map<String, Object> settings)
      throws IOException {
    return writeConfiguration(name, settings, List.of());
  }

  protected final Path writeConfiguration(
      String name, Map<String, Object> settings, List<String> businessKeys) throws IOException {
    Path file = directory.resolve(name + ".json");
    Map<String, Object> entry = new HashMap<>(settings);
    entry.put("command", Commands.buildProcess(JAVA, listArguments()).command());
    entry.put("port", servicePort);
    Json.MAPPER.writeValue(
        file.toFile(),
        Map.of(
            "services",
            Map.of("scenarios", entry),
            "resources",
            businessKeys.stream().map(keys -> Map.of("keys", keys, "kind", "business")).toList()));
    return file;
  }

  protected final void startService(Path configuration) throws IOException {
    startCluster(configuration);
    waitForDependencies();
    startInstrumented("scenarios", listArguments());
    waitForPort(servicePort);
  }

  protected final void startCluster(Path configuration) throws IOException {
    JsonNode cluster =
        runRaceproof(
            "cluster",
            "start",
            "--json",
            "--config=" + configuration,
            "--data-dir=" + directory.resolve("cluster"),
            "--base-port=" + basePort,
            "--sandbox-slots=2");
    collectorAddress = cluster.required("collectors").get(0).asText();
    for (JsonNode node : cluster.required("nodes")) {
      nodesByLogFile.put(
          directory.resolve("cluster/" + node.required("id").asText() + ".log"),
          ProcessHandle.of(node.required("pid").asLong()).orElseThrow());
    }
  }

  /** Starts a service that reports to the running cluster. */
  protected final void startInstrumented(String name, List<Object> arguments) throws IOException {
    startProcess(
        "service",
        JAVA,
        "-javaagent:"
            + Path.of(System.getProperty("raceproof.root"), "agent/target/raceproof-agent.jar"),
        "-Draceproof.service=" + name,
        "-Draceproof.collectors=" + collectorAddress,
        arguments);
  }

  /** Returns once the servers that the service needs are ready. */
  protected void waitForDependencies() {}

  protected final String getApiOption() {
    return "--api=http://127.0.0.1:" + basePort;
  }

  protected final JsonNode listFindings() throws IOException {
    return runRaceproof("findings", "--state=all", "--json", getApiOption());
  }

  /** Lists the reports, and then the anomalies. */
  protected final List<JsonNode> listReproduced() throws IOException {
    return listFindings()
        .valueStream()
        .filter(finding -> finding.required("state").asText().matches(REPRODUCED))
        .sorted(
            Comparator.comparing(
                finding -> !finding.required("state").asText().equals("confirmed")))
        .toList();
  }

  /** Starts a wait that fails with a server's log as soon as that server exits. */
  protected final ConditionFactory awaitWhileRunning() {
    return await().atMost(TIMEOUT).failFast(this::requireRunning);
  }

  private void requireRunning() {
    logFiles.forEach((process, logFile) -> requireAlive(process.isAlive(), logFile));
    // A node that nothing has reaped is alive, but has no command.
    nodesByLogFile.forEach(
        (logFile, node) -> requireAlive(node.info().command().isPresent(), logFile));
  }

  private static void requireAlive(boolean alive, Path logFile) {
    assertThat(alive)
        .withFailMessage(
            () -> "a server exited; " + logFile + " holds:\n" + contentOf(logFile.toFile()))
        .isTrue();
  }

  protected final void waitForPort(int port) {
    awaitWhileRunning()
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
  }

  protected final int getExitStatus(Object... arguments) throws IOException {
    return runProcess("raceproof", Release.getCurrent().getScript(), List.of(arguments));
  }

  protected final JsonNode runRaceproof(Object... arguments) throws IOException {
    Process process =
        Commands.buildProcess(Release.getCurrent().getScript(), List.of(arguments))
            .redirectErrorStream(false)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    return Json.MAPPER.readTree(process.getInputStream());
  }

  /** Starts a server that must run until the test ends. */
  protected final Process startProcess(String name, Object... words) throws IOException {
    Path logFile = directory.resolve(name + ".log");
    Process process = Commands.startProcess(Commands.buildProcess(words), logFile);
    logFiles.put(process, logFile);
    return process;
  }

  /** Starts a server of {@code bin/lib/start-store}, which must run until the test ends. */
  protected final void startStore(String store, int port, Object... arguments) throws IOException {
    startProcess(store + "-" + port, LocalServers.buildStoreCommand(store, port, arguments));
  }

  /** Returns the exit status. */
  protected final int runProcess(String name, Object... words) throws IOException {
    return Commands.awaitExit(
        Commands.startProcess(Commands.buildProcess(words), directory.resolve(name + ".log")));
  }
}
