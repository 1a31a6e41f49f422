package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The highest term is that of a node outside its own stored group, which never campaigns. */
@Timeout(240)
class TermFloorTest {
  private static final long HIGH_TERM = 1L << 50;
  private static final List<Voter> LISTED_VOTERS =
      Stream.of("a", "b", "c", "d").map(id -> new Voter(id, id)).toList();

  @TempDir private Path directory;

  @Test
  void candidatesAdoptTheFloor() throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, "a", "b", "c")) {
      startOutsider(cluster);
      cluster.stopNodes("a", "b", "c");
      for (String id : List.of("a", "b", "c")) {
        cluster.startNode(id, id, LISTED_VOTERS);
      }

      cluster.commitRange(5, 10);
      assertThat(cluster.getNode("d").getStatus().term()).isEqualTo(HIGH_TERM);
      cluster.waitForCommands(IntStream.range(0, 10), "a", "b", "c");
      assertThat(cluster.getNode("a").getStatus().term()).isGreaterThan(HIGH_TERM);
    }
  }

  @Test
  void leaderAdoptsTheFloorOfAFollowerThatIsBehind() throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, "a", "b", "c")) {
      startOutsider(cluster);
      cluster.stopNodes("a");
      cluster.commitRange(5, 10);
      cluster.startNode("a", "a", LISTED_VOTERS);

      cluster.waitForCommands(IntStream.range(0, 10), "a", "b", "c");
    }
  }

  /** Starts {@code d} in {@link #HIGH_TERM} on a backup of {@code a}. */
  private void startOutsider(RaftCluster cluster) throws IOException {
    cluster.commitRange(0, 5);
    cluster.waitForCommands(IntStream.range(0, 5), "a", "b", "c");
    cluster.backUpDisk("a");
    cluster.waitForCommands(IntStream.range(0, 5), "a", "b", "c");
    Path restored = Files.move(directory.resolve("a.backup"), directory.resolve("d"));
    Files.writeString(
        StorageRepair.findFile(restored, "raft-meta").orElseThrow(),
        "term=" + HIGH_TERM + "\nvotedFor=\n");
    cluster.startNode("d", "d", LISTED_VOTERS);
  }
}
