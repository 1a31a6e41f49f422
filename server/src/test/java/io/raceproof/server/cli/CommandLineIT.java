package io.raceproof.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.server.local.Installation;
import io.raceproof.server.testing.Script;
import io.raceproof.server.testing.StubServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandLineIT {
  @TempDir Path directory;
  private Script script;

  @BeforeEach
  void writeFiles() throws IOException {
    script = new Script(directory);
    Files.writeString(directory.resolve("empty.yaml"), "services: {}\n");
    Files.writeString(directory.resolve("bad.yaml"), "\nservice: {}\n");
  }

  @Test
  void writesJvmWarningsToStandardError() throws IOException {
    Script.Result result =
        script.runShell(
            "RACEPROOF_JAVA_OPTS=-Xlog:gc+jni+cds:stderr '%s' --help"
                .formatted(script.root().resolve("bin/raceproof")));

    assertThat(result.errors()).contains("[warning]");
    assertThat(result.output()).startsWith("Usage:");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      findings --bogus | Unknown option: '--bogus'
      node --roles sandbox --data-dir data --allow-unisolated-demo | Unknown option
      cluster | Missing required subcommand
      cluster start --config bad.yaml --data-dir data | bad.yaml:2: unknown key 'service'
      cluster stop --data-dir data | no cluster was started in data
      replay missing.bundle | --config is required
      replay missing.bundle --config empty.yaml | missing.bundle: no such file
      replay bad.yaml --config empty.yaml | bad.yaml is not a usable bundle
      """)
  void badInputExitsWithTwoAndNamesTheCause(String command, String message) throws IOException {
    Script.Result result = script.runCommand(command.split(" ", -1));

    assertThat(result.errors()).contains(message).doesNotContain("\tat ");
    assertThat(result.output()).isEmpty();
    assertThat(result.status()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "status, 200, <html>",
    "findings --json, 200, []",
    "export rp-1 --output a.bundle, 200, ok",
    "retry rp-1, 200, {}",
    "show rp-1, 404, missing"
  })
  void unrelatedServerIsBadInput(String command, int status, String body) throws IOException {
    try (StubServer server = new StubServer(status, body)) {
      badInputExitsWithTwoAndNamesTheCause(
          command + " --api " + server.url, server.url + " is not a Raceproof node");
    }
    assertThat(directory.resolve("a.bundle")).doesNotExist();
  }

  @Test
  void doctorHidesItsCredentialsAndARunningNodesDataFromTheService() throws IOException {
    assumeTrue(Isolation.detectAvailable() != Isolation.NONE);
    script.readOutput("credentials", "create", "--output", "keys", "--hosts", "127.0.0.1");
    Files.writeString(
        directory.resolve("service.sh"),
        """
        for file in service.sh keys/admin.token data/blob; do
          if test -s $file; then echo "$file is readable"; else echo "$file is hidden"; fi
        done
        exit 1
        """);
    Files.writeString(
        directory.resolve("service.yaml"),
        "services: {orders: {command: [sh, service.sh], port: 8080}}");

    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    Files.writeString(dataDirectory.resolve("blob"), "proof");

    // A bound socket that does not listen refuses the connection to the cluster.
    try (Socket socket = new Socket();
        OutputStream nodeLock = Files.newOutputStream(dataDirectory.resolve("node.lock"))) {
      nodeLock.flush();
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Script.Result result =
          script.runCommand(
              "doctor",
              "--config=service.yaml",
              "--credentials=keys",
              "--api=127.0.0.1:" + socket.getLocalPort());

      assertThat(result.output())
          .as(result.errors())
          .contains("service.sh is readable", "admin.token is hidden", "blob is hidden");
    }
  }

  @Test
  void runStartsTheServiceWithOnlyAServicesCredentials() throws IOException {
    Path credentials = directory.resolve("credentials");
    script.readOutput(
        "credentials", "create", "--output", credentials.toString(), "--hosts", "127.0.0.1");
    for (String token : List.of("reader", "admin", "peer")) {
      Files.delete(credentials.resolve(token + ".token"));
    }

    Script.Result result =
        script.runCommand(
            "run",
            "--service",
            "orders",
            "--credentials",
            credentials.toString(),
            "--api",
            "collector.invalid:1",
            "--",
            "sh",
            "-c",
            "exit 7");

    assertThat(result.status()).isEqualTo(7);
  }

  @Test
  void runBecomesTheServiceAndWritesItsCatalogEntry() throws IOException {
    String agentPath = script.readOutput("agent-path").strip();
    String service = "echo $RACEPROOF_SERVICE $RACEPROOF_COLLECTORS $JAVA_TOOL_OPTIONS; exit 7";

    Script.Result result =
        script.runCommand(
            "run",
            "--service",
            "orders",
            "--collectors",
            "collector.invalid:1",
            "--",
            "sh",
            "-c",
            service);

    assertThat(result.status()).isEqualTo(7);
    assertThat(result.output())
        .isEqualTo("orders collector.invalid:1 \"-javaagent:" + agentPath + "\"\n");
    ServiceEntry entry =
        new Installation(script.root(), directory)
            .loadConfiguration(null)
            .getConfiguration()
            .services()
            .get("orders");
    assertThat(entry.command()).containsExactly("sh", "-c", service);
  }
}
