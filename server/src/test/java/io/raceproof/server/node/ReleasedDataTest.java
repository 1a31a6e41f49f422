package io.raceproof.server.node;

import static io.raceproof.testsupport.JsonAssertions.assertContains;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.controller.Controller;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the directory of a controller of release 79ac6e69, with a report, a deleted report and a
 * queued candidate. The archive also has that release's findings and exported bundle. Never
 * regenerate it to make this test pass.
 */
class ReleasedDataTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"true, node", "false, node", "true, renamed", "false, renamed"})
  void version2StateKeepsItsFindingsBundleAndJob(boolean withSnapshot, String nodeId)
      throws IOException {
    extractArchive(withSnapshot);
    try (Controller controller = startController(nodeId)) {
      await()
          .atMost(TestNode.TIMEOUT)
          .until(() -> controller.isLeader() && controller.findRecoveryProblem().isEmpty());
      FindingStore store = controller.getService(FindingStore.class);

      List<Finding> findings = store.listFindings(FindingQuery.ofState(null)).findings();
      assertContains(
          Json.decodeValue(Json.encodeValue(findings), Object.class),
          Json.decodeValue(Files.readAllBytes(directory.resolve("findings.json")), Object.class));
      Bundle exported =
          BundleFile.decodeBundle(Files.readAllBytes(directory.resolve("report.bundle")));
      Bundle opened = store.getBundle(exported.finding().id());
      assertThat(opened.candidate()).isEqualTo(exported.candidate());
      assertThat(opened.proof()).isEqualTo(exported.proof());
      ReplayJob job = controller.getService(ReplayQueue.class).leaseJob("worker", Set.of());
      assertThat(job.decodeCandidate().traces()).hasSize(2);
    }
    assertThat(directory).isDirectoryRecursivelyContaining("glob:**/sm/snapshot.*");
  }

  private Controller startController(String nodeId) throws IOException {
    return new Controller(
        new Controller.Options(
            nodeId, List.of(new Voter(nodeId, "node")), directory.resolve("data/controller")),
        (address, method, request, timeout) -> {
          throw new ConnectException("the only voter sent " + method + " to " + address);
        },
        () -> Configuration.EMPTY);
  }

  private void extractArchive(boolean withSnapshot) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("/version-2-controller.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (withSnapshot || !entry.getName().contains("/snapshot.")) {
          Path file = directory.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(archive, file);
        }
      }
    }
  }
}
