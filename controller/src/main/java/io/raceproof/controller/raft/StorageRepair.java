package io.raceproof.controller.raft;

import io.raceproof.protocol.io.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes Ratis's storage while it is closed. After a full disk, its atomic writes rename the
 * temporary file even after a failed write, and it then refuses to open the empty result.
 */
final class StorageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);

  private StorageRepair() {}

  /** Returns the Ratis file {@code name} under {@code directory}. */
  static Optional<Path> findFile(Path directory, String name) throws IOException {
    if (!Files.isDirectory(directory)) {
      return Optional.empty();
    }
    try (Stream<Path> files = Files.find(directory, 3, (path, attributes) -> path.endsWith(name))) {
      return files.findFirst();
    }
  }

  /**
   * Raises the stored term to the Unix time in milliseconds, which no earlier history has used. An
   * empty disk needs that too, or Raft would take a backup's entries for those of the new log.
   */
  static void raiseTerm(Path directory) throws IOException {
    Path file = getGroupDirectory(directory).resolve("current/raft-meta");
    Properties stored = new Properties();
    if (Files.exists(file)) {
      try (InputStream input = Files.newInputStream(file)) {
        stored.load(input);
      }
    }
    long term = System.currentTimeMillis();
    if (term > Long.parseLong(stored.getProperty("term", "0"))) {
      Files.createDirectories(file.resolveSibling(""));
      writeTerm(file, term);
    }
  }

  /** Returns the directory in which Ratis keeps {@code current} and {@code sm}. */
  static Path getGroupDirectory(Path directory) {
    return directory.resolve(Replica.GROUP_ID.getUuid().toString());
  }

  /** Moves the log in {@code directory} to {@code NAME.stale}, so that the voter starts empty. */
  static void setLogAside(Path directory, String reason) throws IOException {
    moveLog(directory, getStaleDirectory(directory), reason);
  }

  static Path getStaleDirectory(Path directory) {
    return directory.resolveSibling(directory.getFileName() + ".stale");
  }

  /** Replaces {@code target} by {@code directory}. */
  static void moveLog(Path directory, Path target, String reason) throws IOException {
    LOG.warn("Moving the log in {} to {}: {}", directory, target, reason);
    if (Files.exists(target)) {
      Directories.deleteTree(target);
    }
    Files.move(directory, target);
  }

  /** A crash during the write leaves an empty file, which {@link #repairEmptyFiles} handles. */
  private static void writeTerm(Path file, long term) throws IOException {
    Files.writeString(
        file,
        "term=" + term + "\nvotedFor=\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
  }

  static void repairEmptyFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    List<Path> emptyFiles;
    try (Stream<Path> files =
        Files.find(
            directory,
            3,
            (path, attributes) -> attributes.isRegularFile() && attributes.size() == 0)) {
      emptyFiles = files.toList();
    }
    for (Path file : emptyFiles) {
      String name = file.getFileName().toString();
      if (name.equals("raft-meta")) {
        // Raising a term is always safe, and elections are less frequent than milliseconds.
        LOG.warn("{} is empty; continuing in a new term", file);
        writeTerm(file, System.currentTimeMillis());
      } else if (name.equals("raft-meta.conf") || name.endsWith(".md5")) {
        Files.delete(file);
      }
    }
  }
}
