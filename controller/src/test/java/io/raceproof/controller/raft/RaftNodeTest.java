package io.raceproof.controller.raft;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent, because most of the time passes in Ratis's shutdown delay. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(240)
class RaftNodeTest {
  @TempDir Path directory;
  private RaftCluster cluster;

  @BeforeEach
  void commitFirstHalf() throws IOException {
    cluster = new RaftCluster(directory, "a", "b", "c");
    cluster.commitRange(0, 50);
    cluster.waitForCommands(IntStream.range(0, 50), "a", "b", "c");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void slowLeaderHandsOverToAFollower() {
    String slowId =
        await()
            .atMost(RaftCluster.TIMEOUT)
            .until(cluster::findLeader, Optional::isPresent)
            .orElseThrow()
            .getNodeId();
    cluster.slowIds.add(slowId);

    await()
        .atMost(RaftCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .findLeader()
                    .filter(leader -> !leader.getNodeId().equals(slowId))
                    .isPresent());
    cluster.commitRange(50, 60);
    cluster.waitForCommands(IntStream.range(0, 60), "a", "b", "c");
  }

  @Test
  void staleMajorityWaitsForTheVoterWithTheCommittedEntries() throws IOException {
    startStaleMajority();
    await()
        .during(Duration.ofSeconds(2))
        .atMost(RaftCluster.TIMEOUT)
        .until(() -> cluster.findLeader().isEmpty());

    cluster.startNodes("a");

    cluster.waitForCommands(IntStream.range(0, 100), "a", "b", "c");
  }

  /** The same history without the recovery quorum, which is how unmodified Ratis behaves. */
  @Test
  void overrideElectsTheStaleMajorityAndLosesHalfOfTheEntries() throws IOException {
    startStaleMajority();

    cluster.getNode("b").overrideRecovery();
    cluster.getNode("c").overrideRecovery();
    cluster.commitRange(100, 101);

    cluster.waitForCommands(IntStream.concat(IntStream.range(0, 50), IntStream.of(100)), "b", "c");
  }

  @Test
  void wholeClusterRestartKeepsTheOnlySurvivingLog() throws IOException {
    cluster.stopNodes("a", "b", "c");
    cluster.eraseDisk("a");
    cluster.eraseDisk("b");
    cluster.startNodes("a", "b");
    await()
        .during(Duration.ofSeconds(1))
        .atMost(RaftCluster.TIMEOUT)
        .until(() -> cluster.findLeader().isEmpty());

    cluster.startNodes("c");

    cluster.waitForCommands(IntStream.range(0, 50), "a", "b", "c");
  }

  @Test
  void everyDiskCanBeReplacedInTurnWithoutNewCommands() throws IOException {
    for (String id : List.of("a", "b", "c")) {
      cluster.stopNodes(id);
      cluster.eraseDisk(id);
      cluster.startNodes(id);
      cluster.waitForCommands(IntStream.range(0, 50), "a", "b", "c");
    }
  }

  @Test
  void followerCatchesUpAfterCorruptionInItsLog() throws IOException {
    String id = cluster.getNode("a").isLeader() ? "b" : "a";
    cluster.stopNodes(id);
    try (Stream<Path> paths = Files.walk(directory.resolve(id))) {
      for (Path file : paths.toList()) {
        if (file.getFileName().toString().startsWith("snapshot.")) {
          Files.delete(file);
        } else if (file.getFileName().toString().startsWith("log_inprogress")) {
          byte[] bytes = Files.readAllBytes(file);
          bytes[bytes.length / 2] ^= 1;
          Files.write(file, bytes);
        }
      }
    }

    cluster.startNodes(id);
    cluster.commitRange(50, 60);
    cluster.waitForCommands(IntStream.range(0, 60), id);
    cluster.stopNodes(id);
    cluster.startNodes(id);

    cluster.waitForCommands(IntStream.range(0, 60), id);
  }

  @Test
  void followerCatchesUpWithoutTheSnapshotThatPrecedesItsLog() throws IOException {
    // A new term starts a new segment, and the next snapshot purges the first.
    cluster.stopNodes("a", "b", "c");
    cluster.startNodes("a", "b", "c");
    cluster.commitRange(50, 55);
    cluster.waitForCommands(IntStream.range(0, 55), "a", "b", "c");
    cluster.stopNodes("a");
    try (Stream<Path> paths = Files.walk(directory.resolve("a"))) {
      for (Path file : paths.toList()) {
        if (file.getFileName().toString().startsWith("snapshot.")) {
          Files.delete(file);
        }
      }
    }

    cluster.startNodes("a");
    cluster.commitRange(55, 60);

    cluster.waitForCommands(IntStream.range(0, 60), "a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a b c"})
  void recoversFromTheEmptyFilesThatAFullDiskLeaves(String idList) throws IOException {
    String[] ids = idList.split(" ");
    cluster.stopNodes(ids);
    int commandCount = ids.length == 1 ? 55 : 50;
    cluster.commitRange(50, commandCount);
    for (String id : ids) {
      try (Stream<Path> paths = Files.walk(directory.resolve(id))) {
        for (Path file : paths.toList()) {
          if (file.getFileName().toString().matches("raft-meta.*|.*\\.md5")) {
            Files.write(file, new byte[0]);
          }
        }
      }
    }

    cluster.startNodes(ids);
    cluster.commitRange(commandCount, 60);

    cluster.waitForCommands(IntStream.range(0, 60), "a", "b", "c");
  }

  @Test
  void addedVoterReplacesARemovedOne() throws IOException {
    cluster.stopNodes("a");
    cluster.startNodes("d");
    await()
        .atMost(RaftCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                cluster
                    .findLeader()
                    .orElseThrow()
                    .changeVoters(
                        voters -> Stream.of("b", "c", "d").map(id -> new Voter(id, id)).toList()));
    cluster.waitForCommands(IntStream.range(0, 50), "d");

    cluster.stopNodes("b");
    cluster.commitRange(50, 60);
    cluster.eraseDisk("b");
    cluster.startNodes("b");

    cluster.waitForCommands(IntStream.range(0, 60), "b", "c", "d");
  }

  @Test
  void removedIdCanReturnAtAnotherAddress() throws IOException {
    cluster.stopNodes("c");
    changeVoters(List.of(new Voter("a", "a"), new Voter("b", "b")));
    cluster.eraseDisk("c");
    cluster.startJoiningNode("c", "new-c");
    changeVoters(List.of(new Voter("a", "a"), new Voter("b", "b"), new Voter("c", "new-c")));
    cluster.waitForCommands(IntStream.range(0, 50), "new-c");
  }

  private void changeVoters(List<Voter> changed) {
    await()
        .atMost(RaftCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> cluster.findLeader().orElseThrow().changeVoters(voters -> changed));
  }

  /**
   * Only a and b commit the second half. Then b returns on its old disk, beside c, while a is down.
   */
  private void startStaleMajority() throws IOException {
    cluster.backUpDisk("b");
    cluster.waitForCommands(IntStream.range(0, 50), "b");
    cluster.stopNodes("c");
    cluster.commitRange(50, 100);
    cluster.stopNodes("a", "b");
    cluster.restoreDisk("b");
    cluster.startNodes("b", "c");
  }
}
