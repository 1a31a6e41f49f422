package io.raceproof.controller.raft;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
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

  /** A snapshot purges the segments that a running node's backup has yet to copy. */
  @Test
  void backupOpensWithoutASegmentThatItsSnapshotCovers(@TempDir Path directory) throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, "a")) {
      cluster.commitRange(0, 3);
      Path first = StorageRepair.findFile(directory.resolve("a"), "log_inprogress_0").orElseThrow();
      cluster.stopNodes("a");
      byte[] content = Files.readAllBytes(first);
      for (int number = 3; number < 6; number++) {
        cluster.startNodes("a");
        cluster.commitRange(number, number + 1);
        cluster.stopNodes("a");
      }
      Files.write(first.resolveSibling("log_0-3"), content);

      cluster.startNodes("a");

      cluster.commitRange(6, 7);
      cluster.waitForCommands(IntStream.range(0, 7), "a");
    }
  }
}
