package io.raceproof.replay.sandbox;

import java.util.List;

/** Ends a child process together with the processes that it started. */
public final class ProcessTrees {
  private ProcessTrees() {}

  /** Sends SIGKILL to {@code root} and its descendants, and waits for {@code root} to exit. */
  public static void killTree(Process root) {
    List<ProcessHandle> descendants = root.isAlive() ? root.descendants().toList() : List.of();
    root.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    root.onExit().join();
  }
}
