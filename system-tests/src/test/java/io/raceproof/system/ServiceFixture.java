package io.raceproof.system;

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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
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
  protected static final String CLASS_PATH = System.getProperty("java.class.path");

  private final int basePort =
      Integer.getInteger("test.base.port", 20_000 + 110 * ThreadLocalRandom.current().nextInt(100));

  /** The nine ports after it are free for the test's other servers. */
  protected final int servicePort = basePort + 100;

  private final List<Process> processes = new ArrayList<>();
  private String collectorAddress;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  protected Path directory;

  /** Returns what follows the JVM's options in the service's command. */
  protected abstract List<Object> listArguments();

  @AfterEach
  protected final void stopProcesses() throws IOException {
    processes.stream().flatMap(Process::descendants).forEach(ProcessHandle::destroyForcibly);
    processes.forEach(Commands::killProcess);
    getExitStatus("cluster", "stop", "--data-dir", directory.resolve("cluster"));
  }

  /** {@code settings} are added to the service's catalog entry. */
  protected final Path writeConfiguration(String name, Map<String, Object> settings)
      throws IOException {
    Path file = directory.resolve(name + ".json");
    Map<String, Object> entry = new HashMap<>(settings);
    entry.put("command", Commands.buildProcess(JAVA, listArguments()).command());
    entry.put("port", servicePort);
    Json.MAPPER.writeValue(file.toFile(), Map.of("services", Map.of("scenarios", entry)));
    return file;
  }

  protected final void startService(Path configuration) throws IOException {
    JsonNode cluster =
        runRaceproof(
            "cluster",
            "start",
            "--json",
            "--config=" + configuration,
            "--data-dir=" + directory.resolve("cluster"),
            "--base-port=" + basePort,
            "--sandbox-slots=2");
    waitForDependencies();
    collectorAddress = cluster.required("collectors").get(0).asText();
    startInstrumented("scenarios", listArguments());
    waitForPort(servicePort);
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

  protected static void waitForPort(int port) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
  }

  protected final int getExitStatus(Object... arguments) throws IOException {
    return Commands.awaitExit(
        startProcess("raceproof", Release.getCurrent().getScript(), List.of(arguments)));
  }

  protected final JsonNode runRaceproof(Object... arguments) throws IOException {
    Process process =
        Commands.buildProcess(Release.getCurrent().getScript(), List.of(arguments))
            .redirectErrorStream(false)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    return Json.MAPPER.readTree(process.getInputStream());
  }

  protected final Process startProcess(String name, Object... words) throws IOException {
    Process process =
        Commands.startProcess(Commands.buildProcess(words), directory.resolve(name + ".log"));
    processes.add(process);
    return process;
  }
}
