package io.raceproof.protocol.io;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Operations on a child process together with the processes that it started. */
public final class ProcessTrees {
  public static final int SIGKILL_STATUS = 137;
  private static final int SIGTERM_STATUS = 143;
  private static final Pattern RESIDENT_SIZE = Pattern.compile("RssAnon:\\s*(\\d+) kB");

  private ProcessTrees() {}

  /** Sends SIGKILL to {@code root} and its descendants, and waits for {@code root} to exit. */
  public static void killTree(Process root) {
    List<ProcessHandle> descendants = root.isAlive() ? root.descendants().toList() : List.of();
    root.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    root.onExit().join();
  }

  /** Whether {@code process}, or the command that it wraps, has ended by SIGKILL or SIGTERM. */
  public static boolean wasKilled(Process process) {
    return !process.isAlive()
        && (process.exitValue() == SIGKILL_STATUS || process.exitValue() == SIGTERM_STATUS);
  }

  /** Returns the private resident memory of {@code process} alone, or 0 if it has exited. */
  public static long readResidentBytes(ProcessHandle process) {
    try {
      Matcher size =
          RESIDENT_SIZE.matcher(
              Files.readString(
                  Path.of("/proc/" + process.pid(), "status"), StandardCharsets.ISO_8859_1));
      return size.find() ? Long.parseLong(size.group(1)) * 1024 : 0;
    } catch (IOException exited) {
      return 0;
    }
  }
}
