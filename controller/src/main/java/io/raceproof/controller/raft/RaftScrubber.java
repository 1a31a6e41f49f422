package io.raceproof.controller.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the latest snapshot and the log, which Ratis reads only at a start. The state and the
 * open segment are in memory, so that segment is written again, and a new snapshot replaces any
 * other corrupt file. One thread scrubs, and any thread may count.
 */
final class RaftScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(RaftScrubber.class);
  private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
  private static final long BYTES_PER_SECOND = 2 << 20;
  static final SizeInBytes MAX_ENTRY_SIZE =
      SizeInBytes.valueOf(2L * RaftSettings.MAX_COMMAND_BYTES);

  private final Duration minPassInterval;
  private final AtomicLong corruptFileCount = new AtomicLong();
  private Set<Path> suspectFiles = Set.of();
  private Set<Path> corruptFiles = Set.of();
  private long nextPassNanos = System.nanoTime();

  RaftScrubber(Duration minPassInterval) {
    this.minPassInterval = minPassInterval;
  }

  long getCorruptFileCount() {
    return corruptFileCount.get();
  }

  /** Runs a pass if one is due, and returns whether a new snapshot is needed. */
  boolean scrubIfDue(RaftServer.Division division) throws IOException {
    if (System.nanoTime() - nextPassNanos < 0) {
      return false;
    }
    Set<Path> unreadable = new HashSet<>();
    long byteCount = verifySnapshot(division, unreadable) + verifyLog(division, unreadable);
    nextPassNanos =
        System.nanoTime()
            + Math.max(
                minPassInterval.toNanos(),
                Duration.ofSeconds(byteCount / BYTES_PER_SECOND).toNanos());
    // One failure may come from a concurrent write, truncation or purge.
    Set<Path> corrupt = new HashSet<>(unreadable);
    corrupt.retainAll(suspectFiles);
    suspectFiles = unreadable;
    for (Path file : corrupt) {
      if (!corruptFiles.contains(file)) {
        LOG.warn("{} is corrupt; replacing it from memory", file);
        corruptFileCount.incrementAndGet();
      }
    }
    corruptFiles = corrupt;
    boolean needsSnapshot = false;
    for (Path file : corrupt) {
      String name = String.valueOf(file.getFileName());
      if (name.startsWith(OPEN_SEGMENT_PREFIX)) {
        rewriteOpenSegment(
            division.getRaftLog(), file, Long.parseLong(name.replace(OPEN_SEGMENT_PREFIX, "")));
      } else {
        needsSnapshot = true;
      }
    }
    return needsSnapshot;
  }

  /**
   * A snapshot purges only closed segments. Committed entries keep their offsets and their bytes,
   * so overwriting them conflicts with no append or truncation.
   */
  private static void rewriteOpenSegment(RaftLog log, Path file, long firstIndex)
      throws IOException {
    long lastIndex = Math.min(log.getLastCommittedIndex(), log.getFlushIndex());
    Path copy = file.resolveSibling("rewritten-segment");
    try (FileChannel target = FileChannel.open(file, StandardOpenOption.WRITE)) {
      try (SegmentedRaftLogOutputStream output =
          new SegmentedRaftLogOutputStream(
              copy.toFile(),
              /* append= */ false,
              Long.MAX_VALUE,
              1 << 20,
              ByteBuffer.allocate(MAX_ENTRY_SIZE.getSizeInt()))) {
        for (long index = firstIndex; index <= lastIndex; index++) {
          output.write(Objects.requireNonNull(log.get(index), "the segment has been purged"));
        }
      }
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(copy));
      while (content.hasRemaining()) {
        target.write(content, content.position());
      }
      target.force(false);
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  private static long verifySnapshot(RaftServer.Division division, Set<Path> unreadable) {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    long byteCount = 0;
    for (FileInfo file : snapshot == null ? Set.<FileInfo>of() : snapshot.getFiles()) {
      try {
        byteCount += Files.size(file.getPath());
        MD5FileUtil.verifySavedMD5(
            file.getPath().toFile(), MD5FileUtil.computeMd5ForFile(file.getPath().toFile()));
      } catch (IOException e) {
        if (file.getFileDigest() != null) {
          unreadable.add(file.getPath());
        }
      }
    }
    return byteCount;
  }

  /** Omits empty files, because Ratis deletes an empty open segment when it matches its name. */
  static List<LogSegmentPath> listSegments(Path logDirectory) throws IOException {
    try (Stream<Path> files = Files.list(logDirectory)) {
      return files
          .filter(file -> file.toFile().length() > 0)
          .flatMap(file -> Stream.ofNullable(LogSegmentPath.matchLogSegment(file)))
          .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
          .toList();
    }
  }

  private static long verifyLog(RaftServer.Division division, Set<Path> unreadable)
      throws IOException {
    long byteCount = 0;
    long flushIndex = division.getRaftLog().getFlushIndex();
    AtomicLong lastIndex = new AtomicLong(-1);
    Path lastFile = null;
    for (LogSegmentPath segment :
        listSegments(division.getRaftStorage().getStorageDir().getCurrentDir().toPath())) {
      lastFile = segment.getPath();
      try {
        byteCount += Files.size(lastFile);
        LogSegment.readSegmentFile(
            lastFile.toFile(),
            segment.getStartEnd(),
            MAX_ENTRY_SIZE,
            RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
            null,
            entry -> lastIndex.set(entry.getIndex()));
      } catch (IOException | RuntimeException e) {
        // An entry after flushIndex may be half written.
        if (lastIndex.get() < flushIndex) {
          unreadable.add(lastFile);
        }
      }
    }
    // Ratis reads a truncated open segment without an error.
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    long storedIndex = Math.max(lastIndex.get(), snapshot == null ? -1 : snapshot.getIndex());
    if (lastFile != null && storedIndex < flushIndex) {
      unreadable.add(lastFile);
    }
    return byteCount;
  }
}
