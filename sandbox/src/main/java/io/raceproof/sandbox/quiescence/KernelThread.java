package io.raceproof.sandbox.quiescence;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** The scheduler's view of one thread, read from procfs through open files. Not thread-safe. */
final class KernelThread implements Closeable {
  /** A zombie has no wait channel either, so the state is read once in this many readings. */
  private static final int STATE_READING_INTERVAL = 8;

  private final Path directory;
  private final boolean inJvm;
  private final ByteBuffer buffer;
  private final FileChannel waitChannelFile;
  private final FileChannel counterFile;

  /**
   * The kernel functions of this thread's interruptible sleeps, which are cheaper to read than its
   * state.
   */
  private final Set<String> waitFunctions = new HashSet<>();

  private int runningReadingCount;
  private boolean exited;
  private String counters = "";

  /** Opens {@code directory}, a {@code /proc/PID/task/TID}. Threads may share {@code buffer}. */
  KernelThread(Path directory, boolean inJvm, ByteBuffer buffer) throws IOException {
    this.directory = directory;
    this.inJvm = inJvm;
    this.buffer = buffer;
    // Each preferred file depends on a kernel build option.
    counterFile = openFirst("schedstat", directory.resolve("status"));
    waitChannelFile = openFirst("wchan", Path.of("/dev/null"));
  }

  /** Whether the thread can run again only after another thread or a timer wakes it. */
  boolean isWaiting() {
    String function = readFile(waitChannelFile);
    if (exited || waitFunctions.contains(function)) {
      return true;
    }
    if (function.length() <= 1
        && !waitFunctions.isEmpty()
        && ++runningReadingCount % STATE_READING_INTERVAL != 0) {
      return false;
    }
    char state = readState();
    if (state != 'S') {
      if (state != 'R' && state != 'D') {
        // Stopped or dead: every later reading needs the state too.
        waitFunctions.clear();
        return true;
      }
      return false;
    }
    if (function.length() <= 1) {
      // Where wait channels are readable, the thread was preempted before it left the run queue.
      return waitFunctions.isEmpty();
    }
    // A JVM calls nanosleep only to back off inside a safepoint or handshake.
    if ((inJvm && function.contains("nanosleep")) || !function.equals(readFile(waitChannelFile))) {
      return false;
    }
    waitFunctions.add(function);
    return true;
  }

  /** Reads the run-time and context-switch counters, and returns whether they changed. */
  boolean refreshCounters() {
    String previous = counters;
    counters = readFile(counterFile);
    return !counters.equals(previous);
  }

  boolean hasExited() {
    return exited;
  }

  String readName() {
    return readText(directory.resolve("comm")).strip();
  }

  @Override
  public void close() throws IOException {
    counterFile.close();
    waitChannelFile.close();
  }

  /** Returns the content of a procfs file, or an empty string if its thread has exited. */
  static String readText(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException threadExited) {
      return "";
    }
  }

  private char readState() {
    String stat = readText(directory.resolve("stat"));
    return stat.isEmpty() ? 'X' : stat.charAt(stat.lastIndexOf(')') + 2);
  }

  private FileChannel openFirst(String preferredName, Path fallback) throws IOException {
    try {
      return FileChannel.open(directory.resolve(preferredName));
    } catch (IOException e) {
      return FileChannel.open(fallback);
    }
  }

  private String readFile(FileChannel file) {
    try {
      file.read(buffer.clear(), 0);
    } catch (IOException threadExited) {
      exited = true;
    }
    byte[] content = new byte[buffer.position()];
    buffer.get(0, content);
    return new String(content, StandardCharsets.ISO_8859_1);
  }
}
