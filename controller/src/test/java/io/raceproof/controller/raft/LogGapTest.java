package io.raceproof.controller.raft;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogGapTest {
  @Test
  void erasureDeletesDetachedSegments(@TempDir Path directory) throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, "a")) {
      cluster.commitRange(0, 5);
      Path segment =
          StorageRepair.findFile(directory.resolve("a"), "log_inprogress_0").orElseThrow();
      Path detached = Files.copy(segment, segment.resolveSibling("detached-log_inprogress_0"));

      cluster.commitRange(RaftCluster.ERASURE_NUMBER, RaftCluster.ERASURE_NUMBER + 1);

      await().atMost(RaftCluster.TIMEOUT).until(() -> Files.notExists(detached));
    }
  }
}
