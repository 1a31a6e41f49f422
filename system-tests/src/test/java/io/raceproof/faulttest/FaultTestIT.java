package io.raceproof.faulttest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.raceproof.faulttest.check.Summary;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.local.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FaultTestIT {
  @Test
  void clusterKeepsItsPromisesThroughPowerLossOfAllNodes(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    assumeTrue(
        Commands.awaitExit(
                Commands.buildProcess(
                        "unshare",
                        "--map-root-user",
                        "--net",
                        "--pid",
                        "--fork",
                        "--mount-proc",
                        "true")
                    .start())
            == 0,
        "user namespaces are unavailable");
    Process process =
        Commands.buildProcess(
                Installation.getCurrent().root().resolve("bin/fault-test"),
                "--faults=cluster_power_loss",
                "--seconds=1",
                "--events-per-second=500",
                "--json",
                "--data-dir=" + directory.resolve("run"))
            .redirectErrorStream(false)
            .redirectError(directory.resolve("progress.log").toFile())
            .start();
    byte[] output = process.getInputStream().readAllBytes();

    assertThat(Commands.awaitExit(process))
        .as("%s%s", Files.readString(directory.resolve("progress.log")), Bytes.wrap(output))
        .isZero();
    Summary summary = Json.decodeValue(output, Summary.class);
    assertThat(summary.faults()).isEqualTo(1);
    assertThat(summary.copyChecks()).isPositive();
    assertThat(summary.conflicts()).isPositive();
  }
}
