package io.raceproof.benchmarks.agent;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a service under a new cluster, and makes it lose updates until one is reported. Not
 * thread-safe.
 */
final class ReportTimer {
  private static final String SCRIPT = AgentCommand.ROOT.resolve("bin/raceproof").toString();
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final int DATA_PORT_OFFSET = 50;
  private static final long PAIR_INTERVAL_MILLIS = 100;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final JavaProcesses processes;
  private final int basePort;
  private final int servicePort;
  private int user = 1_000_000;

  ReportTimer(JavaProcesses processes, int basePort, int servicePort) {
    this.processes = processes;
    this.basePort = basePort;
    this.servicePort = servicePort;
  }

  /**
   * Returns the time from the first conflict to its report. {@code arguments} start with the main
   * class.
   */
  Duration measureTimeToReport(List<String> arguments) throws IOException {
    startCluster(arguments);
    List<String> recorded =
        new ArrayList<>(
            AgentCommand.getRaceproofOptions(
                AgentCommand.AGENT_JAR, "cart", "127.0.0.1:" + (basePort + DATA_PORT_OFFSET)));
    recorded.addAll(arguments);
    processes.startProcess("service", CLASS_PATH, recorded);
    processes.waitUntilReady(() -> ServerProcess.isListening(servicePort));
    processes.waitUntilReady(
        () -> {
          user++;
          CompletableFuture.allOf(sendCart(user % 997), sendCart(2003)).join();
          Polling.sleepMillis(PAIR_INTERVAL_MILLIS);
          return !fetchReports().isEmpty();
        });
    JsonNode report = fetchReports().get(0);
    // Competing consumers can also store two carts in reverse.
    if (!report.required("harm").asText().matches("lost_update|order_violation")) {
      throw new IOException("expected a lost update or an order violation, found " + report);
    }
    return Duration.between(
        Instant.parse(report.required("first_seen_at").asText()),
        Instant.parse(report.required("confirmed_at").asText()));
  }

  private void startCluster(List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(JdkTools.getPath("java"), "-cp", CLASS_PATH));
    command.addAll(arguments);
    Path configuration = processes.getDirectory().resolve("raceproof.json");
    Json.MAPPER.writeValue(
        configuration.toFile(),
        Map.of("services", Map.of("cart", Map.of("command", command, "port", servicePort))));
    String dataOption = "--data-dir=" + processes.getDirectory().resolve("cluster");
    processes.addCleanup(
        () -> new ProcessBuilder(SCRIPT, "cluster", "stop", dataOption).start().onExit().join());
    Process starter =
        processes.startCommand(
            "cluster",
            List.of(
                SCRIPT,
                "cluster",
                "start",
                dataOption,
                "--config=" + configuration,
                "--base-port=" + basePort));
    processes.waitUntilReady(() -> !starter.isAlive());
  }

  private CompletableFuture<?> sendCart(int price) {
    String cart =
        "{\"user\":%d,\"lines\":[{\"quantity\":3,\"unit_price\":%d}]}".formatted(user, price);
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + servicePort + "/carts/" + user))
            .POST(HttpRequest.BodyPublishers.ofString(cart))
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  private JsonNode fetchReports() throws IOException {
    try (InputStream response =
        URI.create("http://127.0.0.1:" + basePort + "/api/v1/findings?state=confirmed")
            .toURL()
            .openStream()) {
      return Json.MAPPER.readTree(response);
    }
  }
}
