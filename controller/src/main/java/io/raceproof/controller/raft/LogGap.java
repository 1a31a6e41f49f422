package io.raceproof.controller.raft;

import io.raceproof.protocol.io.Directories;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles a log with missing entries, as in a restored copy that a snapshot has overtaken. Ratis
 * would refuse a gap between segments, and never apply the entries after a missing snapshot.
 */
final class LogGap {
  private static final Logger LOG = LoggerFactory.getLogger(LogGap.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(inprogress_)?(\\d+)(?:-(\\d+))?");

  private static final String DETACHED_PREFIX = "detached-";

  private LogGap() {}

  /** {@code nextIndex} follows its last entry, and is {@link Long#MAX_VALUE} while it is open. */
  private record Segment(Path file, long firstIndex, long nextIndex) {
    static Optional<Segment> parseName(Path file) {
      Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
      if (!name.matches()) {
        return Optional.empty();
      }
      long nextIndex = name.group(3) == null ? Long.MAX_VALUE : Long.parseLong(name.group(3)) + 1;
      return Optional.of(new Segment(file, Long.parseLong(name.group(2)), nextIndex));
    }
  }

  /**
   * Renames the segments beyond a gap, which at worst leaves a stale disk for {@link RecoveryGate}.
   */
  static void detachUnusableLog(RaftSettings settings) throws IOException {
    if (!Files.isDirectory(settings.directory())) {
      return;
    }
    List<Path> files;
    try (Stream<Path> paths = Files.walk(settings.directory(), 3)) {
      files = paths.toList();
    }
    long snapshotIndex =
        streamIndexes(files, SimpleStateMachineStorage.SNAPSHOT_REGEX).max().orElse(-1);
    List<Segment> segments =
        files.stream()
            .flatMap(file -> Segment.parseName(file).stream())
            .sorted(Comparator.comparingLong(Segment::firstIndex))
            .toList();
    List<Segment> usable = selectUsable(segments, snapshotIndex);
    if (usable.size() == segments.size()) {
      return;
    }
    if (usable.isEmpty() || !usable.contains(segments.get(segments.size() - 1))) {
      String problem =
          "%s has neither a snapshot nor a log of some entries before index %d"
              .formatted(settings.directory(), segments.get(segments.size() - 1).firstIndex);
      if (settings.isVoter() && settings.voters().size() == 1) {
        throw new IOException(problem + "; restore a backup of this controller");
      }
      LOG.warn("{}; fetching the state from the other controllers", problem);
    }
    for (Segment segment : segments) {
      if (!usable.contains(segment)) {
        Files.move(
            segment.file,
            segment.file.resolveSibling(DETACHED_PREFIX + segment.file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
    Directories.forceTree(settings.directory());
  }

  /** Returns the last run of consecutive segments that no missing entry parts from the snapshot. */
  private static List<Segment> selectUsable(List<Segment> segments, long snapshotIndex) {
    List<Segment> run = new ArrayList<>();
    for (Segment segment : segments) {
      if (run.isEmpty() || run.get(run.size() - 1).nextIndex < segment.firstIndex) {
        if (segment.firstIndex > snapshotIndex + 1) {
          break;
        }
        run.clear();
      }
      run.add(segment);
    }
    return run;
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
