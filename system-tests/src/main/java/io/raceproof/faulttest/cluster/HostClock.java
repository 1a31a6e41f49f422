package io.raceproof.faulttest.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;

/**
 * The wall clock of one process, which libfaketime shifts by the offset in {@code offsetFile}. As
 * when a real clock is stepped, the monotonic clock does not change.
 */
public record HostClock(Path offsetFile) {
  /**
   * libfaketime names shared memory by process id, and leaves it behind when a process is killed.
   */
  public static void isolateSharedMemory() throws IOException {
    Commands.runProgram("mount", "-t", "tmpfs", "faketime", "/dev/shm");
  }

  /**
   * Takes effect within a second in a process that started after an earlier call, and otherwise at
   * the next start.
   */
  public void setOffset(Duration offset) throws IOException {
    Path staged =
        Files.writeString(
            offsetFile.resolveSibling(offsetFile.getFileName() + ".new"),
            String.format(Locale.ROOT, "%+.3f\n", offset.toMillis() / 1e3));
    Files.move(staged, offsetFile, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns no variables unless an offset was set. */
  Map<String, String> buildEnvironment() throws IOException {
    if (!Files.exists(offsetFile)) {
      return Map.of();
    }
    return Map.of(
        "LD_PRELOAD", Commands.runProgram("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"),
        "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "NO_FAKE_STAT", "1");
  }
}
