package io.raceproof.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.emitter.Emitter;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.io.Directories;
import io.raceproof.server.local.ClusterPlan;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.testing.FindingSeeder;
import io.raceproof.server.testing.Script;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real node processes with TLS and tokens, operated through {@code bin/raceproof}. */
class ClusterIT {
  private static final String CREDENTIALS = "--credentials=credentials";

  @TempDir Path directory;
  private Script script;
  private Credentials credentials;
  private int basePort;

  @BeforeEach
  void createCredentials() throws IOException {
    script = new Script(directory);
    Path configurationFile =
        Files.writeString(directory.resolve("raceproof.yaml"), "services: {}\n");
    script.readOutput("credentials", "create", "--output=credentials");
    credentials = new Credentials(directory.resolve("credentials"));
    // Below the ephemeral range, so that no outgoing connection takes a port before its node
    // starts.
    basePort =
        new Random()
            .ints(2000, 7000)
            .filter(
                port -> new ClusterPlan(configurationFile, 4, port, null, List.of()).hasFreePorts())
            .findFirst()
            .orElseThrow();
  }

  @AfterEach
  void stopCluster() throws IOException {
    script.runCommand("cluster", "stop", "--data-dir=data");
  }

  @Test
  void reportSurvivesALostDiskAndTheReplacementOfAController() throws Exception {
    JsonNode layout = startCluster();
    assertThat(layout.get("collectors")).hasSize(3);
    assertThat(layout.at("/nodes/0/roles").toString()).isEqualTo("[\"collector\",\"controller\"]");
    assertEmitterIsAcknowledged(layout.at("/collectors/0").asText());
    // The worker would lease the seeded candidate.
    killNode(layout, 3);
    new FindingSeeder(credentials, getUrl(0), getUrl(1), getUrl(2)).addReport("stock:7");
    JsonNode reports = listFindings(1);
    assertThat(reports).hasSize(1);
    assertRerunCommandExportsOverTls(reports.get(0).get("id").asText());

    killNode(layout, 0);
    Directories.deleteTree(directory.resolve("data/node-1"));
    JsonNode restarted = startCluster();
    assertThat(restarted.at("/nodes/1/pid")).isEqualTo(layout.at("/nodes/1/pid"));
    assertThat(listFindings(3)).isEqualTo(reports);

    Process added =
        script
            .createProcess(
                "node",
                "--roles=controller",
                "--id=added",
                "--data-dir=added",
                "--config=raceproof.yaml",
                CREDENTIALS,
                "--api-port=" + (basePort + 4),
                "--controllers=node-1=" + getUrl(0))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("added.log").toFile())
            .start();
    ConditionFactory whileAddedRuns =
        await()
            .atMost(TestNode.TIMEOUT)
            .failFast(
                () -> {
                  assertThat(added.isAlive())
                      .as("%s", Files.readString(directory.resolve("added.log")))
                      .isTrue();
                });
    try {
      whileAddedRuns.untilAsserted(() -> runNodesCommand("promote", "added"));
      runNodesCommand("drain", "node-2");
      killNode(restarted, 1);
      whileAddedRuns.untilAsserted(() -> runNodesCommand("remove", "node-2"));
      killNode(restarted, 2);

      // Neither remaining voter has a disk from the time of the report.
      whileAddedRuns.untilAsserted(() -> assertThat(listFindings(4)).isEqualTo(reports));
    } finally {
      added.destroyForcibly().waitFor();
    }
    script.readOutput("cluster", "stop", "--data-dir=data");
    assertThat(new ClusterPlan(directory, 3, basePort, null, List.of()).hasFreePorts()).isTrue();
  }

  private void assertRerunCommandExportsOverTls(String id) throws IOException {
    Script.Result result =
        script.runShell(
            script
                .readJson("show", id, "--json", "--api=" + getUrl(1), CREDENTIALS)
                .get("rerun_command")
                .asText());
    assertThat(result.errors()).contains("replaying " + id + ".bundle");
  }

  private void assertEmitterIsAcknowledged(String collectorAddress) throws IOException {
    Origin origin = new Origin(1, "stock", "stock-1", "");
    try (Emitter emitter =
        Emitter.start(
            new EmitterSettings(
                origin,
                List.of(collectorAddress),
                directory.resolve("credentials"),
                EmitterSettings.DEFAULT_BUFFER_BYTES))) {
      long micros = emitter.getBuffer().getClock().readMicros();
      emitter
          .getBuffer()
          .emitEvent(
              new Event(
                  EventKind.ENTRY,
                  origin,
                  Site.of("stock", "job", List.of()),
                  new Position(1, Label.of(0), micros, micros, micros),
                  new TaskState(0, true, 0, 0),
                  new Operation(Protocol.JOB, "job", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
                  List.of(),
                  List.of()));
      await()
          .atMost(TestNode.TIMEOUT)
          .until(() -> emitter.getLedger().acknowledged() == EventKind.ENTRY.eventCount());
    }
  }

  private JsonNode startCluster() throws IOException {
    return script.readJson(
        "cluster",
        "start",
        "--config=raceproof.yaml",
        "--data-dir=data",
        "--base-port=" + basePort,
        CREDENTIALS,
        "--json");
  }

  private JsonNode listFindings(int nodeIndex) throws IOException {
    return script.readJson("findings", "--json", "--api=" + getUrl(nodeIndex), CREDENTIALS);
  }

  private void runNodesCommand(String subcommand, String nodeId) throws IOException {
    script.readOutput("nodes", subcommand, nodeId, "--api=" + getUrl(0), CREDENTIALS);
  }

  private String getUrl(int nodeIndex) {
    return "https://127.0.0.1:" + (basePort + nodeIndex);
  }

  private static void killNode(JsonNode layout, int nodeIndex) {
    ProcessHandle process =
        ProcessHandle.of(layout.get("nodes").get(nodeIndex).get("pid").asLong()).orElseThrow();
    process.destroyForcibly();
    await().atMost(TestNode.TIMEOUT).until(() -> process.info().command().isEmpty());
  }
}
