package io.raceproof.sandbox.quiescence;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The state that all groups share during one detection. Not thread-safe. */
final class Scan {
  private final ProcFile loadAverage = new ProcFile(ProcFile.PROC.resolve("loadavg"));
  private boolean childServiceRequired;
  private @Nullable KernelThread busyThread;

  Scan() throws IOException {}

  /** Whether the threads that drain and reap the child processes may have work to do. */
  boolean isChildServiceRequired() {
    return childServiceRequired;
  }

  void setChildServiceRequired(boolean required) {
    childServiceRequired = required;
  }

  /** Returns the thread that the latest check found busy, if any, and forgets it. */
  @Nullable KernelThread takeBusyThread() {
    KernelThread thread = busyThread;
    busyThread = null;
    return thread;
  }

  void setBusyThread(KernelThread thread) {
    busyThread = thread;
  }

  /** Returns the newest thread id in this PID namespace, or 0 if the kernel omits it. */
  long readNewestId() {
    String text = loadAverage.readContent();
    return Long.parseLong(text, text.lastIndexOf(' ') + 1, text.length() - 1, 10);
  }
}
