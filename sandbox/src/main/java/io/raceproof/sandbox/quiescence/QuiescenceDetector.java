package io.raceproof.sandbox.quiescence;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Detects an instant at which no thread of this process or its descendants can run.
 *
 * <p>A scan reads a thread's wait state and then its scheduler counters. If all threads wait and no
 * counter changed since a reading before the scan, all were waiting when the scan began. Loopback
 * sockets, pipes and futexes wake their receiver before the sender's system call returns, so no
 * message is in transit either. This needs no knowledge of the libraries, locks or servers
 * involved. Of a JVM that nothing has woken, a scan reads only the {@linkplain KernelProcess entry
 * threads}.
 *
 * <p>Confined to the thread that created it, which it does not observe, except for {@link
 * #reportActivity}.
 */
public final class QuiescenceDetector {
  private static final long MIN_POLL_NANOS = 30_000;
  private static final long MAX_POLL_NANOS = 4_000_000;

  private final Scan scan = new Scan();
  private final ProcessTree processes = new ProcessTree(scan);
  private final Set<Long> activeProcessIds = ConcurrentHashMap.newKeySet();

  public QuiescenceDetector() throws IOException {}

  /** Leaves out the given children of this process, and their descendants. */
  public void setExcludedProcesses(Set<Long> childProcessIds) {
    processes.setExcludedProcesses(childProcessIds);
  }

  /** Notes that a child of this process has run, so that the next scan begins there. */
  public void reportActivity(long childProcessId) {
    activeProcessIds.add(childProcessId);
  }

  /**
   * Returns true once all work that a thread of this process has caused is blocked or finished, or
   * false after {@code timeout}. Work that a real timer began in an otherwise idle JVM may
   * continue.
   */
  public boolean awaitQuiescence(Duration timeout) {
    scan.setChildServiceRequired(false);
    return scanUntilQuiescent(timeout);
  }

  /** As {@link #awaitQuiescence(Duration)}, and also waits for work that real timers began. */
  public boolean awaitCompleteQuiescence(Duration timeout) {
    scan.setChildServiceRequired(true);
    processes.members.forEach(KernelProcess::markWoken);
    return scanUntilQuiescent(timeout);
  }

  /** Returns the names of the threads that are running now. */
  public List<String> listRunningThreads() {
    return processes.listThreads().stream()
        .filter(thread -> !thread.isWaiting())
        .map(KernelThread::readName)
        .toList();
  }

  private boolean scanUntilQuiescent(Duration timeout) {
    long startNanos = System.nanoTime();
    // The calling thread may have woken any other of its process.
    processes.markWoken(ProcessHandle.current().pid());
    while (true) {
      for (var ids = activeProcessIds.iterator(); ids.hasNext(); ids.remove()) {
        processes.markWoken(ids.next());
      }
      boolean childServiceObserved = scan.isChildServiceRequired();
      boolean quiescent = processes.checkAllMembers() != Activity.BUSY;
      if (scan.isChildServiceRequired() != childServiceObserved) {
        processes.markWoken(ProcessHandle.current().pid());
      } else if (quiescent) {
        return true;
      }
      KernelThread busyThread = scan.takeBusyThread();
      do {
        long elapsedNanos = System.nanoTime() - startNanos;
        if (elapsedNanos > timeout.toNanos()) {
          return false;
        }
        LockSupport.parkNanos(Math.min(MAX_POLL_NANOS, MIN_POLL_NANOS + elapsedNanos / 4));
      } while (busyThread != null && !busyThread.isWaiting());
    }
  }
}
