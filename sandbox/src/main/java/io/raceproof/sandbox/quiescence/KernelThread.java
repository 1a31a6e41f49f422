package io.raceproof.sandbox.quiescence;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The scheduler's view of one thread, read from procfs through open files. Not thread-safe. */
final class KernelThread {
  /** A zombie has no wait channel either, so the state is read once in this many readings. */
  private static final int STATE_READING_INTERVAL = 8;

  /** What can end a thread's wait, apart from a timer. */
  enum Waker {
    /** A JVM's futexes are private to it. */
    OWN_PROCESS,
    ANY_PROCESS,
    /** The thread may write to a full pipe, or be a zombie that its parent has to reap. */
    PARENT_PROCESS
  }

  private final long id;
  private final Path directory;
  private final ProcFile waitChannelFile;
  private final ProcFile counterFile;

  /**
   * The kernel functions of this thread's interruptible sleeps, which are cheaper to read than its
   * state.
   */
  private final Map<String, Waker> wakersByFunction = new HashMap<>();

  private Waker waker = Waker.ANY_PROCESS;
  private int runningReadingCount;
  private String counters = "";

  /** Opens the files of thread {@code id} in {@code taskDirectory}, a {@code /proc/PID/task}. */
  KernelThread(Path taskDirectory, long id) throws IOException {
    this.id = id;
    directory = taskDirectory.resolve(Long.toString(id));
    // Each preferred file depends on a kernel build option.
    counterFile = openFirst("schedstat", directory.resolve("status"));
    waitChannelFile = openFirst("wchan", Path.of("/dev/null"));
  }

  long getId() {
    return id;
  }

  /** Compares the run-time and context-switch counters with those of the previous check. */
  Activity checkActivity() {
    if (!isWaiting()) {
      return Activity.BUSY;
    }
    String previous = counters;
    counters = counterFile.readContent();
    return counters.equals(previous) ? Activity.NONE : Activity.FINISHED;
  }

  /** Whether the thread can run again only after another thread or a timer wakes it. */
  boolean isWaiting() {
    String function = waitChannelFile.readContent();
    Waker knownWaker = hasExited() ? Waker.OWN_PROCESS : wakersByFunction.get(function);
    if (knownWaker != null) {
      waker = knownWaker;
      return true;
    }
    if (function.length() <= 1
        && !wakersByFunction.isEmpty()
        && ++runningReadingCount % STATE_READING_INTERVAL != 0) {
      return false;
    }
    char state = readState();
    if (state == 'R' || state == 'D') {
      return false;
    }
    if (state != 'S') {
      // Stopped or dead: every later reading needs the state too.
      wakersByFunction.clear();
      waker = Waker.PARENT_PROCESS;
      return true;
    }
    if (function.length() <= 1) {
      waker = Waker.PARENT_PROCESS;
      // Where wait channels are readable, the thread was preempted before it left the run queue.
      return wakersByFunction.isEmpty();
    }
    boolean inJvm = ProcFile.readText(directory.resolve("../../comm")).matches("(java|keytool)\n");
    // A JVM calls nanosleep only to back off inside a safepoint or handshake.
    if ((inJvm && function.contains("nanosleep"))
        || !function.equals(waitChannelFile.readContent())) {
      return false;
    }
    if (function.contains("pipe_write")) {
      waker = Waker.PARENT_PROCESS;
    } else {
      waker = inJvm && function.contains("futex") ? Waker.OWN_PROCESS : Waker.ANY_PROCESS;
    }
    wakersByFunction.put(function, waker);
    return true;
  }

  /** Describes the latest wait that {@link #isWaiting} saw. */
  Waker getWaker() {
    return waker;
  }

  boolean hasExited() {
    return waitChannelFile.hasThreadExited() || counterFile.hasThreadExited();
  }

  String readName() {
    return ProcFile.readText(directory.resolve("comm")).strip();
  }

  void close() {
    counterFile.close();
    waitChannelFile.close();
  }

  private char readState() {
    String stat = ProcFile.readText(directory.resolve("stat"));
    return stat.isEmpty() ? 'X' : stat.charAt(stat.lastIndexOf(')') + 2);
  }

  private ProcFile openFirst(String preferredName, Path fallback) throws IOException {
    try {
      return new ProcFile(directory.resolve(preferredName));
    } catch (IOException e) {
      return new ProcFile(fallback);
    }
  }
}
