package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single voter, which cannot fetch what its own files lack. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(240)
class RaftStorageTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"a,b", "c , d ${user.name} %s #?=:;'\"\\*"})
  void keepsItsFilesInADirectoryWithAnyName(String name) throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory.resolve(name), "a")) {
      cluster.commitRange(0, 5);
      cluster.stopNodes("a");
      cluster.startNodes("a");

      cluster.waitForCommands(IntStream.range(0, 5), "a");
      assertThat(directory.toFile().list()).containsExactly(name);
    }
  }

  /** A segment is empty between its creation and its first write. */
  @Test
  void scrubbingKeepsAnEmptyOpenSegment() throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, "a")) {
      cluster.commitRange(0, 40);
      Path segment = findNewestFile(directory, "log_inprogress_\\d+");
      Path empty = Files.createFile(segment.resolveSibling("log_inprogress_9999"));
      // The count of corrupt files shows that passes have run.
      try (RandomAccessFile output = new RandomAccessFile(segment.toFile(), "rw")) {
        output.seek(100);
        output.writeLong(-1);
      }
      await()
          .atMost(RaftCluster.TIMEOUT)
          .until(() -> cluster.getNode("a").getCorruptFileCount() > 0);

      assertThat(empty).exists();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot\\.\\d+_\\d+", "log_inprogress_\\d+"})
  void corruptFileOfARunningVoterIsCountedAndReplaced(String namePattern) throws IOException {
    Path original = directory.resolve("original");
    Path crashed = directory.resolve("crashed");
    try (RaftCluster cluster = new RaftCluster(original, "a")) {
      cluster.commitRange(0, 40);
      cluster.stopNodes("a");
      cluster.startNodes("a");
      cluster.commitRange(40, 80);
      Path file = findNewestFile(original, namePattern);
      Path snapshot = findNewestFile(original, "snapshot.*\\.md5");
      byte[] intact = Files.readAllBytes(file);
      try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
        output.seek(30);
        output.writeLong(-1);
      }

      await()
          .atMost(RaftCluster.TIMEOUT)
          .until(() -> cluster.getNode("a").getCorruptFileCount() == 1);
      await()
          .atMost(RaftCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  file.getFileName().toString().startsWith("snapshot")
                      ? !findNewestFile(original, "snapshot.*\\.md5").equals(snapshot)
                      : Arrays.equals(Files.readAllBytes(file), 0, 64, intact, 0, 64));
      cluster.commitRange(80, 90);
      // A clean stop would write another snapshot.
      copyTree(original, crashed);
    }

    try (RaftCluster cluster = new RaftCluster(crashed, "a")) {
      cluster.waitForCommands(IntStream.range(0, 90), "a");
    }
  }

  private static Path findNewestFile(Path root, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(path -> path.getFileName().toString().matches(namePattern))
          .max(Comparator.comparingLong(path -> path.toFile().lastModified()))
          .orElseThrow();
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
