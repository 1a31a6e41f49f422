package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class AbandonedHistoryTest {
  @Test
  void backupFromBeforeARestoreOfAllVotersIsReplaced(@TempDir Path directory) throws IOException {
    String[] ids = {"a", "b", "c"};
    try (RaftCluster cluster = new RaftCluster(directory, ids)) {
      cluster.commitRange(0, 5);
      for (String id : ids) {
        cluster.waitForCommands(IntStream.range(0, 5), ids);
        cluster.backUpDisk(id);
      }
      cluster.commitRange(100, 120);
      cluster.waitForCommands(
          IntStream.concat(IntStream.range(0, 5), IntStream.range(100, 120)), ids);
      long abandonedTerm = cluster.getNode("b").getStatus().term();
      cluster.stopNodes(ids);
      Files.move(directory.resolve("b"), directory.resolve("abandoned"));
      Files.createDirectory(directory.resolve("b"));
      for (String id : ids) {
        cluster.restoreDisk(id);
      }
      cluster.startNodes(ids);
      cluster.commitRange(5, 10);
      cluster.waitForCommands(IntStream.range(0, 10), ids);
      assertThat(cluster.getNode("a").getStatus().term()).isGreaterThan(abandonedTerm);

      cluster.stopNodes("b");
      Files.move(directory.resolve("abandoned"), directory.resolve("b.backup"));
      cluster.restoreDisk("b");
      cluster.startNodes("b");

      cluster.waitForCommands(IntStream.range(0, 10), ids);
    }
  }
}
