package io.raceproof.controller.raft;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/**
 * A log of another history or other voters, such as a backup from before an empty start. The group
 * cannot continue it, so it waits in {@code NAME.foreign} until its records have been merged. See
 * journal/cluster-history.md.
 */
public final class ForeignLog {
  private final Path ownDirectory;
  private final Path directory;

  ForeignLog(Path ownDirectory) {
    this.ownDirectory = ownDirectory;
    directory = ownDirectory.resolveSibling(ownDirectory.getFileName() + ".foreign");
  }

  public Path getDirectory() {
    return directory;
  }

  public boolean isPending() {
    return Files.exists(directory);
  }

  /** Takes over the node's closed log. No other may be pending. */
  void takeOwnLog(String reason) throws IOException {
    StorageRepair.moveLog(ownDirectory, directory, reason);
  }

  public void markMerged() throws IOException {
    StorageRepair.moveLog(
        directory, StorageRepair.getStaleDirectory(ownDirectory), "its records have been merged");
  }

  /** Applies the latest snapshot and all later entries, as a restore of every voter would. */
  public void loadState(ReplicatedState state) throws IOException {
    loadState(directory, state, Long.MAX_VALUE);
  }

  /**
   * Applies the latest snapshot in {@code directory}, and the later entries up to {@code
   * lastIndex}. Returns the index that {@code state} has reached.
   */
  public static long loadState(Path directory, ReplicatedState state, long lastIndex)
      throws IOException {
    Path groupDirectory = StorageRepair.getGroupDirectory(directory);
    long nextIndex = loadSnapshot(groupDirectory.resolve("sm"), state) + 1;
    for (LogSegmentPath segment : RaftScrubber.listSegments(groupDirectory.resolve("current"))) {
      List<LogEntryProto> entries = new ArrayList<>();
      // The open segment of a running node's copy may end inside an entry.
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RaftScrubber.MAX_ENTRY_SIZE,
          RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
          null,
          entries::add);
      for (LogEntryProto entry : entries) {
        if (entry.getIndex() > lastIndex) {
          break;
        }
        if (entry.getIndex() > nextIndex) {
          throw new IOException(directory + " lacks log entry " + nextIndex);
        }
        if (entry.getIndex() == nextIndex) {
          nextIndex++;
          if (entry.hasStateMachineLogEntry()) {
            state.applyCommand(entry.getStateMachineLogEntry().getLogData().toByteArray());
          }
        }
      }
    }
    return nextIndex - 1;
  }

  /** Returns the index of the last entry that the snapshot holds, or -1 without one. */
  private static long loadSnapshot(Path snapshotDirectory, ReplicatedState state)
      throws IOException {
    long lastIndex = -1;
    Path latest = null;
    try (Stream<Path> files =
        Files.isDirectory(snapshotDirectory) ? Files.list(snapshotDirectory) : Stream.empty()) {
      for (Path file : files.toList()) {
        Matcher name =
            SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(String.valueOf(file.getFileName()));
        if (name.matches() && Long.parseLong(name.group(2)) > lastIndex) {
          lastIndex = Long.parseLong(name.group(2));
          latest = file;
        }
      }
    }
    if (latest != null) {
      try (InputStream input = new BufferedInputStream(Files.newInputStream(latest))) {
        state.readSnapshot(input);
      }
    }
    return lastIndex;
  }
}
