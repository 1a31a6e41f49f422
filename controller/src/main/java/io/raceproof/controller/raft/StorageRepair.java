package io.raceproof.controller.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs what a full disk leaves in Ratis's storage. Its atomic writes rename the temporary file
 * even after a failed write, and it then refuses to open the empty result.
 */
final class StorageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);

  private StorageRepair() {}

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
        long term = System.currentTimeMillis();
        LOG.warn("{} is empty; continuing in term {}", file, term);
        Files.writeString(file, "term=" + term + "\nvotedFor=\n", StandardOpenOption.SYNC);
      } else if (name.equals("raft-meta.conf") || name.endsWith(".md5")) {
        Files.delete(file);
      }
    }
  }
}
