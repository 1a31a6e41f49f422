package io.raceproof.controller.raft;

import io.raceproof.protocol.io.Directories;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles a log that starts after the latest snapshot, as when that snapshot is missing from a
 * restored disk. Ratis would accept new entries and never apply any.
 */
final class LogGap {
  private static final Logger LOG = LoggerFactory.getLogger(LogGap.class);
  private static final Pattern SEGMENT_NAME = Pattern.compile("log_(inprogress_)?(\\d+)(-\\d+)?");

  private static final String DETACHED_PREFIX = "detached-";

  private LogGap() {}

  /** Renames the segments of such a log, which leaves a stale disk for {@link RecoveryGate}. */
  static void detachUnusableLog(RaftSettings settings) throws IOException {
    if (!Files.isDirectory(settings.directory())) {
      return;
    }
    List<Path> files;
    try (Stream<Path> paths = Files.walk(settings.directory(), 3)) {
      files = paths.toList();
    }
    long firstIndex = streamIndexes(files, SEGMENT_NAME).min().orElse(0);
    long snapshotIndex =
        streamIndexes(files, SimpleStateMachineStorage.SNAPSHOT_REGEX).max().orElse(-1);
    if (firstIndex <= snapshotIndex + 1) {
      return;
    }
    String problem =
        "%s has no snapshot of the entries before its log's first index %d"
            .formatted(settings.directory(), firstIndex);
    if (settings.isVoter() && settings.voters().size() == 1) {
      throw new IOException(problem + "; restore a backup of this controller");
    }
    LOG.warn("{}; fetching the state from the other controllers", problem);
    for (Path file : files) {
      if (SEGMENT_NAME.matcher(file.getFileName().toString()).matches()) {
        Files.move(
            file,
            file.resolveSibling(DETACHED_PREFIX + file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
    Directories.forceTree(settings.directory());
  }

  /** Deletes the segments in {@code logDirectory} that {@link #detachUnusableLog} has renamed. */
  static void deleteDetachedSegments(Path logDirectory) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(logDirectory, DETACHED_PREFIX + "*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /** The second group of {@code namePattern} is a log index. */
  private static LongStream streamIndexes(List<Path> files, Pattern namePattern) {
    return files.stream()
        .map(file -> namePattern.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .mapToLong(name -> Long.parseLong(name.group(2)));
  }
}
