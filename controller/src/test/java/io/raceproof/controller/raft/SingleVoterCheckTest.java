package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class SingleVoterCheckTest {
  @Test
  void allControllersStartOnTheBackupOfTheOnlyVoter(@TempDir Path directory) throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, "a")) {
      cluster.commitRange(0, 5);
      cluster.backUpDisk("a");
      cluster.stopNodes("a");
      Files.move(directory.resolve("a.backup"), directory.resolve("b"));
      List<Voter> grown = Stream.of("a", "b").map(id -> new Voter(id, id)).toList();

      cluster.startNode("b", "b", grown);
      cluster.startNode("a", "a", grown);

      await()
          .atMost(RaftCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> cluster.findLeader().orElseThrow().changeVoters(voters -> grown));
      cluster.commitRange(5, 10);
      cluster.waitForCommands(IntStream.range(0, 10), "a", "b");
    }
  }

  @Test
  void backupOfTheOnlyVoterDoesNotLeadBesideTheGrownGroup(@TempDir Path directory)
      throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, "a")) {
      cluster.commitRange(0, 5);
      cluster.backUpDisk("a");
      List<Voter> grown = Stream.of("a", "b", "c").map(id -> new Voter(id, id)).toList();
      cluster.startNodes("b", "c");
      for (List<Voter> step : List.of(grown.subList(0, 2), grown)) {
        await()
            .atMost(RaftCluster.TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(() -> cluster.findLeader().orElseThrow().changeVoters(voters -> step));
      }
      cluster.commitRange(5, 10);
      cluster.waitForCommands(IntStream.range(0, 10), "a", "b", "c");

      cluster.stopNodes("a");
      cluster.restoreDisk("a");
      cluster.startNode("a", "a", grown);

      assertThat(directory.resolve("a.stale")).isDirectory();
      cluster.waitForCommands(IntStream.range(0, 10), "a");
    }
  }
}
