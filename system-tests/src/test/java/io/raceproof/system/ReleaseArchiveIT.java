package io.raceproof.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first use of the archive that {@code bin/package} builds, with no file of the checkout. */
class ReleaseArchiveIT {
  @TempDir Path directory;

  @Test
  void demoRunsAndItsPrintedCommandsWork() throws IOException {
    String archive = runCommand(0, Release.getCurrent().root().resolve("bin/package")).strip();
    Path root = Files.createDirectory(directory.resolve("unpacked release"));
    runCommand(
        0, "tar", "--extract", "--strip-components=1", "--file", archive, "--directory", root);
    Path script = root.resolve("bin/raceproof");

    try (PortRange ports = PortRange.reserveRange()) {
      String output = runCommand(0, script, "demo", "--keep", "--base-port=" + ports.getBasePort());
      try {
        String apiOption = "--api=" + findLineSuffix(output, "Web UI: ");
        JsonNode reports =
            Json.MAPPER.readTree(runCommand(0, script, "findings", "--json", apiOption));
        assertThat(reports).hasSize(3);
        JsonNode report =
            Json.MAPPER.readTree(
                runCommand(
                    0,
                    script,
                    "show",
                    reports.get(0).required("id").asText(),
                    "--json",
                    apiOption));
        assertThat(runCommand(1, "sh", "-c", report.required("rerun_command").asText()))
            .contains(" REPRODUCED: ");
      } finally {
        runCommand(0, "sh", "-c", findLineSuffix(output, "raceproof: stop everything with: "));
      }
      Directories.deleteTree(Path.of(findLineSuffix(output, "Configuration: ")).getParent());
    }
  }

  private static String findLineSuffix(String output, String prefix) {
    return output
        .lines()
        .filter(line -> line.startsWith(prefix))
        .findFirst()
        .orElseThrow()
        .substring(prefix.length());
  }

  /** Returns standard output and standard error. */
  private String runCommand(int expectedStatus, Object... words) throws IOException {
    Process process =
        Commands.buildProcess("timeout", ServiceFixture.TIMEOUT.toSeconds(), List.of(words))
            .directory(directory.toFile())
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(Commands.awaitExit(process))
        .as("%s printed:%n%s", List.of(words), output)
        .isEqualTo(expectedStatus);
    return output;
  }
}
